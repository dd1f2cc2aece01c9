package io.cinder.storage.replica;

import com.google.common.collect.Iterables;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.schema.MergeRule;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.publish.VersionBinding;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.storage.file.FileKind;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.log.LoggedSegment;
import io.cinder.storage.store.SegmentStore;
import io.cinder.storage.store.StorageDisk;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Holds durable segments until their commit is published, then binds them to its version. The segments and the
/// publish may arrive in either order. It belongs to the event loop.
public final class PendingStore {
    private final Scheduler scheduler;
    private final SegmentStore segments;
    private final ReplicaStore replicas;
    private final Map<PartId, PendingPart> parts = new LinkedHashMap<>();
    private long lostPartCount;

    public PendingStore(Scheduler scheduler, SegmentStore segments, ReplicaStore replicas) {
        this.segments = segments;
        this.scheduler = scheduler;
        this.replicas = replicas;
    }

    /// Returns a view, oldest part first.
    public Collection<PendingPart> getParts() {
        return Collections.unmodifiableCollection(parts.values());
    }

    /// Returns a count that increases whenever a part that [#holdsWholePart] accepted may have lost a segment.
    public long getLossCount() {
        return lostPartCount
                + segments.getDisks().stream()
                        .mapToLong(StorageDisk::getOutageCount)
                        .sum();
    }

    public List<LoggedSegment> listSegments(StorageDisk disk) {
        return listSegments(disk, part -> part.getSegments().stream());
    }

    private List<LoggedSegment> listSegments(StorageDisk disk, Function<PendingPart, Stream<LoggedSegment>> selector) {
        return parts.values().stream()
                .flatMap(selector)
                .filter(segment -> segment.getDiskIndex() == disk.getIndex())
                .toList();
    }

    /// Returns the segments to keep across a restart. Masked ones come last, so that recovery prefers a newer copy.
    public List<LoggedSegment> listRetainedSegments(StorageDisk disk) {
        return listSegments(
                disk, part -> Stream.concat(part.getSegments().stream(), part.getMaskedSegments().stream()));
    }

    /// Returns one copy of each segment of a part that an online disk has, by ascending segment index.
    public Collection<LoggedSegment> getSegments(PartId partId) {
        PendingPart part = parts.get(partId);
        Map<Integer, LoggedSegment> segmentsByIndex = new TreeMap<>();
        if (part != null) {
            segments.listOnlineDisks().forEach(disk -> segmentsByIndex.putAll(part.getCopy(disk.getIndex())));
        }
        return segmentsByIndex.values();
    }

    /// Returns the disks that have segments of a part, failed ones included.
    public List<StorageDisk> listDisks(PartId partId) {
        PendingPart part = parts.get(partId);
        return part == null
                ? List.of()
                : part.getSegments().stream().map(segments::getDisk).distinct().toList();
    }

    public boolean containsPart(PartId partId) {
        return parts.containsKey(partId);
    }

    public boolean holdsSegment(StorageDisk disk, PartId partId, int segmentIndex) {
        PendingPart part = parts.get(partId);
        return part != null && part.holdsSegment(disk.getIndex(), segmentIndex);
    }

    /// Returns whether an online disk holds all of a part.
    public boolean holdsWholePart(TransactionId transactionId, TabletManifest manifest) {
        PendingPart part = parts.get(new PartId(transactionId, manifest.tabletId()));
        StorageDisk disk = part == null ? null : findWholeCopy(part, manifest);
        return disk != null && disk.isOnline();
    }

    /// Returns how many segments of a part an earlier confirmation has covered.
    public int getConfirmedSegmentCount(PartId partId) {
        PendingPart part = parts.get(partId);
        return part == null ? 0 : part.getConfirmedSegmentCount();
    }

    public void recordConfirmation(PartId partId, int segmentCount) {
        PendingPart part = parts.get(partId);
        if (part != null) {
            part.recordConfirmation(segmentCount);
        }
    }

    /// Adds a durable segment. It is ignored if its disk already has it, and masked if its file is missing.
    public void addSegment(LoggedSegment segment) {
        PendingPart part = parts.computeIfAbsent(segment.part(), id -> new PendingPart(id, scheduler.getNanoTime()));
        if (!part.addSegment(segment)) {
            return;
        }

        TransactionId transactionId = segment.part().transactionId();
        Replica replica = replicas.findReplica(segment.part().tabletId());
        VersionBinding binding = replica == null ? null : replica.findAwaitedPart(transactionId);
        if (binding != null) {
            bindVersion(transactionId, binding);
        }
    }

    /// Applies a published commit to one tablet. If the part is not whole, the version becomes a gap.
    public void bindVersion(TransactionId transactionId, VersionBinding binding) {
        Replica replica = replicas.findReplica(binding.manifest().tabletId());
        if (replica == null) {
            return;
        }
        var partId = new PartId(transactionId, replica.getTabletId());
        PendingPart part = parts.get(partId);
        StorageDisk disk = part == null ? null : findWholeCopy(part, binding.manifest());
        if (replica.holdsVersion(binding.version())) {
            releasePart(partId);
        } else if (part != null && disk != null) {
            replicas.installRowset(replica, deferIfPacked(replica, part.toRowset(disk.getIndex(), binding)));
            removePart(partId);
        } else {
            replicas.awaitPart(replica, transactionId, binding);
        }
    }

    /// Refers to `copy` instead of the bytes of `segment`, if that segment is still pending.
    public void relocateSegment(LoggedSegment segment, StoredSegment copy) {
        PendingPart part = parts.get(segment.part());
        if (part != null && part.removeSegments(segment::equals)) {
            addSegment(new LoggedSegment(segment.part(), segment.segmentIndex(), segment.rowCount(), copy));
        }
    }

    /// Forgets a segment whose bytes are corrupt, so that the part is not confirmed again without a new copy.
    ///
    /// @param failure that of the read; if the file is missing, the segment is only masked
    public void removeCorruptSegment(LoggedSegment segment, CinderException failure) {
        PendingPart part = parts.get(segment.part());
        boolean isMissing = failure.getCause() instanceof NoSuchFileException;
        if (part != null && (isMissing ? part.maskSegments(segment::equals) : part.removeSegments(segment::equals))) {
            lostPartCount++;
        }
    }

    /// Masks the segments whose files have been deleted.
    public void maskMissingSegments() {
        for (PendingPart part : parts.values()) {
            if (part.maskSegments(segment -> segment.stored().getFile().isMissing())) {
                lostPartCount++;
            }
        }
    }

    /// Removes the part of a closed transaction. The replica must hold any version that the part could have become.
    public void releasePart(PartId partId) {
        if (parts.containsKey(partId)) {
            segments.removeWhenReplaced(() -> removePart(partId));
        }
    }

    public void removePart(PartId partId) {
        PendingPart part = parts.remove(partId);
        if (part != null) {
            part.removeAllSegments();
        }
    }

    /// Tables with a merge rule need their merges, which remove rows.
    private Rowset deferIfPacked(Replica replica, Rowset rowset) {
        TableSchema schema = replicas.findSchema(replica);
        boolean defers = rowset.getLoadTransactionId() != null
                && schema != null
                && schema.getMergeRule().kind() == MergeRule.Kind.APPEND
                && Iterables.all(
                        rowset.getSegments(), segment -> segment.getFile().getKind() == FileKind.PACK);
        return defers ? rowset.withDeferredSegmentCount(rowset.getSegmentCount()) : rowset;
    }

    /// Prefers an online disk.
    private @Nullable StorageDisk findWholeCopy(PendingPart part, TabletManifest manifest) {
        StorageDisk found = null;
        for (StorageDisk disk : segments.getDisks()) {
            if ((found == null || !found.isOnline()) && part.matchesManifest(disk.getIndex(), manifest)) {
                found = disk;
            }
        }
        return found;
    }
}

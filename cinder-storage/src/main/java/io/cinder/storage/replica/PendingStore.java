package io.cinder.storage.replica;

import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.publish.VersionBinding;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.log.LoggedSegment;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Holds durable segments until their commit is published, then binds them to its version. The segments and the
/// publish may arrive in either order. It belongs to the event loop.
public final class PendingStore {
    private final Scheduler scheduler;
    private final ReplicaStore replicas;
    private final Map<PartId, PendingPart> parts = new LinkedHashMap<>();
    private long changeCount;

    public PendingStore(Scheduler scheduler, ReplicaStore replicas) {
        this.scheduler = scheduler;
        this.replicas = replicas;
    }

    /// Returns a view, oldest part first.
    public Collection<PendingPart> getParts() {
        return Collections.unmodifiableCollection(parts.values());
    }

    public List<LoggedSegment> listSegments() {
        return parts.values().stream()
                .flatMap(part -> part.getSegments().stream())
                .toList();
    }

    public Collection<LoggedSegment> getSegments(PartId partId) {
        PendingPart part = parts.get(partId);
        return part == null ? List.of() : part.getSegments();
    }

    /// Returns a number that increases with each change.
    public long getChangeCount() {
        return changeCount;
    }

    public boolean holdsSegment(PartId partId, int segmentIndex) {
        return getSegments(partId).stream().anyMatch(segment -> segment.segmentIndex() == segmentIndex);
    }

    public boolean holdsWholePart(TransactionId transactionId, TabletManifest manifest) {
        PendingPart part = parts.get(new PartId(transactionId, manifest.tabletId()));
        return part != null && part.matchesManifest(manifest);
    }

    /// Adds a durable segment. A second copy of one is ignored.
    public void addSegment(LoggedSegment segment) {
        PendingPart part = parts.computeIfAbsent(segment.part(), id -> new PendingPart(id, scheduler.getNanoTime()));
        if (!part.addSegment(segment)) {
            return;
        }
        segment.stored().markLive();
        changeCount++;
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
        if (replica.holdsVersion(binding.version())) {
            removePart(partId);
        } else if (part != null && part.matchesManifest(binding.manifest())) {
            replicas.installRowset(replica, part.toRowset(binding.version()));
            removePart(partId);
        } else {
            replicas.awaitPart(replica, transactionId, binding);
        }
    }

    /// Refers to `copy` instead of the bytes of `segment`, if that segment is still pending.
    public void relocateSegment(LoggedSegment segment, StoredSegment copy) {
        PendingPart part = parts.get(segment.part());
        if (part != null && part.removeSegment(segment)) {
            segment.stored().markDead();
            addSegment(new LoggedSegment(segment.part(), segment.segmentIndex(), segment.rowCount(), copy));
        }
    }

    /// Forgets a segment whose bytes are corrupt, so that the part is not confirmed again without a new copy.
    public void removeCorruptSegment(LoggedSegment segment) {
        PendingPart part = parts.get(segment.part());
        if (part != null && part.removeSegment(segment)) {
            segment.stored().markDead();
            changeCount++;
        }
    }

    public void removePart(PartId partId) {
        PendingPart part = parts.remove(partId);
        if (part != null) {
            part.getSegments().forEach(segment -> segment.stored().markDead());
            changeCount++;
        }
    }
}

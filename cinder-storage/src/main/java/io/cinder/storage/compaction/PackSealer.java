package io.cinder.storage.compaction;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.replica.PartId;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.log.PackFile;
import io.cinder.storage.log.PackWriter;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.replica.RowsetVerifier;
import io.cinder.storage.segment.PackDirectory;
import io.cinder.storage.segment.PackEncoder;
import io.cinder.storage.segment.VersionSet;
import io.cinder.storage.store.StorageDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/// Closes the pack files of one disk, and replaces the rowsets of each by one pack. It belongs to the event loop.
///
/// That appends a directory to the file, and copies no row. The node's heap and checkpoints then have one entry for
/// the file, instead of one for each load and segment.
public final class PackSealer {
    /// A file waits this many times `reclaimDelay` for further segments or commits: by default, a minute.
    private static final int MAX_IDLE_DELAY_RATIO = 15;

    private final StorageDisk disk;
    private final ReplicaStore replicas;
    private final PendingStore pending;
    private final RowsetVerifier verifier;
    private final Duration reclaimDelay;
    private final int idleSegmentCount;

    /// @param idleSegmentCount a file that is not full gets no directory for this many segments
    public PackSealer(
            StorageDisk disk,
            ReplicaStore replicas,
            PendingStore pending,
            RowsetVerifier verifier,
            Duration reclaimDelay,
            int idleSegmentCount) {
        this.disk = disk;
        this.replicas = replicas;
        this.pending = pending;
        this.verifier = verifier;
        this.reclaimDelay = reclaimDelay;
        this.idleSegmentCount = idleSegmentCount;
    }

    public void closeDuePacks() {
        PackWriter writer = disk.getPackWriter();
        for (PackFile pack : writer.listIdlePacks()) {
            Duration idleTime = pack.getFile().getTimeSinceLastWrite();
            boolean isSparse = pack.getFile().isReclaimable();
            if (!pack.isUsable()
                    || (writer.isFull(pack) && !hasPendingPart(pack))
                    || idleTime.compareTo(reclaimDelay.multipliedBy(isSparse ? 1 : MAX_IDLE_DELAY_RATIO)) >= 0) {
                writer.closePack(pack);
                CompletableFuture<?> sealing = pack.isUsable() && !isSparse
                        ? sealPack(pack, writer.isFull(pack) ? 1 : idleSegmentCount)
                        : CompletableFuture.allOf();
                var _ = sealing.whenComplete((_, _) -> pack.releaseFile());
            }
        }
    }

    private boolean hasPendingPart(PackFile pack) {
        return Iterables.any(pack.getTransactionIds(), id -> pending.containsPart(new PartId(id, pack.getTabletId())));
    }

    private CompletableFuture<?> sealPack(PackFile pack, int maxUnsealedCount) {
        DataFile file = pack.getFile();
        Replica replica = replicas.findReplica(pack.getTabletId());
        List<Rowset> members = new ArrayList<>();
        Map<Long, Long> versionsByOffset = new HashMap<>();
        for (Rowset rowset : replica == null ? List.<Rowset>of() : replica.getRowsets()) {
            if (rowset.isDeferred()
                    && !rowset.isUnmergeable()
                    && Iterables.all(rowset.getSegments(), segment -> file.equals(segment.getFile()))) {
                members.add(rowset);
                rowset.getSegments()
                        .forEach(segment -> versionsByOffset.put(
                                segment.getFileOffset(), rowset.getVersions().getMinVersion()));
            }
        }
        if (replica == null || versionsByOffset.size() <= maxUnsealedCount) {
            return CompletableFuture.allOf();
        }
        List<PackDirectory.Page> pages = List.copyOf(Lists.transform(
                pack.getPages(),
                page -> new PackDirectory.Page(
                        page.offset(),
                        page.sizeBytes(),
                        versionsByOffset.getOrDefault(page.offset(), 0L),
                        page.transactionId())));
        TableSchema schema = replicas.getSchema(replica);
        return disk.submitTask(WorkClass.BULK_IO, () -> appendDirectory(schema, file, pages))
                .thenAccept(stored -> installPack(replica, members, stored))
                .exceptionally(failure -> {
                    verifier.handleReadFailure("seal a pack of", replica, members, CinderException.from(failure));
                    return null;
                });
    }

    private static StoredSegment appendDirectory(TableSchema schema, DataFile file, List<PackDirectory.Page> pages)
            throws IOException {
        long pagesBytes = file.getSizeBytes();
        file.writeRange(pagesBytes, PackEncoder.encodeDirectory(schema, new StoredSegment(file, 0, pagesBytes), pages));
        file.sync();
        return StoredSegment.ofContents(file, 0, new StoredSegment(file, 0, file.getSizeBytes()));
    }

    /// Leaves out the members that a merge, a purge or a corruption has removed meanwhile.
    private void installPack(Replica replica, List<Rowset> members, StoredSegment stored) {
        members.retainAll(Set.copyOf(replica.getRowsets()));
        if (!members.isEmpty()) {
            VersionSet versions = VersionSet.unionOf(Lists.transform(members, Rowset::getVersions));
            int segmentCount =
                    members.stream().mapToInt(Rowset::getSegmentCount).sum();
            replicas.installRowset(
                    replica, new Rowset(versions, null, List.of(stored)).withDeferredSegmentCount(segmentCount));
        }
    }
}

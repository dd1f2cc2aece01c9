package io.cinder.storage.checkpoint;

import com.google.common.collect.Multimaps;
import io.cinder.core.id.TabletId;
import io.cinder.storage.file.DataDirectory;
import io.cinder.storage.file.DiskMonitor;
import io.cinder.storage.file.MirroredFile;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.log.LogPosition;
import io.cinder.storage.log.LoggedSegment;
import io.cinder.storage.log.SegmentLog;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.VersionSet;
import io.cinder.storage.store.StorageDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The checkpoint of one disk and the segment log after it, from which a node rebuilds its state. No segment is opened.

record DiskRecovery(
        StorageDisk disk, Checkpoint checkpoint, List<LoggedSegment> laterSegments, DiskMonitor.Space space) {
    private static final Logger LOG = LoggerFactory.getLogger(DiskRecovery.class);

    /// Reads the disk. It blocks.
    ///
    /// @param currentEpoch the epoch of a disk without a checkpoint, which holds no versions
    static DiskRecovery readDisk(StorageDisk disk, MirroredFile<Checkpoint> file, int currentEpoch) throws IOException {
        Optional<Checkpoint> recovered = file.recoverRecord();
        if (recovered.isEmpty()) {
            file.renameDamagedCopies();
        }
        DataDirectory directory = disk.getDirectory();
        directory.open(recovered.map(Checkpoint::nextFileNumber).orElse(1L));
        long nextFileNumber = directory.getNextFileNumber();
        Checkpoint checkpoint = recovered.orElseGet(() -> new Checkpoint(
                currentEpoch,
                nextFileNumber,
                LogPosition.atStartOf(0),
                List.of(),
                List.of(),
                nextFileNumber - 1,
                0,
                0,
                0,
                List.of()));
        return new DiskRecovery(
                disk,
                checkpoint,
                SegmentLog.recoverSegments(directory, checkpoint.logPosition()),
                disk.getMonitor().measureSpace());
    }

    int getEpoch() {
        return checkpoint.epoch();
    }

    /// Fills the stores on the event loop, and puts the disk online.
    void restoreState(ReplicaStore replicas, PendingStore pending) {
        disk.getMonitor().updateSpace(space);
        disk.markRecovered(checkpoint.epoch(), checkpoint.appliedIndex());
        for (Checkpoint.ReplicaEntry entry : checkpoint.replicas()) {
            Replica replica = replicas.getOrCreateReplica(entry.tabletId(), entry.tableId());
            for (Checkpoint.RowsetEntry rowset : entry.rowsets()) {
                findRowset(entry.tabletId(), rowset).ifPresent(found -> replicas.restoreRowset(replica, found));
            }
            for (Checkpoint.RowsetEntry rowset : entry.rowsetsBeforePurge()) {
                findRowset(entry.tabletId(), rowset)
                        .ifPresent(found -> replicas.installRowset(
                                replica, disk.servesPurgedRows() ? found : found.markPredatingPurge()));
            }
        }
        restorePendingParts(pending);
        disk.getLog().start(pending::addSegment);
        LOG.info(
                "Recovered disk={}: replicaCount={}, pendingSegmentCount={}, epoch={}",
                disk.getName(),
                checkpoint.replicas().size(),
                checkpoint.pendingSegments().size() + laterSegments.size(),
                checkpoint.epoch());
    }

    /// Leaves out each part of which a disk with a newer checkpoint has the same segments.
    private void restorePendingParts(PendingStore pending) {
        List<LoggedSegment> segments = new ArrayList<>();
        for (Checkpoint.PendingEntry entry : checkpoint.pendingSegments()) {
            entry.location()
                    .findSegment(disk.getFileTable())
                    .map(stored -> new LoggedSegment(entry.part(), entry.segmentIndex(), entry.rowCount(), stored))
                    .ifPresent(segments::add);
        }
        segments.addAll(laterSegments);
        Multimaps.index(segments, LoggedSegment::part).asMap().forEach((part, copy) -> {
            if (!mapRowCountsByIndex(copy).equals(mapRowCountsByIndex(pending.getSegments(part)))
                    || pending.listDisks(part).size() > 1) {
                copy.forEach(pending::addSegment);
                // The previous process may have confirmed them.
                pending.recordConfirmation(part, copy.size());
            }
        });
    }

    private static Map<Integer, Integer> mapRowCountsByIndex(Collection<LoggedSegment> segments) {
        return segments.stream()
                .collect(Collectors.toMap(LoggedSegment::segmentIndex, LoggedSegment::rowCount, (first, _) -> first));
    }

    private Optional<Rowset> findRowset(TabletId tabletId, Checkpoint.RowsetEntry entry) {
        VersionSet versions = VersionSet.fromArray(entry.versionRanges());
        List<StoredSegment> segments = new ArrayList<>();
        for (Checkpoint.SegmentEntry location : entry.segments()) {
            disk.getDirectory().addFileIfMissing(location.fileNumber());
            location.findSegment(disk.getFileTable()).ifPresent(segments::add);
        }
        boolean isTruncated = segments.size() < entry.segments().size();
        if (isTruncated
                || segments.stream().anyMatch(segment -> segment.getFile().isMissing())) {
            LOG.error(
                    "Lost versions={} of tabletId={}: a file of disk={} is missing or truncated among locations={}",
                    versions,
                    tabletId,
                    disk.getName(),
                    entry.segments());
        }
        return isTruncated
                ? Optional.empty()
                : Optional.of(new Rowset(versions, entry.loadTransactionId(), segments)
                        .withUnmergeable(entry.isUnmergeable()));
    }
}

package io.cinder.storage.checkpoint;

import com.google.common.collect.Multimaps;
import io.cinder.core.id.TabletId;
import io.cinder.storage.file.DataDirectory;
import io.cinder.storage.file.DiskMonitor;
import io.cinder.storage.file.MirroredFile;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.log.LogPosition;
import io.cinder.storage.log.LogRange;
import io.cinder.storage.log.LoggedSegment;
import io.cinder.storage.log.PackWriter;
import io.cinder.storage.log.RecoveredLog;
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

/// The checkpoint of one disk, and the log records and pack pages after it, from which a node rebuilds its state.

record DiskRecovery(
        StorageDisk disk,
        Checkpoint checkpoint,
        RecoveredLog log,
        List<LoggedSegment> packedSegments,
        DiskMonitor.Space space) {
    private static final Logger LOG = LoggerFactory.getLogger(DiskRecovery.class);

    /// Exceeds the number of files that a process creates after its last checkpoint.
    private static final long SKIPPED_FILE_NUMBERS_PER_START = 1_000_000;

    /// Incarnation numbers count the starts of a node, but jump with each cluster epoch.
    private static final int START_COUNT_MODULUS = 1000;

    /// Reads the disk. It blocks.
    ///
    /// @param currentEpoch the epoch of a disk without a checkpoint, which holds no versions
    static DiskRecovery readDisk(
            StorageDisk disk, MirroredFile<Checkpoint> file, int currentEpoch, long incarnationNumber)
            throws IOException {
        Optional<Checkpoint> recovered = file.recoverRecord();
        if (recovered.isEmpty()) {
            file.renameDamagedCopies();
        }
        DataDirectory directory = disk.getDirectory();
        directory.open(recovered
                .map(found -> computeFirstFileNumber(found, incarnationNumber))
                .orElse(1L));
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
                List.of(),
                List.of(),
                List.of()));
        List<LogRange> logRanges = new ArrayList<>(checkpoint.unreadLogRanges());
        logRanges.add(new LogRange(checkpoint.logPosition(), nextFileNumber));
        return new DiskRecovery(
                disk,
                checkpoint,
                RecoveredLog.readRanges(directory, logRanges),
                PackWriter.recoverSegments(directory, checkpoint.packPositions(), checkpoint.collectFileNumbers()),
                disk.getMonitor().measureSpace());
    }

    /// Skips the numbers that any process may have used after `checkpoint`. Their files may be missing now, and would
    /// overwrite newer ones when they are put back.
    private static long computeFirstFileNumber(Checkpoint checkpoint, long incarnationNumber) {
        int startCount = 1 + Math.floorMod(incarnationNumber - checkpoint.incarnationNumber() - 1, START_COUNT_MODULUS);
        return checkpoint.nextFileNumber() + startCount * SKIPPED_FILE_NUMBERS_PER_START;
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
        disk.getPendingWriter().start(log.unreadRanges(), checkpoint.packPositions(), pending::addSegment);
        LOG.info(
                "Recovered disk={}: replicaCount={}, pendingSegmentCount={}, epoch={}",
                disk.getName(),
                checkpoint.replicas().size(),
                checkpoint.pendingSegments().size() + log.segments().size() + packedSegments.size(),
                checkpoint.epoch());
    }

    /// Leaves out each part of which a disk with a newer checkpoint has the same segments.
    private void restorePendingParts(PendingStore pending) {
        List<LoggedSegment> segments = new ArrayList<>();
        for (Checkpoint.PendingEntry entry : checkpoint.pendingSegments()) {
            findSegment(entry.location())
                    .map(stored -> new LoggedSegment(entry.part(), entry.segmentIndex(), entry.rowCount(), stored))
                    .ifPresent(segments::add);
        }
        segments.addAll(log.segments());
        segments.addAll(packedSegments);
        Multimaps.index(segments, LoggedSegment::part).asMap().forEach((part, copy) -> {
            if (!mapRowCountsByIndex(copy).equals(mapRowCountsByIndex(pending.getSegments(part)))
                    || pending.listDisks(part).size() > 1) {
                copy.forEach(pending::addSegment);
                // The previous process may have confirmed them.
                pending.recordConfirmation(part, mapRowCountsByIndex(copy).size());
            }
        });
    }

    private static Map<Integer, Integer> mapRowCountsByIndex(Collection<LoggedSegment> segments) {
        return segments.stream()
                .collect(Collectors.toMap(LoggedSegment::segmentIndex, LoggedSegment::rowCount, (first, _) -> first));
    }

    private Optional<StoredSegment> findSegment(Checkpoint.SegmentEntry location) {
        disk.getDirectory().addFileIfMissing(location.fileNumber());
        return location.findSegment(disk.getFileTable());
    }

    private Optional<Rowset> findRowset(TabletId tabletId, Checkpoint.RowsetEntry entry) {
        VersionSet versions = VersionSet.fromArray(entry.versionRanges());
        List<StoredSegment> segments = new ArrayList<>();
        for (Checkpoint.SegmentEntry location : entry.segments()) {
            findSegment(location).ifPresent(segments::add);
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
                        .withUnmergeable(entry.isUnmergeable())
                        .withCombined(entry.isCombined())
                        .withDeferredSegmentCount(entry.deferredSegmentCount()));
    }
}

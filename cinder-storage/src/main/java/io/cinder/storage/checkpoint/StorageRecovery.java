package io.cinder.storage.checkpoint;

import io.cinder.storage.file.MirroredFile;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.log.LogPosition;
import io.cinder.storage.log.LoggedSegment;
import io.cinder.storage.log.SegmentLog;
import io.cinder.storage.replica.LocalStorage;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.VersionSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Rebuilds a node's state from its checkpoint and the segment log after it. No segment is opened.
final class StorageRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(StorageRecovery.class);

    private final LocalStorage storage;
    private final Checkpoint checkpoint;
    private final List<LoggedSegment> laterSegments;

    private StorageRecovery(LocalStorage storage, Checkpoint checkpoint, List<LoggedSegment> laterSegments) {
        this.storage = storage;
        this.checkpoint = checkpoint;
        this.laterSegments = laterSegments;
    }

    /// Reads the disk. It blocks.
    ///
    /// @param currentEpoch the epoch of a disk without a checkpoint, which holds no versions
    static StorageRecovery readDisk(LocalStorage storage, MirroredFile<Checkpoint> file, int currentEpoch)
            throws IOException {
        Optional<Checkpoint> recovered = file.recoverRecord();
        if (recovered.isEmpty()) {
            file.renameDamagedCopies();
        }
        storage.directory().open(recovered.map(Checkpoint::nextFileNumber).orElse(1L));
        long nextFileNumber = storage.directory().getNextFileNumber();
        Checkpoint checkpoint = recovered.orElseGet(() -> new Checkpoint(
                currentEpoch, nextFileNumber, LogPosition.atStartOf(0), List.of(), List.of(), nextFileNumber - 1));
        return new StorageRecovery(
                storage, checkpoint, SegmentLog.recoverSegments(storage.directory(), checkpoint.logPosition()));
    }

    /// Fills the stores on the event loop, and returns the epoch of their versions.
    int restoreState(OrphanedFiles orphanedFiles) {
        orphanedFiles.retainFilesThrough(checkpoint.lastOrphanedFileNumber());
        for (Checkpoint.ReplicaEntry entry : checkpoint.replicas()) {
            Replica replica = storage.replicas().getOrCreateReplica(entry.tabletId(), entry.tableId());
            entry.rowsets().forEach(rowset -> restoreRowset(replica, rowset));
        }
        for (Checkpoint.PendingEntry entry : checkpoint.pendingSegments()) {
            storage.directory()
                    .findSegment(entry.location())
                    .map(stored -> new LoggedSegment(entry.part(), entry.segmentIndex(), entry.rowCount(), stored))
                    .ifPresent(storage.pending()::addSegment);
        }
        laterSegments.forEach(storage.pending()::addSegment);
        storage.log().start();
        LOG.info(
                "Recovered replicaCount={}, pendingPartCount={}, epoch={}",
                checkpoint.replicas().size(),
                storage.pending().getParts().size(),
                checkpoint.epoch());
        return checkpoint.epoch();
    }

    private void restoreRowset(Replica replica, Checkpoint.RowsetEntry entry) {
        VersionSet versions = VersionSet.fromArray(entry.versionRanges());
        List<StoredSegment> segments = new ArrayList<>();
        entry.segments()
                .forEach(location -> storage.directory().findSegment(location).ifPresent(segments::add));
        if (segments.size() == entry.segments().size()) {
            storage.replicas().installRowset(replica, new Rowset(versions, entry.loadTransactionId(), segments));
        } else {
            LOG.error(
                    "Lost versions={} of tabletId={}: a file is missing or truncated among locations={}",
                    versions,
                    replica.getTabletId(),
                    entry.segments());
        }
    }
}

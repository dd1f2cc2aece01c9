package io.cinder.storage.checkpoint;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.WorkClass;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.DiskRetries;
import io.cinder.storage.file.FileKind;
import io.cinder.storage.file.MirroredFile;
import io.cinder.storage.replica.LocalStorage;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/// Makes the node's state durable at intervals, then deletes the files that it no longer needs. It belongs to the
/// event loop.
///
/// No push waits for a checkpoint. Until one covers a change, the files of the previous state remain, and the
/// coordinator keeps the binding records from which the change can be repeated.
public final class Checkpointer {
    /// Encoding a segment's entry takes under a microsecond, so this keeps checkpoints to about 2% of one core.
    private static final Duration MIN_INTERVAL_PER_SEGMENT = Duration.ofNanos(40_000);

    private final LocalStorage storage;
    private final int epoch;
    private final Duration interval;
    private final LongSupplier appliedIndex;
    private final MirroredFile<Checkpoint> file;
    private final OrphanedFiles orphanedFiles;
    private DurableState durableState = new DurableState(0, Map.of());
    private CompletableFuture<Void> runningCheckpoint = CompletableFuture.completedFuture(null);
    private long durableChangeCount = -1;
    private long nextCheckpointNanos;
    private long checkpointedRepairedBytes;

    /// @param appliedIndex supplies the log index through which publish events are applied
    public Checkpointer(LocalStorage storage, int epoch, Duration interval, LongSupplier appliedIndex) {
        this.storage = storage;
        this.epoch = epoch;
        this.interval = interval;
        this.appliedIndex = appliedIndex;
        this.orphanedFiles = new OrphanedFiles(storage);
        this.file = Checkpoint.getFile(storage.environment().disk());
        this.nextCheckpointNanos = storage.getScheduler().getNanoTime();
    }

    /// Restores the state on the disk, and returns the cluster epoch of its versions.
    public CompletableFuture<Integer> recoverState() {
        return DiskRetries.submitTask(
                        storage.environment(),
                        "recover the data directory",
                        () -> StorageRecovery.readDisk(storage, file, epoch))
                .thenApply(recovery -> recovery.restoreState(orphanedFiles));
    }

    public DurableState getDurableState() {
        return durableState;
    }

    /// Skips the interval after a repair, because a move or a rolling restart waits until its result is durable.
    ///
    /// @param repairedBytes the total so far
    public void writeCheckpointIfDue(long repairedBytes) {
        long dueNanos = repairedBytes == checkpointedRepairedBytes
                ? nextCheckpointNanos
                : nextCheckpointNanos - interval.toNanos();
        if (runningCheckpoint.isDone() && storage.getScheduler().getNanoTime() - dueNanos >= 0) {
            checkpointedRepairedBytes = repairedBytes;
            runningCheckpoint = startCheckpoint();
        }
    }

    /// Writes a checkpoint after any running one. A failure is reported, and completes the result normally.
    public CompletableFuture<Void> writeCheckpoint() {
        runningCheckpoint = runningCheckpoint.thenCompose(_ -> startCheckpoint());
        return runningCheckpoint;
    }

    /// Completes when a checkpoint covers the current state, and fails if it cannot be written.
    public CompletableFuture<Void> makeStateDurable() {
        long changeCount = countChanges();
        return writeCheckpoint().thenRun(() -> {
            if (durableChangeCount < changeCount) {
                throw new CinderException(
                        ErrorCode.DISK_FAILURE,
                        "Cannot write a checkpoint: " + storage.diskMonitor().describeSpace());
            }
        });
    }

    private long countChanges() {
        return storage.replicas().getChangeCount() + storage.pending().getChangeCount();
    }

    private CompletableFuture<Void> startCheckpoint() {
        orphanedFiles.releaseFilesIfReplaced();
        long changeCount = countChanges();
        DurableState state = captureDurableState();
        List<DataFile> unusedFiles = storage.directory().getFiles().stream()
                .filter(DataFile::isUnused)
                .toList();
        nextCheckpointNanos = storage.getScheduler().getNanoTime() + interval.toNanos();
        CompletableFuture<?> written =
                changeCount == durableChangeCount ? CompletableFuture.completedFuture(null) : writeState();
        return written.thenCompose(_ -> {
                    durableChangeCount = changeCount;
                    durableState = state;
                    return releaseFiles(unusedFiles);
                })
                .exceptionally(failure -> {
                    storage.diskMonitor().reportFailure("write a checkpoint", CinderException.from(failure));
                    return null;
                });
    }

    private DurableState captureDurableState() {
        Map<TabletId, Long> gaps = new LinkedHashMap<>();
        for (Replica replica : storage.replicas().getReplicasWithGaps()) {
            gaps.put(replica.getTabletId(), replica.getContiguousVersion());
        }
        return new DurableState(appliedIndex.getAsLong(), gaps);
    }

    private CompletableFuture<?> writeState() {
        Checkpoint checkpoint = captureCheckpoint();
        List<DataFile> segmentFiles = storage.directory().getFiles().stream()
                .filter(dataFile -> dataFile.getKind() == FileKind.SEGMENTS && dataFile.getLiveBytes() > 0)
                .toList();
        long segmentCount = checkpoint.pendingSegments().size()
                + storage.replicas().getReplicas().stream()
                        .mapToLong(Replica::getSegmentCount)
                        .sum();
        nextCheckpointNanos += segmentCount * MIN_INTERVAL_PER_SEGMENT.toNanos();
        return storage.environment().workers().submit(WorkClass.BACKGROUND, () -> {
            for (DataFile segmentFile : segmentFiles) {
                segmentFile.sync();
            }
            storage.directory().syncDirectory();
            file.writeRecord(checkpoint);
            return checkpoint;
        });
    }

    /// The entries are lazy views of immutable lists, so the worker does the work per segment.
    private Checkpoint captureCheckpoint() {
        List<Checkpoint.ReplicaEntry> replicas = new ArrayList<>();
        for (Replica replica : storage.replicas().getReplicas()) {
            List<Rowset> rowsets = replica.getRetainedRowsets();
            if (!rowsets.isEmpty()) {
                replicas.add(new Checkpoint.ReplicaEntry(
                        replica.getTabletId(),
                        replica.getTableId(),
                        Lists.transform(rowsets, Checkpoint.RowsetEntry::of)));
            }
        }
        return new Checkpoint(
                epoch,
                storage.directory().getNextFileNumber(),
                storage.log().getPosition(),
                replicas,
                Lists.transform(storage.pending().listSegments(), Checkpoint.PendingEntry::of),
                orphanedFiles.getLastFileNumber());
    }

    private CompletableFuture<Void> releaseFiles(List<DataFile> unusedFiles) {
        List<DataFile> obsoleteFiles = new ArrayList<>();
        for (DataFile unusedFile : unusedFiles) {
            if (unusedFile.getKind() != FileKind.LOG || !storage.log().recycleFile(unusedFile)) {
                obsoleteFiles.add(unusedFile);
            }
        }
        if (obsoleteFiles.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return storage.environment().workers().submit(WorkClass.BACKGROUND, () -> {
            for (DataFile obsoleteFile : obsoleteFiles) {
                storage.directory().deleteFile(obsoleteFile);
            }
            return null;
        });
    }
}

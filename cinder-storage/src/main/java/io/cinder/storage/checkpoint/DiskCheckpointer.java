package io.cinder.storage.checkpoint;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.FileKind;
import io.cinder.storage.file.MirroredFile;
import io.cinder.storage.log.LogPosition;
import io.cinder.storage.log.LogRange;
import io.cinder.storage.log.LoggedSegment;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.store.SegmentStore;
import io.cinder.storage.store.StorageDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/// Writes the checkpoints of one disk, then deletes the files that they no longer need. It belongs to the event loop,
/// where its work follows the changed tablets and the active files.

final class DiskCheckpointer {
    /// Encoding a segment's entry takes under a microsecond, so this keeps checkpoints to about 2% of one core.
    private static final long MIN_INTERVAL_NANOS_PER_SEGMENT = 40_000;

    private final StorageDisk disk;
    private final SegmentStore segments;
    private final ReplicaStore replicas;
    private final PendingStore pending;
    private final FinishedPasses finishedPasses;
    private final int epoch;
    private final Scheduler scheduler;
    private final MirroredFile<Checkpoint> file;
    private final OrphanedFiles orphanedFiles;

    /// Lazy views of immutable lists, so the worker does the work per segment. It changes only between checkpoints.
    private final Map<TabletId, Checkpoint.ReplicaEntry> entries = new LinkedHashMap<>();

    private CompletableFuture<Void> runningCheckpoint = CompletableFuture.completedFuture(null);
    private long durableChangeCount = -1;
    private long forcedWriteCount;
    private long intervalStartNanos;
    private boolean failing;

    DiskCheckpointer(
            StorageDisk disk,
            SegmentStore segments,
            ReplicaStore replicas,
            PendingStore pending,
            FinishedPasses finishedPasses,
            int epoch) {
        this.disk = disk;
        this.segments = segments;
        this.replicas = replicas;
        this.pending = pending;
        this.finishedPasses = finishedPasses;
        this.epoch = epoch;
        scheduler = disk.getEnvironment().scheduler();
        file = Checkpoint.getFile(disk.getEnvironment().disk());
        orphanedFiles = new OrphanedFiles(disk, segments, replicas);
    }

    MirroredFile<Checkpoint> getFile() {
        return file;
    }

    OrphanedFiles getOrphanedFiles() {
        return orphanedFiles;
    }

    /// Makes the next checkpoint write its file even if no segment has changed.
    void forceNextWrite() {
        forcedWriteCount++;
    }

    boolean isFailing() {
        return failing;
    }

    boolean isDue(Duration interval) {
        return runningCheckpoint.isDone()
                && (durableChangeCount < 0 || scheduler.getNanoTime() - intervalStartNanos >= interval.toNanos());
    }

    /// Writes a checkpoint after any running one, and runs `onDurable` if that succeeds. A failure is reported, and
    /// completes the result normally.
    CompletableFuture<Void> writeCheckpoint(LongSupplier appliedIndex, long roundNumber, Runnable onDurable) {
        runningCheckpoint =
                runningCheckpoint.thenCompose(_ -> startCheckpoint(appliedIndex.getAsLong(), roundNumber, onDurable));
        return runningCheckpoint;
    }

    private CompletableFuture<Void> startCheckpoint(long appliedIndex, long roundNumber, Runnable onDurable) {
        orphanedFiles.releaseFilesIfReplaced();
        intervalStartNanos = scheduler.getNanoTime();
        long changeCount = disk.getFileTable().getChangeCount() + forcedWriteCount;
        List<DataFile> activeFiles = disk.getFileTable().listActiveFiles();
        List<DataFile> unusedFiles =
                activeFiles.stream().filter(DataFile::isUnused).toList();
        CompletableFuture<?> written = changeCount == durableChangeCount
                ? CompletableFuture.completedFuture(null)
                : writeState(appliedIndex, roundNumber, activeFiles);
        return written.thenCompose(_ -> {
                    durableChangeCount = changeCount;
                    onDurable.run();
                    return releaseFiles(unusedFiles);
                })
                .exceptionallyCompose(failure -> releaseFiles(selectAbandonedFiles(unusedFiles))
                        .thenCompose(_ -> CompletableFuture.failedFuture(failure)))
                .handle((_, failure) -> {
                    failing = failure != null;
                    if (failure != null) {
                        disk.getMonitor().reportFailure("write a checkpoint", CinderException.from(failure));
                    }
                    return null;
                });
    }

    private CompletableFuture<?> writeState(long appliedIndex, long roundNumber, List<DataFile> activeFiles) {
        disk.getFileTable().takeChangedTabletIds().forEach(this::captureReplica);
        List<LoggedSegment> pendingSegments = pending.listRetainedSegments(disk);
        List<Checkpoint.PassEntry> passEntries = finishedPasses.listEntries();
        long nextFileNumber = disk.getDirectory().getNextFileNumber();
        LogPosition logPosition = disk.getLog().getPosition();
        List<LogRange> unreadLogRanges = disk.getLog().getUnreadRanges();
        List<LogPosition> packPositions = disk.getPackWriter().listPositions();
        long lastOrphanedFileNumber = orphanedFiles.getLastFileNumber();
        List<DataFile> segmentFiles = activeFiles.stream()
                .filter(active ->
                        active.getKind() == FileKind.SEGMENTS && active.getLiveBytes() > 0 && !active.isMissing())
                .toList();
        intervalStartNanos +=
                (pendingSegments.size() + replicas.getTotalSegmentCount()) * MIN_INTERVAL_NANOS_PER_SEGMENT;
        return disk.getEnvironment().workers().submit(WorkClass.BACKGROUND, () -> {
            for (DataFile segmentFile : segmentFiles) {
                segmentFile.sync();
            }
            disk.getDirectory().syncDirectory();
            file.writeRecord(new Checkpoint(
                    epoch,
                    nextFileNumber,
                    logPosition,
                    List.copyOf(entries.values()),
                    Lists.transform(pendingSegments, Checkpoint.PendingEntry::of),
                    lastOrphanedFileNumber,
                    appliedIndex,
                    roundNumber,
                    finishedPasses.getIncarnation().number(),
                    passEntries,
                    unreadLogRanges,
                    packPositions));
            return logPosition;
        });
    }

    private void captureReplica(TabletId tabletId) {
        Replica replica = replicas.findReplica(tabletId);
        List<Rowset> rowsets = replica == null ? List.of() : replica.getRetainedRowsets();
        if (segments.hasSeveralDisks()) {
            rowsets = rowsets.stream()
                    .filter(rowset -> rowset.getDiskIndex() == disk.getIndex())
                    .toList();
        }
        if (replica == null || rowsets.isEmpty()) {
            entries.remove(tabletId);
        } else {
            entries.put(tabletId, Checkpoint.ReplicaEntry.of(replica, rowsets));
        }
    }

    /// Returns the outputs of failed copies and merges. No checkpoint needs them, and the next may need their space.
    private List<DataFile> selectAbandonedFiles(List<DataFile> unusedFiles) {
        return unusedFiles.stream()
                .filter(unused -> unused.getKind() != FileKind.LOG
                        && !unused.hasHadLiveSegment()
                        && !orphanedFiles.wasRetained(unused))
                .toList();
    }

    private CompletableFuture<Void> releaseFiles(List<DataFile> unusedFiles) {
        List<DataFile> obsoleteFiles = new ArrayList<>();
        for (DataFile unusedFile : unusedFiles) {
            if (unusedFile.getKind() != FileKind.LOG || !disk.getLog().recycleFile(unusedFile)) {
                obsoleteFiles.add(unusedFile);
            }
        }
        if (obsoleteFiles.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return disk.getEnvironment().workers().submit(WorkClass.BACKGROUND, () -> {
            for (DataFile obsoleteFile : obsoleteFiles) {
                disk.getDirectory().deleteFile(obsoleteFile);
            }
            return null;
        });
    }
}

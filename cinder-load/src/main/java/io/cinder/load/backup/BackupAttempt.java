package io.cinder.load.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.load.backup.RepositoryFiles.DataFile;
import io.cinder.load.backup.RepositoryFiles.LabelFile;
import io.cinder.load.transaction.CommitOutcome;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.protocol.backup.BackupLabel;
import io.cinder.protocol.backup.BackupTask;
import io.cinder.protocol.backup.ReadBackupLabels;
import io.cinder.protocol.backup.RestoreLabels;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.VerifyLogPosition;
import io.cinder.protocol.fileload.FileTaskResult;
import io.cinder.protocol.fileload.FileTaskResult.FilesCopied;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.storage.purge.RemovedRowFinder;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/// One attempt at a [BackupTask]. It belongs to the event loop, and runs one worker task at a time.
record BackupAttempt(BackupTasks services, RepositoryFiles files, BooleanSupplier isCancelled) {
    /// Spans several elections, and the repair of a short gap.
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    /// About 3 MB.
    private static final int LABELS_PER_FILE = 50_000;
    /// Keeps a command within a few milliseconds.
    private static final int LABELS_PER_COMMAND = 1_000;

    CompletableFuture<FileTaskResult> runTask(BackupTask task) {
        return switch (task) {
            case BackupTask.BackUpTablet tablet -> backUpTablet(tablet);
            case BackupTask.BackUpLabels(long jobId) -> backUpLabels(jobId);
            case BackupTask.WriteManifest(String name, SnapshotManifest manifest) ->
                submitStep(() -> {
                    files.writeManifest(name, manifest);
                    return FilesCopied.NONE;
                });
            case BackupTask.WritePage(List<SnapshotManifest.Tablet> tablets) ->
                submitStep(() -> new FilesCopied(
                        List.of(files.addRecord(
                                "partitions",
                                RepositoryFiles.PageFile.CODEC,
                                new RepositoryFiles.PageFile(tablets, files.dropCount()))),
                        0,
                        0,
                        0));
            case BackupTask.RestoreTablet tablet ->
                submitStep(() -> readSource(tablet)).thenCompose(source -> restoreTablet(tablet, source));
            case BackupTask.RestoreLabelFile(long jobId, String path) -> restoreLabels(jobId, path);
        };
    }

    private CompletableFuture<FileTaskResult> backUpTablet(BackupTask.BackUpTablet task) {
        return submitStep(() -> TabletExporter.findLatestIndex(files, task))
                .thenCompose(latest ->
                        latest.map(this::verifyHistory).orElseGet(() -> CompletableFuture.completedFuture(latest)))
                .thenCompose(earlier -> services.removedRowFinder()
                        .resolveRemovals(task.tabletId(), task.removals())
                        .thenCompose(removals -> services.replicas()
                                .openSnapshot(
                                        task.tabletId(),
                                        task.remoteRanges(),
                                        task.rewrittenVersion() + 1,
                                        task.version(),
                                        TIMEOUT)
                                .thenCompose(snapshot -> exportTablet(task, snapshot, removals, earlier))));
    }

    /// A cluster that was started from a copy of its directories has the same ID, but other rows in its later versions.
    private CompletableFuture<Optional<TabletIndex>> verifyHistory(TabletIndex index) {
        return callCoordinator(new VerifyLogPosition(index.snapshot()))
                .thenApply(_ -> Optional.of(index))
                .exceptionally(thrown -> {
                    CinderException failure = CinderException.from(thrown);
                    if (failure.getCode() != ErrorCode.IDENTITY_MISMATCH) {
                        throw failure;
                    }
                    return Optional.empty();
                });
    }

    private CompletableFuture<FileTaskResult> exportTablet(
            BackupTask.BackUpTablet task,
            TabletSnapshot snapshot,
            RemovedRowFinder.SegmentCheck removals,
            Optional<TabletIndex> earlier) {
        var exporter = new TabletExporter(files, task, snapshot, removals, services.verifiedFiles(), () -> {
            checkActive();
            services.node().environment().workers().paceBulkTask();
        });
        CompletableFuture<FileTaskResult> result = submitStep(() -> exporter.exportTablet(earlier));
        return result.whenComplete((_, _) -> snapshot.close());
    }

    private CompletableFuture<FileTaskResult> backUpLabels(long jobId) {
        var request = new AtomicReference<>(new ReadBackupLabels(jobId, new byte[0]));
        List<BackupLabel> labels = new ArrayList<>();
        List<String> paths = new ArrayList<>();
        return repeatStep(() -> callCoordinator(requireNonNull(request.get()))
                        .thenCompose(page -> submitStep(() -> {
                            request.set(new ReadBackupLabels(jobId, page.nextKey()));
                            labels.addAll(page.labels());
                            boolean hasMorePages = page.nextKey().length > 0;
                            // Eight partition keys take about as much space as a label.
                            long weight = labels.size()
                                    + labels.stream()
                                                    .mapToLong(label -> label.partitionKeys()
                                                            .size())
                                                    .sum()
                                            / 8;
                            if (weight >= (hasMorePages ? LABELS_PER_FILE : 1)) {
                                paths.add(files.addRecord(
                                        "labels", LabelFile.CODEC, new LabelFile(labels, files.dropCount())));
                                labels.clear();
                            }
                            return hasMorePages;
                        })))
                .thenApply(_ -> new FilesCopied(paths, 0, 0, 0));
    }

    private CompletableFuture<FileTaskResult> restoreLabels(long jobId, String path) {
        return submitStep(() -> files.readRecord(path, LabelFile.CODEC))
                .thenCompose(file -> runInOrder(
                        Lists.partition(file.labels(), LABELS_PER_COMMAND),
                        labels -> callCoordinator(new RestoreLabels(jobId, labels))))
                .thenApply(_ -> FilesCopied.NONE);
    }

    private SnapshotManifest.Tablet readSource(BackupTask.RestoreTablet task) {
        BackupTask.PageEntry entry = task.sourceEntry();
        return entry == null
                ? task.source()
                : files.readRecord(entry.path(), RepositoryFiles.PageFile.CODEC).tablets().stream()
                        .filter(tablet -> tablet.index() == entry.tabletIndex())
                        .findFirst()
                        .orElseThrow();
    }

    private CompletableFuture<FileTaskResult> restoreTablet(
            BackupTask.RestoreTablet task, SnapshotManifest.Tablet source) {
        String indexPath = source.indexPath();
        if (indexPath == null) {
            return CompletableFuture.completedFuture(FilesCopied.NONE);
        }
        return submitStep(() -> files.readRecord(indexPath, TabletIndex.CODEC)).thenCompose(index -> {
            CompletableFuture<?> commit = task.isCommitted()
                    ? CompletableFuture.allOf()
                    : services.transactions()
                            .beginRestore(task)
                            .thenCompose(transaction -> loadTablet(task, source.version(), index, transaction));
            return commit.thenApply(
                    _ -> new FilesCopied(List.of(), index.getRowCount(), index.getSizeBytes(), index.getSizeBytes()));
        });
    }

    private CompletableFuture<CommitOutcome> loadTablet(
            BackupTask.RestoreTablet task, long version, TabletIndex index, LoadTransaction transaction) {
        var counters = new LoadCounters(index.getRowCount(), 0, 0, index.getSizeBytes());
        return runInOrder(
                        index.listFiles(),
                        file -> submitStep(() -> readSegments(task, file.path()))
                                .thenCompose(transaction::writeSegments))
                .thenCompose(_ -> transaction.prepare(List.of()))
                .thenCompose(_ ->
                        transaction.commit(Fingerprint.NONE, counters, commit -> commit.withMergedVersions(0, version)))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        transaction.abort(CinderException.from(failure).getMessage());
                    }
                });
    }

    private List<EncodedSegment> readSegments(BackupTask.RestoreTablet task, String path) {
        return files.readRecord(path, DataFile.CODEC).segments().stream()
                .map(bytes -> new EncodedSegment(
                        task.partition().key(),
                        task.source().index(),
                        Math.toIntExact(Segment.open(SegmentSource.of(bytes)).getRowCount()),
                        bytes))
                .toList();
    }

    private <T> CompletableFuture<Void> runInOrder(List<T> elements, Function<T, CompletableFuture<?>> step) {
        Iterator<T> remaining = elements.iterator();
        return repeatStep(() -> remaining.hasNext()
                ? step.apply(remaining.next()).thenApply(_ -> true)
                : CompletableFuture.completedFuture(false));
    }

    private CompletableFuture<Void> repeatStep(Supplier<CompletableFuture<Boolean>> step) {
        return Futures.repeatStep(services.node().environment().scheduler(), step);
    }

    private <T> CompletableFuture<T> submitStep(Supplier<T> step) {
        return services.node().environment().workers().submit(WorkClass.BULK, () -> {
            checkActive();
            return step.get();
        });
    }

    private <R> CompletableFuture<R> callCoordinator(LeaderRequest<R> request) {
        checkActive();
        return services.node().coordinator().call(request, TIMEOUT);
    }

    private void checkActive() {
        if (isCancelled.getAsBoolean()) {
            throw new CinderException(ErrorCode.TIMEOUT, "The task is no longer needed");
        }
    }
}

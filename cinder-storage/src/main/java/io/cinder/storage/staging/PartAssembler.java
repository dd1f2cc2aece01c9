package io.cinder.storage.staging;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTaskResult;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.PeerHealth;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.storage.checkpoint.Checkpointer;
import io.cinder.storage.compaction.MergerPool;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.log.LoggedSegment;
import io.cinder.storage.repair.PeerClient;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.store.StorageDisk;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Turns the runs and staged segments of a file load into durable pending parts of this node. It belongs to the event
/// loop.
public final class PartAssembler {
    private static final Logger LOG = LoggerFactory.getLogger(PartAssembler.class);

    /// Several times the jobs that can run at once, so that a deposed leader's task still meets the newer
    /// revision.
    private static final int MAX_REMEMBERED_JOB_COUNT = 256;

    /// What this incarnation has merged of the newest revision of a job that it has seen.
    private record JobProgress(long revision, Map<TabletId, TabletManifest> manifests) {}

    private final NodeContext context;
    private final ReplicaStore replicas;
    private final PendingStore pending;
    private final RunCollector runCollector;
    private final PeerClient peers;
    private final Checkpointer checkpointer;

    /// Not that of compaction, whose rows have one more column: a merger reallocates its buffers for each new layout.
    private final MergerPool mergers = new MergerPool();

    private final Runnable readinessCheck;
    private final Cache<TransactionId, JobProgress> jobs = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_REMEMBERED_JOB_COUNT)
            .build();

    /// @param readinessCheck throws until the disk is recovered; a checkpoint before that would delete every file
    public PartAssembler(
            NodeContext context,
            ReplicaStore replicas,
            PendingStore pending,
            RunCollector runCollector,
            PeerClient peers,
            Checkpointer checkpointer,
            Runnable readinessCheck) {
        this.context = context;
        this.replicas = replicas;
        this.pending = pending;
        this.runCollector = runCollector;
        this.peers = peers;
        this.checkpointer = checkpointer;
        this.readinessCheck = readinessCheck;
    }

    /// Completes when the parts of all tablets of `task` are fsynced.
    public CompletableFuture<FileTaskResult> mergeTablets(
            FileTask.MergeTablets task, SegmentArena arena, BooleanSupplier isCancelled) {
        return completeParts(
                task.transactionId(),
                task.revision(),
                task.buckets(),
                index -> mergeTablet(
                        task,
                        task.buckets().get(index),
                        List.of(),
                        TabletMerge.Limits.forLevel3(task.schema()),
                        arena,
                        isCancelled));
    }

    /// Completes when all parts of `task` are fsynced.
    public CompletableFuture<FileTaskResult> assembleParts(
            FileTask.AssembleParts task, SegmentArena arena, BooleanSupplier isCancelled) {
        // The buckets of a partition without shared tablets have the same inputs.
        var lastInputs = new AtomicReference<TabletInputs>();
        IntFunction<CompletableFuture<Void>> assemblePart = index -> {
            FileTask.Part part = task.parts().get(index);
            TabletInputs known = lastInputs.get();
            return (known != null && known.tabletId().equals(part.inputTabletId())
                            ? CompletableFuture.completedFuture(known)
                            : TabletInputs.fetch(context, task, part.inputTabletId()))
                    .thenCompose(inputs -> {
                        lastInputs.set(inputs);
                        var merge = new FileTask.MergeTablets(
                                task.transactionId(),
                                task.revision(),
                                task.schema(),
                                part.partitionKey(),
                                List.of(part.bucket()),
                                inputs.listStagedSplits());
                        return mergeTablet(
                                merge,
                                part.bucket(),
                                inputs.listRuns(),
                                TabletMerge.Limits.DEFAULT,
                                arena,
                                isCancelled);
                    });
        };
        return completeParts(
                task.transactionId(),
                task.revision(),
                task.parts().stream().map(FileTask.Part::bucket).toList(),
                assemblePart);
    }

    /// @param writePart takes an index into `buckets`
    private CompletableFuture<FileTaskResult> completeParts(
            TransactionId transactionId,
            long revision,
            List<FileTask.Bucket> buckets,
            IntFunction<CompletableFuture<Void>> writePart) {
        readinessCheck.run();
        JobProgress progress = jobs.asMap()
                .merge(
                        transactionId,
                        new JobProgress(revision, new HashMap<>()),
                        (known, requested) -> requested.revision() > known.revision() ? requested : known);
        CompletableFuture<?> merged = CompletableFuture.allOf();
        for (int index = 0; index < buckets.size(); index++) {
            int bucketIndex = index;
            merged = merged.thenCompose(_ -> isMerged(transactionId, progress, buckets.get(bucketIndex))
                    ? CompletableFuture.allOf()
                    : writePart.apply(bucketIndex));
        }
        return merged.thenCompose(_ -> checkpointer.makeStateDurable(listDisks(transactionId, buckets)))
                .<FileTaskResult>thenApply(_ -> new FileTaskResult.TabletsMerged(buckets.stream()
                        .map(bucket -> requireNonNull(progress.manifests().get(bucket.tabletId())))
                        .toList()))
                .exceptionallyCompose(failure -> CinderException.from(failure) instanceof SegmentsLostException lost
                        ? reportLoss(transactionId, lost.attemptId)
                        : CompletableFuture.failedFuture(failure));
    }

    /// The holders delete the staged segments of an ended job sooner than its tasks lose their leases, which is no
    /// damage.
    private CompletableFuture<FileTaskResult> reportLoss(TransactionId transactionId, long attemptId) {
        return ClosureWatcher.fetchIsOpen(context, transactionId).thenApply(isOpen -> {
            if (!isOpen) {
                throw new CinderException(ErrorCode.TRANSACTION_ABORTED, "The file load has ended");
            }
            return new FileTaskResult.SegmentsLost(attemptId);
        });
    }

    private Set<StorageDisk> listDisks(TransactionId transactionId, List<FileTask.Bucket> buckets) {
        Set<StorageDisk> disks = new LinkedHashSet<>();
        for (FileTask.Bucket bucket : buckets) {
            disks.add(replicas.selectDisk(bucket.tabletId()));
            disks.addAll(pending.listDisks(new PartId(transactionId, bucket.tabletId())));
        }
        return disks;
    }

    private boolean isMerged(TransactionId transactionId, JobProgress progress, FileTask.Bucket bucket) {
        TabletManifest manifest = progress.manifests().get(bucket.tabletId());
        return manifest != null && (manifest.rowCount() == 0 || pending.holdsWholePart(transactionId, manifest));
    }

    /// The part has the runs first, and then the merged staged segments.
    private CompletableFuture<Void> mergeTablet(
            FileTask.MergeTablets task,
            FileTask.Bucket bucket,
            List<RunCollector.Run> runs,
            TabletMerge.Limits limits,
            SegmentArena arena,
            BooleanSupplier isCancelled) {
        checkNotPurged(task, bucket);
        StorageDisk disk = replicas.selectDisk(bucket.tabletId());
        if (!task.splits().isEmpty()) {
            disk.getMonitor().checkSpaceForFileLoads();
        }
        return runCollector
                .collectRuns(task.transactionId(), runs, disk, isCancelled)
                .thenCompose(collected -> {
                    Supplier<CompletableFuture<Void>> mergeStagedSegments = () -> writePart(
                            disk,
                            task,
                            bucket,
                            collected,
                            writer -> new TabletMerge(
                                            context.environment().workers(),
                                            disk,
                                            mergers,
                                            task.schema(),
                                            limits,
                                            new StagedSegmentReader(context, peers, task, bucket),
                                            writer,
                                            arena,
                                            isCancelled)
                                    .start());
                    return copyMergedSegments(disk, task, bucket, collected, mergeStagedSegments);
                });
    }

    /// Runs `mergeStagedSegments` instead unless another replica can supply the result.
    private CompletableFuture<Void> copyMergedSegments(
            StorageDisk disk,
            FileTask.MergeTablets task,
            FileTask.Bucket bucket,
            List<TabletMerge.Output> runs,
            Supplier<CompletableFuture<Void>> mergeStagedSegments) {
        FileTask.MergedPart merged = bucket.merged();
        if (merged == null
                || context.peerHealth().getStatus(merged.holder().nodeId()) != PeerHealth.Status.RESPONSIVE) {
            return mergeStagedSegments.get();
        }
        var part = new PartId(task.transactionId(), bucket.tabletId());
        return writePart(
                        disk,
                        task,
                        bucket,
                        runs,
                        writer -> new PartCopy(disk, peers, writer, part, merged).start(runs.size()))
                .exceptionallyCompose(failure -> {
                    LOG.info(
                            "Merging part={} again, because copying it failed: {}",
                            part,
                            CinderException.from(failure).getMessage());
                    return mergeStagedSegments.get();
                });
    }

    private CompletableFuture<Void> writePart(
            StorageDisk disk,
            FileTask.MergeTablets task,
            FileTask.Bucket bucket,
            List<TabletMerge.Output> runs,
            Function<SegmentFileWriter, CompletableFuture<List<TabletMerge.Output>>> writeSegments) {
        checkNotPurged(task, bucket);
        SegmentFileWriter writer = disk.createWriter();
        return writeSegments
                .apply(writer)
                .thenAccept(outputs -> installPart(task, bucket, ImmutableList.copyOf(Iterables.concat(runs, outputs))))
                .whenComplete((_, _) -> writer.close());
    }

    private void checkNotPurged(FileTask.MergeTablets task, FileTask.Bucket bucket) {
        if (replicas.isPurgedPart(new PartId(task.transactionId(), bucket.tabletId()))) {
            throw new CinderException(
                    ErrorCode.TRANSACTION_ABORTED,
                    "transactionId=%s has ended before a purge".formatted(task.transactionId()));
        }
    }

    /// Never replaces a part that this node may have confirmed for the same or a newer revision.
    private void installPart(FileTask.MergeTablets task, FileTask.Bucket bucket, List<TabletMerge.Output> outputs) {
        JobProgress progress = jobs.getIfPresent(task.transactionId());
        if (progress == null || progress.revision() != task.revision()) {
            throw new CinderException(
                    ErrorCode.TRANSACTION_ABORTED,
                    "revision=%d of transactionId=%s is superseded".formatted(task.revision(), task.transactionId()));
        }
        checkNotPurged(task, bucket);
        if (isMerged(task.transactionId(), progress, bucket)) {
            return;
        }
        var part = new PartId(task.transactionId(), bucket.tabletId());
        pending.removePart(part);
        long rowCount = 0;
        for (int index = 0; index < outputs.size(); index++) {
            TabletMerge.Output output = outputs.get(index);
            pending.addSegment(new LoggedSegment(part, index, output.rowCount(), output.segment()));
            rowCount += output.rowCount();
        }
        progress.manifests().put(bucket.tabletId(), new TabletManifest(bucket.tabletId(), outputs.size(), rowCount));
    }
}

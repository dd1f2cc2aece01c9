package io.cinder.storage.staging;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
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
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Turns the staged pieces of a file load into durable pending parts of this node. It belongs to the event loop.
public final class PieceMerger {
    private static final Logger LOG = LoggerFactory.getLogger(PieceMerger.class);

    /// Several times the jobs that can run at once, so that a deposed leader's task still meets the newer
    /// revision.
    private static final int MAX_REMEMBERED_JOB_COUNT = 256;

    /// What this incarnation has merged of the newest revision of a job that it has seen.
    private record JobProgress(long revision, Map<TabletId, TabletManifest> manifests) {}

    private final NodeContext context;
    private final ReplicaStore replicas;
    private final PendingStore pending;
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
    public PieceMerger(
            NodeContext context,
            ReplicaStore replicas,
            PendingStore pending,
            PeerClient peers,
            Checkpointer checkpointer,
            Runnable readinessCheck) {
        this.context = context;
        this.replicas = replicas;
        this.pending = pending;
        this.peers = peers;
        this.checkpointer = checkpointer;
        this.readinessCheck = readinessCheck;
    }

    /// Completes when the parts of all tablets of `task` are fsynced.
    public CompletableFuture<FileTaskResult> mergeTablets(
            FileTask.MergeTablets task, SegmentArena arena, BooleanSupplier isCancelled) {
        readinessCheck.run();
        JobProgress progress = jobs.asMap()
                .merge(
                        task.transactionId(),
                        new JobProgress(task.revision(), new HashMap<>()),
                        (known, requested) -> requested.revision() > known.revision() ? requested : known);
        CompletableFuture<?> merged = CompletableFuture.allOf();
        for (FileTask.Bucket bucket : task.buckets()) {
            merged = merged.thenCompose(_ -> isMerged(task, progress, bucket)
                    ? CompletableFuture.allOf()
                    : mergeTablet(task, bucket, arena, isCancelled));
        }
        return merged.thenCompose(_ -> checkpointer.makeStateDurable(listDisks(task)))
                .<FileTaskResult>thenApply(_ -> new FileTaskResult.TabletsMerged(task.buckets().stream()
                        .map(bucket -> requireNonNull(progress.manifests().get(bucket.tabletId())))
                        .toList()))
                .exceptionallyCompose(
                        failure -> CinderException.from(failure) instanceof PieceReader.PiecesLostException lost
                                ? CompletableFuture.completedFuture(new FileTaskResult.PiecesLost(lost.attemptId))
                                : CompletableFuture.failedFuture(failure));
    }

    private Set<StorageDisk> listDisks(FileTask.MergeTablets task) {
        Set<StorageDisk> disks = new LinkedHashSet<>();
        for (FileTask.Bucket bucket : task.buckets()) {
            disks.add(replicas.selectDisk(bucket.tabletId()));
            disks.addAll(pending.listDisks(new PartId(task.transactionId(), bucket.tabletId())));
        }
        return disks;
    }

    private boolean isMerged(FileTask.MergeTablets task, JobProgress progress, FileTask.Bucket bucket) {
        TabletManifest manifest = progress.manifests().get(bucket.tabletId());
        return manifest != null && (manifest.rowCount() == 0 || pending.holdsWholePart(task.transactionId(), manifest));
    }

    private CompletableFuture<Void> mergeTablet(
            FileTask.MergeTablets task, FileTask.Bucket bucket, SegmentArena arena, BooleanSupplier isCancelled) {
        StorageDisk disk = replicas.selectDisk(bucket.tabletId());
        disk.getMonitor().checkSpaceForFileLoads();
        FileTask.MergedPart merged = bucket.merged();
        if (merged == null
                || context.peerHealth().getStatus(merged.holder().nodeId()) != PeerHealth.Status.RESPONSIVE) {
            return mergePieces(task, bucket, arena, isCancelled);
        }
        var part = new PartId(task.transactionId(), bucket.tabletId());
        return writePart(disk, task, bucket, writer -> new PartCopy(disk, peers, writer, part, merged).start())
                .exceptionallyCompose(failure -> {
                    LOG.info(
                            "Merging part={} again, because copying it failed: {}",
                            part,
                            CinderException.from(failure).getMessage());
                    return mergePieces(task, bucket, arena, isCancelled);
                });
    }

    private CompletableFuture<Void> mergePieces(
            FileTask.MergeTablets task, FileTask.Bucket bucket, SegmentArena arena, BooleanSupplier isCancelled) {
        var pieces = new PieceReader(context, peers, task, bucket);
        StorageDisk disk = replicas.selectDisk(bucket.tabletId());
        return writePart(
                disk,
                task,
                bucket,
                writer -> new TabletMerge(
                                context.environment().workers(),
                                disk,
                                mergers,
                                task.schema(),
                                pieces,
                                writer,
                                arena,
                                isCancelled)
                        .start());
    }

    private CompletableFuture<Void> writePart(
            StorageDisk disk,
            FileTask.MergeTablets task,
            FileTask.Bucket bucket,
            Function<SegmentFileWriter, CompletableFuture<List<TabletMerge.Output>>> writeSegments) {
        checkNotPurged(task, bucket);
        SegmentFileWriter writer = disk.createWriter();
        return writeSegments
                .apply(writer)
                .thenAccept(outputs -> installPart(task, bucket, outputs))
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
        if (isMerged(task, progress, bucket)) {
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

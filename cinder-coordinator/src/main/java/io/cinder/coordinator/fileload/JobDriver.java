package io.cinder.coordinator.fileload;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.fileload.FileLoadCommands.CommitFileLoad;
import io.cinder.coordinator.fileload.FileLoadCommands.RecordSplit;
import io.cinder.coordinator.fileload.FileLoadCommands.SealFileLoad;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTaskResult;
import io.cinder.protocol.fileload.FileTaskResult.SplitLoaded;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.AbortTransaction;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Takes one job from its replicated state to its commit or abort, during one leader term. Confined to the event
/// loop.
final class JobDriver {
    private static final Logger LOG = LoggerFactory.getLogger(JobDriver.class);

    /// The job fails if its tasks report nothing but errors for this time, as with full disks or deleted files.
    private static final long MAX_FAILING_NANOS = Duration.ofSeconds(30).toNanos();

    /// These say that a node is down or busy. The job waits for that to end, up to its own timeout.
    private static final Set<ErrorCode> OUTAGE_CODES =
            EnumSet.of(ErrorCode.TIMEOUT, ErrorCode.UNREACHABLE, ErrorCode.OVERLOADED, ErrorCode.STALE_INCARNATION);

    private final SchedulerContext context;
    private final FileLoadJob job;
    private final Runnable onProgress;
    private final Queue<Integer> queuedSplitIndexes = new ArrayDeque<>();
    private final BitSet runningSplitIndexes = new BitSet();
    private final Set<Long> lostAttemptIds = new HashSet<>();
    private @Nullable MergePhase mergePhase;
    private int runningTaskCount;
    private boolean logsDecision;
    private boolean stopped;
    private @Nullable Long failingSinceNanos;

    /// @param onProgress runs when a slot may have become free, or a task may have become due
    JobDriver(SchedulerContext context, FileLoadJob job, Runnable onProgress) {
        this.context = context;
        this.job = job;
        this.onProgress = onProgress;
    }

    int getRunningTaskCount() {
        return runningTaskCount;
    }

    void stop() {
        stopped = true;
    }

    boolean isActive() {
        return !stopped && context.jobs().isRunning(job.getId());
    }

    /// Compares the job with the cluster's current state, queues the tasks that it lacks, and ends it if that is
    /// due.
    void planWork() {
        if (!isActive() || logsDecision) {
            return;
        }
        Optional<TableState> table =
                context.catalog().findTable(job.getDefinition().table().id());
        Optional<String> abortReason = table.isEmpty()
                ? Optional.of("The table was dropped during the load")
                : job.findInputError().or(() -> FileLoadCommands.findOverwriteConflict(context.catalog(), job));
        queuedSplitIndexes.clear();
        if (abortReason.isPresent()) {
            abortJob(abortReason.get());
            return;
        }
        IntStream.range(0, job.getSplits().size())
                .filter(index -> !runningSplitIndexes.get(index) && (job.needsAttempt(index) || isLost(index)))
                .forEach(queuedSplitIndexes::add);
        if (!isLoadingSplits() && job.isComplete()) {
            planMerges(table.orElseThrow());
        }
    }

    /// Starts one queued task, and returns false if there is none or no node can take it.
    boolean startNextTask() {
        if (!isActive() || logsDecision) {
            return false;
        }
        if (!queuedSplitIndexes.isEmpty()) {
            Optional<NodeRecord> node = context.dispatcher().findLeastBusyNode();
            node.ifPresent(worker -> loadSplit(worker, queuedSplitIndexes.remove()));
            return node.isPresent();
        }
        MergePhase phase = mergePhase;
        if (phase == null || isLoadingSplits() || phase.getRevision() != job.getRevision()) {
            return false;
        }
        Optional<MergePhase.Assignment> assignment = phase.takeAssignment();
        assignment.ifPresent(next -> mergeTablets(phase, next));
        return assignment.isPresent();
    }

    private boolean isLoadingSplits() {
        return !queuedSplitIndexes.isEmpty() || !runningSplitIndexes.isEmpty();
    }

    private boolean isLost(int splitIndex) {
        SplitLoaded result = requireNonNull(job.findResult(splitIndex));
        return !result.holders().isEmpty()
                && (lostAttemptIds.contains(result.attemptId())
                        || context.findLiveHolders(result).isEmpty());
    }

    private void planMerges(TableState table) {
        List<PartitionState> partitions = context.jobs().getStagedPartitions(job);
        if (job.getSpec().overwrite() == null) {
            Set<Long> keys = job.collectPartitionKeys();
            partitions = keys.stream()
                    .flatMap(key -> table.findPartition(key).stream())
                    .toList();
            if (partitions.size() < keys.size()) {
                logDecision(new SealFileLoad(job.getId()));
                return;
            }
        }
        if (mergePhase == null || mergePhase.getRevision() != job.getRevision()) {
            mergePhase = new MergePhase(context, job);
        }
        MergePhase phase = mergePhase;
        if (phase.planMerges(partitions)) {
            abortOnFailure(() -> logDecision(new CommitFileLoad(phase.getRevision(), phase.createCommit())));
        }
    }

    private void loadSplit(NodeRecord node, int splitIndex) {
        var task = new FileTask.LoadSplit(
                job.getId(),
                job.getDefinition().table().definition(),
                job.getSpec(),
                job.getSplits().get(splitIndex),
                Instant.ofEpochMilli(job.getDefinition().submission().epochMillis()),
                job.findRecordOffset(splitIndex),
                context.dispatcher().chooseBackupNode(node));
        runningSplitIndexes.set(splitIndex);
        trackTask(
                node,
                context.dispatcher()
                        .runTask(node, task, this::isActive)
                        .thenCompose(result -> isActive()
                                ? context.batcher()
                                        .submitCommand(new RecordSplit(job.getId(), splitIndex, (SplitLoaded) result))
                                : CompletableFuture.completedFuture(Empty.INSTANCE))
                        .whenComplete((_, _) -> runningSplitIndexes.clear(splitIndex)));
    }

    private void mergeTablets(MergePhase phase, MergePhase.Assignment assignment) {
        BooleanSupplier isNeeded = () -> isActive() && phase.getRevision() == job.getRevision();
        trackTask(
                assignment.node(),
                context.dispatcher()
                        .runTask(assignment.node(), assignment.task(), isNeeded)
                        .whenComplete((result, _) -> {
                            if (result instanceof FileTaskResult.PiecesLost(long attemptId)) {
                                lostAttemptIds.add(attemptId);
                            }
                            abortOnFailure(() -> phase.endAssignment(
                                    assignment,
                                    result instanceof FileTaskResult.TabletsMerged merged
                                            ? merged.manifests()
                                            : List.of()));
                        }));
    }

    private void trackTask(NodeRecord node, CompletableFuture<?> task) {
        runningTaskCount++;
        Futures.addCallback(
                task,
                context.scheduler(),
                _ -> {
                    failingSinceNanos = null;
                    endTask();
                },
                failure -> {
                    recordFailure(node, failure);
                    endTask();
                });
    }

    private void endTask() {
        runningTaskCount--;
        context.scheduler().execute(() -> {
            if (runningTaskCount == 0) {
                planWork();
            }
            onProgress.run();
        });
    }

    private void recordFailure(NodeRecord node, CinderException failure) {
        if (!isActive() || OUTAGE_CODES.contains(failure.getCode())) {
            return;
        }
        String message =
                "A task failed on node '%s': %s".formatted(node.descriptor().name(), failure.getMessage());
        LOG.warn(
                "A task of transactionId={} label={} failed on node={} with code={}: {}",
                job.getId(),
                job.getDefinition().request().begin().label(),
                node.descriptor().name(),
                failure.getCode(),
                failure.getLogMessage());
        long nowNanos = context.scheduler().getNanoTime();
        if (failingSinceNanos == null) {
            failingSinceNanos = nowNanos;
        } else if (nowNanos - failingSinceNanos >= MAX_FAILING_NANOS) {
            abortJob(message);
        }
    }

    private void abortOnFailure(Runnable step) {
        try {
            step.run();
        } catch (CinderException failure) {
            LOG.error("Aborting the file load with transactionId={}", job.getId(), failure);
            abortJob(failure.getMessage());
        }
    }

    private void abortJob(String reason) {
        if (isActive()) {
            logDecision(new AbortTransaction(job.getId(), reason));
        }
    }

    /// After a retryable failure, the next plan decides again.
    private void logDecision(Command<Empty> command) {
        logsDecision = true;
        Futures.addCallback(
                context.batcher().submitCommand(command),
                context.scheduler(),
                _ -> {
                    logsDecision = false;
                    planWork();
                    onProgress.run();
                },
                failure -> {
                    logsDecision = false;
                    if (!failure.getCode().isRetryable()) {
                        abortJob(failure.getMessage());
                    }
                });
    }
}

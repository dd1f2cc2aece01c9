package io.cinder.coordinator.fileload;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.fileload.FileLoadCommands.CommitFileLoad;
import io.cinder.coordinator.fileload.FileLoadCommands.RecordAttempt;
import io.cinder.coordinator.fileload.FileLoadCommands.RecordSplit;
import io.cinder.coordinator.fileload.FileLoadCommands.SealFileLoad;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.fileload.AssignTablets;
import io.cinder.protocol.fileload.FileLoadStatus;
import io.cinder.protocol.fileload.FileSplit;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTaskResult;
import io.cinder.protocol.fileload.FileTaskResult.SplitLoaded;
import io.cinder.protocol.fileload.ListFileTasks;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.AbortTransaction;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Takes one file load from its replicated state to its commit or abort.
final class FileLoadDriver extends JobDriver {
    private static final Logger LOG = LoggerFactory.getLogger(FileLoadDriver.class);

    /// Once all splits have started, an attempt that takes this many times the job's mean gets a second one.
    private static final double SLOW_ATTEMPT_FACTOR = 1.5;

    private static final long MIN_SLOW_ATTEMPT_NANOS = Duration.ofSeconds(1).toNanos();

    /// A job that has completed no task for this time reports why.
    private static final long MIN_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

    /// A job whose tasks end sooner frees its slots without a loss of work.
    private static final long MIN_PREEMPTED_ATTEMPT_NANOS =
            Duration.ofSeconds(5).toNanos();

    private record RunningAttempt(FileTask.Attempt attempt, NodeRecord node, long startNanos) {}

    private final SchedulerContext context;
    private final FileLoadJobs jobs;
    private final FileLoadJob job;
    private final SplitTracker splits;
    private final LossScanner losses;

    /// By split index, in the order of their starts.
    private final ListMultimap<Integer, RunningAttempt> attempts = LinkedListMultimap.create();

    private @Nullable TabletAssigner assigner;
    private @Nullable MergePhase mergePhase;

    /// The nodes that have not yet listed the tasks of an earlier leader.
    private int unlistedNodeCount;

    /// Until its task has ended.
    private FileTask.@Nullable Attempt preemptedAttempt;

    private long completedAttemptNanos;
    private long completedAttemptBytes;

    /// @param mayHaveTasks whether an earlier leader has run the job
    FileLoadDriver(SchedulerContext context, FileLoadJobs jobs, FileLoadJob job, boolean mayHaveTasks) {
        super(
                context,
                "transactionId=%s label=%s"
                        .formatted(
                                job.getId(),
                                job.getDefinition().request().begin().label()));
        this.context = context;
        this.jobs = jobs;
        this.job = job;
        this.splits = job.getSplits();
        this.losses = new LossScanner(context, job, this::isActive, this::continueWork);
        job.setActivitySource(this::describeActivity);
        if (mayHaveTasks && job instanceof RunJob) {
            context.nodes().getNodes().stream().filter(NodeRecord::isAlive).forEach(this::adoptTasks);
        }
    }

    CompletableFuture<AssignTablets.Response> assignTablets(AssignTablets request) {
        if (assigner == null) {
            assigner = new TabletAssigner(context, jobs, (RunJob) job);
        }
        return assigner.assignTablets(request);
    }

    @Override
    protected boolean isJobRunning() {
        return jobs.isRunning(job.getId());
    }

    @Override
    protected Command<Empty> createAbortCommand(String reason) {
        return new AbortTransaction(job.getId(), reason);
    }

    @Override
    protected void planTasks() {
        Optional<TableState> table =
                context.catalog().findTable(job.getDefinition().table().id());
        boolean hasDroppedTable = job.getDefinition().listTables().stream()
                .anyMatch(target -> context.catalog().findTable(target.id()).isEmpty());
        Optional<String> abortReason = hasDroppedTable
                ? Optional.of("The table was dropped during the load")
                : job.findInputError().or(() -> jobs.findConflict(job));
        if (abortReason.isPresent()) {
            abortJob(abortReason.get());
        } else if (splits.isComplete() && losses.checkResults()) {
            abortOnFailure(() -> planMerges(table.orElseThrow()));
        }
    }

    @Override
    protected boolean startQueuedTask() {
        if (unlistedNodeCount > 0) {
            return false;
        }
        if (isLoadingSplits()) {
            OptionalInt next = findUnstartedSplit();
            return next.isPresent() ? startAttempt(next.getAsInt(), _ -> true) : repeatSlowAttempt();
        }
        MergePhase phase = findCurrentPhase();
        if (phase == null) {
            return false;
        }
        Optional<MergePhase.Assignment> assignment = phase.takeAssignment();
        assignment.ifPresent(next -> mergeTablets(phase, next));
        return assignment.isPresent();
    }

    @Override
    boolean isWaitingFor(NodeRecord node) {
        MergePhase phase = findCurrentPhase();
        return isLoadingSplits() ? findUnstartedSplit().isPresent() : phase != null && phase.hasQueuedTablet(node);
    }

    /// Selects the newest attempt, so that the least work is lost.
    @Override
    void preemptTask(Predicate<NodeRecord> isUseful) {
        if (job instanceof RunJob && preemptedAttempt == null) {
            preemptedAttempt = Streams.findLast(
                            attempts.values().stream().filter(running -> isUseful.test(running.node())))
                    .filter(_ -> getElapsedNanos(attempts.values().iterator().next()) >= MIN_PREEMPTED_ATTEMPT_NANOS)
                    .map(RunningAttempt::attempt)
                    .orElse(null);
        }
    }

    private boolean isLoadingSplits() {
        return !splits.isComplete() || losses.streamLostIndexes().findAny().isPresent();
    }

    private @Nullable MergePhase findCurrentPhase() {
        return mergePhase != null && mergePhase.getRevision() == job.getRevision() ? mergePhase : null;
    }

    private OptionalInt findUnstartedSplit() {
        return IntStream.concat(splits.streamPendingIndexes(), losses.streamLostIndexes())
                .filter(index -> countNeededAttempts(index) == 0
                        && (preemptedAttempt == null || preemptedAttempt.splitIndex() != index))
                .findFirst();
    }

    private int countNeededAttempts(int splitIndex) {
        int count = 0;
        for (RunningAttempt running : attempts.get(splitIndex)) {
            count += isNeeded(running.attempt()) ? 1 : 0;
        }
        return count;
    }

    private boolean isNeeded(FileTask.Attempt attempt) {
        int splitIndex = attempt.splitIndex();
        return !attempt.equals(preemptedAttempt)
                && splits.getAttemptId(splitIndex) == attempt.replacedAttemptId()
                && (splits.needsAttempt(splitIndex) || losses.isLost(splitIndex));
    }

    /// Only a [RunJob] accepts just one of two results.
    private boolean repeatSlowAttempt() {
        if (!(job instanceof RunJob) || completedAttemptBytes == 0) {
            return false;
        }
        double slowNanosPerByte = SLOW_ATTEMPT_FACTOR * completedAttemptNanos / completedAttemptBytes;
        for (RunningAttempt running : attempts.values()) {
            int splitIndex = running.attempt().splitIndex();
            if (getElapsedNanos(running)
                            > Math.max(
                                    MIN_SLOW_ATTEMPT_NANOS, (long) (slowNanosPerByte * splits.getSizeBytes(splitIndex)))
                    && isNeeded(running.attempt())
                    && countNeededAttempts(splitIndex) == 1) {
                return startAttempt(
                        splitIndex, node -> !node.getId().equals(running.node().getId()));
            }
        }
        return false;
    }

    private boolean startAttempt(int splitIndex, Predicate<NodeRecord> isAllowed) {
        NodeRecord node = chooseNode(splitIndex, isAllowed).orElse(null);
        if (node == null) {
            return false;
        }
        var attempt = new FileTask.Attempt(splitIndex, splits.getAttemptId(splitIndex));
        FileSplit split = job.readSplit(splitIndex);
        List<TableDefinition> tables = Lists.transform(job.getDefinition().listTables(), TableDescriptor::definition);
        var task = new FileTask.LoadSplit(
                job.getId(),
                tables.get(split.getTableIndex()),
                job.getSpec(),
                split,
                Instant.ofEpochMilli(job.getDefinition().submission().epochMillis()),
                splits.findRecordOffset(splitIndex),
                context.dispatcher().chooseBackupNode(node),
                job instanceof RunJob ? attempt : null,
                job.getSpec().hasChildTables() ? List.copyOf(tables) : List.of());
        trackAttempt(attempt, node, dispatchTask(splitIndex, node, task, () -> isNeeded(attempt)));
        return true;
    }

    private void adoptTasks(NodeRecord node) {
        unlistedNodeCount++;
        Consumer<List<ListFileTasks.Task>> onListed = tasks -> {
            for (ListFileTasks.Task task : tasks) {
                FileTask.Attempt attempt = task.attempt();
                if (isActive() && isNeeded(attempt)) {
                    trackAttempt(
                            attempt,
                            node,
                            adoptTask(attempt.splitIndex(), node, task.taskId(), () -> isNeeded(attempt)));
                }
            }
            if (--unlistedNodeCount == 0) {
                context.onProgress().run();
            }
        };
        Futures.addCallback(
                context.dispatcher().listTasks(node, job.getId()),
                context.scheduler(),
                response -> onListed.accept(response.tasks()),
                _ -> onListed.accept(List.of()));
    }

    private void trackAttempt(FileTask.Attempt attempt, NodeRecord node, CompletableFuture<FileTaskResult> task) {
        var running = new RunningAttempt(attempt, node, context.scheduler().getNanoTime());
        attempts.put(attempt.splitIndex(), running);
        trackTask(
                attempt.splitIndex(),
                node,
                task.thenCompose(result -> recordResult(running, (SplitLoaded) result))
                        .whenComplete((_, _) -> {
                            attempts.remove(attempt.splitIndex(), running);
                            if (attempt.equals(preemptedAttempt) && !attempts.containsKey(attempt.splitIndex())) {
                                preemptedAttempt = null;
                            }
                        }));
    }

    private CompletableFuture<Void> recordResult(RunningAttempt running, SplitLoaded result) {
        FileTask.Attempt attempt = running.attempt();
        if (!isActive() || !isNeeded(attempt)) {
            return CompletableFuture.allOf();
        }
        completedAttemptNanos += getElapsedNanos(running);
        completedAttemptBytes += splits.getSizeBytes(attempt.splitIndex());
        return context.batcher()
                .submitCommand(
                        job instanceof RunJob
                                ? new RecordAttempt(job.getId(), attempt, result)
                                : new RecordSplit(job.getId(), attempt.splitIndex(), result))
                .thenRun(() -> losses.recordRepeat(attempt.splitIndex()));
    }

    private void planMerges(TableState table) {
        MergeInputs inputs = switch (job) {
            case RunJob runJob -> findInputs(runJob);
            case StagingJob stagingJob -> findInputs(stagingJob, table);
        };
        MergePhase phase = inputs == null ? null : findCurrentPhase();
        if (inputs != null && (phase == null || !phase.getTablets().equals(inputs.getTablets()))) {
            phase = new MergePhase(context, job, inputs);
        }
        mergePhase = phase;
        if (phase != null && phase.planMerges()) {
            logDecision(new CommitFileLoad(phase.getRevision(), phase.createCommit()));
        }
    }

    private @Nullable MergeInputs findInputs(RunJob runJob) {
        if (runJob.getTotalsByTablet().keySet().stream()
                .allMatch(tabletId -> runJob.findWritableTablet(tabletId).isPresent())) {
            return new RunMergeInputs(runJob);
        }
        losses.requestScan();
        return null;
    }

    private @Nullable MergeInputs findInputs(StagingJob stagingJob, TableState table) {
        List<PartitionState> partitions = jobs.getStagedPartitions(job);
        if (job.getSpec().overwrite() == null) {
            partitions = stagingJob.findPartitions(table);
            if (partitions.size() < stagingJob.collectPartitionKeys().size()) {
                logDecision(new SealFileLoad(job.getId()));
                return null;
            }
        }
        if (partitions.stream().anyMatch(partition -> stagingJob.getSpread().countMissingStripes(partition) > 0)) {
            logDecision(new FileLoadCommands.SpreadFileLoad(job.getId()));
            return null;
        }
        // The tablets stay the same if another stripe is added meanwhile.
        MergePhase phase = findCurrentPhase();
        return phase != null
                        && phase.getInputs() instanceof StagingMergeInputs inputs
                        && inputs.getPartitions().equals(partitions)
                ? inputs
                : new StagingMergeInputs(context, stagingJob, partitions);
    }

    private void mergeTablets(MergePhase phase, MergePhase.Assignment assignment) {
        BooleanSupplier isNeeded = () -> isActive() && phase.getRevision() == job.getRevision();
        trackTask(
                assignment.node(),
                context.dispatcher()
                        // MergePhase repeats an overdue merge on another replica, and keeps the first attempt.
                        .runTask(assignment.node(), assignment.task(), isNeeded, Long.MAX_VALUE)
                        .whenComplete((result, _) -> {
                            if (result instanceof FileTaskResult.SegmentsLost(long attemptId)) {
                                losses.recordLostAttempt(attemptId);
                            }
                            abortOnFailure(() -> phase.endAssignment(
                                    assignment,
                                    result instanceof FileTaskResult.TabletsMerged merged
                                            ? merged.manifests()
                                            : List.of()));
                        }),
                phase::needsAnyOf);
    }

    private FileLoadStatus.Activity describeActivity() {
        MergePhase phase = isLoadingSplits() ? null : findCurrentPhase();
        return new FileLoadStatus.Activity(
                getRunningTaskCount(),
                phase == null ? 0 : phase.getTablets().size(),
                phase == null ? 0 : phase.getDurableTabletCount(),
                TimeUnit.NANOSECONDS.toMillis(getIdleNanos()),
                getIdleNanos() < MIN_DELAY_NANOS ? null : describeDelay(phase));
    }

    private String describeDelay(@Nullable MergePhase phase) {
        return Optional.ofNullable(phase).stream()
                .flatMap(current -> current.getTablets().stream())
                .filter(tablet ->
                        context.nodes().countLiveNodes(tablet.getPlacement().getCurrentNodeIds())
                                < tablet.getPlacement().getMajorityCount())
                .findFirst()
                .map(tablet -> "tabletId=%s has no majority of live replicas".formatted(tablet.getId()))
                .or(this::findLastFailure)
                .or(() -> attempts.values().stream()
                        .findFirst()
                        .map(running -> "The oldest task has read its split on node '%s' for %d s"
                                .formatted(
                                        running.node().descriptor().name(),
                                        TimeUnit.NANOSECONDS.toSeconds(getElapsedNanos(running)))))
                .orElse(
                        getRunningTaskCount() > 0
                                ? "The tasks are merging or copying rows for their tablets"
                                : "No live node has a free task slot");
    }

    private long getElapsedNanos(RunningAttempt running) {
        return context.scheduler().getNanoTime() - running.startNanos();
    }

    private void abortOnFailure(Runnable step) {
        try {
            step.run();
        } catch (CinderException failure) {
            LOG.error("Aborting the file load with transactionId={}", job.getId(), failure);
            abortJob(failure.getMessage());
        }
    }
}

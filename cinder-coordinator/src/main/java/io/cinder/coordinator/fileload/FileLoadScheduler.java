package io.cinder.coordinator.fileload;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.machine.CommandBatcher;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Environment;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.fileload.AssignTablets;
import io.cinder.protocol.rpc.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/// Shares the nodes' task slots among the running jobs, during one leader term. Confined to the event loop.
///
/// Jobs are planned periodically, but a free slot gets its next task at once. So the scheduler logs its commands
/// itself, as tasks end.
public final class FileLoadScheduler implements LeaderTask {
    /// Starting a task takes about 0.1 ms.
    private static final int MAX_STARTS_PER_STEP = 32;

    /// After this time without a completed task, a job gets a slot that another one holds.
    private static final long MAX_SLOT_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

    private final SchedulerContext context;
    private final FileLoadJobs jobs;

    /// The file loads that were running when the term began.
    private final Set<TransactionId> inheritedJobIds;

    private final Map<Object, JobDriver> drivers = new LinkedHashMap<>();
    /// Each plans the running jobs of one kind.
    private final List<Runnable> planners = new ArrayList<>();

    private boolean isStartScheduled;
    private boolean isStopped;

    public FileLoadScheduler(
            Environment environment,
            Rpc rpc,
            CommandBatcher batcher,
            NodeRegistry nodes,
            ToLongFunction<NodeId> pendingLossCounts,
            CatalogState catalog,
            FileLoadJobs jobs) {
        context = new SchedulerContext(
                environment.scheduler(),
                batcher,
                nodes,
                pendingLossCounts,
                catalog,
                new TaskDispatcher(environment, rpc, nodes),
                this::startTasks);
        this.jobs = jobs;
        inheritedJobIds = jobs.getRunningJobs().stream().map(FileLoadJob::getId).collect(Collectors.toSet());
        addJobKind(jobs::getRunningJobs, (_, job) -> createDriver(job));
    }

    public static void registerService(
            HandlerRegistry handlers, NodeRegistry nodes, CatalogState catalog, FileLoadJobs jobs) {
        handlers.addLeaderService(
                FileLoadScheduler.class,
                term -> new FileLoadScheduler(
                        term.environment(),
                        term.rpc(),
                        term.batcher(),
                        nodes,
                        term.getService(HeartbeatTracker.class)::getPendingLossCount,
                        catalog,
                        jobs));
        handlers.addTermStartAction(term -> term.addEndAction(term.getService(FileLoadScheduler.class)::stop));
        handlers.addLeaderTask(term -> term.getService(FileLoadScheduler.class));
        handlers.addLeaderTask(_ -> jobs.getSplitStore());
        handlers.addLeaderRequest(
                AssignTablets.class,
                (term, request) -> term.getService(FileLoadScheduler.class).assignTablets(request));
    }

    public CompletableFuture<AssignTablets.Response> assignTablets(AssignTablets request) {
        FileLoadJob job = jobs.findJob(request.transactionId())
                .filter(RunJob.class::isInstance)
                .orElseThrow(() -> FileLoadJobs.createEndedError(request.transactionId()));
        return ((FileLoadDriver) drivers.computeIfAbsent(job, _ -> createDriver(job))).assignTablets(request);
    }

    public <J> void addJobKind(
            Supplier<Collection<J>> runningJobs, BiFunction<SchedulerContext, J, JobDriver> driverFactory) {
        planners.add(() -> List.copyOf(runningJobs.get())
                .forEach(job -> drivers.computeIfAbsent(job, _ -> driverFactory.apply(context, job))
                        .planWork()));
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        drivers.values().removeIf(driver -> !driver.isActive());
        planners.forEach(Runnable::run);
        startTasks();
        preemptTask();
        return List.of();
    }

    /// Takes a slot from the job with the most for one that waits. So jobs get equal shares of the nodes' time, however
    /// long their tasks are.
    private void preemptTask() {
        drivers.values().stream()
                .max(Comparator.comparingInt(JobDriver::getRunningTaskCount))
                .ifPresent(largest -> drivers.values().stream()
                        .filter(other -> other.isActive()
                                && other.getRunningTaskCount() + 1 < largest.getRunningTaskCount()
                                && other.getIdleNanos() >= MAX_SLOT_WAIT_NANOS)
                        .forEach(other -> largest.preemptTask(
                                node -> !context.dispatcher().hasFreeSlot(node) && other.isWaitingFor(node))));
    }

    public void stop() {
        isStopped = true;
        context.dispatcher().stop();
        drivers.values().forEach(JobDriver::stop);
        jobs.getRunningJobs().forEach(job -> job.setActivitySource(null));
    }

    private FileLoadDriver createDriver(FileLoadJob job) {
        return new FileLoadDriver(context, jobs, job, inheritedJobIds.contains(job.getId()));
    }

    /// Serves the job with the fewest running tasks first, so that a small job does not wait for a large one.
    /// Jobs with equal counts take turns.
    private void startTasks() {
        boolean started = !isStopped && !isStartScheduled;
        for (int count = 0; started && count < MAX_STARTS_PER_STEP; count++) {
            started = drivers.values().stream()
                    .sorted(Comparator.comparingInt(JobDriver::getRunningTaskCount)
                            .thenComparingLong(JobDriver::getLastStartNanos))
                    .anyMatch(JobDriver::startNextTask);
        }
        if (started) {
            isStartScheduled = true;
            context.scheduler().schedule(Duration.ofMillis(1), () -> {
                isStartScheduled = false;
                startTasks();
            });
        }
    }
}

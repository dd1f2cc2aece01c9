package io.cinder.coordinator.fileload;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.machine.CommandBatcher;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Environment;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Rpc;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/// Shares the nodes' task slots among the running jobs, during one leader term. Confined to the event loop.
///
/// Jobs are planned periodically, but a free slot gets its next task at once. So the scheduler logs its commands
/// itself, as tasks end.
public final class FileLoadScheduler implements LeaderTask {
    private final SchedulerContext context;
    private final Map<Object, JobDriver> drivers = new LinkedHashMap<>();
    /// Each plans the running jobs of one kind.
    private final List<Runnable> planners = new ArrayList<>();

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
        addJobKind(jobs::getRunningJobs, (_, job) -> new FileLoadDriver(context, jobs, job));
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
        return List.of();
    }

    public void stop() {
        drivers.values().forEach(JobDriver::stop);
    }

    /// Serves the job with the fewest running tasks first, so that a small job does not wait for a large one.
    /// Jobs with equal counts take turns.
    private void startTasks() {
        boolean started = true;
        while (started) {
            started = drivers.values().stream()
                    .sorted(Comparator.comparingInt(JobDriver::getRunningTaskCount)
                            .thenComparingLong(JobDriver::getLastStartNanos))
                    .anyMatch(JobDriver::startNextTask);
        }
    }
}

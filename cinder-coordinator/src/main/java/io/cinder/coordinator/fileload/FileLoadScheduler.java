package io.cinder.coordinator.fileload;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.machine.CommandBatcher;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Environment;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Rpc;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// Shares the nodes' task slots among the running jobs, during one leader term. Confined to the event loop.
///
/// Jobs are planned periodically, but a free slot gets its next task at once. So the scheduler logs its commands
/// itself, as tasks end.
public final class FileLoadScheduler implements LeaderTask {
    private final SchedulerContext context;
    private final Map<TransactionId, JobDriver> drivers = new TreeMap<>();

    public FileLoadScheduler(
            Environment environment,
            Rpc rpc,
            CommandBatcher batcher,
            NodeRegistry nodes,
            CatalogState catalog,
            FileLoadJobs jobs) {
        context = new SchedulerContext(
                environment.scheduler(), batcher, nodes, catalog, jobs, new TaskDispatcher(environment, rpc, nodes));
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        drivers.values().removeIf(driver -> !driver.isActive());
        for (FileLoadJob job : List.copyOf(context.jobs().getRunningJobs())) {
            drivers.computeIfAbsent(job.getId(), _ -> new JobDriver(context, job, this::startTasks))
                    .planWork();
        }
        startTasks();
        return List.of();
    }

    public void stop() {
        drivers.values().forEach(JobDriver::stop);
    }

    /// Serves the job with the fewest running tasks first, so that a small job does not wait for a large one.
    private void startTasks() {
        boolean started = true;
        while (started) {
            started = drivers.values().stream()
                    .sorted(Comparator.comparingInt(JobDriver::getRunningTaskCount))
                    .anyMatch(JobDriver::startNextTask);
        }
    }
}

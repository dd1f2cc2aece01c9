package io.cinder.load.tiering;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.tiering.ListRemoteFiles;
import io.cinder.protocol.tiering.PollRemoteTask;
import io.cinder.protocol.tiering.RemoteTask;
import io.cinder.protocol.tiering.StartRemoteTask;
import io.cinder.storage.purge.RemovedRowFinder;
import io.cinder.storage.replica.ReplicaReader;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/// Writes and deletes remote files for as long as the leader polls those tasks. It belongs to the event loop.
public final class RemoteTaskService {
    /// @param replicas also reads remote ranges
    public record Context(
            NodeContext node, ObjectStores stores, ReplicaReader replicas, RemovedRowFinder removedRowFinder) {}

    private static final class LeasedTask {
        final RemoteTaskAttempt attempt;
        Cancellable leaseTimer = () -> {};

        LeasedTask(RemoteTaskAttempt attempt) {
            this.attempt = attempt;
        }
    }

    private final Context context;
    private final Scheduler scheduler;
    private final Counter endedTasks;
    private final Counter writtenBytes;
    private final Map<Long, LeasedTask> tasksByToken = new HashMap<>();

    /// Includes those whose lease has ended, but whose worker has not.
    private final List<RemoteTaskAttempt> runningWrites = new ArrayList<>();

    public RemoteTaskService(Context context, PrometheusRegistry registry) {
        this.context = context;
        this.scheduler = context.node().environment().scheduler();
        endedTasks = Counter.builder()
                .name("cinder_remote_tasks_total")
                .help("Writes and deletions of files in object stores, by outcome: written, deleted or failed")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
        Stream.of("written", "deleted", "failed").forEach(endedTasks::initLabelValues);
        writtenBytes = Counter.builder()
                .name("cinder_remote_written_bytes_total")
                .help("Bytes of the files that this node has written and verified")
                .withoutExemplars()
                .register(registry);
    }

    public void registerHandlers() {
        context.node()
                .rpc()
                .registerHandler(
                        StartRemoteTask.class, request -> CompletableFuture.completedFuture(startTask(request.task())));
        context.node().rpc().registerHandler(PollRemoteTask.class, this::pollTask);
        context.node().rpc().registerHandler(ListRemoteFiles.class, context.stores()::listFiles);
    }

    private StartRemoteTask.Response startTask(RemoteTask task) {
        // The coordinators never ask for that. An inherited file may be the only copy of rows that a recovery lost.
        if (task.file().epoch() != context.node().clusterEpoch()) {
            throw new CinderException(
                    ErrorCode.STALE_INCARNATION,
                    "The file has clusterEpoch=%d, but the node has clusterEpoch=%d"
                            .formatted(task.file().epoch(), context.node().clusterEpoch()));
        }
        boolean isWrite = task instanceof RemoteTask.WriteFile;
        var attempt = new RemoteTaskAttempt(
                context, task, () -> isWrite ? CompletableFuture.allOf() : cancelWrites(task.file()));
        if (isWrite) {
            runningWrites.add(attempt);
        }
        Futures.addCallback(
                attempt.getResult().whenComplete((_, _) -> runningWrites.remove(attempt)),
                scheduler,
                file -> {
                    endedTasks.labelValues(isWrite ? "written" : "deleted").inc();
                    writtenBytes.inc(isWrite && file.fileId() == task.file().fileId() ? file.sizeBytes() : 0);
                },
                _ -> endedTasks.labelValues("failed").inc());
        long token = context.node().environment().random().nextLong();
        var leased = new LeasedTask(attempt);
        tasksByToken.put(token, leased);
        renewLease(token, leased);
        return new StartRemoteTask.Response(token);
    }

    private CompletableFuture<?> cancelWrites(RemoteRange file) {
        List<RemoteTaskAttempt> writes = runningWrites.stream()
                .filter(write -> write.getTask().file().fileId() == file.fileId())
                .toList();
        writes.forEach(RemoteTaskAttempt::cancel);
        return Futures.allOf(writes.stream()
                .map(write -> write.getResult().handle((_, _) -> file))
                .toList());
    }

    private CompletableFuture<PollRemoteTask.Response> pollTask(PollRemoteTask request) {
        LeasedTask task = tasksByToken.get(request.token());
        if (task == null) {
            throw new CinderException(
                    ErrorCode.TRANSACTION_ABORTED, "The node has restarted, or the task's lease has ended");
        }
        renewLease(request.token(), task);
        task.attempt.recordPoll();
        CompletableFuture<RemoteRange> result = task.attempt.getResult();
        return CompletableFuture.anyOf(result, Futures.completeAfter(scheduler, PollRemoteTask.MAX_WAIT))
                .thenApply(_ -> new PollRemoteTask.Response(
                        task.attempt.getStepCount(), result.isDone() ? result.join() : null));
    }

    private void renewLease(long token, LeasedTask task) {
        task.leaseTimer.cancel();
        task.leaseTimer = scheduler.schedule(PollRemoteTask.LEASE, () -> {
            tasksByToken.remove(token);
            task.attempt.cancel();
        });
    }
}

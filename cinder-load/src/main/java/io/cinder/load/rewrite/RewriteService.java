package io.cinder.load.rewrite;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.Loader;
import io.cinder.protocol.rewrite.PollRewrite;
import io.cinder.protocol.rewrite.StartRewrite;
import io.cinder.protocol.rpc.Empty;
import io.cinder.storage.replica.ReplicaReader;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// Runs the rewrite tasks that the leader gives to this node, for as long as it polls them. It belongs to the event
/// loop.
public final class RewriteService {
    private static final class LeasedTask {
        final RewriteAttempt attempt;
        Cancellable leaseTimer = () -> {};

        LeasedTask(RewriteAttempt attempt) {
            this.attempt = attempt;
        }
    }

    private final Loader loader;
    private final ReplicaReader replicas;
    private final Scheduler scheduler;
    private final Counter endedTasks;
    private final Counter rewrittenRows;
    private final Map<Long, LeasedTask> tasks = new HashMap<>();

    public RewriteService(Loader loader, ReplicaReader replicas, PrometheusRegistry registry) {
        this.loader = loader;
        this.replicas = replicas;
        this.scheduler = loader.node().environment().scheduler();
        endedTasks = Counter.builder()
                .name("cinder_rewrite_tasks_total")
                .help("Rewrites of a tablet by bucket that this node has run, by outcome: committed or failed")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
        endedTasks.initLabelValues("failed");
        rewrittenRows = Counter.builder()
                .name("cinder_rewrite_rows_total")
                .help("Rows of the rewrites that this node has committed")
                .withoutExemplars()
                .register(registry);
    }

    public void registerHandlers() {
        loader.node().rpc().registerHandler(StartRewrite.class, this::startTask);
        loader.node().rpc().registerHandler(PollRewrite.class, this::pollTask);
    }

    private CompletableFuture<Empty> startTask(StartRewrite request) {
        LeasedTask task = tasks.computeIfAbsent(request.taskId(), _ -> {
            var attempt = new RewriteAttempt(loader, replicas, request);
            Futures.addCallback(
                    attempt.getResult(),
                    scheduler,
                    rowCount -> {
                        rewrittenRows.inc(rowCount);
                        endedTasks.labelValues("committed").inc();
                    },
                    _ -> endedTasks.labelValues("failed").inc());
            return new LeasedTask(attempt);
        });
        renewLease(request.taskId(), task);
        return task.attempt.getBegin().thenApply(_ -> Empty.INSTANCE);
    }

    private CompletableFuture<PollRewrite.Response> pollTask(PollRewrite request) {
        LeasedTask task = tasks.get(request.taskId());
        if (task == null) {
            throw new CinderException(ErrorCode.TRANSACTION_ABORTED, "The node has no taskId=" + request.taskId());
        }
        renewLease(request.taskId(), task);
        RewriteAttempt attempt = task.attempt;
        attempt.recordPoll(request.mayCommit());
        CompletableFuture<?> wait = request.mayCommit()
                ? Futures.completeAfter(scheduler, PollRewrite.MAX_WAIT)
                : CompletableFuture.allOf();
        return CompletableFuture.anyOf(attempt.getResult(), wait).thenApply(_ -> attempt.describeProgress());
    }

    private void renewLease(long taskId, LeasedTask task) {
        task.leaseTimer.cancel();
        task.leaseTimer = scheduler.schedule(PollRewrite.LEASE, () -> {
            tasks.remove(taskId);
            task.attempt.cancel();
        });
    }
}

package io.cinder.coordinator;

import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.coordinator.machine.CommandBatcher;
import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.machine.LogTimeRecorder;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.IsolationMonitor;
import io.cinder.coordinator.node.LivenessMonitor;
import io.cinder.coordinator.node.SilentNodeTracker;
import io.cinder.coordinator.node.SlowNodeTracker;
import io.cinder.coordinator.routine.TaskAssigner;
import io.cinder.coordinator.split.SplitPlanner;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.coordinator.transaction.ReservationService;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// What a coordinator has only while it leads: the heartbeats, the command batcher and the periodic tasks.
/// Features add their tasks, services and request handlers through the `HandlerRegistry`.
///
/// Confined to the event loop. A new term starts with none of the previous one's observations.
final class LeaderTerm {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderTerm.class);

    private final Environment environment;
    private final ClusterState state;
    private final IsolationMonitor isolationMonitor;
    private final CommandBatcher batcher;
    private final LeaderContext context;
    private final HeartbeatTracker heartbeats;
    private final SilentNodeTracker silentNodes;
    private final SlowNodeTracker slowNodes;

    LeaderTerm(
            Environment environment,
            Rpc rpc,
            CoordinatorConfig config,
            ReplicatedLog log,
            ClusterState state,
            IsolationMonitor isolationMonitor) {
        this.environment = environment;
        this.state = state;
        this.isolationMonitor = isolationMonitor;
        this.batcher = new CommandBatcher(environment, log, state.processor(), this::countRunningPushes);
        this.heartbeats = new HeartbeatTracker(state.nodes());
        this.slowNodes = new SlowNodeTracker(state.nodes(), heartbeats);
        this.silentNodes = new SilentNodeTracker(state.nodes(), heartbeats);
        this.context = new LeaderContext(
                environment,
                rpc,
                config,
                log,
                batcher,
                state.processor().getHandlers(),
                slowNodes::getSlowNodes,
                silentNodes::getNodeIds);
        context.addService(HeartbeatTracker.class, heartbeats);
    }

    void startTasks() {
        List<LeaderTask> tasks = List.of(
                new LogTimeRecorder(state.processor().getStore()),
                new LivenessMonitor(
                        state.nodes(), heartbeats, context.config().nodeTimeout(), batcher.getLogTimeMillis()),
                silentNodes,
                slowNodes,
                isolationMonitor.startTerm(context.log()));
        tasks.forEach(this::schedulePass);
        state.processor().getHandlers().startTerm(context).forEach(this::schedulePass);
    }

    LeaderContext getContext() {
        return context;
    }

    Heartbeat.Response recordHeartbeat(Heartbeat heartbeat, @Nullable Address relay) {
        boolean needsAllGaps = heartbeats.recordHeartbeat(heartbeat, batcher.getLogTimeMillis());
        isolationMonitor.recordHeartbeat(relay);
        if (heartbeat.sizes() != null) {
            context.getService(UsageTracker.class).recordSizes(heartbeat.sizes(), batcher.getLogTimeMillis());
            context.getService(SplitPlanner.class)
                    .recordSizes(heartbeat.incarnation().nodeId(), heartbeat.sizes());
        }
        return new Heartbeat.Response(
                needsAllGaps,
                Math.max(state.catalog().getCatalog().version(), state.nodes().getVersion()),
                state.processor().getLeaderHistory().getPositionForNodes(),
                heartbeats
                        .findReport(heartbeat.incarnation().nodeId())
                        .orElseThrow()
                        .needsAllSizes(),
                state.feed().getLastEventIndex(heartbeat.incarnation().nodeId()),
                context.getService(TaskAssigner.class)
                        .renewIdlePoll(heartbeat.incarnation(), batcher.getLogTimeMillis()),
                silentNodes.getNodeIds(),
                slowNodes.getSlowNodes());
    }

    private int countRunningPushes() {
        return context.getService(ReservationService.class).countDeferredTransactions();
    }

    private void schedulePass(LeaderTask task) {
        environment.scheduler().schedule(context.config().taskInterval(), () -> queuePass(task));
    }

    private void queuePass(LeaderTask task) {
        context.executor().execute(() -> {
            if (!context.hasEnded()) {
                runPass(task);
            }
        });
    }

    private List<Command<?>> planCommands(LeaderTask task) {
        try {
            return task.planCommands(batcher.getLogTimeMillis());
        } catch (CinderException failure) {
            if (!KeyValueStore.isStoreFailure(failure)) {
                throw failure;
            }
            // The store has told the replicated log, which repairs it.
            return List.of();
        }
    }

    private void runPass(LeaderTask task) {
        CompletableFuture<?>[] responses =
                planCommands(task).stream().map(batcher::submitCommand).toArray(CompletableFuture<?>[]::new);
        Futures.addCallback(
                CompletableFuture.allOf(responses),
                environment.scheduler(),
                _ -> {
                    if (task.hasBacklog()) {
                        queuePass(task);
                    } else {
                        schedulePass(task);
                    }
                },
                failure -> {
                    LOG.debug(
                            "A leader task's commands failed, and its next pass decides again: {}",
                            failure.getMessage());
                    schedulePass(task);
                });
    }
}

package io.cinder.coordinator;

import io.cinder.coordinator.balance.MoveSupervisor;
import io.cinder.coordinator.balance.Rebalancer;
import io.cinder.coordinator.balance.StopCheck;
import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.coordinator.correction.NodeClockRecorder;
import io.cinder.coordinator.ddl.ExpiryClock;
import io.cinder.coordinator.ddl.PartitionExpirer;
import io.cinder.coordinator.ddl.RecycleBinExpirer;
import io.cinder.coordinator.fileload.FileLoadScheduler;
import io.cinder.coordinator.machine.CommandBatcher;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.machine.LogTimeRecorder;
import io.cinder.coordinator.machine.YieldingExecutor;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.IsolationMonitor;
import io.cinder.coordinator.node.LivenessMonitor;
import io.cinder.coordinator.node.SilentNodeTracker;
import io.cinder.coordinator.node.SlowNodeTracker;
import io.cinder.coordinator.publish.BindingReleaser;
import io.cinder.coordinator.publish.ReplicaCompleteness;
import io.cinder.coordinator.publish.StatusReporter;
import io.cinder.coordinator.replication.MovePlan;
import io.cinder.coordinator.replication.NodeEvacuator;
import io.cinder.coordinator.replication.StripePlanner;
import io.cinder.coordinator.rewrite.DiscardPlanner;
import io.cinder.coordinator.rewrite.RewritePlanner;
import io.cinder.coordinator.routine.TaskAssigner;
import io.cinder.coordinator.split.SplitPlanner;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.coordinator.tiering.RemoteCleaner;
import io.cinder.coordinator.tiering.TieringPlanner;
import io.cinder.coordinator.transaction.OpenTransactionReporter;
import io.cinder.coordinator.transaction.PreparedPartRepairer;
import io.cinder.coordinator.transaction.PushRequestService;
import io.cinder.coordinator.transaction.ReservationService;
import io.cinder.coordinator.upgrade.UpgradeFinalizer;
import io.cinder.coordinator.usage.RemovalTracker;
import io.cinder.coordinator.usage.SizeReader;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.CountTabletsAtRisk;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.metadata.ReadTableSizes;
import io.cinder.protocol.metadata.ReadTabletSizes;
import io.cinder.protocol.routine.ListRoutineTasks;
import io.cinder.protocol.routine.PollRoutineTasks;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// What a coordinator has only while it leads: the heartbeats, the command batcher and the periodic tasks.
///
/// Confined to the event loop. A new term starts with none of the previous one's observations.
final class LeaderTerm {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderTerm.class);

    private final Environment environment;
    private final Rpc rpc;
    private final CoordinatorConfig config;
    private final ReplicatedLog log;
    private final ClusterState state;
    private final IsolationMonitor isolationMonitor;
    private final CommandBatcher batcher;
    private final LeaderContext context;
    private final StatusReporter statusReporter;
    private final ReservationService reservations;
    private final PushRequestService pushes;
    private final HeartbeatTracker heartbeats;
    private final PreparedPartRepairer preparedParts;
    private final SilentNodeTracker silentNodes;
    private final SlowNodeTracker slowNodes;
    private final UsageTracker usage;
    private final RemovalTracker removals;
    private final SplitPlanner splits;
    private final OpenTransactionReporter transactionReporter;
    private final FileLoadScheduler fileLoadScheduler;
    private final TaskAssigner routineTasks;
    private final long startLogTimeMillis;
    private boolean ended;

    LeaderTerm(
            Environment environment,
            Rpc rpc,
            CoordinatorConfig config,
            ReplicatedLog log,
            ClusterState state,
            IsolationMonitor isolationMonitor) {
        this.environment = environment;
        this.rpc = rpc;
        this.config = config;
        this.state = state;
        this.isolationMonitor = isolationMonitor;
        this.log = log;
        this.batcher = new CommandBatcher(environment, log, state.processor(), this::countRunningPushes);
        this.heartbeats = new HeartbeatTracker(state.nodes());
        this.slowNodes = new SlowNodeTracker(state.nodes(), heartbeats);
        this.silentNodes = new SilentNodeTracker(state.nodes(), heartbeats);
        this.context = new LeaderContext(
                environment,
                rpc,
                batcher,
                new YieldingExecutor(environment.scheduler()),
                slowNodes::getSlowNodes,
                silentNodes::getNodeIds);
        this.reservations = new ReservationService(
                environment.scheduler(), batcher, state.transactionCommands(), state.transactions());
        this.pushes = new PushRequestService(
                environment.scheduler(),
                state.processor().getStore(),
                batcher,
                reservations,
                state.labels(),
                this::checkRunning,
                config.maxPushMessagesPerSecond());
        this.preparedParts = new PreparedPartRepairer(
                environment.scheduler(), rpc, state.nodes(), state.tablets(), state.transactions(), heartbeats);

        this.statusReporter = new StatusReporter(
                state.nodes(), state.catalog(), state.tablets(), heartbeats, this::assessReplicas, context);
        this.usage = new UsageTracker(state.tablets());
        this.splits =
                new SplitPlanner(state.splits(), heartbeats, usage, state.versionHistory(), config.targetTabletBytes());
        this.removals = new RemovalTracker(state.processor().getStore(), heartbeats, usage);
        this.transactionReporter = new OpenTransactionReporter(rpc, state.nodes(), state.transactions());
        this.fileLoadScheduler = new FileLoadScheduler(
                environment,
                rpc,
                batcher,
                state.nodes(),
                heartbeats::getPendingLossCount,
                state.catalog(),
                state.fileLoads());
        state.backups().registerDrivers(fileLoadScheduler);
        this.startLogTimeMillis = batcher.getLogTimeMillis();
        this.routineTasks =
                new TaskAssigner(state.routineLoads(), state.nodes(), context::getSlowdown, batcher.getLogTimeMillis());
    }

    void startTasks() {
        state.tablets().addHolderListener(removals);
        state.tablets().addHolderListener(usage);
        var moves = new MovePlan(state.nodes(), usage, config.maxIncomingReplicasPerNode());

        var remoteMoves = new TieringPlanner(context, state.tiering(), usage);
        List<LeaderTask> tasks = List.of(
                new LogTimeRecorder(state.processor().getStore()),
                new LivenessMonitor(state.nodes(), heartbeats, config.nodeTimeout(), batcher.getLogTimeMillis()),
                silentNodes,
                slowNodes,
                isolationMonitor.startTerm(log),
                state.reaper(),
                transactionReporter,
                preparedParts,
                fileLoadScheduler,
                state.fileLoads().getSplitStore(),
                new PartitionExpirer(
                        new ExpiryClock(environment.wallClock(), state.nodes(), heartbeats, state.versionHistory()),
                        state.catalog(),
                        state.labels().getBackups(),
                        state.fileLoads()::isLoadingTable,
                        state.transactions(),
                        state.conflicts()),
                new RecycleBinExpirer(
                        state.recycleBin(),
                        state.nodes(),
                        state.tablets(),
                        heartbeats,
                        usage,
                        removals,
                        config.snapshotRetention()),
                new BindingReleaser(state.bindingRecords(), state.tablets(), heartbeats),
                new NodeEvacuator(
                        state.nodes(), state.tablets(), heartbeats, usage, moves, config.replacementGracePeriod()),
                new Rebalancer(
                        state.nodes(),
                        state.catalog(),
                        state.tablets(),
                        heartbeats,
                        this::assessReplicas,
                        usage,
                        moves,
                        config.nodeTimeout()),
                new StripePlanner(state.nodes(), usage, config.targetTabletBytes()),
                splits,
                new RewritePlanner(
                        context,
                        config.rewriteDelay(),
                        config.targetTabletBytes(),
                        state.rewrites(),
                        state.catalog(),
                        state.nodes(),
                        heartbeats,
                        usage),
                new DiscardPlanner(context, log, state.rewrites(), config.tabletRemovalDelay()),
                remoteMoves,
                new RemoteCleaner(context, log, state.tiering(), remoteMoves, config.tabletRemovalDelay()),
                new MoveSupervisor(
                        state.nodes(),
                        state.tablets(),
                        state.transactions(),
                        this::assessReplicas,
                        moves,
                        config.tabletRemovalDelay()),
                routineTasks::runPass,
                new NodeClockRecorder(
                        environment.wallClock(),
                        state.processor().getStore(),
                        state.nodes(),
                        heartbeats,
                        state.versionHistory()));
        tasks.forEach(this::schedulePass);
        state.processor().getHandlers().createLeaderTasks(context).forEach(this::schedulePass);
    }

    void stopTasks() {
        ended = true;
        batcher.endTerm();
        state.tablets().removeHolderListener(removals);
        state.tablets().removeHolderListener(usage);
        fileLoadScheduler.stop();
    }

    CommandBatcher getBatcher() {
        return batcher;
    }

    FileLoadScheduler getFileLoadScheduler() {
        return fileLoadScheduler;
    }

    PushRequestService getPushes() {
        return pushes;
    }

    Heartbeat.Response recordHeartbeat(Heartbeat heartbeat, @Nullable Address relay) {
        boolean needsAllGaps = heartbeats.recordHeartbeat(heartbeat, batcher.getLogTimeMillis());
        isolationMonitor.recordHeartbeat(relay);
        if (heartbeat.sizes() != null) {
            usage.recordSizes(heartbeat.sizes(), batcher.getLogTimeMillis());
            splits.recordSizes(heartbeat.incarnation().nodeId(), heartbeat.sizes());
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
                routineTasks.renewIdlePoll(heartbeat.incarnation(), batcher.getLogTimeMillis()),
                silentNodes.getNodeIds(),
                slowNodes.getSlowNodes());
    }

    StatusReporter getStatusReporter() {
        return statusReporter;
    }

    long getStartLogTimeMillis() {
        return startLogTimeMillis;
    }

    CompletableFuture<CountTabletsAtRisk.Response> countTabletsAtRisk(List<String> nodeNames) {
        return new StopCheck(state.nodes(), state.tablets(), heartbeats, assessReplicas())
                .countTabletsAtRisk(nodeNames, context.executor());
    }

    CompletableFuture<ReadTableSizes.Response> readTableSizes() {
        return createSizeReader().readTableSizes(context.executor());
    }

    CompletableFuture<ReadTabletSizes.Response> readTabletSizes(ReadTabletSizes request) {
        return context.executor().submitTask(() -> createSizeReader().readTabletSizes(request));
    }

    /// Throws `NOT_LEADER` if the term has ended.
    void checkRunning() {
        if (ended) {
            throw new CinderException(ErrorCode.NOT_LEADER, "The coordinator's term ended during the request");
        }
    }

    private SizeReader createSizeReader() {
        return new SizeReader(state.catalog(), usage, state.removals());
    }

    CompletableFuture<Empty> finalizeUpgrade(int featureLevel) {
        return new UpgradeFinalizer(rpc, state.processor().getStore(), state.nodes(), heartbeats, batcher)
                .finalizeUpgrade(featureLevel);
    }

    PollRoutineTasks.Response pollRoutineTasks(PollRoutineTasks request) {
        return routineTasks.handlePoll(request, batcher.getLogTimeMillis());
    }

    ListRoutineTasks.Response listRoutineTasks(ListRoutineTasks request) {
        return routineTasks.listTasks(request);
    }

    private ReplicaCompleteness assessReplicas() {
        return new ReplicaCompleteness(
                state.nodes(), state.feed(), heartbeats, preparedParts, batcher.getLogTimeMillis());
    }

    private int countRunningPushes() {
        return reservations.countDeferredTransactions();
    }

    private void schedulePass(LeaderTask task) {
        environment.scheduler().schedule(config.taskInterval(), () -> queuePass(task));
    }

    private void queuePass(LeaderTask task) {
        context.executor().execute(() -> {
            if (!ended) {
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

package io.cinder.coordinator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.coordinator.consensus.StateMachine;
import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.coordinator.machine.ProbeService;
import io.cinder.coordinator.machine.RequestService;
import io.cinder.coordinator.node.IsolationMonitor;
import io.cinder.coordinator.node.LeaderRelay;
import io.cinder.coordinator.publish.PollService;
import io.cinder.coordinator.publish.StatusReporter;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.coordinator.transaction.PushRequestService;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.ProbeLeader;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.GetClusterStatus;
import io.cinder.protocol.membership.GetSupportedFeatureLevel;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.publish.PollPublishes;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.view.ReadViewCommits;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One member of the coordinator group, above consensus. Confined to the event loop.
///
/// The log drives the state machine and the service appends to the log, so a process creates them in three steps of
/// one task: this object, the log from [#getStateMachine], and then [#start].
public final class Coordinator {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

    private static final Duration METRICS_INTERVAL = Duration.ofSeconds(1);
    private static final Duration LEVEL_WARNING_INTERVAL = Duration.ofSeconds(10);

    private final Environment environment;
    private final Rpc rpc;
    private final KeyValueStore store;
    private final CoordinatorConfig config;
    private final IsolationMonitor isolationMonitor;
    private final String name;
    private final CoordinatorMetrics metrics;
    private final PollService polls;
    private final ProbeService probes;
    /// Null from a failed entry until the next reload, so that no reader sees a part of an entry.
    private @Nullable ClusterState state;
    private @Nullable ReplicatedLog log;
    private @Nullable LeaderTerm leaderTerm;

    public Coordinator(
            Environment environment,
            Rpc rpc,
            KeyValueStore store,
            CoordinatorConfig config,
            String name,
            PrometheusRegistry registry) {
        this.environment = environment;
        this.rpc = rpc;
        this.store = store;
        this.config = config;
        this.isolationMonitor = new IsolationMonitor(environment.scheduler(), config.taskInterval());
        this.name = name;
        this.metrics = new CoordinatorMetrics(registry);
        this.state = loadState();
        this.polls = new PollService(
                environment.scheduler(),
                () -> Optional.ofNullable(state).map(ClusterState::feed),
                config.assignmentPageSize(),
                () -> leaderTerm != null
                        && leaderTerm
                                .getContext()
                                .getService(PushRequestService.class)
                                .isBusy());
        this.probes = new ProbeService(environment.scheduler());
    }

    public StateMachine getStateMachine() {
        return new LogListener();
    }

    /// Starts to answer requests.
    public void start(ReplicatedLog replicatedLog) {
        log = replicatedLog;
        var requests = new RequestService(
                environment,
                rpc,
                replicatedLog,
                () -> getState().processor(),
                () -> getLeaderTerm().getContext());
        requests.start();
        rpc.registerHandler(ProbeLeader.class, request -> {
            checkCluster(request.clusterId());
            return probes.answerProbe(replicatedLog);
        });
        rpc.registerHandler(PollPublishes.class, request -> {
            checkCluster(request.clusterId());
            return polls.pollEvents(request);
        });
        rpc.registerHandler(ReadViewCommits.class, request -> {
            checkCluster(request.clusterId());
            if (state == null) {
                throw new CinderException(ErrorCode.NOT_LEADER, "This coordinator is rebuilding its state");
            }
            return CompletableFuture.completedFuture(state.viewGenerations().readCommits(request));
        });
        rpc.registerHandler(
                Heartbeat.class,
                heartbeat -> CompletableFuture.completedFuture(getLeaderTerm().recordHeartbeat(heartbeat, null)));
        rpc.registerHandler(
                LeaderRelay.RelayedHeartbeat.class,
                relayed -> CompletableFuture.completedFuture(
                        getLeaderTerm().recordHeartbeat(relayed.heartbeat(), relayed.relay())));
        rpc.registerRelay(new LeaderRelay(environment.scheduler(), rpc, replicatedLog)::relayRequest);
        requests.serveLeaderRead(
                GetClusterStatus.class, (term, _) -> describeCluster(term.getService(StatusReporter.class)));
        GetSupportedFeatureLevel.registerHandler(rpc);
        scheduleLevelWarning();
        updateMetrics();
    }

    private ClusterState loadState() {
        ClusterState loaded = ClusterState.loadState(store, config);
        loaded.transactions().addCloseListener(metrics::countClosedTransaction);
        metrics.registerFeatureGauges(loaded.processor().getHandlers().getGauges());
        return loaded;
    }

    private CompletableFuture<GetClusterStatus.Response> describeCluster(StatusReporter reporter) {
        return reporter.createReport()
                .thenApply(report -> new GetClusterStatus.Response(
                        name,
                        report.nodes(),
                        report.availability(),
                        metrics.readCommitTotals(reporter.getStartLogTimeMillis())));
    }

    /// Keeps the log indexes of this cluster from a node of another one.
    private void checkCluster(@Nullable UUID expectedClusterId) {
        UUID clusterId = getState()
                .processor()
                .getStore()
                .findClusterIdentity()
                .map(ClusterIdentity::clusterId)
                .orElse(null);
        // A coordinator without entries must answer, so that its nodes detect an emptied group of one at once.
        if (clusterId != null && expectedClusterId != null && !expectedClusterId.equals(clusterId)) {
            throw new CinderException(
                    ErrorCode.NOT_LEADER,
                    "Coordinator '%s' has clusterId=%s, expected %s".formatted(name, clusterId, expectedClusterId));
        }
    }

    private ClusterState getState() {
        if (state == null) {
            throw new CinderException(ErrorCode.NOT_LEADER, "Coordinator '%s' is rebuilding its state".formatted(name));
        }
        return state;
    }

    private LeaderTerm getLeaderTerm() {
        if (leaderTerm == null) {
            throw new CinderException(ErrorCode.NOT_LEADER, "Coordinator '%s' is not the leader".formatted(name));
        }
        return leaderTerm;
    }

    private void scheduleLevelWarning() {
        environment.scheduler().schedule(LEVEL_WARNING_INTERVAL, () -> {
            int featureLevel = state == null
                    ? FeatureLevel.SUPPORTED
                    : state.processor().getStore().getFeatureLevel();
            if (featureLevel < FeatureLevel.MIN_SERVED) {
                LOG.warn(FeatureLevel.describeUnservedLevel(featureLevel));
            }
            scheduleLevelWarning();
        });
    }

    private void updateMetrics() {
        CompletableFuture<List<GetClusterStatus.NodeStatus>> statuses = leaderTerm == null
                ? CompletableFuture.completedFuture(List.of())
                : leaderTerm.getContext().getService(StatusReporter.class).describeNodes();
        Futures.addCallback(
                statuses,
                environment.scheduler(),
                nodes -> {
                    if (state != null) {
                        metrics.updateGauges(state, nodes);
                    }
                    environment.scheduler().schedule(METRICS_INTERVAL, this::updateMetrics);
                },
                failure -> {
                    throw failure;
                });
    }

    private final class LogListener implements StateMachine {
        @Override
        public void prepareEntry(byte[] entry) {
            if (state != null) {
                state.processor().prepareEntry(entry);
            }
        }

        @Override
        public Object applyEntry(long logIndex, byte[] entry) {
            try {
                Object result = getState().processor().applyEntry(logIndex, entry);
                polls.onEntryApplied();
                return result;
            } catch (RuntimeException | Error failure) {
                // The term's tasks and services have their own references to the state.
                onLeadershipChange(false);
                state = null;
                throw failure;
            }
        }

        @Override
        public void startEpoch(long logIndex) {
            getState().processor().applyOfflineCommands(logIndex, List.of(new EpochRecovery.StartEpoch()));
        }

        @Override
        public Optional<ClusterIdentity> findClusterIdentity() {
            return getState().processor().getStore().findClusterIdentity();
        }

        @Override
        public int getFeatureLevel() {
            return getState().processor().getStore().getFeatureLevel();
        }

        @Override
        public void reloadState() {
            checkState(leaderTerm == null, "Coordinator '%s' received a checkpoint while it leads", name);
            state = loadState();
        }

        @Override
        public void onLeadershipChange(boolean leader) {
            if (leaderTerm != null) {
                leaderTerm.getContext().endTerm();
                leaderTerm = null;
            }
            if (leader) {
                leaderTerm = new LeaderTerm(
                        environment,
                        rpc,
                        config,
                        requireNonNull(log, "start was not called"),
                        getState(),
                        isolationMonitor);
                leaderTerm.startTasks();
            }
            probes.onLeadershipChange(leader);
        }
    }
}

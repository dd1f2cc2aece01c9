package io.cinder.coordinator;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.transaction.OpenTransaction;
import io.cinder.protocol.membership.GetClusterStatus;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.TransactionRecord;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/// The metrics of the replicated state. The event loop updates them, so a scrape never reads the state itself.
final class CoordinatorMetrics {
    private record StateGauge(Gauge gauge, ToLongFunction<ClusterState> reader) {}

    private final PrometheusRegistry registry;
    private final List<StateGauge> stateGauges = new ArrayList<>();
    private final Map<String, Gauge> featureGauges = new HashMap<>();
    private final CounterDataPoint committedTransactions;
    private final CounterDataPoint abortedTransactions;
    private final Gauge laggingReplicas;
    private LoadCounters committedCounters = LoadCounters.ZERO;

    CoordinatorMetrics(PrometheusRegistry registry) {
        this.registry = registry;
        Counter closedTransactions = Counter.builder()
                .name("cinder_coordinator_transactions_total")
                .help("Transactions closed by the log entries that this process applied")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
        committedTransactions = closedTransactions.labelValues("committed");
        abortedTransactions = closedTransactions.labelValues("aborted");
        laggingReplicas = registerGauge("lagging_replicas", "Replicas that lag; 0 on a follower");
        addStateGauge(
                "open_transactions",
                "Open transactions",
                state -> state.transactions().getTransactions().size());
        addStateGauge(
                "oldest_prepared_begin_time_seconds",
                "The Unix time at which the oldest prepared transaction began; 0 if none is prepared",
                state -> state.transactions().getTransactions().stream()
                        .filter(OpenTransaction::isPrepared)
                        .mapToLong(transaction -> transaction.beginEpochMillis() / 1000)
                        .findFirst()
                        .orElse(0));
        addStateGauge("replicas", "Assigned replicas", state -> state.tablets().getReplicaCount());
        addStateGauge(
                "running_splits",
                "Key tables whose buckets are being doubled",
                state -> state.tablets().getSplits().getSplittingPartitions().stream()
                        .filter(partition -> !partition.isDropped())
                        .count());
        addStateGauge(
                "moving_tablets",
                "Tablets with an incoming or outgoing replica",
                state -> state.tablets().getMovingTablets().size());
        addStateGauge(
                "nodes", "Registered nodes", state -> state.nodes().getNodes().size());
        addStateGauge(
                "dead_nodes",
                "Nodes that exceeded the node timeout",
                state -> state.nodes().getNodes().stream()
                        .filter(node -> !node.isAlive())
                        .count());
    }

    /// Every generation of the state has the same gauges.
    void registerFeatureGauges(List<HandlerRegistry.StateGauge> gauges) {
        gauges.forEach(gauge -> featureGauges.computeIfAbsent(gauge.name(), name -> registerGauge(name, gauge.help())));
    }

    void countClosedTransaction(TransactionRecord record) {
        if (record.status() instanceof TransactionRecord.Committed committed) {
            committedTransactions.inc();
            committedCounters = committedCounters.plus(committed.counters());
        } else {
            abortedTransactions.inc();
        }
    }

    GetClusterStatus.CommitTotals readCommitTotals(long termStartMillis) {
        return new GetClusterStatus.CommitTotals(
                termStartMillis,
                committedTransactions.getLongValue(),
                committedCounters.loadedRowCount(),
                committedCounters.inputBytes());
    }

    void updateGauges(ClusterState state, List<GetClusterStatus.NodeStatus> nodes) {
        stateGauges.forEach(stateGauge ->
                stateGauge.gauge().set((double) stateGauge.reader().applyAsLong(state)));
        state.processor()
                .getHandlers()
                .getGauges()
                .forEach(gauge -> requireNonNull(featureGauges.get(gauge.name()))
                        .set((double) gauge.reader().getAsLong()));
        laggingReplicas.set(nodes.stream()
                .mapToInt(GetClusterStatus.NodeStatus::laggingReplicaCount)
                .sum());
    }

    private void addStateGauge(String name, String help, ToLongFunction<ClusterState> reader) {
        stateGauges.add(new StateGauge(registerGauge(name, help), reader));
    }

    private Gauge registerGauge(String name, String help) {
        return Gauge.builder()
                .name("cinder_coordinator_" + name)
                .help(help)
                .withoutExemplars()
                .register(registry);
    }
}

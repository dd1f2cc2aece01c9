package io.cinder.bench.scenario;

import io.cinder.bench.workload.DashboardQuery;
import io.cinder.bench.workload.RequestSample;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.SalesDatabase;
import io.cinder.bench.workload.SalesTable;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/// What a scenario works with, and the steps that several scenarios share.
///
/// @param table the measured table, which starts empty unless the scenario has a [LatencyBaseline]
/// @param localCluster absent for a cluster that is known only by its URLs
record BenchContext(
        BenchOptions options,
        SalesDatabase database,
        SalesTable table,
        ClusterMonitor monitor,
        Optional<LocalCluster> localCluster,
        BenchReport report,
        PrintWriter progressOutput) {
    /// The target for each replica of a settled cluster.
    static final int MAX_SETTLED_SEGMENT_COUNT = 20;

    private static final int REPLICA_READS_PER_SECOND = 2;
    private static final int MAX_CATCH_UP_SECONDS = 30;
    private static final int QUERY_WARMUP_COUNT = 20;
    private static final int QUERY_REPEAT_COUNT = 21;

    LocalCluster requireLocalCluster() {
        return localCluster.orElseThrow(() -> new IllegalArgumentException(
                "--scenario=%s needs a local cluster, not --url".formatted(options.scenario)));
    }

    List<Integer> getNodeIndexes() {
        return IntStream.range(0, database.getNodeCount()).boxed().toList();
    }

    /// Connections from before a node's restart would fail.
    void closeNodeConnections() {
        getNodeIndexes().forEach(nodeIndex -> database.getNode(nodeIndex).close());
    }

    Traffic createTraffic(SalesTable target, List<Integer> nodeIndexes) {
        return new Traffic(target, new Traffic.Config(nodeIndexes, options.duplicateRatio, options.requestTimeout));
    }

    /// Starts the pushes and queries that the options describe.
    Traffic startTraffic(SalesTable target, List<Integer> nodeIndexes, long maxPushCount) {
        Traffic traffic = startPushes(target, nodeIndexes, maxPushCount);
        traffic.startQueries(options.queriesPerSecond);
        return traffic;
    }

    Traffic startPushes(SalesTable target, List<Integer> nodeIndexes, long maxPushCount) {
        Traffic traffic = createTraffic(target, nodeIndexes);
        if (options.isOpenLoop()) {
            traffic.startOpenLoopPushes(options.pushesPerSecond, maxPushCount);
        } else {
            traffic.startClosedLoopPushes(options.getClientCount(), maxPushCount);
        }
        return traffic;
    }

    /// Starts unlimited traffic on the measured table, through all nodes.
    Traffic startTraffic() {
        return startTraffic(table, getNodeIndexes(), Long.MAX_VALUE);
    }

    /// Runs `recovery` while each replica number is read, and reports how long the replicas take to catch up.
    /// Returns the time at which `recovery` ended.
    long measureRecovery(Runnable recovery) {

        try (Traffic reads = createTraffic(table, List.of(0))) {
            IntStream.range(0, database.getReplicaCount())
                    .forEach(replicaNumber ->
                            reads.startQueries(REPLICA_READS_PER_SECOND, OptionalInt.of(replicaNumber)));
            long startNanos = System.nanoTime();
            recovery.run();
            long endNanos = System.nanoTime();
            requireLocalCluster().waitUntilCaughtUp();
            report.addWithMaximum("catchUpSeconds", Waits.getSecondsSince(startNanos), MAX_CATCH_UP_SECONDS);
            return endNanos;
        }
    }

    /// Returns the median latency of `query`, run by one client on each node in turn.
    double measureQueryMillis(SalesTable target, DashboardQuery query) {
        return measureMedianMillis(
                "Query " + query, index -> target.sendQuery(query, index, OptionalInt.empty(), options.requestTimeout));
    }

    double measureMedianMillis(String description, IntFunction<RawResponse> sendRequest) {
        List<RequestSample> samples = new ArrayList<>();
        for (int index = 0; index < QUERY_WARMUP_COUNT + QUERY_REPEAT_COUNT; index++) {
            long startNanos = System.nanoTime();
            RawResponse response = sendRequest.apply(index).requireSuccess(description);
            samples.add(RequestSample.ofInterval(startNanos, response.endNanos()));
        }
        return new RequestSamples(samples.subList(QUERY_WARMUP_COUNT, samples.size())).getPercentileMillis(50);
    }

    void reportPeakMemory() {
        localCluster.ifPresent(cluster -> report.addFigure("peakResidentMb", cluster.getPeakResidentBytes() / 1e6));
    }
}

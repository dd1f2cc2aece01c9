package io.cinder.server.console;

import io.cinder.core.codec.TypeId;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.NodeResponses;
import io.cinder.protocol.rpc.Request;
import io.cinder.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.DataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/// `GET /api/push_statistics`: the push and query counters of all nodes, from which the console derives rates.
/// Thread-safe.
public final class PushStatistics {
    /// Shorter than the console's refresh interval, so that a paused node does not hold up the plots.
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final NodeContext node;
    private final PrometheusRegistry registry;

    @TypeId(714)
    record ReadCounters() implements Request<Counters> {}

    /// @param incarnation changes when the counters restart from 0
    /// @param durationBuckets not cumulative; the last one has an infinite bound
    record Counters(
            long incarnation,
            Map<String, Long> pushesByOutcome,
            long loadedBytes,
            List<Bucket> durationBuckets,
            Map<String, Long> queriesByOutcome,
            List<Bucket> queryDurationBuckets) {}

    record Bucket(double upperBoundSeconds, long count) {}

    /// Call this on the event loop.
    public PushStatistics(NodeContext node, PrometheusRegistry registry) {
        this.node = node;
        this.registry = registry;
        node.rpc()
                .registerHandler(
                        ReadCounters.class,
                        _ -> node.environment().workers().submit(WorkClass.QUERY, this::readCounters));
    }

    public void registerRoutes(Router router) {
        router.addRoute(
                HttpMethod.GET,
                "/api/push_statistics",
                exchange -> exchange.sendJson(200, NodeResponses.collectResponses(node, new ReadCounters(), TIMEOUT)));
    }

    private Counters readCounters() {
        return new Counters(
                node.incarnation().number(),
                readOutcomes("cinder_pushes"),
                readCounter("cinder_push_loaded_bytes"),
                readBuckets("cinder_push_duration_seconds"),
                readOutcomes("cinder_queries"),
                readBuckets("cinder_query_duration_seconds"));
    }

    private Map<String, Long> readOutcomes(String metricName) {
        Map<String, Long> countsByOutcome = new TreeMap<>();
        streamPoints(metricName, CounterDataPointSnapshot.class)
                .forEach(point -> countsByOutcome.put(point.getLabels().getValue(0), (long) point.getValue()));
        return countsByOutcome;
    }

    private List<Bucket> readBuckets(String metricName) {
        return streamPoints(metricName, HistogramDataPointSnapshot.class)
                .flatMap(point -> point.getClassicBuckets().stream())
                .map(bucket -> new Bucket(bucket.getUpperBound(), bucket.getCount()))
                .toList();
    }

    private long readCounter(String metricName) {
        return (long) streamPoints(metricName, CounterDataPointSnapshot.class)
                .mapToDouble(CounterDataPointSnapshot::getValue)
                .sum();
    }

    private <P extends DataPointSnapshot> Stream<P> streamPoints(String metricName, Class<P> pointType) {
        return registry.scrape(metricName::equals).stream()
                .flatMap(metric -> metric.getDataPoints().stream())
                .map(pointType::cast);
    }
}

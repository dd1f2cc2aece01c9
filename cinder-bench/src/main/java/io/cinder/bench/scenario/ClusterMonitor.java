package io.cinder.bench.scenario;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import io.cinder.bench.workload.MetricSamples;
import io.cinder.client.ClientConfig;
import io.cinder.tools.support.RawHttpClient;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/// Reads the metrics and the status of the servers, over HTTP.
public final class ClusterMonitor implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(3);

    /// Each poll costs the servers CPU time that the benchmark counts.
    private static final Duration SETTLE_POLL_INTERVAL = Duration.ofSeconds(1);

    private final List<RawHttpClient> nodes;
    private final List<RawHttpClient> processes;

    /// The values of each time series, one per process that has it.
    public record Metrics(ListMultimap<String, Double> valuesBySeries) {
        public double getCpuSeconds() {
            return getValues("process_cpu_seconds_total").sum();
        }

        public double getStoredMegabytes() {
            return getValues("cinder_storage_stored_bytes").sum() / 1e6;
        }

        double getCompactedRowCount() {
            return getValues("cinder_storage_compacted_rows_total").sum();
        }

        /// Releases before 0.4.0 defer nothing, and have no such series.
        boolean hasDeferredSegments() {
            return Iterables.any(valuesBySeries.get("cinder_storage_deferred_segments"), count -> count > 0);
        }

        int getMaxSegmentCount() {
            return (int) getValues("cinder_storage_max_segment_count").max().orElseThrow();
        }

        /// Fails for an unknown series, which would otherwise read as zero.
        DoubleStream getValues(String series) {
            checkState(valuesBySeries.containsKey(series), "No server reports the metric %s", series);
            return valuesBySeries.get(series).stream().mapToDouble(Double::doubleValue);
        }
    }

    public ClusterMonitor(ClientConfig config, List<URI> coordinatorUrls) {
        Function<URI, RawHttpClient> createClient = url -> new RawHttpClient(url, config);
        nodes = config.nodeUrls().stream().map(createClient).toList();
        processes = Stream.concat(nodes.stream(), coordinatorUrls.stream().map(createClient))
                .toList();
    }

    int getProcessCount() {
        return processes.size();
    }

    public Metrics fetchAllMetrics() {
        return fetchMetrics(processes);
    }

    Metrics fetchNodeMetrics() {
        return fetchMetrics(nodes);
    }

    /// Leaves out the nodes after the first `nodeCount`, which may be down.
    Metrics fetchNodeMetrics(int nodeCount) {
        return fetchMetrics(nodes.subList(0, nodeCount));
    }

    /// Like [#waitUntilSteady], and also makes the nodes run the merges that they have deferred.
    public boolean waitUntilSettled() {
        return waitUntilSteady() && (!startDeferredMerges() || waitUntilSteady());
    }

    /// Returns false if no node has any.
    boolean startDeferredMerges() {
        List<RawHttpClient> deferringNodes = nodes.stream()
                .filter(node -> fetchMetrics(List.of(node)).hasDeferredSegments())
                .toList();
        var request = new RawRequest("POST", "/api/deferred_merges", Map.of(), ByteBuffer.allocate(0));
        deferringNodes.forEach(
                node -> node.sendRequest(request, REQUEST_TIMEOUT).requireSuccess("POST " + request.target()));
        return !deferringNodes.isEmpty();
    }

    /// Waits until every replica is complete and has no due merge, and the segment logs are reclaimed. Returns false on
    /// timeout.
    boolean waitUntilSteady() {
        return Waits.pollCondition(SETTLE_TIMEOUT, () -> {
            Waits.sleepFor(SETTLE_POLL_INTERVAL);
            return nodes.stream().allMatch(ClusterMonitor::isSettled)
                    && fetchStatus().path("laggingReplicaCount").asLong() == 0;
        });
    }

    @Override
    public void close() {
        processes.forEach(RawHttpClient::close);
    }

    JsonNode fetchStatus() {
        return fetchPath(nodes.getFirst(), "/api/cluster").parseJson();
    }

    private static boolean isSettled(RawHttpClient node) {
        Metrics metrics = fetchMetrics(List.of(node));
        return metrics.getValues("cinder_storage_unsettled_replicas").sum() == 0
                && metrics.getValues("cinder_storage_log_live_bytes").sum() == 0;
    }

    private static Metrics fetchMetrics(List<RawHttpClient> clients) {
        ListMultimap<String, Double> values = ArrayListMultimap.create();
        for (RawHttpClient client : clients) {
            MetricSamples.parseSamples(fetchPath(client, "/metrics").body(), values::put);
        }
        return new Metrics(values);
    }

    /// The second attempt covers an idle connection that the server has closed.
    private static RawResponse fetchPath(RawHttpClient client, String path) {
        RawResponse response = client.sendRequest(RawRequest.ofGet(path), REQUEST_TIMEOUT);
        return response.hasSucceeded()
                ? response
                : client.sendRequest(RawRequest.ofGet(path), REQUEST_TIMEOUT).requireSuccess("GET " + path);
    }
}

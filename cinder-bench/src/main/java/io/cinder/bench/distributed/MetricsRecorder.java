package io.cinder.bench.distributed;

import io.cinder.bench.workload.MetricSamples;
import io.cinder.client.ClientConfig;
import io.cinder.tools.support.RawHttpClient;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// Records the metrics of this client's share of the processes, until it is closed.
final class MetricsRecorder implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    private final RunLog log;
    private final TaskGroup tasks = new TaskGroup();
    private volatile boolean isClosed;

    MetricsRecorder(ClientConfig config, List<URI> coordinatorUrls, int clientIndex, int clientCount, RunLog log) {
        this.log = log;
        List<URI> urls = Stream.concat(config.nodeUrls().stream(), coordinatorUrls.stream())
                .toList();
        for (int index = clientIndex; index < urls.size(); index += clientCount) {
            URI url = urls.get(index);
            var client = new RawHttpClient(url, config);
            tasks.startTask(() -> {
                try (client) {
                    do {
                        recordSample(client, url, coordinatorUrls.contains(url));
                    } while (!Waits.pollCondition(INTERVAL, () -> isClosed));
                    recordSample(client, url, coordinatorUrls.contains(url));
                }
            });
        }
    }

    @Override
    public void close() {
        isClosed = true;
        tasks.close();
    }

    /// A process that is down leaves a gap.
    private void recordSample(RawHttpClient client, URI url, boolean isCoordinator) {
        RawResponse response = client.sendRequest(RawRequest.ofGet("/metrics"), INTERVAL);
        if (response.hasSucceeded()) {
            Map<String, Double> values = new HashMap<>();
            MetricSamples.parseSamples(response.body(), (series, value) -> {
                if (value != 0 && isRecorded(series)) {
                    values.put(series, value);
                }
            });
            log.appendEvent(
                    new RunEvent.Metrics(url.getAuthority(), isCoordinator, log.toMicros(response.endNanos()), values));
        }
    }

    private static boolean isRecorded(String series) {
        return series.startsWith("process_")
                || series.startsWith("cinder_push_final_")
                || series.startsWith("cinder_view_")
                || series.startsWith("cinder_query_narrow_")
                || (series.startsWith("cinder_") && !series.contains("_bucket{") && !series.contains("partition="));
    }
}

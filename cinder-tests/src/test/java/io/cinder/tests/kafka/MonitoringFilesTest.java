package io.cinder.tests.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class MonitoringFilesTest {
    private static final Pattern METRIC_NAME = Pattern.compile("\\b(cinder|jvm|process)_\\w*[a-z]\\b");

    @Test
    void nameOnlyMetricsThatTheProcessesExport(TestCluster cluster) throws Exception {
        // A metric with labels appears with its first sample.
        cluster.createDatabase("CREATE TABLE sales (id INT)", "INSERT INTO sales VALUES (1)", "SELECT * FROM sales");
        Set<String> exportedNames = new HashSet<>();
        try (var broker = new KafkaBroker();
                var topic = new TopicFixture(cluster, broker, 1, Map.of())) {
            topic.createJob("", TopicFixture.FROM_BEGINNING);
            Waits.waitUntil("a node exports the metrics of the routine load", TestCluster.TIMEOUT, () -> {
                exportedNames.addAll(scrapeMetricNames(cluster));
                return exportedNames.contains("cinder_routine_load_lag");
            });
        }
        for (String file : List.of(
                "deploy/prometheus/alerts.yml",
                "deploy/grafana/dashboard.json",
                "docs/monitoring.md",
                "docs/runbook.md")) {
            assertThat(findMetricNames(Files.readString(Path.of("..", file))))
                    .as("unknown metrics in %s", file)
                    .isNotEmpty()
                    .allMatch(exportedNames::contains);
        }
    }

    private static Set<String> scrapeMetricNames(TestCluster cluster) {
        Set<String> exportedNames = new HashSet<>();
        for (LocalProcess process : cluster.getLocalCluster().getProcesses()) {
            exportedNames.addAll(findMetricNames(process.getHttpClient()
                    .sendRequest(RawRequest.ofGet("/metrics"), TestCluster.TIMEOUT)
                    .body()));
        }
        return exportedNames;
    }

    private static List<String> findMetricNames(String text) {
        return METRIC_NAME
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList();
    }
}

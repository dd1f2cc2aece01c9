package io.cinder.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.protocol.user.Grant;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.user.UserAccount;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

class VisibleMetricsTest {
    @Test
    void showsOnlyDatabasesThatAGrantCovers() {
        var registry = new PrometheusRegistry();
        Gauge offsets = Gauge.builder().name("offset").labelNames("database").register(registry);
        offsets.labelValues("retail").set(1);
        offsets.labelValues("hr").set(2);
        Gauge.builder().name("nodes").register(registry).set(3);
        var account = new UserAccount(
                "user",
                "",
                List.of(new Grant(Privilege.MONITOR, "retail", Grant.ALL), new Grant(Privilege.LOAD, "hr", "badges")));

        assertThat(VisibleMetrics.filterMetrics(registry.scrape(), account).stream()
                        .flatMap(metric -> ((GaugeSnapshot) metric).getDataPoints().stream())
                        .map(GaugeSnapshot.GaugeDataPointSnapshot::getValue))
                .containsExactlyInAnyOrder(1.0, 3.0);
    }
}

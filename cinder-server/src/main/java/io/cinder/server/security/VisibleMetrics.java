package io.cinder.server.security;

import io.cinder.protocol.user.Grant;
import io.cinder.protocol.user.UserAccount;
import io.prometheus.metrics.model.snapshots.DataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.List;

/// Hides the samples that have a `database` label from users without a privilege on that whole database.
public final class VisibleMetrics {
    private VisibleMetrics() {}

    public static MetricSnapshots filterMetrics(MetricSnapshots metrics, UserAccount account) {
        List<MetricSnapshot> visible = new ArrayList<>();
        for (MetricSnapshot metric : metrics) {
            if (metric.getDataPoints().stream().allMatch(point -> isVisible(point, account))) {
                visible.add(metric);
            } else if (metric instanceof GaugeSnapshot gauge) {
                visible.add(new GaugeSnapshot(
                        gauge.getMetadata(),
                        gauge.getDataPoints().stream()
                                .filter(point -> isVisible(point, account))
                                .toList()));
            }
        }
        return new MetricSnapshots(visible);
    }

    private static boolean isVisible(DataPointSnapshot point, UserAccount account) {
        String databaseName = point.getLabels().get("database");
        return databaseName == null || account.hasAnyPrivilege(databaseName, Grant.ALL);
    }
}

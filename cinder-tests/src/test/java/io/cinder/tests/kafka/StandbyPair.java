package io.cinder.tests.kafka;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.cinder.client.SqlResult;
import io.cinder.tests.harness.LoopbackCertificate;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/// Two clusters of real processes that share a secret.
final class StandbyPair implements AutoCloseable {
    final TestCluster first;
    final TestCluster second;

    StandbyPair(Map<String, String> sharedSettings) {
        Map<String, String> settings = new HashMap<>(sharedSettings);
        settings.put("cluster-secret", UUID.randomUUID().toString());
        Consumer<ClusterOptions> customizer = options -> {
            options.nodeCount = 3;
            options.coordinatorCount = 1;
            options.nodeSettings.putAll(settings);
            options.coordinatorSettings.putAll(settings);
        };
        first = TestCluster.start(customizer);
        second = TestCluster.start(customizer);
    }

    static StandbyPair startWithTls(Path directory) throws IOException {
        LoopbackCertificate certificate = LoopbackCertificate.create(directory);
        return new StandbyPair(Map.of(
                "tls-certificate-file", certificate.certificateFile().toString(),
                "tls-key-file", certificate.keyFile().toString(),
                "tls-ca-file", certificate.certificateFile().toString()));
    }

    static String formatAddresses(TestCluster cluster) {
        return Joiner.on(',')
                .join(Lists.transform(cluster.getLocalCluster().getCoordinators(), LocalProcess::getInternalAddress));
    }

    static void createStandby(TestCluster standby, TestCluster source, String database) {
        standby.getClient()
                .executeStatement(null, "CREATE STANDBY %s FROM '%s'".formatted(database, formatAddresses(source)));
    }

    /// Returns the database's row of `SHOW STANDBY`, by column name.
    static Map<String, String> showStandby(TestCluster cluster, String database) {
        SqlResult result =
                cluster.getClient().executeQuery(null, "SHOW STANDBY WHERE `Database` = '%s'".formatted(database));
        Map<String, String> row = new HashMap<>();
        for (int index = 0; index < result.columns().size(); index++) {
            row.put(
                    result.columns().get(index).name(),
                    String.valueOf(result.rows().getFirst().get(index)));
        }
        return row;
    }

    static void waitForState(TestCluster cluster, String database, String state) {
        Waits.waitUntil(
                "the state is " + state,
                TestCluster.TIMEOUT,
                () -> showStandby(cluster, database).get("State").equals(state));
    }

    /// Waits until `standby` has all that `source` has committed so far.
    static void waitUntilCaughtUp(TestCluster standby, TestCluster source, String database, String tableName) {
        long snapshot = source.getClient()
                .executeQuery(database, "SELECT COUNT(*) FROM " + tableName)
                .snapshot();
        Waits.waitUntil("the standby has snapshot=" + snapshot, TestCluster.TIMEOUT, () -> {
            Long version = Longs.tryParse(showStandby(standby, database).get("SourceVersion"));
            return version != null && version >= snapshot;
        });
    }

    @Override
    public void close() throws IOException {
        try (first;
                second) {
            first.getLocalCluster().killAll();
            second.getLocalCluster().killAll();
        }
    }
}

package io.cinder.tests.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.client.ClientConfig;
import io.cinder.tests.harness.TestCluster;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/// Streams numbered rows through a sink in a Flink mini-cluster while the job fails twice and a node is killed, and
/// checks that the table then has each row once.
final class ExactlyOnceScenario implements Closeable {
    static final String TABLE = "events";

    private static final int ROWS_PER_CHECKPOINT = 500;
    private static final long ROW_COUNT = 20L * ROWS_PER_CHECKPOINT;

    /// Over ten times what the job needs on an idle machine.
    private static final Duration JOB_TIMEOUT = Duration.ofMinutes(4);

    private static final Map<String, String> FLINK_SETTINGS = Map.of(
            "rest.address", "127.0.0.1",
            "rest.bind-address", "127.0.0.1",
            "jobmanager.bind-host", "127.0.0.1",
            "taskmanager.host", "127.0.0.1",
            "taskmanager.bind-host", "127.0.0.1",
            "execution.checkpointing.interval", "200 ms",
            "execution.checkpointing.min-pause", "200 ms",
            "restart-strategy.type", "fixed-delay",
            "restart-strategy.fixed-delay.attempts", "10",
            "restart-strategy.fixed-delay.delay", "100 ms");

    private final TestCluster cluster = TestCluster.start(options -> {
        options.coordinatorCount = 1;
        options.nodeCount = 3;
    });

    String createDatabase() {
        return cluster.createDatabase("CREATE TABLE " + TABLE
                + " (id BIGINT NOT NULL, name VARCHAR(20)) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 4");
    }

    /// Returns `host:port` of the node that will be killed, then of another.
    List<String> getHttpAddresses() {
        return cluster.getNodes().stream()
                .limit(2)
                .map(node -> node.getHttpUrl().getAuthority())
                .toList();
    }

    String getJdbcUrl() {
        return "jdbc:mysql://127.0.0.1:" + cluster.getNodes().getLast().getMysqlPort();
    }

    ClientConfig getClientConfig() {
        return cluster.getLocalCluster().getClientConfig();
    }

    /// @param sinkAttacher adds the sink to a stream of tab-separated rows
    void assertRowsLoadedOnce(String database, Path markerDirectory, Consumer<DataStream<String>> sinkAttacher)
            throws Exception {
        var faults = new FaultInjector(
                markerDirectory,
                cluster.getNodes().getFirst().getPid(),
                cluster.getNodes().getLast().getHttpUrl(),
                getClientConfig().formatAuthorization());
        StreamExecutionEnvironment flink =
                StreamExecutionEnvironment.createLocalEnvironment(2, Configuration.fromMap(FLINK_SETTINGS));
        var source = new DataGeneratorSource<>(
                id -> id + "\tevent-" + id,
                ROW_COUNT,
                RateLimiterStrategy.perCheckpoint(ROWS_PER_CHECKPOINT),
                Types.STRING);
        DataStream<String> rows = flink.fromSource(source, WatermarkStrategy.noWatermarks(), "rows");
        sinkAttacher.accept(rows);
        rows.map(faults).setParallelism(1);

        flink.executeAsync().getJobExecutionResult().get(JOB_TIMEOUT.toSeconds(), TimeUnit.SECONDS);

        assertThat(faults.findNextFault()).isEmpty();
        assertThat(cluster.queryRows(database, "SELECT COUNT(*), COUNT(DISTINCT name), SUM(id) FROM " + TABLE))
                .containsExactly(ROW_COUNT + "|" + ROW_COUNT + "|" + ROW_COUNT * (ROW_COUNT - 1) / 2);
    }

    @Override
    public void close() throws IOException {
        cluster.close();
    }
}

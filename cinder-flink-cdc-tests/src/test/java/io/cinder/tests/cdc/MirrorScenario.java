package io.cinder.tests.cdc;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Closer;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.PortRange;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Mirrors three tables of a [SourceDatabase] into a cluster, with a pipeline that creates them.
final class MirrorScenario implements AutoCloseable {
    private static final int KEY_COUNT = 200;

    private final Closer resources = Closer.create();
    private final Random random = new Random(1);
    private final Path directory;
    private final TestCluster cluster;
    private final SourceDatabase source;
    private @Nullable FlinkSession flink;

    /// @param timeScale the fractional digits of the source's times
    MirrorScenario(Path directory, int timeScale) throws IOException, SQLException {
        this.directory = directory;
        PortRange ports = resources.register(PortRange.reserveAddresses(1));
        source = new SourceDatabase(directory, ports.getAddresses().getFirst().port());
        resources.register(source::close);
        cluster = resources.register(TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 3;
        }));
        source.executeStatements(
                """
                CREATE TABLE orders (order_id BIGINT PRIMARY KEY, units INT NOT NULL, status ENUM('new', 'paid') NOT NULL,
                  total DECIMAL(8,2), obsolete VARCHAR(8), updated_at DATETIME(%1$d) NOT NULL DEFAULT CURRENT_TIMESTAMP(%1$d))""".formatted(timeScale),
                "CREATE TABLE inventory (store_id INT, sku VARCHAR(16), on_hand INT NOT NULL, counted_on DATE, PRIMARY KEY (store_id, sku))",
                """
                CREATE TABLE customers (customer_id BIGINT UNSIGNED PRIMARY KEY COMMENT 'the ID', country CHAR(2) NOT NULL DEFAULT 'DE',
                  visits MEDIUMINT UNSIGNED DEFAULT 0, address TEXT, preferences JSON) COMMENT 'loyalty program'""",
                "INSERT INTO customers (customer_id, address, preferences) VALUES (18446744073709551615, 'a\\n\"b\"', '{\"mail\":true}')");
        changeRows(300);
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

    void startPipeline(Map<String, String> sinkOptions) throws Exception {
        Map<String, String> sink = new TreeMap<>(sinkOptions);
        sink.put("username", "root");
        sink.put("password", cluster.getLocalCluster().getClientConfig().password());
        Map<String, Object> sourceOptions = Map.of(
                "type",
                "mysql",
                "hostname",
                "127.0.0.1",
                "port",
                source.getPort(),
                "username",
                SourceDatabase.USER,
                "password",
                SourceDatabase.PASSWORD,
                "tables",
                SourceDatabase.NAME + ".\\.*",
                "server-id",
                "5400-5404",
                "server-time-zone",
                "UTC");
        Map<String, Object> pipeline =
                Map.of("parallelism", 2, "schema.change.behavior", "evolve", "local-time-zone", "UTC");
        // JSON is YAML.
        Path file = directory.resolve("pipeline.yaml");
        new ObjectMapper()
                .writeValue(file.toFile(), Map.of("source", sourceOptions, "sink", sink, "pipeline", pipeline));
        flink = new FlinkSession(file);
        resources.register(flink::close);
    }

    void executeOnSource(String... statements) throws SQLException {
        source.executeStatements(statements);
    }

    /// Inserts, updates and deletes rows, and changes their keys.
    void changeRows(int changeCount) throws SQLException {
        List<String> statements = new ArrayList<>();
        for (int index = 0; index < changeCount; index++) {
            int key = random.nextInt(KEY_COUNT);
            int value = random.nextInt(10_000);
            statements.add(
                    switch (random.nextInt(8)) {
                        case 0, 1 ->
                            "REPLACE INTO orders (order_id, units, status, total) VALUES (%d, %d, 'new', %d / 100)"
                                    .formatted(key, value, value);
                        case 2 ->
                            "UPDATE orders SET status = 'paid', total = NULL, updated_at = NOW(3) WHERE order_id = "
                                    + key;
                        case 3 -> "DELETE FROM orders WHERE order_id = " + key;
                        case 4 ->
                            "UPDATE IGNORE orders SET order_id = %d WHERE order_id = %d"
                                    .formatted(value % KEY_COUNT, key);
                        case 5, 6 ->
                            "INSERT INTO inventory VALUES (%d, 'größe %d', %d, '2027-01-08') ON DUPLICATE KEY UPDATE on_hand = on_hand + 1"
                                    .formatted(key % 10, key / 10, value);
                        default -> "DELETE FROM inventory WHERE store_id = %d AND on_hand %% 3 = 0".formatted(key % 10);
                    });
        }
        source.executeStatements(statements.toArray(String[]::new));
    }

    /// Fails the job and kills a node, each while changes are on their way.
    void changeRowsDuringFaults() throws Exception {
        // The restart then replays rows, and no schema change.
        getFlink().completeCheckpoint();
        changeRows(1000);
        getFlink().replaceTaskManager();
        changeRows(1000);
        assertMirrored();
        changeRows(1000);
        cluster.getNodes().getFirst().kill();
        changeRows(1000);
        assertMirrored();
    }

    /// Waits until all tables have the columns and the rows of their source.
    void assertMirrored() throws SQLException {
        for (String table : List.of("orders", "inventory", "customers")) {
            List<String> columns = source.queryRows(
                    "SELECT column_name FROM information_schema.columns WHERE table_schema = '%s' AND table_name = '%s' ORDER BY ordinal_position"
                            .formatted(SourceDatabase.NAME, table));
            String query = "SELECT %s FROM %s.%s"
                    .formatted(
                            String.join(", ", columns)
                                    .replace("updated_at", "DATE_FORMAT(updated_at, '%Y-%m-%d %H:%i:%s.%f')"),
                            SourceDatabase.NAME,
                            table);
            List<String> expectedRows =
                    source.queryRows(query).stream().sorted().toList();
            assertThat(expectedRows).isNotEmpty();
            Waits.pollCondition(
                    TestCluster.TIMEOUT,
                    () -> getFlink().findFailure().isPresent()
                            || readMirror(query).equals(expectedRows));
            assertThat(getFlink().findFailure()).isEmpty();
            assertThat(readMirror(query)).isEqualTo(expectedRows);
            assertThat(cluster.queryRows(SourceDatabase.NAME, "DESCRIBE " + table))
                    .hasSameSizeAs(columns);
        }
    }

    /// Waits until the job has given up, and returns its error.
    String waitForJobFailure() {
        Waits.waitUntil(
                "the job has failed",
                TestCluster.TIMEOUT,
                () -> getFlink().findFailure().isPresent());
        return getFlink().findFailure().orElseThrow();
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    /// Returns the error while the table or a column is missing.
    private List<String> readMirror(String query) {
        try {
            return cluster.queryRows("information_schema", query).stream()
                    .sorted()
                    .toList();
        } catch (RuntimeException failure) {
            return List.of(failure.toString());
        }
    }

    private FlinkSession getFlink() {
        return requireNonNull(flink);
    }
}

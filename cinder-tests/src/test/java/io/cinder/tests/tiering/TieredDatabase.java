package io.cinder.tests.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.cinder.client.Push;
import io.cinder.tests.harness.S3Server;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A database whose table `sales` has a storage policy of its own, and whose table `control` has the same rows without
/// one.
final class TieredDatabase {
    private static final List<String> TABLES = List.of("sales", "control");
    private static final String COLUMNS =
            "(day DATE NOT NULL, store INT, receipt BIGINT, amount INT, note VARCHAR(40)) DUPLICATE KEY(store)"
                    + " PARTITION BY date_trunc('day', day) DISTRIBUTED BY HASH(receipt) BUCKETS 2";
    static final String TOTALS = "SELECT store, COUNT(*), SUM(amount), MAX(note) FROM %s GROUP BY store ORDER BY store";
    private static final List<String> QUERIES = List.of(
            TOTALS,
            "SELECT COUNT(*), SUM(receipt) FROM %s WHERE store = 5 AND amount < 50",
            "SELECT day, store, amount, note FROM %s WHERE receipt = 1000017",
            "SELECT receipt FROM %s ORDER BY receipt DESC LIMIT 3");

    final String name;
    private final TestCluster cluster;
    private int batchCount;

    TieredDatabase(TestCluster cluster, FaultyStore store) {
        this.cluster = cluster;
        name = cluster.createDatabase("CREATE TABLE control " + COLUMNS, "CREATE TABLE sales " + COLUMNS);
        executeSql(store.formatCreateResource(name, S3Server.SECRET_KEY));
        executeSql("CREATE STORAGE POLICY %s PROPERTIES ('storage_resource' = '%<s', 'cooldown_ttl' = '1')"
                .formatted(name));
    }

    static TestCluster startCluster(Consumer<ClusterOptions> customizer) {
        return TestCluster.start(options -> {
            options.coordinatorSettings.put("removal-delay-seconds", "2");
            customizer.accept(options);
        });
    }

    void setPolicy() {
        executeSql("ALTER TABLE sales SET ('storage_policy' = '%s')".formatted(name));
    }

    /// The labels are `sales-N` and `control-N`, and the receipts of batch N start at N million.
    void pushBatches(int count, int rowCount) {
        for (int index = 0; index < count; index++) {
            int batchNumber = ++batchCount;
            TABLES.forEach(table -> pushBatch(table, batchNumber, rowCount));
        }
    }

    void pushBatch(String table, int batchNumber, int rowCount) {
        var random = new Random(batchNumber);
        String rows = IntStream.range(0, rowCount)
                .mapToObj(row -> "2026-03-01,%d,%d,%d,n%x\n"
                        .formatted(
                                random.nextInt(12),
                                batchNumber * 1_000_000L + row,
                                random.nextInt(100),
                                random.nextLong()))
                .collect(Collectors.joining());
        cluster.getClient().pushBatch(Push.ofText(name, table, table + "-" + batchNumber, rows));
    }

    /// Waits until all rows are remote, and the replicas have deleted theirs.
    void waitUntilMoved() {
        Waits.waitUntil(
                "all rows are remote",
                TestCluster.TIMEOUT,
                () -> listTablets().stream()
                        .allMatch(tablet -> tablet.sizeBytes() == 0 && tablet.remoteVersion() == tablet.version()));
    }

    record Tablet(long version, long sizeBytes, long remoteBytes, long remoteVersion) {}

    List<Tablet> listTablets() {
        return queryRows("SHOW TABLETS FROM sales").stream()
                .map(row -> Splitter.on('|').splitToList(row))
                .map(values -> new Tablet(
                        Long.parseLong(values.get(3)),
                        Long.parseLong(values.get(5)),
                        Long.parseLong(values.get(7)),
                        Long.parseLong(values.get(8))))
                .toList();
    }

    /// Waits until the store has exactly the bytes that the table refers to, and no empty marker of a deleted file.
    void waitUntilCleaned(FaultyStore store) {
        Waits.waitUntil("the store has no unused object", TestCluster.TIMEOUT, () -> {
            List<Path> objects = store.listObjects(name);
            long sizeBytes =
                    objects.stream().mapToLong(path -> path.toFile().length()).sum();
            return sizeBytes
                            == listTablets().stream()
                                    .mapToLong(Tablet::remoteBytes)
                                    .sum()
                    && objects.stream().allMatch(path -> Files.exists(path.resolveSibling("0")));
        });
    }

    void compareTables() {
        assertThat(queryRows(TOTALS.formatted("control"))).isNotEmpty();
        QUERIES.forEach(query ->
                assertThat(queryRows(query.formatted("sales"))).isEqualTo(queryRows(query.formatted("control"))));
    }

    List<String> queryRows(String sql) {
        return cluster.queryRows(name, sql);
    }

    void executeForBoth(String template) {
        TABLES.forEach(table -> executeSql(template.formatted(table)));
    }

    void executeSql(String sql) {
        cluster.getClient().executeStatement(name, sql);
    }

    /// Repeats `sql` until it fails with all `texts`, because a busy machine can cause another error.
    void waitForError(String sql, String... texts) {
        Waits.waitUntil(sql + " fails with " + List.of(texts), TestCluster.TIMEOUT, () -> {
            RawResponse response = sendSql(sql);
            assertThat(response.hasSucceeded()).as(response.body()).isFalse();
            return Stream.of(texts).allMatch(response.body()::contains);
        });
    }

    /// Sends `sql` once.
    RawResponse sendSql(String sql) {
        return cluster.sendRequest(0, RawRequest.ofSql(name, sql));
    }
}

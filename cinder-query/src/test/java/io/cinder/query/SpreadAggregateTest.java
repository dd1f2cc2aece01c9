package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.query.engine.QueryConfig;
import io.cinder.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The state of each query exceeds the memory of a node. A cluster with more memory gives the expected rows.
class SpreadAggregateTest {
    private static final int ROW_COUNT = 240_000;
    private static final long MAX_QUERY_BYTES = 5 << 20;
    private static final String DISTINCT_COUNT = "SELECT COUNT(DISTINCT customer), SUM(amount) FROM sales";
    private static final SimulatedQueryCluster LARGE = createCluster(1, 1 << 28);
    private static final SimulatedQueryCluster SMALL = createCluster(1, MAX_QUERY_BYTES);

    @ParameterizedTest
    @ValueSource(
            strings = {
                DISTINCT_COUNT,
                "SELECT store, COUNT(DISTINCT name), COUNT(*), MIN(name), AVG(amount) FROM sales GROUP BY store",
                "SELECT COUNT(DISTINCT customer, store), MAX(amount) FROM sales",
                "SELECT SUM(DISTINCT customer), AVG(DISTINCT customer) FROM sales",
                "SELECT customer, COUNT(DISTINCT store), COUNT(DISTINCT amount), MAX_BY(store, id) FROM sales GROUP BY customer",
                "SELECT name, store, SUM(amount) FROM sales GROUP BY 1, 2 HAVING COUNT(*) > 1",
                "SELECT name, AVG(amount) FROM sales GROUP BY name HAVING COUNT(*) > 1 ORDER BY 2, 1 LIMIT 10 OFFSET 5",
                "SELECT COUNT(*), MAX(total) FROM (SELECT customer, SUM(amount) total FROM sales GROUP BY customer) c",
                "SELECT COUNT(*) FROM (SELECT DISTINCT name, store FROM sales LIMIT 1000) c",
                "SELECT region, COUNT(DISTINCT customer) FROM sales JOIN stores USING (store) GROUP BY region",
                "SELECT store, COUNT(DISTINCT customer) FROM sales GROUP BY ROLLUP (store)",
                "SELECT 1 UNION ALL SELECT COUNT(DISTINCT customer) FROM sales"
            })
    void answersLikeOneLargeNode(String sql) {
        assertThat(SMALL.queryRows(sql).stream().sorted().toList())
                .isEqualTo(LARGE.queryRows(sql).stream().sorted().toList());
        assertThat(SMALL.queryRows("EXPLAIN ANALYZE " + sql)).anyMatch(line -> line.contains("SelectPartition"));
        assertThat(LARGE.queryRows("EXPLAIN ANALYZE " + sql)).noneMatch(line -> line.contains("SelectPartition"));
        assertThat(SMALL.sumGauges("cinder_query_memory_bytes")).isZero();
        assertThat(SMALL.tables.getOpenSnapshotCount()).isZero();
    }

    @Test
    void dividesPartitionsAgainAndReturnsOnlyTheirTopGroups() {
        String sql = "SELECT name, store, MAX(id) FROM sales GROUP BY 1, 2 ORDER BY 3 LIMIT 2";

        assertThat(SMALL.queryRows("EXPLAIN ANALYZE " + sql)).anyMatch(line -> line.contains("partition=15/16"));
        assertThat(SMALL.listGatheredRowCounts(sql, "sales").stream().skip(1)).allMatch(rowCount -> rowCount <= 2);
    }

    /// The node is a reducer and a replica, and fails at some time after the reducers have started.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivesFailedNode(boolean isKilled) {
        for (int frameCount = 1; frameCount < 80; frameCount *= 3) {
            SimulatedQueryCluster cluster = createCluster(frameCount, MAX_QUERY_BYTES);
            SimulatedProcess victim = cluster.processes.get(2);
            var remainingCount = new AtomicInteger(frameCount);
            cluster.simulation.getNetwork().setFrameFilter(frame -> {
                boolean isExchanged =
                        !frame.source().equals(cluster.processes.getFirst().getAddress())
                                && !frame.destination()
                                        .equals(cluster.processes.getFirst().getAddress());
                if (isExchanged && remainingCount.decrementAndGet() == 0) {
                    cluster.simulation.schedule(Duration.ZERO, isKilled ? victim::kill : victim::pause);
                    cluster.simulation.schedule(Duration.ofSeconds(5), () -> cluster.tables.markNodeDown(2));
                }
                return true;
            });

            assertThat(cluster.queryRows(DISTINCT_COUNT)).isEqualTo(LARGE.queryRows(DISTINCT_COUNT));
            assertThat(remainingCount.get()).isNotPositive();
        }
    }

    @Test
    void releasesReducersOfClosedResult() {
        try (QueryResult result = SMALL.engine.executeQuery(
                "SELECT DISTINCT name, id FROM sales", List.of(), SimulatedQueryCluster.createSession(null))) {
            assertThat(result.readBatch()).isNotNull();
        }
        SMALL.simulation.runFor(Duration.ofSeconds(1));

        assertThat(SMALL.sumGauges("cinder_query_memory_bytes")).isZero();
        assertThat(SMALL.sumGauges("cinder_query_open_scans")).isZero();
    }

    @Test
    void staysOnOneNodeUntilUpgradeIsFinalized() {
        SimulatedQueryCluster cluster = createCluster(1, MAX_QUERY_BYTES);
        cluster.tables.setFeatureLevel(FeatureLevel.LEVEL_3);

        assertThatThrownBy(() -> cluster.queryRows(DISTINCT_COUNT)).hasMessageContaining("maxQueryMemoryBytes");
    }

    private static SimulatedQueryCluster createCluster(long seed, long maxQueryBytes) {
        QueryConfig defaults = SimulatedQueryCluster.CONFIG;
        var cluster = new SimulatedQueryCluster(
                seed,
                new QueryConfig(
                        defaults.maxTotalMemoryBytes(),
                        maxQueryBytes,
                        defaults.scan(),
                        defaults.routing().withResultLimits(64 << 10, 256 << 10, 512 << 10)));
        cluster.tables.createTable(
                "CREATE TABLE sales (id INT, store INT, customer BIGINT, name VARCHAR(16), amount INT) DISTRIBUTED BY HASH (id) BUCKETS 8");
        cluster.tables.createTable("CREATE TABLE stores (store INT, region INT) DISTRIBUTED BY HASH (store) BUCKETS 1");
        cluster.tables.loadRows(
                "stores",
                LongStream.range(0, 9)
                        .mapToObj(store -> List.of(store, store % 2))
                        .toList());
        var random = new Random(1);
        cluster.tables.loadRows(
                "sales",
                LongStream.range(0, ROW_COUNT)
                        .mapToObj(id -> {
                            Long customer = id % 100 == 0 ? null : (Long) random.nextLong(ROW_COUNT);
                            return Arrays.<Object>asList(
                                    id,
                                    random.nextLong(9),
                                    customer,
                                    customer == null ? null : "c" + customer,
                                    random.nextLong(100));
                        })
                        .toList());
        return cluster;
    }
}

package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.query.engine.QueryConfig;
import io.cinder.query.scan.ScanConfig;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CompetingQueriesTest {
    /// Holds more than half of the memory of all queries.
    private static final String LARGE_QUERY = "SELECT LPAD(id, 1000, 'x') FROM t ORDER BY 1";

    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(
            1,
            new QueryConfig(
                    48 << 20,
                    40 << 20,
                    new ScanConfig(1 << 20, 1000),
                    SimulatedQueryCluster.CONFIG.routing().withResultLimits(128 << 10, 256 << 10, 256 << 10)));
    private int evictedCount;

    CompetingQueriesTest() {
        cluster.tables.createTable("CREATE TABLE t (id INT) DISTRIBUTED BY HASH (id) BUCKETS 32");
        cluster.tables.loadRows(
                "t", LongStream.range(0, 12_000).mapToObj(List::of).toList());
    }

    @Test
    void admitsQueryBesideMoreUnreadResultsThanPermits() {
        for (int index = 0; index < 30; index++) {
            openUnreadResult("SELECT 1");
        }
        assertThat(cluster.queryRows("SELECT COUNT(*) FROM t")).containsExactly("12000");
        assertThat(evictedCount).isZero();
    }

    @Test
    void evictsUnreadResultsThatLeaveNoMemoryForAdmission() {
        for (int index = 0; index < 60; index++) {
            openUnreadResult("SELECT 1");
        }
        assertThat(cluster.queryRows("SELECT 2")).containsExactly("2");
        assertThat(evictedCount).isBetween(1, 20);
    }

    @Test
    void restartsRefusedQueryOnceItsCompetitorHasEnded() {
        openUnreadResult(LARGE_QUERY);
        assertThat(cluster.queryRows(LARGE_QUERY).stream().map(row -> row.replace("x", "")))
                .hasSize(12_000)
                .doesNotHaveDuplicates();
        assertThat(evictedCount).isEqualTo(1);
        assertThat(cluster.sumGauges("cinder_query_memory_bytes")).isZero();
        assertThat(cluster.tables.getOpenSnapshotCount()).isZero();
    }

    @Test
    void refusesQueryWhoseCompetitorStaysAndServesTheNextOne() {
        try (QueryResult competitor =
                cluster.engine.executeQuery(LARGE_QUERY, List.of(), SimulatedQueryCluster.createSession(null))) {
            competitor.readBatch();
            assertThatThrownBy(() -> cluster.queryRows(LARGE_QUERY)).hasMessageContaining("maxTotalMemoryBytes");
        }
        openUnreadResult(LARGE_QUERY);
        assertThat(cluster.queryRows(LARGE_QUERY).size()).isEqualTo(12_000);
    }

    private void openUnreadResult(String sql) {
        var opened = new CompletableFuture<QueryResult>();
        var cancellation = new QueryCancellation(() -> {
            evictedCount++;
            opened.join().close();
        });
        opened.complete(cluster.engine.executeQuery(
                sql, List.of(), SimulatedQueryCluster.createSession(null, false, Duration.ofDays(1), cancellation)));
        opened.join().readBatch();
        cluster.simulation.runFor(Duration.ofMinutes(1));
    }
}

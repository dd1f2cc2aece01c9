package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.query.engine.QueryConfig;
import io.cinder.query.routing.RoutingConfig;
import io.cinder.query.scan.ScanConfig;
import io.cinder.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScanFaultTest {
    private static final String TOTALS_QUERY = "SELECT COUNT(*), SUM(id) FROM t";
    private static final String TOTALS = "1000|499500";

    /// The rows of `SELECT id` exceed the combined limit, so that scan is split.
    private static final RoutingConfig SPLITTING =
            SimulatedQueryCluster.CONFIG.routing().withResultLimits(800, 800, 1 << 20);

    private static final RoutingConfig STREAMING =
            SimulatedQueryCluster.CONFIG.routing().withResultLimits(400, 1, 1);

    private static final String WIDE_ROWS_QUERY = "SELECT CONCAT(id % 50, '" + "x".repeat(400) + "') FROM t";

    /// The rows of a tablet of [#WIDE_ROWS_QUERY] exceed the buffer, but their hashes fit.
    private static final RoutingConfig HASHING =
            SimulatedQueryCluster.CONFIG.routing().withResultLimits(400, 1, 2000);

    @Test
    void answersWhenOneNodeIsPausedAndAnotherIsKilled() {
        SimulatedQueryCluster cluster = createCluster(1);
        cluster.processes.get(1).pause();
        cluster.processes.get(2).kill();
        assertThat(cluster.queryRows(TOTALS_QUERY)).containsExactly(TOTALS);
        assertThat(cluster.queryRows("SELECT id FROM t")).hasSize(1000).doesNotHaveDuplicates();
    }

    @Test
    void countsEachTabletOnceWhenHedgesRaceWithOriginals() {
        for (int seed = 0; seed < 30; seed++) {
            SimulatedQueryCluster cluster = createCluster(seed);
            cluster.processes.forEach(process -> process.setMaxWorkerDelay(
                    Duration.ofMillis(1L << cluster.simulation.getRandom().nextInt(12))));
            assertThat(cluster.queryRows("SELECT id FROM t"))
                    .as("seed=%d", seed)
                    .hasSize(1000)
                    .doesNotHaveDuplicates();
            for (int repetition = 0; repetition < 10; repetition++) {
                assertThat(cluster.queryRows(TOTALS_QUERY)).as("seed=%d", seed).containsExactly(TOTALS);
            }
        }
    }

    @Test
    void failsWithoutFallbackWhenFixedReplicaIsDown() {
        SimulatedQueryCluster cluster = createCluster(1);
        assertThat(cluster.queryRows(TOTALS_QUERY, SimulatedQueryCluster.createSession(2)))
                .containsExactly(TOTALS);
        cluster.processes.get(1).kill();
        assertThatThrownBy(() -> cluster.queryRows(TOTALS_QUERY, SimulatedQueryCluster.createSession(2)))
                .isInstanceOfSatisfying(
                        CinderException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNREACHABLE));
    }

    @Test
    void omitsRowCountOfPartitionWhileItsReplicasArePaused() {
        SimulatedQueryCluster cluster = createCluster(1);
        TableId tableId = cluster.tables
                .takeSnapshot(List.of(), Duration.ZERO)
                .join()
                .catalog()
                .getTable("db", "t")
                .id();
        TableSnapshot table = cluster.tables
                .takeSnapshot(List.of(tableId), Duration.ZERO)
                .join()
                .tables()
                .get(tableId);
        QuerySession session = SimulatedQueryCluster.createSession(null, false, Duration.ofMinutes(10));
        List<SimulatedProcess> peers = cluster.processes.subList(1, 4);

        peers.forEach(SimulatedProcess::pause);
        assertThat(cluster.engine.countPartitionRows(table, 1, session.withTimeout(Duration.ofSeconds(10))))
                .isEmpty();

        peers.forEach(SimulatedProcess::resume);
        assertThat(cluster.engine.countPartitionRows(table, 1, session).values())
                .containsExactly(1000L);
    }

    @Test
    void releasesSnapshotsWhenResultIsClosedEarly() {
        SimulatedQueryCluster cluster = createClusterWithFullDisk();
        try (QueryResult result =
                cluster.engine.executeQuery("SELECT id FROM t", List.of(), SimulatedQueryCluster.createSession(null))) {
            result.readBatch();
            assertThat(cluster.tables.getOpenSnapshotCount()).isPositive();
        }
        assertThat(cluster.tables.getOpenSnapshotCount()).isZero();
    }

    @Test
    void releasesSnapshotsOfClosedScanWhoseOtherTabletNeverOpens() {
        SimulatedQueryCluster cluster = createCluster(1);
        cluster.tables.blockFirstTablet();
        QuerySession session = SimulatedQueryCluster.createSession(null, false, Duration.ofSeconds(1));

        assertThatThrownBy(() -> cluster.queryRows(TOTALS_QUERY, session)).isInstanceOf(CinderException.class);
        assertThat(cluster.tables.getOpenSnapshotCount()).isZero();
    }

    @Test
    @Timeout(60)
    void refusesStreamLongBeforeItsTimeoutWhenNoReplicaReleasesMemory() {
        SimulatedQueryCluster cluster = createCluster(1, 1 << 24, SPLITTING);
        cluster.tables.createTable("CREATE TABLE u (id INT) DISTRIBUTED BY HASH (id) BUCKETS 32");
        cluster.tables.loadRows(
                "u", LongStream.range(0, 10_000).mapToObj(List::of).toList());
        try (QueryResult result =
                cluster.engine.executeQuery("SELECT id FROM u", List.of(), SimulatedQueryCluster.createSession(1))) {
            assertThat(result.readBatch()).isNotNull();
            cluster.tables.refuseScans();

            assertThatThrownBy(() -> SimulatedQueryCluster.readRows(result))
                    .isInstanceOfSatisfying(
                            CinderException.class,
                            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED));
        }
    }

    @Test
    void keepsIdleScanOpenOnlyWhileItsCallerLives() {
        SimulatedQueryCluster cluster = createClusterWithFullDisk();
        cluster.engine
                .executeQuery("SELECT id FROM t", List.of(), SimulatedQueryCluster.createSession(null))
                .readBatch();
        cluster.simulation.runFor(Duration.ofMinutes(10));
        assertThat(cluster.tables.getOpenSnapshotCount()).isEqualTo(4);
        cluster.processes.getFirst().kill();
        cluster.simulation.runFor(Duration.ofMinutes(1));
        assertThat(cluster.tables.getOpenSnapshotCount())
                .as("the snapshot of the killed node itself")
                .isEqualTo(1);
    }

    @Test
    void releasesSnapshotsAndMemoryWhenSpooledResultIsClosedEarly() {
        SimulatedQueryCluster cluster = createCluster(1, 1 << 24, STREAMING);
        try (QueryResult result = cluster.engine.executeQuery(
                "SELECT LPAD(id, 100, 'x') FROM t", List.of(), SimulatedQueryCluster.createSession(null))) {
            result.readBatch();
            assertThat(cluster.sumGauges("cinder_query_memory_bytes")).isPositive();
        }
        assertThat(cluster.tables.getOpenSnapshotCount()).isZero();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(cluster.sumGauges("cinder_query_memory_bytes")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT FIRST_VALUE(text) OVER () FROM wide", "SELECT text FROM wide ORDER BY text"})
    void spoolsNoMoreRowsThanTheirReaderCouldRetain(String sql) {
        assertThat(countSentBytesUntilRefusal(sql)).isBetween(1L, 18L << 20);
    }

    /// An expected failure of CRASH-31: after a fix, its query belongs to the test above.
    @Test
    void knownBugSpoolsWholeTabletsBelowAJoinOfTheReceivingNode() {
        assertThat(countSentBytesUntilRefusal(
                        "SELECT FIRST_VALUE(text) OVER () FROM wide FULL JOIN (SELECT 'a' AS other) o ON text = other"))
                .isGreaterThan(18L << 20);
    }

    /// Each tablet of the table `wide` has 12 MB of rows.
    private static long countSentBytesUntilRefusal(String sql) {
        long maxQueryMemoryBytes = 3 << 20;
        SimulatedQueryCluster cluster = createCluster(1, maxQueryMemoryBytes, STREAMING);
        cluster.tables.createTable("CREATE TABLE wide (text STRING) DISTRIBUTED BY HASH (text) BUCKETS 4");
        Lists.partition(
                        LongStream.range(0, 48_000)
                                .mapToObj(id -> List.of(id + "x".repeat(1000)))
                                .toList(),
                        100)
                .forEach(rows -> cluster.tables.loadRows("wide", rows));
        var sentBytes = new AtomicLong();
        cluster.simulation.getNetwork().setFrameFilter(frame -> sentBytes.addAndGet(frame.bytes().length) > 0);

        try (QueryResult result =
                cluster.engine.executeQuery(sql, List.of(), SimulatedQueryCluster.createSession(null))) {
            assertThatThrownBy(result::readBatch).hasMessageContaining("maxQueryMemoryBytes");
        }

        return sentBytes.get();
    }

    @Test
    void keepsNoSnapshotForSpooledResultOfDeadCaller() {
        SimulatedQueryCluster cluster = createCluster(1, 1 << 24, STREAMING);
        cluster.engine
                .executeQuery("SELECT id FROM t", List.of(), SimulatedQueryCluster.createSession(null))
                .readBatch();
        cluster.simulation.runFor(Duration.ofMinutes(10));
        cluster.processes.getFirst().kill();
        cluster.simulation.runFor(Duration.ofMinutes(1));
        assertThat(cluster.tables.getOpenSnapshotCount())
                .as("the snapshot of the killed node itself")
                .isLessThanOrEqualTo(1);
    }

    @Test
    void closesTemporaryFilesOfUnreadResultAtTimeout() {
        SimulatedQueryCluster cluster = createCluster(1, 1 << 24, STREAMING);
        QuerySession session = SimulatedQueryCluster.createSession(null);
        cluster.engine.executeQuery("SELECT id FROM t", List.of(), session).readBatch();
        LongSupplier countScans = cluster.engine.getScanRouter().trackSpoolingScans(_ -> true);
        assertThat(countScans.getAsLong()).isEqualTo(1);
        cluster.simulation.runFor(session.timeout().plusSeconds(1));
        assertThat(countScans.getAsLong()).isZero();
    }

    @Test
    void reportsTemporaryFilesToPurgeUntilResultIsClosed() {
        SimulatedQueryCluster cluster = createCluster(1, 1 << 24, STREAMING);
        LongSupplier countScans;
        try (QueryResult result =
                cluster.engine.executeQuery("SELECT id FROM t", List.of(), SimulatedQueryCluster.createSession(null))) {
            result.readBatch();
            cluster.simulation.runFor(Duration.ofMinutes(10));
            countScans = cluster.engine.getScanRouter().trackSpoolingScans(_ -> true);
            assertThat(cluster.tables.getOpenSnapshotCount()).isZero();
            assertThat(countScans.getAsLong()).isEqualTo(1);
        }
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(countScans.getAsLong()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM t UNION ALL SELECT id FROM t",
                "SELECT id + 1 FROM (SELECT id FROM t UNION ALL (SELECT id FROM t LIMIT 900)) u",
                "SELECT id FROM (SELECT id FROM t UNION ALL SELECT id FROM t) u LEFT JOIN (SELECT 7 n) v ON id = n",
                "SELECT id FROM (SELECT 7 n) v RIGHT JOIN (SELECT id FROM t LIMIT 900) u ON id = n"
            })
    void appliesLimitOnReplicas(String query) {
        SimulatedQueryCluster cluster = createCluster(1, 1 << 24, STREAMING);
        String sql = query + " LIMIT 3 OFFSET 2";

        assertThat(cluster.queryRows(sql)).hasSize(3).doesNotHaveDuplicates();
        assertThat(String.join("\n", cluster.queryRows("EXPLAIN " + sql)))
                .contains("Gather")
                .doesNotContainPattern("Gather.*\\n(?!.*Limit start=0 end=5\\b)");
    }

    @Test
    void returnsEachRowOnceWhenNodeStopsAfterAnyPage() {
        for (int frameCount = 1; frameCount < 24; frameCount++) {
            for (Consumer<SimulatedProcess> fault :
                    List.<Consumer<SimulatedProcess>>of(SimulatedProcess::pause, SimulatedProcess::kill)) {
                SimulatedQueryCluster cluster = createCluster(frameCount);
                SimulatedProcess node = cluster.processes.get(1);
                runAfterFrames(cluster, node, frameCount, () -> fault.accept(node));
                assertThat(cluster.queryRows("SELECT id FROM t"))
                        .as("frameCount=%d", frameCount)
                        .hasSize(1000)
                        .doesNotHaveDuplicates();
            }
        }
    }

    @Test
    void returnsEachRowOnceWhenMessagesAreLostOrDuplicated() {
        for (int seed = 0; seed < 30; seed++) {
            SimulatedQueryCluster cluster = createCluster(seed);
            cluster.simulation.getNetwork().setLossProbability(0.05);
            cluster.simulation.getNetwork().setDuplicationProbability(0.2);
            assertThat(cluster.queryRows("SELECT id FROM t"))
                    .as("seed=%d", seed)
                    .hasSize(1000)
                    .doesNotHaveDuplicates();
            assertThat(cluster.queryRows(TOTALS_QUERY)).as("seed=%d", seed).containsExactly(TOTALS);
        }
    }

    @Test
    void readsOnlyFromNodesOfSameClusterEpoch() {
        assertThat(loadTable(new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG, List.of(1, 0, 0, 1)))
                        .queryRows(TOTALS_QUERY))
                .containsExactly(TOTALS);
        SimulatedQueryCluster cluster =
                loadTable(new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG, List.of(1, 0, 0, 0)));
        assertThatThrownBy(() -> cluster.queryRows(TOTALS_QUERY)).hasMessageContaining("clusterEpoch=0");
    }

    @Test
    void streamsTabletsThatExceedBuffer() {
        SimulatedQueryCluster cluster = createClusterWithFullDisk();
        assertThat(cluster.queryRows("SELECT id FROM t")).hasSize(1000).doesNotHaveDuplicates();
    }

    @Test
    void countsRequestedPagesAsQueryMemory() {
        assertThatThrownBy(() -> createCluster(1, 2_000_000, SimulatedQueryCluster.CONFIG.routing())
                        .queryRows("SELECT id FROM t"))
                .hasMessageContaining("maxQueryMemoryBytes=2000000");
        SimulatedQueryCluster cluster = createCluster(1, 2_000_000, SPLITTING);
        assertThat(cluster.queryRows("SELECT id FROM t")).hasSize(1000);
        assertThat(cluster.sumGauges("cinder_query_memory_bytes")).isZero();
    }

    @Test
    void countsBufferedPagesAsQueryMemory() {
        String query = "SELECT id, LPAD('', 4000, 'x'), LPAD('', 4000, 'y') FROM t";
        assertThatThrownBy(() -> createCluster(1, 2_000_000, SPLITTING.withResultLimits(800, 1 << 30, 1 << 30))
                        .queryRows(query))
                .hasMessageContaining("maxQueryMemoryBytes=2000000");
        assertThat(createCluster(1, 2_000_000, STREAMING).queryRows(query)).hasSize(1000);
    }

    @Test
    void returnsRowsThatExceedPageSize() {
        assertThat(createCluster(1).queryRows("SELECT LPAD(id, 5000, 'x') FROM t WHERE id < 50"))
                .hasSize(50)
                .doesNotHaveDuplicates();
    }

    @Test
    void reportsCorruptSegmentAndReadsAnotherReplica() {
        SimulatedQueryCluster cluster = createCluster(1);
        cluster.tables.corruptNextRead();
        assertThat(cluster.queryRows(TOTALS_QUERY)).containsExactly(TOTALS);
        assertThat(cluster.tables.getCorruptionReportCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT id % 7 FROM t", "SELECT id % 500, COUNT(*) FROM t GROUP BY 1"})
    void replacesNodeThatStopsWithinResultThatExceedsBuffer(String sql) {
        List<String> expected =
                createCluster(1).queryRows(sql).stream().sorted().toList();
        for (int frameCount = 1; frameCount < 24; frameCount++) {
            for (Consumer<SimulatedProcess> fault :
                    List.<Consumer<SimulatedProcess>>of(SimulatedProcess::kill, SimulatedProcess::pause)) {
                SimulatedQueryCluster cluster = createCluster(frameCount, 1 << 24, STREAMING);
                SimulatedProcess node = cluster.processes.get(1);
                runAfterFrames(cluster, node, frameCount, () -> {
                    fault.accept(node);
                    // The next replica then returns the rows in another order.
                    assertThatCode(cluster.tables::mergeSegments).doesNotThrowAnyException();
                });
                assertThat(cluster.queryRows(sql).stream().sorted())
                        .as("frameCount=%d", frameCount)
                        .isEqualTo(expected);
                assertThat(cluster.processes.getFirst().getDisk().listFiles()).isEmpty();
            }
        }
    }

    @Test
    void streamsResultWhenItsTemporaryFileCannotBeWritten() {
        for (Consumer<SimulatedProcess> fault : List.<Consumer<SimulatedProcess>>of(
                node -> node.getDisk().setErrorProbability(1), node -> node.stallWorkers(Set.of(WorkClass.BULK_IO)))) {
            SimulatedQueryCluster cluster = createCluster(1, 1 << 24, STREAMING);
            fault.accept(cluster.processes.getFirst());
            assertThat(cluster.queryRows("SELECT id FROM t")).hasSize(1000).doesNotHaveDuplicates();
        }
    }

    /// The first query continues its rows, which have duplicates. The second has returned none, and starts again.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesNodesThatDieWhileResultIsStreamed(boolean isGrouped) {
        String sql = isGrouped ? "SELECT id % 500, COUNT(*) FROM t GROUP BY 1" : WIDE_ROWS_QUERY;
        List<String> expected =
                createCluster(1).queryRows(sql).stream().sorted().toList();
        for (int frameCount = 1; frameCount < 24; frameCount++) {
            SimulatedQueryCluster cluster = createCluster(frameCount, 1 << 24, isGrouped ? STREAMING : HASHING);
            cluster.processes.getFirst().getDisk().setCapacityBytes(1);
            runAfterFrames(cluster, cluster.processes.get(1), frameCount, () -> {
                cluster.processes.get(1).kill();
                assertThatCode(cluster.tables::mergeSegments).doesNotThrowAnyException();
                runAfterFrames(cluster, cluster.processes.get(2), 5, cluster.processes.get(2)::kill);
            });
            assertThat(cluster.queryRows(sql).stream().sorted())
                    .as("frameCount=%d", frameCount)
                    .isEqualTo(expected);
        }
    }

    @Test
    void continuesResultWhoseTemporaryFileBecomesUnreadable() {
        assertThat(readRowsWithFailingDisk(HASHING).stream().sorted())
                .isEqualTo(createCluster(1).queryRows(WIDE_ROWS_QUERY).stream()
                        .sorted()
                        .toList());
    }

    @Test
    void failsRetryablyInsteadOfRepeatingRowsWhoseHashesDidNotFit() {
        assertThatThrownBy(() -> readRowsWithFailingDisk(STREAMING))
                .isInstanceOfSatisfying(
                        CinderException.class,
                        failure -> assertThat(failure.getCode().isRetryable()).isTrue())
                .hasMessageContaining("did not fit");
    }

    private static List<String> readRowsWithFailingDisk(RoutingConfig routing) {
        SimulatedQueryCluster cluster = createCluster(1, 1 << 24, routing);
        List<String> rows = new ArrayList<>();
        try (QueryResult result =
                cluster.engine.executeQuery(WIDE_ROWS_QUERY, List.of(), SimulatedQueryCluster.createSession(null))) {
            for (var batch = result.readBatch(); batch != null; batch = result.readBatch()) {
                cluster.processes.getFirst().getDisk().setErrorProbability(1);
                for (int row = 0; row < batch.getRowCount(); row++) {
                    rows.add(String.valueOf(batch.getRow(row).getFirst()));
                }
            }
        }
        return rows;
    }

    private static void runAfterFrames(
            SimulatedQueryCluster cluster, SimulatedProcess sender, int frameCount, Runnable action) {
        var remainingCount = new AtomicInteger(frameCount);
        cluster.simulation.getNetwork().setFrameFilter(frame -> {
            if (frame.source().equals(sender.getAddress()) && remainingCount.decrementAndGet() == 0) {
                cluster.simulation.schedule(Duration.ZERO, action);
            }
            return true;
        });
    }

    /// The node of the queries has no space for a temporary file, so it streams each tablet.
    private static SimulatedQueryCluster createClusterWithFullDisk() {
        SimulatedQueryCluster cluster = createCluster(1, 1 << 24, STREAMING);
        cluster.processes.getFirst().getDisk().setCapacityBytes(1);
        return cluster;
    }

    private static SimulatedQueryCluster createCluster(long seed) {
        return createCluster(seed, 1 << 24, SPLITTING);
    }

    private static SimulatedQueryCluster createCluster(long seed, long maxQueryMemoryBytes, RoutingConfig routing) {
        return loadTable(new SimulatedQueryCluster(
                seed, new QueryConfig(1 << 24, maxQueryMemoryBytes, new ScanConfig(1 << 20, 100), routing)));
    }

    /// Each tablet has four segments, and its rows take several small pages.
    private static SimulatedQueryCluster loadTable(SimulatedQueryCluster cluster) {
        cluster.tables.createTable("CREATE TABLE t (id INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 16");
        Lists.partition(LongStream.range(0, 1000).mapToObj(List::of).toList(), 250)
                .forEach(rows -> cluster.tables.loadRows("t", rows));
        return cluster;
    }
}

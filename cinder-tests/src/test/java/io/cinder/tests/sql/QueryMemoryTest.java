package io.cinder.tests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Runs many queries at once that need far more memory than the nodes have. `-Dcinder.queryCopies` selects more.
class QueryMemoryTest {
    private static final int COPY_COUNT = Integer.getInteger("cinder.queryCopies", 2);
    private static final int NODE_COUNT = 2;
    private static final int ROW_COUNT = 600_000;
    private static final int DOCUMENT_COUNT = 1_500;

    private static final List<String> LARGE_QUERIES = List.of(
            "SELECT name, GROUP_CONCAT(id) FROM events GROUP BY name ORDER BY 2 LIMIT 1",
            "SELECT COUNT(DISTINCT name), COUNT(DISTINCT id) FROM events",
            "SELECT COUNT(*) FROM events a JOIN events b ON a.name = b.name",
            "SELECT * FROM events ORDER BY name LIMIT 599999, 1",
            "SELECT MAX(n) FROM (SELECT ROW_NUMBER() OVER (ORDER BY name) n FROM events) w",
            "SELECT COUNT(DISTINCT body), COUNT(DISTINCT id) FROM documents",
            "SELECT MAX(LENGTH(f)) FROM (SELECT FIRST_VALUE(body) OVER () f FROM events, documents d WHERE d.id = 0) w",
            "SELECT e.id, body FROM events e, documents d WHERE d.id = 0 ORDER BY 1 LIMIT 90000, 1",
            "SELECT MAX(LENGTH(LPAD(name, 1000000, 'x'))) FROM events",
            "SELECT " + joinItems(300, "MAX(LPAD(name, 200, '%d'))") + " FROM events",
            "SELECT " + joinItems(3000, "id + %d") + " FROM events LIMIT 1",
            "SELECT MAX(LENGTH(CONCAT(" + "body, ".repeat(3000) + "body))) FROM documents");

    /// These fit once the nodes have divided their groups. The values are their rows.
    private static final Map<String, String> SPREAD_QUERIES = ImmutableMap.of(
            "SELECT name, COUNT(*), SUM(id), MAX(name) FROM events GROUP BY name ORDER BY 3 LIMIT 1",
            "[[\"0-is-a-unique-name\",1,\"0\",\"0-is-a-unique-name\"]]",
            "SELECT COUNT(DISTINCT body) FROM documents",
            "[[" + DOCUMENT_COUNT + "]]");

    @Test
    void refusesLargeQueriesWhilePushesContinue() throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> {
                    options.coordinatorCount = 1;
                    options.nodeCount = NODE_COUNT;
                    options.nodeHeapMebibytes = 128;
                });
                ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            String database = createTables(cluster);
            var isQuerying = new AtomicBoolean(true);
            Future<Integer> pushCount = clients.submit(() -> pushWhile(isQuerying, cluster, database));
            try {
                runLargeQueries(cluster, database, clients);
            } finally {
                isQuerying.set(false);
            }
            long expectedRowCount = 1000L * pushCount.get();
            assertThat(cluster.getNodes()).allMatch(LocalProcess::isRunning);
            assertThat(cluster.queryRows(database, "SELECT COUNT(*) FROM pushed"))
                    .containsExactly("" + expectedRowCount);
            waitUntilMemoryIsReleased(cluster);

            SPREAD_QUERIES.forEach((sql, rows) -> assertThat(cluster.sendRequest(0, RawRequest.ofSql(database, sql))
                            .body())
                    .contains(rows));
            // These exceed the limit too, unless they are streamed.
            assertThat(cluster.queryRows(database, "SELECT * FROM events")).hasSize(ROW_COUNT);
            assertThat(cluster.queryRows(database, "SELECT '%s' s FROM documents".formatted("x".repeat(30_000))))
                    .hasSize(DOCUMENT_COUNT);
        }
    }

    private static void runLargeQueries(TestCluster cluster, String database, ExecutorService clients)
            throws Exception {
        List<Future<RawResponse>> responses = new ArrayList<>();
        Map<String, Future<RawResponse>> spreadResponses = Maps.toMap(
                SPREAD_QUERIES.keySet(),
                sql -> clients.submit(() -> cluster.sendRequest(0, RawRequest.ofSql(database, sql))));
        for (int copy = 0; copy < COPY_COUNT; copy++) {
            int nodeIndex = copy % NODE_COUNT;
            LARGE_QUERIES.forEach(sql -> responses.add(
                    clients.submit(() -> cluster.sendRequest(nodeIndex, RawRequest.ofSql(database, sql)))));
        }
        for (int index = 0; index < responses.size(); index++) {
            assertThat(responses.get(index).get().body())
                    .as("queryIndex=%d", index % LARGE_QUERIES.size())
                    .containsAnyOf("maxQueryMemoryBytes", "maxTotalMemoryBytes");
        }
        for (Map.Entry<String, Future<RawResponse>> response : spreadResponses.entrySet()) {
            assertThat(response.getValue().get().body())
                    .containsAnyOf(SPREAD_QUERIES.get(response.getKey()), "maxQueryMemoryBytes", "maxTotalMemoryBytes");
        }
    }

    private static void waitUntilMemoryIsReleased(TestCluster cluster) {
        Waits.waitUntil(
                "queries hold no memory",
                TestCluster.TIMEOUT,
                () -> IntStream.range(0, NODE_COUNT)
                        .mapToObj(nodeIndex -> cluster.sendRequest(nodeIndex, RawRequest.ofGet("/metrics")))
                        .allMatch(metrics -> metrics.body().contains("cinder_query_memory_bytes 0.0")));
    }

    private static int pushWhile(AtomicBoolean condition, TestCluster cluster, String database) {
        int pushCount = 0;
        do {
            pushRows(cluster, database, "pushed", pushCount++, 1000, "name");
        } while (condition.get());
        return pushCount;
    }

    private static String createTables(TestCluster cluster) {
        String layout =
                " DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 8 PROPERTIES ('replication_num' = '2', 'shared_tablets' = 'false')";
        String database = cluster.createDatabase(
                "CREATE TABLE events (id BIGINT, name STRING)" + layout,
                "CREATE TABLE documents (id BIGINT, body STRING)" + layout,
                "CREATE TABLE pushed (id BIGINT, name STRING)" + layout);
        for (int batchIndex = 0; batchIndex < 5; batchIndex++) {
            pushRows(cluster, database, "events", batchIndex, ROW_COUNT / 5, "-is-a-unique-name");
            pushRows(cluster, database, "documents", batchIndex, DOCUMENT_COUNT / 5, "x".repeat(40_000));
        }
        return database;
    }

    private static void pushRows(
            TestCluster cluster, String database, String table, int batchIndex, int rowCount, String suffix) {
        String rows = IntStream.range(batchIndex * rowCount, (batchIndex + 1) * rowCount)
                .mapToObj(id -> id + "," + id + suffix + "\n")
                .collect(Collectors.joining());
        cluster.sendRequest(
                        batchIndex % NODE_COUNT,
                        RawRequest.ofPush(database, table, table + batchIndex, UTF_8.encode(rows)))
                .requireSuccess("The push");
    }

    private static String joinItems(int count, String format) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(", "));
    }
}

package io.cinder.tests.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViewFaultTest {
    private static final String TOTALS = "SELECT store, SUM(amount) FROM sales GROUP BY store";
    private static final String FALLBACKS = "cinder_view_unreadable_total";
    private static final int STORE_COUNT = 50;

    /// The table has one replica on one node, and the view one bucket on each node, so the kill loses deltas.
    @Test
    void loadsAndAnswersWithoutReplicaOfView() throws IOException {
        try (TestCluster cluster = TestCluster.start()) {
            ViewDatabase database = ViewDatabase.create(
                    cluster,
                    "CREATE TABLE sales (store INT, amount INT) DISTRIBUTED BY HASH(store) BUCKETS 1 PROPERTIES ('replication_num' = '1')",
                    "CREATE MATERIALIZED VIEW totals DISTRIBUTED BY HASH(store) BUCKETS 4 AS " + TOTALS);
            String rows = IntStream.range(0, STORE_COUNT)
                    .mapToObj(store -> store + ",1\n")
                    .collect(Collectors.joining());
            database.pushRows("sales", "before", rows);
            String tablet = cluster.queryRows(database.name(), "SHOW TABLETS FROM sales")
                    .getFirst();
            // The first two nodes receive the queries.
            LocalProcess viewNode = cluster.getNodes().stream()
                    .skip(2)
                    .filter(node -> !tablet.contains(node.getName()))
                    .findFirst()
                    .orElseThrow();

            viewNode.kill();
            database.pushRows("sales", "during", rows);

            assertThat(database.compareQuery(TOTALS)).hasSize(STORE_COUNT).allMatch(row -> row.endsWith("|2"));
            // Once the budget of retries is spent, each one would delay the query of the table by two seconds.
            assertThat(cluster.sendRequest(1, RawRequest.ofGet("/metrics"))
                            .body()
                            .lines())
                    .anyMatch(line -> line.startsWith("cinder_query_scan_requests_total{reason=\"first\"}"))
                    .noneMatch(line -> line.startsWith("cinder_query_scan_requests_total{reason=\"retry\"}"));

            Waits.waitUntil("the view is incomplete", TestCluster.TIMEOUT, () -> !database.isComplete());

            viewNode.launch();
            database.waitUntilComplete();
            Waits.waitUntil("the view answers without its table", TestCluster.TIMEOUT, () -> {
                double fallbackCount = sumMetric(cluster, FALLBACKS);
                database.compareQuery(TOTALS);
                return sumMetric(cluster, FALLBACKS) == fallbackCount;
            });
            assertThat(database.queryView("totals", TOTALS))
                    .hasSize(STORE_COUNT)
                    .allMatch(row -> row.endsWith("|2"));
        }
    }

    /// The tablets subtract the removed rows while the deltas that have them are still buffered.
    @Test
    void computesLostDeltasWithoutGapAfterRemoval() throws IOException {
        try (TestCluster cluster = TestCluster.start()) {
            ViewDatabase database = ViewDatabase.create(
                    cluster,
                    "CREATE TABLE sales (store INT, amount INT) DISTRIBUTED BY HASH(store) BUCKETS 2",
                    "CREATE MATERIALIZED VIEW totals DISTRIBUTED BY HASH(store) BUCKETS 4 AS " + TOTALS);
            for (int batch = 0; batch < 20; batch++) {
                database.pushRows(
                        "sales",
                        "batch-" + batch,
                        IntStream.range(0, STORE_COUNT)
                                .mapToObj("%1$d,1\n%1$d,2\n"::formatted)
                                .collect(Collectors.joining()));
            }
            database.executeSql("DELETE FROM sales WHERE amount = 1");
            database.waitUntilComplete();

            cluster.getNodes().forEach(LocalProcess::kill);
            cluster.getNodes().forEach(LocalProcess::launch);
            cluster.getNodes().forEach(LocalProcess::waitUntilReady);
            database.flushViews();

            assertThat(database.queryView("totals", TOTALS))
                    .hasSize(STORE_COUNT)
                    .allMatch(row -> row.endsWith("|40"));
            Waits.waitUntil(
                    "a flush has read the base rows",
                    TestCluster.TIMEOUT,
                    () -> sumMetric(cluster, "cinder_view_flushes_total{outcome=\"recomputed\"}") > 0);
            assertThat(sumMetric(cluster, "cinder_view_repairs_total")).isZero();
            assertThat(sumMetric(cluster, FALLBACKS)).isZero();
        }
    }

    private static double sumMetric(TestCluster cluster, String prefix) {
        cluster.getNodes().forEach(LocalProcess::waitUntilReady);
        return IntStream.range(0, cluster.getNodes().size())
                .boxed()
                .flatMap(index -> cluster.sendRequest(index, RawRequest.ofGet("/metrics"))
                        .body()
                        .lines())
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }
}

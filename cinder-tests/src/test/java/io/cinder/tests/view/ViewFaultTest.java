package io.cinder.tests.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViewFaultTest {
    private static final String TOTALS = "SELECT store, SUM(amount) FROM sales GROUP BY store";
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

            viewNode.launch();
            database.flushViews();
            database.waitUntilComplete();
            assertThat(database.queryView("totals", TOTALS))
                    .hasSize(STORE_COUNT)
                    .allMatch(row -> row.endsWith("|2"));
        }
    }
}

package io.cinder.tests.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// A table of numbered batches that each reach several tablets, so that a query shows a partial or repeated one.
final class Batches {
    static final int ROW_COUNT = 100;

    static final String CREATE_TABLE = """
            CREATE TABLE items (batch_id INT NOT NULL, item_id INT NOT NULL, sold_on DATE NOT NULL)
            DUPLICATE KEY (batch_id, item_id) PARTITION BY date_trunc('day', sold_on)
            DISTRIBUTED BY HASH (item_id) BUCKETS 8""";

    private Batches() {}

    /// Without shared tablets, each batch reaches 16 tablets, on all nodes.
    static String formatCreateTable(boolean hasSharedTablets) {
        return CREATE_TABLE + " PROPERTIES ('shared_tablets' = '%b')".formatted(hasSharedTablets);
    }

    static String formatRows(int batchId, int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(itemId -> batchId + "," + itemId + ",2027-01-0" + (1 + itemId % 2) + "\n")
                .collect(Collectors.joining());
    }

    static String getLabel(int batchId) {
        return "batch-" + batchId;
    }

    static RawRequest createPush(String database, int batchId) {
        return createPush(database, "items", getLabel(batchId), formatRows(batchId, ROW_COUNT));
    }

    static RawRequest createPush(String database, String table, String label, String body) {
        return RawRequest.ofPush(database, table, label, UTF_8.encode(body));
    }

    static String getStatus(RawResponse response) {
        assertThat(response.status()).as(response.body()).isEqualTo(200);
        return response.parseJson().get("Status").asText();
    }

    /// Returns the batches that one node sees on one replica number, and asserts that each is there exactly once.
    static Set<Integer> readBatchIds(TestCluster cluster, String database, int nodeIndex, int replicaNumber) {
        RawResponse response = cluster.sendRequest(
                nodeIndex,
                RawRequest.ofSql(database, "SELECT batch_id, COUNT(*), SUM(item_id) FROM items GROUP BY batch_id")
                        .withReplica(replicaNumber));
        assertThat(response.status()).as(response.body()).isEqualTo(200);
        Set<Integer> batchIds = new TreeSet<>();
        for (var row : response.parseJson().get("rows")) {
            assertThat(List.of(row.get(1).asInt(), row.get(2).asInt()))
                    .as("count and sum of batch %s", row.get(0))
                    .containsExactly(ROW_COUNT, ROW_COUNT * (ROW_COUNT - 1) / 2);
            batchIds.add(row.get(0).asInt());
        }
        return batchIds;
    }
}

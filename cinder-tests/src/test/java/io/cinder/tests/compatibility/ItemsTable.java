package io.cinder.tests.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/// Loads and checks the batches of [ArchivedContents] through one node. No request is retried.
record ItemsTable(TestCluster cluster, String database, int nodeIndex) {
    static final String CREATE_TABLE = """
            CREATE TABLE items (
                id INT NOT NULL, sku VARCHAR(16) NOT NULL, sold_on DATE NOT NULL, sold_at DATETIME, returned BOOLEAN,
                discount TINYINT, stock_change SMALLINT, customer_id BIGINT, weight FLOAT, volume DOUBLE,
                price DECIMAL(10,2), balance DECIMAL(38,10), category CHAR(2), note STRING)
            DUPLICATE KEY (id, sku) PARTITION BY date_trunc('day', sold_on) DISTRIBUTED BY HASH (id, sku) BUCKETS 2""";

    void pushBatch(int batchIndex) {
        assertThat(sendPush(batchIndex, batchIndex)).contains("Success");
    }

    void prepareBatch(int batchIndex) {
        var request = new RawRequest(
                "PUT",
                "/api/" + database + "/items/_stream_load",
                Map.of(
                        "label",
                        ArchivedContents.formatLabel(batchIndex),
                        "two_phase_commit",
                        "true",
                        "column_separator",
                        ","),
                UTF_8.encode(ArchivedContents.formatBatch(batchIndex)));
        assertThat(cluster.sendRequest(nodeIndex, request).body()).contains("Success");
    }

    void commitPreparedBatch(int batchIndex) {
        String label = ArchivedContents.formatLabel(batchIndex);
        assertThat(cluster.getClient().getLabelState(database, label)).isEqualTo("PREPARED");
        var request = new RawRequest(
                "PUT",
                "/api/" + database + "/_stream_load_2pc",
                Map.of("txn_operation", "commit", "label", label),
                ByteBuffer.allocate(0));
        assertThat(cluster.sendRequest(nodeIndex, request).body()).contains("Success");
    }

    void assertRetryIsDuplicate(int batchIndex) {
        assertThat(sendPush(batchIndex, batchIndex)).contains("Label Already Exists", "FINISHED");
    }

    void assertOtherPayloadConflicts(int batchIndex) {
        assertThat(sendPush(batchIndex, batchIndex + 1)).contains("LABEL_CONFLICT");
    }

    void assertEveryReplicaHasBatches(int batchCount) {
        int rowCount = batchCount * ArchivedContents.BATCH_ROW_COUNT;
        assertEveryReplicaReturns(
                "SELECT * FROM items ORDER BY id",
                IntStream.range(0, rowCount)
                        .mapToObj(id -> ArchivedContents.formatValues(id, "null"))
                        .toList());
    }

    /// A changed bucket function, partition key or key index would skip the row.
    void assertLookupFindsRow(int id) {
        List<String> row = ArchivedContents.formatValues(id, "null");
        assertEveryReplicaReturns(
                "SELECT * FROM items WHERE id = %d AND sku = '%s' AND sold_on = '%s'"
                        .formatted(id, row.get(1), row.get(2)),
                List.of(row));
    }

    void assertEveryReplicaReturns(String sql, List<List<String>> expectedRows) {
        for (int replicaNumber = 0; replicaNumber < ClusterArchive.NODE_COUNT; replicaNumber++) {
            JsonNode rows = cluster.sendRequest(
                            nodeIndex, RawRequest.ofSql(database, sql).withReplica(replicaNumber))
                    .requireSuccess(sql)
                    .parseJson()
                    .get("rows");
            assertThat(rows.valueStream()
                            .map(row -> row.valueStream().map(JsonNode::asText).toList()))
                    .as("%s with nodeIndex=%d, replicaNumber=%d", sql, nodeIndex, replicaNumber)
                    .containsExactlyElementsOf(expectedRows);
        }
    }

    private String sendPush(int labelIndex, int batchIndex) {
        RawRequest request = RawRequest.ofPush(
                database,
                "items",
                ArchivedContents.formatLabel(labelIndex),
                UTF_8.encode(ArchivedContents.formatBatch(batchIndex)));
        return cluster.sendRequest(nodeIndex, request).body();
    }
}

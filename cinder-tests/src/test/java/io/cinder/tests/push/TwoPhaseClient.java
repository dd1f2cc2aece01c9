package io.cinder.tests.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;

/// Sends the two-phase requests of Doris and StarRocks clients for the table of [Batches], each to a chosen node.
record TwoPhaseClient(TestCluster cluster, String database) {
    static TwoPhaseClient createWithTable(TestCluster cluster) {
        return new TwoPhaseClient(cluster, cluster.createDatabase(Batches.CREATE_TABLE));
    }

    JsonNode sendPrecommit(int nodeIndex, String label, String rows) {
        var headers = Map.of("label", label, "two_phase_commit", "true", "column_separator", ",");
        return sendRequest(
                nodeIndex,
                new RawRequest("PUT", "/api/" + database + "/items/_stream_load", headers, UTF_8.encode(rows)));
    }

    /// Prepares a batch, and returns its transaction ID.
    long precommitBatch(int nodeIndex, int batchId) {
        JsonNode response =
                sendPrecommit(nodeIndex, Batches.getLabel(batchId), Batches.formatRows(batchId, Batches.ROW_COUNT));
        assertThat(response.get("Status").asText()).as(response.toString()).isEqualTo("Success");
        return response.get("TxnId").asLong();
    }

    RawRequest createSecondPhase(String operation, long transactionId) {
        var headers = Map.of("txn_operation", operation, "txn_id", Long.toString(transactionId));
        return new RawRequest("PUT", "/api/" + database + "/_stream_load_2pc", headers, ByteBuffer.allocate(0));
    }

    RawRequest createSecondPhase(String operation, String label) {
        var headers = Map.of("txn_operation", operation, "label", label);
        return new RawRequest("PUT", "/api/" + database + "/_stream_load_2pc", headers, ByteBuffer.allocate(0));
    }

    RawRequest createCancel(String label) {
        return new RawRequest(
                "POST", "/api/" + database + "/items/_cancel?label=" + label, Map.of(), ByteBuffer.allocate(0));
    }

    /// Returns the response as `status: msg`.
    String sendSecondPhase(int nodeIndex, String operation, long transactionId) {
        JsonNode response = sendRequest(nodeIndex, createSecondPhase(operation, transactionId));
        return response.get("status").asText() + ": " + response.get("msg").asText();
    }

    RawRequest createStep(String step, String label, String rows) {
        var headers = Map.of("db", database, "table", "items", "label", label, "column_separator", ",");
        return new RawRequest(
                step.equals("load") ? "PUT" : "POST", "/api/transaction/" + step, headers, UTF_8.encode(rows));
    }

    /// Sends a step of the StarRocks interface, and returns its `Status`.
    String sendStep(int nodeIndex, String step, String label) {
        return sendRequest(nodeIndex, createStep(step, label, "")).get("Status").asText();
    }

    String loadBatch(int nodeIndex, String label, int batchId) {
        return sendRequest(nodeIndex, createStep("load", label, Batches.formatRows(batchId, Batches.ROW_COUNT)))
                .get("Status")
                .asText();
    }

    /// Follows redirects, as the connectors do.
    JsonNode sendRequest(int nodeIndex, RawRequest request) {
        return followRedirects(nodeIndex, request, cluster.sendRequest(nodeIndex, request));
    }

    JsonNode followRedirects(int nodeIndex, RawRequest request, RawResponse response) {
        if (response.status() == 307) {
            String location = response.parseJson().get("Location").asText();
            return sendRequest(
                    nodeIndex, new RawRequest(request.method(), location, request.headers(), request.body()));
        }
        return response.requireSuccess(request.target()).parseJson();
    }

    String getLabelState(String label) {
        return sendRequest(0, RawRequest.ofGet("/api/" + database + "/get_load_state?label=" + label))
                .get("state")
                .asText();
    }

    Set<Integer> readBatchIds() {
        return Batches.readBatchIds(cluster, database, 0, 0);
    }
}

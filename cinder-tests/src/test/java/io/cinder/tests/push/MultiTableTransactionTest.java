package io.cinder.tests.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Sends the requests of StarRocks' Flink connector in its multi-table mode: a begin without a table, concurrent
/// loads, and a commit that names any table, without a prepare.
@ExtendWith(SharedCluster.class)
class MultiTableTransactionTest {
    private static final String HEADER = "{\"id\":1,\"day\":\"2027-01-01\",\"total\":5}";

    private final TestCluster cluster;
    private final String database;
    private final TwoPhaseClient client;

    MultiTableTransactionTest(TestCluster cluster) {
        this.cluster = cluster;
        database = Receipts.createDatabase(cluster);
        client = new TwoPhaseClient(cluster, database);
    }

    @Test
    void commitsConcurrentLoadsFromSeveralNodesTogether() {
        assertThat(sendStep("begin", Map.of())).isEqualTo("OK");
        assertThat(sendStep("begin", Map.of())).startsWith("LABEL_ALREADY_EXISTS");

        List<String> statuses = IntStream.range(0, 12)
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        12,
                        id -> sendRequest(
                                id % cluster.getNodes().size(),
                                "load",
                                Map.of("table", id % 2 == 0 ? "receipts" : "receipt_lines"),
                                "{\"id\":%d,\"day\":\"2027-01-01\"%s}"
                                        .formatted(id, id % 2 == 0 ? "" : ",\"line_no\":0"))))
                .toList();
        assertThat(statuses).containsOnly("OK");
        assertThat(countRows()).isEqualTo("0|0|0");

        assertThat(sendStep("commit", Map.of("table", "payments"))).isEqualTo("OK");
        assertThat(sendStep("commit", Map.of("table", "payments"))).isEqualTo("OK");
        assertThat(countRows()).isEqualTo("6|6|0");
        assertThat(client.getLabelState("cycle")).isEqualTo("VISIBLE");
        assertThat(sendStep("begin", Map.of())).startsWith("LABEL_ALREADY_EXISTS");

        execute("REVERT LOAD WHERE LABEL = 'cycle'");
        assertThat(countRows()).isEqualTo("0|0|0");
    }

    @Test
    void takesEqualPayloadsForTwoTablesAndChildTables() {
        execute("CREATE TABLE copies (id BIGINT, day DATE, total INT)");
        Map<String, String> nested = new HashMap<>(Receipts.OPTIONS);
        nested.putAll(Map.of("table", "receipts", "sequence-number", "2"));

        sendStep("begin", Map.of("table", "receipts"));
        assertThat(List.of(
                        loadRows("copies", HEADER),
                        loadRows("receipts", HEADER),
                        sendRequest(0, "load", nested, Receipts.formatReceipt(2)),
                        sendRequest(1, "load", nested, Receipts.formatReceipt(2)),
                        sendStep("prepare", Map.of())))
                .containsOnly("OK");
        execute("ALTER TABLE copies RENAME renamed");

        assertThat(sendStep("commit", Map.of())).isEqualTo("OK");
        assertThat(countRows()).isEqualTo("2|3|1");
        assertThat(cluster.queryRows(database, "SELECT id FROM renamed")).containsExactly("1");
    }

    @Test
    void rollsBackATransactionWithoutALoadButDoesNotCommitIt() {
        sendStep("begin", Map.of());

        assertThat(sendStep("commit", Map.of())).contains("has no load");
        assertThat(cluster.queryRows(
                        database,
                        "SELECT state FROM information_schema.loads WHERE label = 'cycle' AND table_name IS NULL"))
                .isNotEmpty();
        assertThat(sendStep("rollback", Map.of("table", "receipts"))).isEqualTo("OK");
        assertThat(loadRows("receipts", HEADER)).contains("aborted");
        assertThat(client.getLabelState("cycle")).isEqualTo("ABORTED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "DROP TABLE receipts", "ALTER TABLE receipts RENAME renamed"})
    void abortsAllTablesAfterAFailedLoadOrAChangeOfOne(String statement) {
        sendStep("begin", Map.of());
        loadRows("payments", "{\"id\":1,\"method\":\"card\"}");
        loadRows("receipts", HEADER);

        if (!statement.isEmpty()) {
            execute(statement);
        }
        assertThat(loadRows("payments", statement.isEmpty() ? "{\"id\":\"x\"}" : "{\"id\":2,\"method\":\"card\"}"))
                .startsWith("FAILED");

        assertThat(sendStep("commit", Map.of())).contains("aborted");
        assertThat(cluster.queryRows(database, "SELECT * FROM payments")).isEmpty();
    }

    @Test
    void refusesASecondTableUnlessTheBeginAllowedIt() {
        sendStep("begin", Map.of("table", "receipts", "transaction_type", ""));

        assertThat(sendRequest(0, "load", Map.of("table", "payments", "transaction_type", ""), "{}"))
                .contains("did not begin on table 'payments'");
        assertThat(loadRows("payments", "{}")).contains("began without transaction_type=multi");
        assertThat(sendStep("begin", Map.of("transaction_type", "single"))).contains("expected multi");
    }

    @Test
    void needsThePrivilegeOnEachTable() {
        String user = "sink_of_" + database;
        execute("CREATE USER %s IDENTIFIED BY 'long-password'".formatted(user));
        execute("GRANT LOAD ON receipts TO " + user);
        execute("GRANT LOAD ON payments TO " + user);
        BiFunction<String, String, String> loadAsUser = (table, rows) ->
                Receipts.sendAsUser(cluster, user, createRequest("load", Map.of("table", table), rows));

        assertThat(Receipts.sendAsUser(cluster, user, createRequest("begin", Map.of(), "")))
                .contains("\"OK\"");
        assertThat(loadAsUser.apply("receipts", HEADER)).contains("\"OK\"");
        assertThat(loadAsUser.apply("payments", "{\"id\":1,\"method\":\"card\"}"))
                .contains("\"OK\"");
        assertThat(loadAsUser.apply("receipt_lines", "{}")).contains("ACCESS_DENIED");

        execute("REVOKE LOAD ON payments FROM " + user);
        Waits.waitUntil(
                "the node has read the revocation",
                TestCluster.TIMEOUT,
                () -> Receipts.sendAsUser(cluster, user, createRequest("prepare", Map.of(), ""))
                        .contains("ACCESS_DENIED"));
        assertThat(Receipts.sendAsUser(cluster, user, createRequest("commit", Map.of(), "")))
                .contains("ACCESS_DENIED");
        assertThat(countRows()).isEqualTo("0|0|0");
        assertThat(sendStep("rollback", Map.of())).isEqualTo("OK");
    }

    private String sendStep(String step, Map<String, String> headers) {
        return sendRequest(0, step, headers, "");
    }

    private String loadRows(String table, String rows) {
        return sendRequest(1, "load", Map.of("table", table), rows);
    }

    /// Returns `OK`, or the status and the message.
    private String sendRequest(int nodeIndex, String step, Map<String, String> headers, String body) {
        JsonNode response = client.sendRequest(nodeIndex, createRequest(step, headers, body));
        String status = response.get("Status").asText();
        return status.equals("OK")
                ? status
                : status + ": " + response.get("Message").asText();
    }

    private RawRequest createRequest(String step, Map<String, String> changedHeaders, String body) {
        Map<String, String> headers =
                new HashMap<>(Map.of("db", database, "label", "cycle", "transaction_type", "multi", "format", "json"));
        headers.putAll(changedHeaders);
        return new RawRequest(
                step.equals("load") ? "PUT" : "POST", "/api/transaction/" + step, headers, UTF_8.encode(body));
    }

    private String countRows() {
        return Receipts.countRows(cluster, database);
    }

    private void execute(String sql) {
        cluster.getClient().executeStatement(database, sql);
    }
}

package io.cinder.tests.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.client.Push;
import io.cinder.client.PushResult;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class ChildTablesTest {
    private final TestCluster cluster;
    private final String database;

    ChildTablesTest(TestCluster cluster) {
        this.cluster = cluster;
        database = Receipts.createDatabase(cluster);
    }

    @Test
    void loadsAllTablesInOneCommitAndRecognizesARetry() {
        PushResult first = pushReceipts("a", Receipts.formatReceipts(1, 3), Map.of());
        PushResult retry = pushReceipts("a", Receipts.formatReceipts(1, 3), Map.of());

        assertThat(first.loadedRowCount()).isEqualTo(9);
        assertThat(retry.duplicate()).isTrue();
        assertThat(queryRows("SELECT id, day, line_no, _txn_id FROM receipt_lines WHERE id = 1 ORDER BY line_no"))
                .containsExactly("1|2027-01-02|0|" + first.transactionId(), "1|2027-01-02|1|" + first.transactionId());
        assertThat(queryRows("SELECT * FROM payments ORDER BY id")).containsExactly("1|card|10", "2|card|15");
        assertThatThrownBy(() -> pushReceipts(
                        "a", Receipts.formatReceipts(1, 3), Map.of("child-tables", "receipt_lines=$.lines")))
                .hasMessageContaining("LABEL_CONFLICT");
        assertThat(countRows()).isEqualTo("2|5|2");
    }

    @Test
    void loadsABodyOfManyChunksWithTheLastVersionOfEachKey() {
        String lastVersion = Receipts.formatReceipt(0).replace("\"card\",\"amount\":5", "\"card\",\"amount\":77");

        pushReceipts("a", Receipts.formatReceipts(0, 90_000) + lastVersion, Map.of());

        assertThat(countRows()).isEqualTo("90001|180001|90000");
        assertThat(queryRows("SELECT amount FROM payments WHERE id = 0")).containsExactly("77");
        assertThat(queryRows(
                        "SELECT line_no, COUNT(*) FROM receipt_lines WHERE line_no <= id % 3 GROUP BY 1 ORDER BY 1"))
                .containsExactly("0|90001", "1|60000", "2|30000");
    }

    @Test
    void rejectsAReceiptWithAnInvalidLineInAllTables() {
        String body = Receipts.formatReceipt(1) + Receipts.formatInvalidReceipt(2) + Receipts.formatReceipts(3, 5);

        // The ratio counts receipts: one of four is invalid.
        assertThatThrownBy(() -> pushReceipts("a", body, Map.of("max-filter-ratio", "0.2")))
                .hasMessageContaining("line 2, column receipt_lines.amount, value 'x': $.lines[2] of id=2");
        assertThat(countRows()).isEqualTo("0|0|0");

        assertThat(pushReceipts("a", body, Map.of("max-filter-ratio", "0.25")).rejectedRowCount())
                .isOne();
        assertThat(countRows()).isEqualTo("3|5|3");
    }

    @Test
    void revertsAllTablesAndRefusesARetryAfterOneIsReplaced() {
        pushReceipts("a", Receipts.formatReceipt(1), Map.of());
        pushReceipts("b", Receipts.formatReceipt(2), Map.of());

        execute("REVERT LOAD FROM " + database + " WHERE LABEL = 'a'");
        assertThat(countRows()).isEqualTo("1|3|1");
        assertThat(pushReceipts("a", Receipts.formatReceipt(1), Map.of()).dataRemoved())
                .isTrue();

        execute("DROP TABLE payments");
        assertThatThrownBy(() -> pushReceipts("c", Receipts.formatReceipt(3), Map.of()))
                .hasMessageContaining("payments");
        execute("CREATE TABLE payments (id BIGINT, method STRING, amount INT)");
        assertThatThrownBy(() -> pushReceipts("b", Receipts.formatReceipt(2), Map.of()))
                .hasMessageContaining("another set of tables");
        assertThat(countRows()).isEqualTo("1|3|0");
    }

    @Test
    void staysOneLoadAfterARestore() {
        pushReceipts("a", Receipts.formatReceipt(1), Map.of());
        Receipts.backUpDatabase(cluster, database);
        pushReceipts("b", Receipts.formatReceipt(2), Map.of());
        List.of("receipts", "receipt_lines", "payments")
                .forEach(table -> execute("DROP TABLE %s FORCE".formatted(table)));
        cluster.runBackupJob(database, "RESTORE SNAPSHOT early FROM " + database);

        assertThat(pushReceipts("a", Receipts.formatReceipt(1), Map.of()).duplicate())
                .isTrue();
        assertThat(pushReceipts("b", Receipts.formatReceipt(2), Map.of()).duplicate())
                .isFalse();
        assertThat(countRows()).isEqualTo("2|5|2");
        // A restored key table has no history, so no table may lose its rows.
        assertThatThrownBy(() -> execute("REVERT LOAD FROM " + database + " WHERE LABEL = 'a'"))
                .hasMessageContaining("key table 'payments'");
        assertThat(countRows()).isEqualTo("2|5|2");
    }

    @Test
    void rejectsADeletionThatHasElements() {
        execute("DROP TABLE receipts");
        execute("CREATE TABLE receipts (id BIGINT NOT NULL, day DATE, total INT) PRIMARY KEY (id)");
        pushReceipts("a", Receipts.formatReceipt(1), Map.of());

        assertThatThrownBy(() ->
                        pushReceipts("b", Receipts.formatReceipt(1).replace("{\"id\"", "{\"__op\":1,\"id\""), Map.of()))
                .hasMessageContaining("must have no elements");
        pushReceipts("b", "{\"id\":1,\"__op\":1}", Map.of());

        assertThat(countRows()).isEqualTo("0|2|1");
    }

    @Test
    void commitsATwoPhasePushIntoAllTables() {
        var client = new TwoPhaseClient(cluster, database);
        Map<String, String> headers = new HashMap<>(Receipts.OPTIONS);
        headers.putAll(Map.of("label", "a", "two-phase-commit", "true"));

        JsonNode response = client.sendRequest(
                0,
                new RawRequest(
                        "PUT",
                        "/api/" + database + "/receipts/_stream_load",
                        headers,
                        UTF_8.encode(Receipts.formatReceipt(2))));
        assertThat(response.path("NumberChildRows").asInt()).as("%s", response).isEqualTo(4);
        assertThat(countRows()).isEqualTo("0|0|0");

        assertThat(client.sendSecondPhase(1, "commit", response.get("TxnId").asLong()))
                .startsWith("Success");
        assertThat(countRows()).isEqualTo("1|3|1");
    }

    @Test
    void refusesATableAsItsOwnChildWhenItsMetadataIsCached() {
        for (String isTwoPhase : List.of("false", "true")) {
            Map<String, String> headers = new HashMap<>(Receipts.OPTIONS);
            headers.put("label", "valid");
            String path = "/api/" + database + "/receipts/_stream_load";
            cluster.sendRequest(0, new RawRequest("PUT", path, headers, UTF_8.encode(Receipts.formatReceipt(1))));
            headers.putAll(Map.of("label", "a", "child-tables", "receipts=$.lines", "two-phase-commit", isTwoPhase));

            assertThat(cluster.sendRequest(0, new RawRequest("PUT", path, headers, UTF_8.encode("{}")))
                            .body())
                    .contains("cannot be its own child table");
        }
    }

    @Test
    void needsPrivilegesOnEachTable() {
        String user = "gateway_of_" + database;
        execute("CREATE USER %s IDENTIFIED BY 'long-password'".formatted(user));
        execute("GRANT LOAD, SELECT ON receipts TO " + user);
        execute("GRANT LOAD ON payments TO " + user);
        var push = new RawRequest(
                "PUT",
                "/api/" + database + "/receipts/loads/a",
                Receipts.OPTIONS,
                UTF_8.encode(Receipts.formatReceipt(1)));
        var rejectedRows = RawRequest.ofGet("/api/" + database + "/rejected_rows?label=b");
        var history = RawRequest.ofSql(database, "SELECT error_msg FROM information_schema.loads WHERE label = 'b'");
        assertThatThrownBy(() -> pushReceipts("b", Receipts.formatInvalidReceipt(1), Map.of()))
                .hasMessageContaining("INVALID_ROW");
        Waits.waitUntil(
                "the history has the reason",
                TestCluster.TIMEOUT,
                () -> cluster.sendRequest(0, history).body().contains("$.lines[1]"));

        assertThat(Receipts.sendAsUser(cluster, user, push)).contains("ACCESS_DENIED", "receipt_lines");
        assertThat(cluster.sendRequest(0, rejectedRows).body()).contains("$.lines[1]");
        assertThat(Receipts.sendAsUser(cluster, user, rejectedRows) + Receipts.sendAsUser(cluster, user, history))
                .doesNotContain("$.lines[1]");
        assertThat(countRows()).isEqualTo("0|0|0");
    }

    private PushResult pushReceipts(String label, String body, Map<String, String> changedOptions) {
        Map<String, String> options = new HashMap<>(Receipts.OPTIONS);
        options.putAll(changedOptions);
        return cluster.getClient()
                .pushBatch(Push.ofText(database, "receipts", label, body).withOptions(options));
    }

    private String countRows() {
        return Receipts.countRows(cluster, database);
    }

    private List<String> queryRows(String sql) {
        return cluster.queryRows(database, sql);
    }

    private void execute(String sql) {
        cluster.getClient().executeStatement(database, sql);
    }
}

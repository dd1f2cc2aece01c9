package io.cinder.tests.push;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.client.ChildTables;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawHttpClient;
import io.cinder.tools.support.RawRequest;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Nested receipts, and the three tables into which they load. Receipt `id` has `1 + id % 3` lines and one payment.
public final class Receipts {
    public static final Map<String, String> OPTIONS = Map.copyOf(ChildTables.withParentKeys("id", "day")
            .addTable("receipt_lines", "$.lines")
            .addTable("payments", "$.payments")
            .withElementIndex("line_no")
            .toOptions());

    /// [#OPTIONS] as the properties of a statement.
    public static final String PROPERTIES = OPTIONS.entrySet().stream()
            .map(option -> "'%s' = '%s'".formatted(option.getKey().replace('-', '_'), option.getValue()))
            .collect(Collectors.joining(", "));

    private Receipts() {}

    /// `payments` is a key table.
    public static String createDatabase(TestCluster cluster) {
        return cluster.createDatabase(listCreateStatements().toArray(String[]::new));
    }

    public static List<String> listCreateStatements() {
        return List.of(
                "CREATE TABLE receipts (id BIGINT NOT NULL, day DATE NOT NULL, total INT)",
                "CREATE TABLE receipt_lines (id BIGINT NOT NULL, day DATE NOT NULL, line_no INT NOT NULL, sku VARCHAR(8), amount INT) PARTITION BY date_trunc('day', day)",
                "CREATE TABLE payments (id BIGINT NOT NULL, method VARCHAR(8) NOT NULL, amount INT) PRIMARY KEY (id, method)");
    }

    public static String formatReceipt(int id) {
        int lineCount = 1 + id % 3;
        return """
                {"id":%d,"day":"2027-01-0%d","total":%d,"lines":[%s],"payments":[{"method":"card","amount":%3$d}]}
                """.formatted(
                        id,
                        1 + id % 2,
                        5 * lineCount,
                        String.join(",", Collections.nCopies(lineCount, "{\"sku\":\"A\",\"amount\":5}")));
    }

    /// Its last line has an invalid amount.
    public static String formatInvalidReceipt(int id) {
        return formatReceipt(id).replace("5}],", "\"x\"}],");
    }

    public static String formatReceipts(int startId, int endId) {
        return IntStream.range(startId, endId).mapToObj(Receipts::formatReceipt).collect(Collectors.joining());
    }

    /// Returns the body of the response. The user has the password `long-password`.
    public static String sendAsUser(TestCluster cluster, String user, RawRequest request) {
        String authorization = "Basic " + Base64.getEncoder().encodeToString((user + ":long-password").getBytes(UTF_8));
        try (var client = new RawHttpClient(cluster.getNodes().getFirst().getHttpUrl(), authorization)) {
            return client.sendRequest(request, TestCluster.TIMEOUT).body();
        }
    }

    /// Returns the row counts of the three tables at one snapshot, as in `2|5|2`.
    public static String countRows(TestCluster cluster, String database) {
        return cluster.queryRows(
                        database,
                        "SELECT (SELECT COUNT(*) FROM receipts), (SELECT COUNT(*) FROM receipt_lines), (SELECT COUNT(*) FROM payments)")
                .getFirst();
    }

    /// Creates the snapshot `early` in a new repository with the name of `database`.
    public static void backUpDatabase(TestCluster cluster, String database) {
        cluster.getClient()
                .executeStatement(
                        database,
                        "CREATE REPOSITORY %s WITH LOCAL ON LOCATION 'file://%s'"
                                .formatted(
                                        database,
                                        cluster.getLocalCluster()
                                                .getImportDirectory()
                                                .resolve(database)));
        cluster.runBackupJob(database, "BACKUP SNAPSHOT early TO " + database);
    }
}

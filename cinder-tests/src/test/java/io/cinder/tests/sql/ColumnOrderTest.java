package io.cinder.tests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.client.Push;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class ColumnOrderTest {
    private static final String EXCHANGE = "ALTER TABLE sales ADD COLUMN tax INT, DROP COLUMN discount";
    private static final String CONFIRMATION = "ALTER TABLE sales SET ('column_order' = 'confirmed')";

    private final TestCluster cluster;
    private final String database;

    ColumnOrderTest(TestCluster cluster) {
        this.cluster = cluster;
        database = cluster.createDatabase(
                "CREATE TABLE sales (id INT, discount INT, amount INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1",
                "CREATE TABLE other (id INT, amount INT, tax INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                EXCHANGE,
                "ALTER TABLE sales ADD COLUMN tax INT; ALTER TABLE sales DROP COLUMN discount",
                "ALTER TABLE sales DROP COLUMN discount; ALTER TABLE sales ADD COLUMN tax INT",
                "ALTER TABLE sales SWAP WITH other",
                "ALTER TABLE sales RENAME old; ALTER TABLE other RENAME sales",
                "DROP TABLE sales; ALTER TABLE other RENAME sales",
                "DROP TABLE sales; CREATE TABLE sales LIKE other",
                "DROP TABLE sales; CREATE TABLE sales LIKE other; DROP TABLE sales; CREATE TABLE sales LIKE other",
                "DROP TABLE sales; CREATE TABLE sales AS SELECT * FROM other",
                "DROP TABLE other; DROP TABLE sales; RECOVER TABLE other AS sales",
                EXCHANGE + "; CREATE TABLE copy LIKE sales; ALTER TABLE sales SWAP WITH copy"
            })
    void refusesLoadsWithoutNamesUntilTheOrderIsConfirmed(String statements) {
        pushRows("0,0,0", Map.of());
        executeStatements(statements);

        assertThatThrownBy(() -> pushRows("1,5,100", Map.of())).hasMessageContainingAll("column_order", "amount, tax");
        assertThatThrownBy(() -> pushRows("{\"a\":1}", Map.of("format", "json", "jsonpaths", "[\"a\",\"b\",\"c\"]")))
                .hasMessageContaining("column_order");
        for (String source : List.of("VALUES (1, 5, 100)", "SELECT 1, 5, 100")) {
            assertThatThrownBy(() -> executeStatements("INSERT INTO sales " + source))
                    .hasMessageContaining("column_order");
        }
        pushRows("1,5,100", Map.of("columns", "id,_,amount"));
        pushRows("amount,id\n200,2", Map.of("format", "csv_with_names"));
        executeStatements("INSERT INTO sales (id, amount) VALUES (3, 300); " + CONFIRMATION);
        pushRows("4,400,7", Map.of());

        assertThat(cluster.queryRows(database, "SELECT * FROM sales WHERE id > 0 ORDER BY id"))
                .containsExactly("1|100|null", "2|200|null", "3|300|null", "4|400|7");
    }

    @Test
    void refusesNewJobsButRecognizesCommittedLabels() throws IOException {
        Path file = cluster.getLocalCluster().getImportDirectory().resolve(database + ".csv");
        Files.writeString(file, "1,5,100\n");
        RawRequest push = RawRequest.ofPush(database, "sales", "before", UTF_8.encode("1,5,100"));
        cluster.sendRequest(0, push);
        executeStatements(EXCHANGE);

        assertThat(cluster.sendRequest(0, push).body()).contains("Label Already Exists");
        assertThat(cluster.sendRequest(
                                0,
                                RawRequest.ofPush(database, "sales", "prepared", UTF_8.encode("1,5,100"))
                                        .withHeader("two_phase_commit", "true"))
                        .body())
                .contains("column_order");
        assertThatThrownBy(() -> executeStatements(
                        "LOAD LABEL files (DATA INFILE ('file://%s') INTO TABLE sales)".formatted(file)))
                .hasMessageContaining("column_order");
        assertThatThrownBy(
                        () -> executeStatements(
                                "CREATE ROUTINE LOAD job ON sales FROM KAFKA ('kafka_broker_list' = '127.0.0.1:1', 'kafka_topic' = 't')"))
                .hasMessageContaining("column_order");
        assertThat(cluster.queryRows(database, "SHOW CREATE TABLE sales").getFirst())
                .doesNotContain("column_order");
    }

    @Test
    void refusesLoadsWithoutNamesAfterARestoreOfEarlierColumns() {
        executeStatements("CREATE REPOSITORY %s WITH LOCAL ON LOCATION 'file://%s'"
                .formatted(
                        database, cluster.getLocalCluster().getImportDirectory().resolve(database)));
        cluster.runBackupJob(database, "BACKUP SNAPSHOT first TO " + database);
        executeStatements(EXCHANGE + "; " + CONFIRMATION + "; DROP TABLE sales; DROP TABLE other");
        cluster.runBackupJob(database, "RESTORE SNAPSHOT first FROM " + database);

        assertThatThrownBy(() -> pushRows("1,100,7", Map.of())).hasMessageContaining("column_order");
        executeStatements("INSERT INTO other VALUES (1, 100, 7)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id INT, discount INT, amount INT", "id INT, units INT, price INT"})
    void acceptsLoadsIntoCreatedTableWhoseColumnsHaveNotMoved(String columns) {
        executeStatements(
                "DROP TABLE sales; CREATE TABLE sales (%s) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1"
                        .formatted(columns));

        pushRows("1,5,100", Map.of());

        assertThat(cluster.queryRows(database, "SELECT * FROM sales")).containsExactly("1|5|100");
    }

    @Test
    void acceptsTheNewOrderIfTheFieldCountExposesTheOldOne() {
        executeStatements("CREATE TABLE copy LIKE sales; ALTER TABLE sales SWAP WITH copy");
        pushRows("1,5,100,0", Map.of("hidden_columns", "__op"));
        executeStatements("ALTER TABLE sales ADD COLUMN tax INT");

        assertThatThrownBy(() -> pushRows("2,5,100", Map.of())).hasMessageContaining("expected 4 columns");
        assertThatThrownBy(() -> pushRows("2,5,100,1", Map.of("hidden_columns", "__op")))
                .hasMessageContaining("column_order");
        pushRows("2,5,100,7", Map.of());
        assertThat(cluster.queryRows(database, "SELECT tax FROM sales ORDER BY id"))
                .containsExactly("null", "7");
    }

    private void pushRows(String body, Map<String, String> options) {
        cluster.getClient()
                .pushBatch(Push.ofText(database, "sales", UUID.randomUUID().toString(), body)
                        .withOptions(options));
    }

    private void executeStatements(String statements) {
        for (String statement : statements.split("; ", -1)) {
            cluster.getClient().executeStatement(database, statement);
        }
    }
}

package io.cinder.tests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.client.Push;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Partial updates and `UPDATE` of key tables.
@ExtendWith(SharedCluster.class)
class KeyUpdateTest {
    private static final String STOCK = """
            CREATE TABLE stock (id BIGINT, name VARCHAR(16) NOT NULL, units INT NOT NULL, note STRING DEFAULT 'none')
            PRIMARY KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2""";
    private static final String SEQUENCED_STOCK = """
            CREATE TABLE stock (id BIGINT, changed INT NOT NULL, units INT, note STRING) UNIQUE KEY (id)
            DISTRIBUTED BY HASH (id) BUCKETS 2 PROPERTIES ('function_column.sequence_col' = 'changed')""";
    private static final String ROWS = "INSERT INTO stock WITH LABEL first VALUES (1, 'a', 1, 'x'), (2, 'b', 2, 'y')";
    private static final String SELECT_ALL = "SELECT * FROM stock ORDER BY id";

    private final TestCluster cluster;
    private String database = "";

    KeyUpdateTest(TestCluster cluster) {
        this.cluster = cluster;
    }

    @ParameterizedTest
    @CsvSource({"partial_columns,true", "partial_update,true", "unique_key_update_mode,UPDATE_FIXED_COLUMNS"})
    void keepsOmittedColumnsAndGivesNewKeysTheirDefaults(String option, String value) {
        database = cluster.createDatabase(STOCK, ROWS);
        cluster.sendRequest(
                        0,
                        RawRequest.ofPush(database, "stock", "partial", UTF_8.encode("1,7,0\n2,,1\n2,8,0\n3,9,0\n"))
                                .withHeader("columns", "id,units,__op")
                                .withHeader(option, value))
                .requireSuccess("The push");

        assertThat(query(SELECT_ALL)).containsExactly("1|a|7|x", "2||8|none", "3||9|none");
        assertThat(query("SELECT id FROM stock WHERE name = 'a' AND note = 'x' AND units > 1"))
                .containsExactly("1");
        assertThat(query("SELECT id FROM stock ORDER BY name DESC LIMIT 1")).containsExactly("1");
    }

    @Test
    void discardsLowerSequencesAndInheritsOmittedOnes() {
        database = cluster.createDatabase(SEQUENCED_STOCK, "INSERT INTO stock VALUES (1, 5, 1, 'a'), (2, 5, 2, 'b')");
        pushPartial("ranked", "id,changed,units", "1,4,40\n2,6,60\n");
        pushPartial("unranked", "id,note", "1,c\n3,d\n");
        query("INSERT INTO stock VALUES (1, 4, 0, 'late'), (2, 5, 0, 'late')");
        assertThat(query(SELECT_ALL)).containsExactly("1|5|1|c", "2|6|60|b", "3|0|null|d");

        pushPartial("deletion", "id,__op", "2,1\n");
        query("INSERT INTO stock VALUES (2, 5, 0, 'late')");
        assertThat(query("SELECT id FROM stock ORDER BY id")).containsExactly("1", "3");
    }

    @Test
    void updatesColumnsFromFilesAndInserts() throws IOException, SQLException {
        database = cluster.createDatabase(STOCK, ROWS);
        Path file = Files.writeString(
                cluster.getLocalCluster().getImportDirectory().resolve(database + ".csv"), "1,c\n3,d\n");
        query(
                "LOAD LABEL files (DATA INFILE ('file://%s') INTO TABLE stock (id, name)) PROPERTIES ('partial_columns' = 'true')"
                        .formatted(file));
        Waits.waitUntil(
                "the file is loaded",
                TestCluster.TIMEOUT,
                () -> query(SELECT_ALL).size() == 3);
        try (Connection connection = JdbcDriver.MARIADB.connect(cluster, database);
                Statement statement = connection.createStatement()) {
            statement.execute("SET enable_unique_key_partial_update = true");
            statement.execute("INSERT INTO stock (id, units) VALUES (1, 7)");
            statement.execute("BEGIN");
            statement.execute("INSERT INTO stock (id, note) SELECT id, name FROM stock WHERE id > 1");
            statement.execute("INSERT INTO stock (units, id) VALUES (8, 2)");
            statement.execute("COMMIT");
        }

        assertThat(query(SELECT_ALL)).containsExactly("1|c|7|x", "2|b|8|b", "3|d|0|d");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            id,units                 | where  | note = 'none'
            id,units                 | delete | note = 'none'
            id,x,units=length(note)  | where  | id > 0""")
    void refusesExpressionsThatReadAnOmittedColumn(String columns, String option, String condition) {
        database = cluster.createDatabase(STOCK, ROWS);
        RawRequest request = RawRequest.ofPush(database, "stock", "partial", UTF_8.encode("1,7\n"))
                .withHeader("columns", columns)
                .withHeader("partial_columns", "true")
                .withHeader("merge_type", option.equals("delete") ? "MERGE" : "APPEND")
                .withHeader(option, condition);

        assertThat(cluster.sendRequest(0, request).parseJson().toString())
                .contains("the column 'note', which the partial update omits");
        assertThat(query(SELECT_ALL)).containsExactly("1|a|1|x", "2|b|2|y");
    }

    @Test
    void overwritesOnlyWithWholeRows() throws IOException, SQLException {
        database = cluster.createDatabase(STOCK, ROWS);
        Path file =
                Files.writeString(cluster.getLocalCluster().getImportDirectory().resolve(database + ".csv"), "1,c\n");
        try (Connection connection = JdbcDriver.MARIADB.connect(cluster, database);
                Statement statement = connection.createStatement()) {
            assertThatThrownBy(() -> statement.execute("""
                            LOAD LABEL files (DATA INFILE ('file://%s') INTO TABLE stock (id, name))
                            PROPERTIES ('partial_columns' = 'true', 'overwrite' = 'true')""".formatted(file)))
                    .hasMessageContaining("A partial update cannot have the property overwrite");
            statement.execute("SET enable_unique_key_partial_update = true");
            assertThatThrownBy(() -> statement.execute("INSERT OVERWRITE stock (id, name) VALUES (1, 'c')"))
                    .hasMessageContaining("units");
        }

        assertThat(query(SELECT_ALL)).containsExactly("1|a|1|x", "2|b|2|y");
    }

    @Test
    void inheritsAgainAfterARevertAndKeepsValuesThroughRestoresAndPurges() throws IOException {
        database = cluster.createDatabase(STOCK, ROWS);
        String secret = "secret-of-" + database;
        query("INSERT INTO stock WITH LABEL wrong VALUES (1, 'w', 3, '%s')".formatted(secret));
        for (int units = 0; units < 20; units++) {
            pushPartial("partial-" + units, "id,units", "1,%1$d\n2,%1$d\n".formatted(units));
        }
        query("CREATE REPOSITORY %1$s WITH LOCAL ON LOCATION 'file://%2$s/%1$s'"
                .formatted(database, cluster.getLocalCluster().getImportDirectory()));
        cluster.runBackupJob(database, "BACKUP SNAPSHOT unreverted TO " + database);
        long snapshot = cluster.sendRequest(0, RawRequest.ofSql(database, SELECT_ALL))
                .parseJson()
                .required("snapshot")
                .asLong();

        query("REVERT LOAD WHERE LABEL = 'wrong'");
        assertThat(query(SELECT_ALL)).containsExactly("1|a|19|x", "2|b|19|y");
        assertThat(query("SELECT name FROM stock FOR VERSION AS OF %d WHERE id = 1".formatted(snapshot)))
                .containsExactly("w");
        pushPartial("last", "id,name", "2,c\n");
        cluster.runBackupJob(database, "BACKUP SNAPSHOT reverted TO " + database);
        query("ADMIN PURGE TABLE stock");
        assertThat(query(SELECT_ALL)).containsExactly("1|a|19|x", "2|c|19|y");
        assertThat(cluster.findFilesContaining(secret).lines()).allMatch(path -> path.contains(database));

        String repository = database;
        database = cluster.createDatabase();
        cluster.runBackupJob(database, "RESTORE SNAPSHOT reverted FROM " + repository);
        assertThat(query(SELECT_ALL)).containsExactly("1|a|19|x", "2|c|19|y");
        query("DROP REPOSITORY " + repository);
    }

    @Test
    void inheritsMoreStringBytesThanFitInMemory() {
        database = cluster.createDatabase(STOCK);
        int rowCount = 1_600;
        for (int start = 0; start < rowCount; start += 200) {
            String rows = IntStream.range(start, start + 200)
                    .mapToObj(id -> "%1$d,a,0,%1$04d%2$s\n".formatted(id, "x".repeat(59_996)))
                    .collect(joining());
            cluster.sendRequest(0, RawRequest.ofPush(database, "stock", "rows_" + start, UTF_8.encode(rows)))
                    .requireSuccess("The push");
        }

        pushPartial(
                "partial",
                "id,units",
                IntStream.range(0, rowCount).mapToObj(id -> id + ",1\n").collect(joining()));

        String totals = "SELECT SUM(units), SUM(LENGTH(note)) FROM stock WHERE CAST(LEFT(note, 4) AS INT) = id";
        assertThat(query(totals)).containsExactly("1600|96000000");
        assertThat(query("SELECT LEFT(note, 5) FROM stock WHERE id = 1234")).containsExactly("1234x");
        query("ADMIN PURGE TABLE stock");
        assertThat(query(totals)).containsExactly("1600|96000000");
    }

    @Test
    void inheritsAddedAndWidenedColumns() {
        database = cluster.createDatabase(STOCK, ROWS);
        pushPartial("before", "id,units", "1,7\n");
        query("ALTER TABLE stock MODIFY COLUMN units DECIMAL(20,2) NOT NULL");
        query("ALTER TABLE stock ADD COLUMN shelf INT DEFAULT '4'");
        query("UPDATE stock SET shelf = 9 WHERE id = 2");
        pushPartial("after", "id,note", "1,c\n2,d\n");

        assertThat(query("SELECT id, CAST(units * 100 AS INT), note, shelf FROM stock ORDER BY id"))
                .containsExactly("1|700|c|4", "2|200|d|9");
    }

    @Test
    void updatesByConditionOnce() {
        database = cluster.createDatabase(SEQUENCED_STOCK, "INSERT INTO stock VALUES (1, 5, 1, 'a'), (2, 5, 2, 'b')");
        String update =
                "UPDATE stock WITH LABEL raise SET units = units + (SELECT MAX(units) FROM stock), stock.note = NULL WHERE note = 'a'";
        assertThat(cluster.sendRequest(0, RawRequest.ofSql(database, update))
                        .parseJson()
                        .path("affectedRows")
                        .asInt())
                .isEqualTo(1);
        assertThat(cluster.getClient().executeStatement(database, update).message())
                .contains("Label Already Exists");
        query("UPDATE stock SET changed = changed + 1, units = changed WHERE id = 2");
        assertThat(query(SELECT_ALL)).containsExactly("1|5|3|null", "2|6|5|b");

        query("REVERT LOAD WHERE LABEL = 'raise'");
        assertThat(query(SELECT_ALL)).containsExactly("1|5|1|a", "2|6|5|b");
    }

    @Test
    void storesWholeRowsThatOutlastARevertOfTheirSource() {
        database = cluster.createDatabase(STOCK, ROWS);
        query("UPDATE stock SET units = 7 WHERE id = 1");
        query("REVERT LOAD WHERE LABEL = 'first'");

        assertThat(query(SELECT_ALL)).containsExactly("1|a|7|x");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
        UPDATE stock SET units = 1 | add WHERE TRUE
        UPDATE stock SET id = 1 WHERE TRUE | key column 'id'
        UPDATE stock SET absent = 1 WHERE TRUE | Unknown column 'absent'
        UPDATE stock SET units = 1, units = 2 WHERE TRUE | set twice
        UPDATE stock SET units = 1.5 WHERE TRUE | units
        UPDATE stock SET changed = 6 WHERE TRUE | lower the sequence
        UPDATE stock SET units = 1 WHERE TRUE LIMIT 1 | every row
        UPDATE stock SET units = sales.units FROM sales WHERE TRUE | subqueries
        UPDATE sales SET units = 1 WHERE TRUE | requires a PRIMARY KEY
        """)
    void refusesInvalidUpdates(String sql, String expectedMessage) {
        database = cluster.createDatabase(
                SEQUENCED_STOCK,
                "CREATE TABLE sales (units INT)",
                "INSERT INTO stock VALUES (1, 5, 3, 'a'), (2, 7, 4, 'b')");

        assertThatThrownBy(() -> query(sql)).hasMessageContaining(expectedMessage);
        assertThat(query(SELECT_ALL)).containsExactly("1|5|3|a", "2|7|4|b");
    }

    @Test
    void losesNoneOfConcurrentUpdates() {
        database = cluster.createDatabase(STOCK, ROWS);
        try (var clients = new TaskGroup()) {
            for (int client = 0; client < 3; client++) {
                int nodeIndex = client;
                clients.startTask(() -> {
                    for (int index = 0; index < 15; index++) {
                        String sql = "UPDATE stock WITH LABEL u_%d_%d SET units = units + 1 WHERE TRUE"
                                .formatted(nodeIndex, index);
                        Waits.waitUntil(
                                "the update has committed",
                                TestCluster.TIMEOUT,
                                () -> cluster.sendRequest(nodeIndex, RawRequest.ofSql(database, sql))
                                        .hasSucceeded());
                    }
                });
            }
            for (int index = 0; index < 30; index++) {
                pushPartial("note-" + index, "id,note", "1,%1$d\n2,%1$d\n".formatted(index));
            }
        }

        assertThat(query(SELECT_ALL)).containsExactly("1|a|46|29", "2|b|47|29");
    }

    private void pushPartial(String label, String columns, String csv) {
        cluster.getClient()
                .pushBatch(Push.ofText(database, "stock", label, csv)
                        .withOptions(Map.of("columns", columns, "partial_columns", "true")));
    }

    private List<String> query(String sql) {
        return cluster.queryRows(database, sql);
    }
}

package io.cinder.tests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@ExtendWith(SharedCluster.class)
class NestedColumnsTest {
    private static final String RECEIPTS = """
            CREATE TABLE receipts (
              lines ARRAY<STRUCT<Sku:VARCHAR(8), `unit price` DECIMAL(6,2)>> NOT NULL DEFAULT '[ ]',
              id BIGINT, tags MAP<INT, ARRAY<DATE>>, doc JSON)""";

    private final TestCluster cluster;
    private String database = "";
    private int labelCount;

    NestedColumnsTest(TestCluster cluster) {
        this.cluster = cluster;
    }

    @Test
    void describesTheTypes() {
        database = cluster.createDatabase(RECEIPTS, "CREATE TABLE copy AS SELECT id, [] AS none, lines FROM receipts");
        String definition = query("SHOW CREATE TABLE receipts").getFirst().substring("receipts|".length());

        assertThat(definition)
                .contains(
                        "`lines` array<struct<Sku varchar(8), `unit price` decimal(6,2)>> NOT NULL DEFAULT '[]'",
                        "KEY (`id`)");
        assertThat(cluster.queryRows(cluster.createDatabase(definition), "SHOW CREATE TABLE receipts"))
                .containsExactly("receipts|" + definition);
        assertThat(query("""
                SELECT data_type, column_type FROM information_schema.columns
                WHERE table_schema = DATABASE() AND column_name IN ('tags', 'doc', 'none') ORDER BY column_name""")).containsExactly("json|json", "array|array<string>", "map|map<int, array<date>>");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            (id INT, j JSON) DUPLICATE KEY (j) | Column 'j' of type JSON is not supported in a key
            (id INT, a ARRAY<INT>) PRIMARY KEY (id, a) | Column 'a' of type ARRAY is not supported in a key
            (id INT, a ARRAY<INT>) DISTRIBUTED BY HASH (a) | DISTRIBUTED BY
            (id INT, j JSON) PARTITION BY date_trunc('day', j) | 'j'
            (id INT, j JSON) UNIQUE KEY (id) PROPERTIES ('function_column.sequence_col' = 'j') | must be an integer
            (j JSON) | needs a column that is not JSON
            (id INT, m MAP<DOUBLE, INT>) | MAP key of type DOUBLE
            (id INT, s STRUCT<a INT, A INT>) | defined twice
            (id INT, a ARRAY<INT> DEFAULT '["x"]') | Invalid DEFAULT
            (id INT, v VARIANT) | use JSON
            """)
    void refusesInvalidDefinitions(String definition, String expectedMessage) {
        database = cluster.createDatabase();
        assertRefused("CREATE TABLE invalid " + definition, expectedMessage);
    }

    @Test
    void loadsFromEachSource() {
        database = cluster.createDatabase(RECEIPTS);
        push("{\"id\":1,\"lines\":[{\"unit price\":2,\"sku\":\"A\"}],\"doc\":\"text\"}", "format", "json");
        push("2,\"{\"\"1\"\":[\"\"2027-1-8\"\"]}\",null", "columns", "id,tags,doc");
        push(
                "{\"raw\":{\"id\":3,\"sku\":\"B\"}}",
                "format",
                "json",
                "columns",
                "raw, id = get_json_int(raw, '$.id'), lines = [{raw ->> 'sku', 1.5}], doc = raw");
        execute("""
                INSERT INTO receipts VALUES ([ROW('C', 1), NULL], 4, map{1: ['2027-01-09'], 2: NULL}, '{"a": 1.10}'),
                  ('[{"sku": "D"}]', 5, NULL, 'null'), (DEFAULT, 6, map(), TRUE)""");
        execute("INSERT INTO receipts SELECT lines, id + 3, tags, doc -> 'a' FROM receipts WHERE id = 4");

        assertThat(query("SELECT id, lines, tags, doc, doc IS NULL FROM receipts ORDER BY id"))
                .containsExactly(
                        "1|[{\"Sku\":\"A\",\"unit price\":2.00}]|null|\"text\"|false",
                        "2|[]|{\"1\":[\"2027-01-08\"]}|null|false",
                        "3|[{\"Sku\":\"B\",\"unit price\":1.50}]|null|{\"id\":3,\"sku\":\"B\"}|false",
                        "4|[{\"Sku\":\"C\",\"unit price\":1.00},null]|{\"1\":[\"2027-01-09\"],\"2\":null}|{\"a\":1.10}|false",
                        "5|[{\"Sku\":\"D\",\"unit price\":null}]|null|null|false",
                        "6|[]|{}|true|false",
                        "7|[{\"Sku\":\"C\",\"unit price\":1.00},null]|{\"1\":[\"2027-01-09\"],\"2\":null}|1.10|false");
        assertRefused("INSERT INTO receipts (id, lines) VALUES (8, [{'A', 0.001}])", "at $[0].unit price");
        assertRefused("INSERT INTO receipts (id, lines) SELECT 8, [{'A', 0.001}]", "at $[0].unit price");
        assertRefused("INSERT INTO receipts (id, doc) SELECT 8, 'text'", "malformed JSON");
    }

    @Test
    void storesQuotientsAsNumbers() {
        database = cluster.createDatabase(
                "CREATE TABLE receipts (id INT, prices ARRAY<DECIMAL(38,2)>, doc JSON, line STRUCT<col1 DOUBLE>)",
                "INSERT INTO receipts VALUES (3, [123456789012345678 / 100, 1], [3 / 2, NULL], ROW(1 / 4))",
                "INSERT INTO receipts SELECT 4, [id / 4], map{'a': named_struct('b', id / 2)}, ROW(id) FROM receipts",
                "INSERT INTO receipts (id, doc) SELECT 5, array_agg(id / 2) FROM receipts WHERE id = 3");

        assertThat(query("SELECT * FROM receipts ORDER BY id"))
                .containsExactly(
                        "3|[1234567890123456.78,1.00]|[1.5,null]|{\"col1\":0.25}",
                        "4|[0.75]|{\"a\":{\"b\":1.5}}|{\"col1\":3.0}",
                        "5|null|[1.5]|null");
        assertRefused("INSERT INTO receipts (prices) SELECT [1 / 3]", "rounding would change the value");
        assertRefused("INSERT INTO receipts (doc) SELECT array_sort([20 / 2, 9])", "JSON");
        assertRefused("INSERT INTO receipts (doc) SELECT array_contains([1.50], 3 / 2)", "CAST the quotient");
    }

    @ParameterizedTest
    @EnumSource(JdbcDriver.class)
    void returnsJsonTextToEachDriver(JdbcDriver driver) throws SQLException {
        database = cluster.createDatabase(RECEIPTS);
        try (Connection connection = driver.connect(cluster, database);
                PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO receipts (id, tags, doc) VALUES (1, ?, ?)");
                PreparedStatement select =
                        connection.prepareStatement("SELECT tags, doc, doc ->> ? AS part FROM receipts")) {
            insert.setString(1, "{\"1\": []}");
            insert.setString(2, "{\"é\": \"😀\"}");
            insert.executeUpdate();
            select.setString(1, "$.é");
            ResultSet result = select.executeQuery();

            assertThat(result.getMetaData().getColumnTypeName(2)).isEqualTo("JSON");
            assertThat(JdbcDriver.readRows(result, "tags", "doc", "part"))
                    .containsExactly("{\"1\":[]}|{\"é\":\"😀\"}|😀");
        }
    }

    @Test
    void worksInKeyTablesAndSchemaChanges() {
        database = cluster.createDatabase(
                "CREATE TABLE receipts (id INT, counts ARRAY<INT> NOT NULL) PRIMARY KEY (id)",
                "INSERT INTO receipts VALUES (1, [1]), (2, [2]), (3, [3]), (1, [4, 5])",
                "ALTER TABLE receipts ADD COLUMN doc JSON DEFAULT '{\"a\": 1}'",
                "ALTER TABLE receipts MODIFY COLUMN counts ARRAY<BIGINT> NULL",
                "INSERT INTO receipts VALUES (4, [9007199254740993], NULL), (5, NULL, '1')");
        push("2", "columns", "id", "merge_type", "DELETE");

        assertThat(query("SELECT * FROM receipts ORDER BY id"))
                .containsExactly("1|[4,5]|{\"a\":1}", "3|[3]|{\"a\":1}", "4|[9007199254740993]|null", "5|null|1");
        assertRefused("ALTER TABLE receipts MODIFY COLUMN counts ARRAY<INT>", "Cannot change column");
        assertRefused("ALTER TABLE receipts MODIFY COLUMN doc STRING", "Cannot change column");
    }

    @Test
    void worksWithDeletesViewsAndBackups() {
        database = cluster.createDatabase(
                RECEIPTS,
                "CREATE VIEW skus AS SELECT id, line, doc FROM receipts, UNNEST(lines) t(line)",
                "INSERT INTO receipts (id, lines, doc) VALUES (1, [{'A', 1}], '{\"n\": 1}'), (2, [{'B', 2}], '{\"n\": 2}')",
                "DELETE FROM receipts WHERE lines[1].sku = 'A' AND get_json_int(doc, '$.n') = 1",
                "CREATE MATERIALIZED VIEW totals AS SELECT doc ->> 'n' AS n, SUM(lines[1].`unit price`) AS total FROM receipts GROUP BY 1",
                "INSERT INTO receipts (id, lines, doc) VALUES (3, [{'C', 3}], '{\"n\": 2}')");

        assertThat(query("SELECT id, line.sku FROM skus ORDER BY id")).containsExactly("2|B", "3|C");
        assertThat(query("SELECT doc ->> 'n', SUM(lines[1].`unit price`) FROM receipts GROUP BY 1"))
                .containsExactly("2|5.00");
        assertRefused("CREATE MATERIALIZED VIEW copies AS SELECT id, doc FROM receipts", "type JSON is not supported");
        assertRefused(
                "CREATE MATERIALIZED VIEW firsts AS SELECT id, ANY_VALUE(doc) FROM receipts GROUP BY id",
                "type JSON is not supported");
        assertRefused(
                "CREATE MATERIALIZED VIEW counts AS SELECT COUNT(*) FROM receipts, UNNEST(lines)",
                "must read one table");

        List<String> expectedRows = query("SELECT * FROM receipts ORDER BY id");
        String repository = database;
        execute("CREATE REPOSITORY %s WITH LOCAL ON LOCATION 'file://%s'"
                .formatted(
                        repository,
                        cluster.getLocalCluster().getImportDirectory().resolve(repository)));
        assertThat(cluster.runBackupJob(database, "BACKUP SNAPSHOT first TO %s ON (receipts)".formatted(repository)))
                .containsEntry("State", "FINISHED");
        database = cluster.createDatabase();
        assertThat(cluster.runBackupJob(database, "RESTORE SNAPSHOT first FROM " + repository))
                .containsEntry("State", "FINISHED");
        assertThat(query("SELECT * FROM receipts ORDER BY id")).isEqualTo(expectedRows);
    }

    /// @param options each name and then its value
    private void push(String body, String... options) {
        RawRequest request = RawRequest.ofPush(database, "receipts", "push-" + labelCount++, UTF_8.encode(body));
        for (int index = 0; index < options.length; index += 2) {
            request = request.withHeader(options[index], options[index + 1]);
        }
        cluster.sendRequest(0, request).requireSuccess("The push");
    }

    private void execute(String sql) {
        cluster.getClient().executeStatement(database, sql);
    }

    private List<String> query(String sql) {
        return cluster.queryRows(database, sql);
    }

    private void assertRefused(String sql, String expectedMessage) {
        assertThatThrownBy(() -> execute(sql)).hasMessageContaining(expectedMessage);
    }
}

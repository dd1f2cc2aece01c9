package io.cinder.tests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class KeyTableTest {
    private static final String STOCK =
            "CREATE TABLE stock (id BIGINT, name VARCHAR(8) NOT NULL, units INT NOT NULL) PRIMARY KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2";
    private static final String SEQUENCED_STOCK =
            "CREATE TABLE stock (id BIGINT, changed INT, units INT NOT NULL) UNIQUE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2 PROPERTIES ('function_column.sequence_col' = 'changed')";

    private final TestCluster cluster;
    private String database = "";
    private int labelCount;

    KeyTableTest(TestCluster cluster) {
        this.cluster = cluster;
    }

    @Test
    void describesTheKeyAndHidesTheOtherColumns() {
        database = cluster.createDatabase(
                SEQUENCED_STOCK, "ALTER TABLE stock ADD COLUMN note STRING", "CREATE TABLE copy LIKE stock");
        String definition = (String) cluster.getClient()
                .executeQuery(database, "SHOW CREATE TABLE stock")
                .rows()
                .getFirst()
                .get(1);
        assertThat(definition)
                .contains("UNIQUE KEY (`id`)", "'function_column.sequence_col' = 'changed'")
                .doesNotContain("__cinder");
        assertThat(cluster.queryRows(cluster.createDatabase(definition), "SHOW CREATE TABLE stock"))
                .containsExactly("stock|" + definition);
        assertThat(
                        query(
                                "SELECT column_name, column_key FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'copy' ORDER BY ordinal_position"))
                .containsExactly("id|PRI", "changed|", "units|", "note|");
        assertThat(query("SHOW INDEX FROM stock")).singleElement().asString().startsWith("stock|0|PRIMARY|1|id");
        assertThat(cluster.sendRequest(0, RawRequest.ofGet("/api/%s/stock/_schema".formatted(database)))
                        .body())
                .contains("UNIQUE_KEYS")
                .doesNotContain("__cinder");
        execute("INSERT INTO stock VALUES (1, 1, 5, 'a')");
        assertThat(query("SELECT * FROM stock")).containsExactly("1|1|5|a");
        assertRefused("SELECT __cinder_position FROM stock", "__cinder_position");
        assertRefused("INSERT INTO stock (id, changed, __cinder_delete_flag) VALUES (1, 2, 1)", "Unknown column");
        assertRefused("ALTER TABLE stock DROP COLUMN __cinder_position", "Unknown column");
        assertRefused("ALTER TABLE stock ADD COLUMN __cinder_position BIGINT", "reserved");
        assertRefused("ALTER TABLE stock RENAME COLUMN note TO __op", "reserved");
        assertRefused("ALTER TABLE stock DROP COLUMN changed", "sequence column");
        assertRefused("ALTER TABLE stock DISTRIBUTED BY HASH (id) BUCKETS 5", "the same key and sequence column");
        assertRefused(
                "CREATE MATERIALIZED VIEW totals AS SELECT note, SUM(units) FROM stock GROUP BY note",
                "UNIQUE KEY table");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
        PRIMARY KEY (id) DISTRIBUTED BY HASH (name) | must include column 'name'
        PRIMARY KEY (id) PARTITION BY date_trunc('day', day) | must include column 'day'
        PRIMARY KEY (id) DISTRIBUTED BY RANDOM | DISTRIBUTED BY HASH
        PRIMARY KEY (ratio) | use DECIMAL
        PRIMARY KEY (id) UNIQUE KEY (id) | both
        UNIQUE KEY (id) PROPERTIES ('shared_tablets' = 'true') | shared_tablets
        UNIQUE KEY (id) PROPERTIES ('function_column.sequence_col' = 'name') | must be an integer
        UNIQUE KEY (id) PROPERTIES ('function_column.sequence_col' = 'id') | part of the key
        UNIQUE KEY (id) PROPERTIES ('function_column.sequence_type' = 'int') | sequence_type
        DUPLICATE KEY (id) PROPERTIES ('function_column.sequence_col' = 'day') | requires PRIMARY KEY
        """)
    void refusesInvalidDefinitions(String clauses, String expectedMessage) {
        database = cluster.createDatabase();
        assertRefused("CREATE TABLE invalid (id INT, name STRING, day DATE, ratio DOUBLE) " + clauses, expectedMessage);
    }

    /// Each load replaces the row of key 1, and deletes that of key 2.
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
        format=json | {"id":1,"name":"b","units":7,"__op":0} {"id":2,"__op":1}
        format=json | {"id":1,"name":"b","units":7} {"id":2,"__DORIS_DELETE_SIGN__":"1"}
        format=json | {"id":1,"name":"b","units":7,"__op":"u","__deleted":"false"} {"id":2,"__op":"d","__deleted":"true"}
        format=json | {"id":2,"name":"x","units":1} {"id":1,"__deleted":true} {"id":2,"__deleted":true} {"id":1,"name":"b","units":7}
        format=json;jsonpaths=["$.k","$.n","$.u","$.o"];columns=id,name,units,__op | {"k":1,"n":"b","u":7,"o":0} {"k":2,"o":1}
        hidden_columns=__DORIS_DELETE_SIGN__ | 1,b,7,0 2,,,1
        columns=id,name,units,__op | 1,b,7,upsert 2,,,delete
        columns=id,name,units,__op;where=id < 3 | 1,b,7,0 2,,,1 3,,,1
        columns=id,name,units,kind,__op = kind = 'D' | 1,b,7,U 2,,,D
        columns=id,name,units,kind;merge_type=MERGE;delete=kind = 'D' | 1,b,7,U 2,,,D
        columns=id,name,units,__deleted;where=id < 3 OR __deleted = 'false' | 1,b,7,false 2,,,true 3,,,true
        columns=id,name,units,_change_type;merge_type=MERGE;delete=_change_type = 'delete' | 1,b,7,update_postimage 2,,,delete
        merge_type=merge;delete=units < 0 | 1,b,7 2,a,-1
        format=csv_with_names | id,name,units,__op 1,b,7,0 2,,,1
        """)
    void appliesEachFormOfDeletion(String options, String lines) {
        database = cluster.createDatabase(STOCK, "INSERT INTO stock VALUES (1, 'a', 1), (2, 'a', 2), (3, 'a', 3)");
        push(options, lines).requireSuccess("The push");
        assertThat(query("SELECT * FROM stock ORDER BY id")).containsExactly("1|b|7", "3|a|3");
    }

    @Test
    void deletesByKeyAlone() {
        database = cluster.createDatabase(
                STOCK, "INSERT INTO stock VALUES (1, 'a', 1), (2, 'a', 2), (3, 'a', 3), (4, 'a', 4), (5, 'a', 5)");
        push("columns=id;merge_type=DELETE", "1").requireSuccess("The push");
        push("columns=id,__op='delete'", "2").requireSuccess("The push");
        execute("INSERT INTO stock (id, __DORIS_DELETE_SIGN__) VALUES (3, 1)");
        execute("INSERT INTO stock (id, __op) SELECT id, 1 FROM stock WHERE units = 4");
        assertThat(query("SELECT id FROM stock")).containsExactly("5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
        format=json | {"id":1,"changed":1} | NOT NULL
        format=json | {"id":1,"changed":1,"__op":"t"} | the flag must be
        format=json | {"id":1,"changed":1,"units":1,"_change_type":"update_preimage"} | the flag must be
        format=json;json_root=$.after | {"op":"d","after":null} | envelope=debezium
        columns=id,units | 1,1 | sequence column 'changed'
        format=csv_with_names | id,units 1,1 | header line lacks the sequence column 'changed'
        merge_condition=units | 1,1,1 | the sequence column 'changed'
        merge_type=MERGE | 1,1,1 | require each other
        merge_type=MERGE;delete=absent = 1 | 1,1,1 | Option delete
        merge_type=MERGE;delete=units | 1,1,5 | column (delete condition), value
        hidden_columns=__DORIS_SEQUENCE_COL__ | 1,1,1,1 | hidden_columns
        partial_update=true | 1,1,1 | must name its fields
        partial_columns=true;columns=changed,units | 1,1 | lack the key column 'id'
        partial_columns=true;partial_update=false | 1,1,1 | contradict each other
        partial_columns=true;columns=id,units;merge_condition=changed | 1,1 | sequence column 'changed'
        unique_key_update_mode=UPDATE_FLEXIBLE_COLUMNS | 1,1,1 | unique_key_update_mode
        partial_update_new_key_behavior=ERROR | 1,1,1 | partial_update_new_key_behavior
        """)
    void refusesInvalidChanges(String options, String lines, String expectedMessage) {
        database = cluster.createDatabase(SEQUENCED_STOCK);
        RawResponse response = push(options, lines);
        assertThat(response.hasSucceeded()).isFalse();
        assertThat(response.body()).contains(expectedMessage);
    }

    @Test
    void rejectsLongKeysAndRefusesChangesWithoutAKey() {
        database = cluster.createDatabase("CREATE TABLE stock (id STRING) PRIMARY KEY (id)");
        push("", "k".repeat(1024)).requireSuccess("The push");
        assertThat(push("", "k".repeat(1025)).body()).contains("maxKeyBytes=1024");
        database = cluster.createDatabase("CREATE TABLE stock (id INT)");
        assertThat(push("merge_type=DELETE", "1").body()).contains("requires a PRIMARY KEY");
    }

    @Test
    void keepsTheHighestSequenceValue() {
        database = cluster.createDatabase(SEQUENCED_STOCK);
        push("merge_condition=changed;columns=id,changed,units,__op", "1,5,50,0 1,4,40,0 2,5,,1 3,,1,0 ,1,1,0")
                .requireSuccess("The push");
        push("function_column.sequence_col=changed", "1,3,30 2,4,40 3,-9,2 ,1,2")
                .requireSuccess("The push");
        assertThat(query("SELECT * FROM stock ORDER BY id")).containsExactly("null|1|2", "1|5|50", "3|-9|2");
    }

    @Test
    void detectsALabelThatIsReusedForADeletion() {
        database = cluster.createDatabase(STOCK);
        RawRequest push = RawRequest.ofPush(database, "stock", "first", UTF_8.encode("1,a,1"));
        cluster.sendRequest(0, push).requireSuccess("The push");
        assertThat(cluster.sendRequest(0, push.withHeader("merge_type", "DELETE"))
                        .body())
                .contains("LABEL_CONFLICT");
    }

    @Test
    void keepsTheInputOrderAcrossChunksAndSplits() throws IOException {
        database = cluster.createDatabase(STOCK);
        int rowCount = 1_000_000;
        push("", formatRows(0, rowCount)).requireSuccess("The push");
        assertLastRowsWin(rowCount);

        execute("CREATE TABLE changes (id BIGINT, name VARCHAR(8), units INT)");
        cluster.sendRequest(
                        0, RawRequest.ofPush(database, "changes", "unordered", UTF_8.encode(formatRows(0, 200_000))))
                .requireSuccess("The push");
        execute("INSERT INTO stock SELECT * FROM changes ORDER BY units DESC");
        assertLastRowsWin(100);

        // The first file is small, so only the order of a key table keeps it ahead of the splits of the second.
        Path directory = Files.createDirectory(
                cluster.getLocalCluster().getImportDirectory().resolve(database));
        Files.writeString(directory.resolve("a.csv"), formatRows(0, 100));
        Files.writeString(directory.resolve("b.csv"), formatRows(100, 50_000));
        execute(
                "LOAD LABEL files (DATA INFILE ('file://%s/*.csv') INTO TABLE stock) PROPERTIES ('split_size' = '100000')"
                        .formatted(directory));
        waitForLoad("files");
        assertLastRowsWin(50_000);

        Files.writeString(directory.resolve("changes.txt"), "1,a,-1\n2,a,0\n");
        execute("LOAD LABEL changes (MERGE DATA INFILE ('file://%s/changes.txt') INTO TABLE stock DELETE ON units < 0)"
                .formatted(directory));
        waitForLoad("changes");
        assertThat(query("SELECT id, units FROM stock WHERE id IN (1, 2)")).containsExactly("2|0");
    }

    @Test
    void keepsTheOrderOfTheWritesOfATransaction() throws SQLException {
        database = cluster.createDatabase(STOCK);
        try (Connection connection = JdbcDriver.MYSQL.connect(cluster, database);
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.execute("INSERT INTO stock VALUES (9, 'a', 0), (2, 'a', 1), (1, 'a', 1)");
            statement.execute("INSERT INTO stock (id, __op) VALUES (2, 1)");
            statement.execute("INSERT INTO stock VALUES (1, 'b', 2)");
            connection.commit();
            assertThatThrownBy(() -> statement.execute("DELETE FROM stock WHERE id = 1"))
                    .hasMessageContaining("autocommit");
        }
        sendStep("POST", "begin", "");
        sendStep("PUT", "load", "8\ta\t0\n9\ta\t1\n");
        sendStep("PUT", "load", "9\tb\t2\n");
        sendStep("POST", "commit", "");
        assertThat(query("SELECT * FROM stock ORDER BY id")).containsExactly("1|b|2", "8|a|0", "9|b|2");
    }

    @Test
    void changesColumnsWithoutRewritingRows() {
        database = cluster.createDatabase(
                "CREATE TABLE stock (id INT, changed SMALLINT, price DECIMAL(4,2) NOT NULL, seen DATETIME(0)) PRIMARY KEY (id) PROPERTIES ('function_column.sequence_col' = 'changed')",
                "INSERT INTO stock VALUES (1, 1, 1.5, '2027-01-08 10:00:00'), (2, 1, 2.5, NULL)");
        assertThat(query("SELECT SUM(price), MAX(id) FROM stock")).containsExactly("4.00|2");
        execute(
                "ALTER TABLE stock MODIFY COLUMN id BIGINT, MODIFY COLUMN changed BIGINT, MODIFY COLUMN price DECIMAL(18,2) NULL, MODIFY COLUMN seen DATETIME(3)");
        execute("ALTER TABLE stock RENAME COLUMN changed revision, RENAME COLUMN id TO sku");
        push("", "2,5000000000,, 6000000000,1,1234567.89,2027-01-08T10:00:00.125")
                .requireSuccess("The push");
        assertThat(query("SELECT sku, revision, price, MICROSECOND(seen) FROM stock ORDER BY sku"))
                .containsExactly("1|1|1.50|0", "2|5000000000|null|null", "6000000000|1|1234567.89|125000");
        assertThat(query("SELECT revision FROM stock WHERE sku = 1")).containsExactly("1");
        execute("ALTER TABLE stock ADD COLUMN tax INT DEFAULT 7 COMMENT 'percent'");
        execute(
                "ALTER TABLE stock MODIFY COLUMN price DECIMAL(30,4), MODIFY COLUMN tax DECIMAL(11,1), RENAME COLUMN tax TO rate");
        execute("INSERT INTO stock (sku, revision, price) VALUES (3, 1, -0.0001)");
        for (String statement : List.of("SELECT 1", "ADMIN PURGE TABLE stock")) {
            execute(statement);
            assertThat(query("SELECT sku, price, rate FROM stock WHERE price <= 1.5 ORDER BY price"))
                    .containsExactly("3|-0.0001|7.0", "1|1.5000|7.0");
        }
        assertThat(query("SHOW CREATE TABLE stock").getFirst())
                .contains("`rate` decimal(11,1) DEFAULT '7.0' COMMENT 'percent'");
        assertRefused("ALTER TABLE stock MODIFY COLUMN price DECIMAL(30,5)", "holds all values");
        assertRefused(
                "ALTER TABLE stock MODIFY COLUMN sku DECIMAL(20,0)",
                "Cannot convert the stored values of column 'sku'");
        assertRefused("ALTER TABLE stock MODIFY COLUMN sku INT", "from BIGINT to INT");
        assertRefused("ALTER TABLE stock MODIFY COLUMN price DECIMAL(30,4) NOT NULL", "NOT NULL");
        assertRefused("ALTER TABLE stock RENAME COLUMN sku TO price", "already exists");
    }

    @Test
    void deletesByConditionOnce() {
        database = cluster.createDatabase(
                "CREATE TABLE stock (name STRING, day DATE, changed INT, units INT) UNIQUE KEY (name, day) PARTITION BY date_trunc('month', day) DISTRIBUTED BY HASH (name) BUCKETS 3 PROPERTIES ('function_column.sequence_col' = 'changed')",
                "INSERT INTO stock VALUES ('a', '2027-01-08', 5, 0), ('a', '2027-02-08', 5, 1), (NULL, NULL, NULL, 0), ('b', '2027-01-09', 1, 0)",
                "INSERT INTO stock VALUES ('b', '2027-01-09', 2, 2), ('c', '2027-02-01', 7, 0)");
        String delete = "DELETE FROM stock WITH LABEL empty WHERE units IN (SELECT MIN(units) FROM stock)";
        assertThat(cluster.sendRequest(0, RawRequest.ofSql(database, delete))
                        .parseJson()
                        .path("affectedRows")
                        .asInt())
                .isEqualTo(3);
        assertThat(cluster.getClient().executeStatement(database, delete).message())
                .contains("Label Already Exists");
        assertRefused("DELETE FROM stock WITH LABEL empty WHERE units = 1", "LABEL_CONFLICT");
        assertThat(query("SELECT name, units FROM stock ORDER BY 1")).containsExactly("a|1", "b|2");

        execute("INSERT INTO stock VALUES ('a', '2027-01-08', 4, 8), ('c', '2027-02-01', 7, 9)");
        assertThat(query("SELECT name, units FROM stock ORDER BY 1")).containsExactly("a|1", "b|2", "c|9");
        execute("REVERT LOAD WHERE LABEL = 'empty'");
        assertThat(query("SELECT name, units FROM stock ORDER BY 1, 2"))
                .containsExactly("null|0", "a|0", "a|1", "b|2", "c|9");
        execute("DELETE FROM stock WHERE FALSE");
    }

    /// In either serial order, the rows of the concurrent statement remain.
    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO stock", "INSERT OVERWRITE TABLE stock"})
    void deleteKeepsTheRowsOfAConcurrentLoad(String insert) {
        database = cluster.createDatabase(STOCK);
        for (int round = 0; round < 25; round++) {
            execute("INSERT INTO stock VALUES (1, 'old', 0), (2, 'old', 0), (3, 'old', 0)");
            try (var statements = new TaskGroup()) {
                statements.startTask(
                        () -> cluster.getClient().executeQuery(database, "DELETE FROM stock WHERE name = 'old'"));
                Waits.sleepFor(Duration.ofMillis(round));
                Waits.waitUntil(
                        "the load has committed",
                        TestCluster.TIMEOUT,
                        () -> cluster.sendRequest(
                                        0,
                                        RawRequest.ofSql(
                                                database,
                                                insert + " VALUES (1, 'new', 0), (2, 'new', 0), (3, 'new', 0)"))
                                .hasSucceeded());
            }
            assertThat(query("SELECT name FROM stock")).containsExactly("new", "new", "new");
        }
    }

    @Test
    void keepsDeletionsThroughAPurgeAndARestore() throws IOException {
        database = cluster.createDatabase(
                "CREATE TABLE stock (id INT, name STRING NOT NULL) PRIMARY KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1",
                "INSERT INTO stock VALUES (1, 'erasable-first'), (2, 'erasable-second'), (3, 'kept')",
                "DELETE FROM stock WHERE name LIKE '%first'");
        push("merge_type=DELETE", "2,erasable-third").requireSuccess("The push");
        execute("CREATE REPOSITORY %1$s WITH LOCAL ON LOCATION 'file://%2$s/%1$s'"
                .formatted(database, cluster.getLocalCluster().getImportDirectory()));
        assertThat(cluster.runBackupJob(database, "BACKUP SNAPSHOT %1$s.first TO %1$s ON (stock)".formatted(database)))
                .containsEntry("State", "FINISHED");
        execute("ADMIN PURGE TABLE stock");
        assertThat(query("SELECT * FROM stock")).containsExactly("3|kept");

        String repository = database;
        database = cluster.createDatabase();
        assertThat(cluster.runBackupJob(database, "RESTORE SNAPSHOT %s.first FROM %s".formatted(database, repository)))
                .containsEntry("State", "FINISHED");
        execute("INSERT INTO stock VALUES (1, 'again')");
        assertThat(query("SELECT * FROM stock ORDER BY id")).containsExactly("1|again", "3|kept");
    }

    @Test
    void appliesTheChangesOfAParquetFileInOrder() throws IOException, SQLException {
        database = cluster.createDatabase(STOCK);
        Path file = cluster.getLocalCluster().getImportDirectory().resolve(database + ".parquet");
        var settings = new Properties();
        settings.setProperty("autoinstall_known_extensions", "false");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:", settings);
                Statement statement = duckDb.createStatement()) {
            statement.execute("""
                    COPY (SELECT range %% 101 AS id, 'a' AS name, IF(id = 100, NULL, range) AS units, (id = 100)::INT AS __op FROM range(202000))
                    TO '%s' (ROW_GROUP_SIZE 20000)""".formatted(file));
        }
        RawRequest push = RawRequest.ofPush(database, "stock", "parquet", ByteBuffer.wrap(Files.readAllBytes(file)))
                .withHeader("format", "parquet");
        assertThat(cluster.sendRequest(0, push).body()).contains("list it in columns");
        cluster.sendRequest(0, push.withHeader("columns", "id,name,units,__op")).requireSuccess("The push");
        assertThat(query("SELECT COUNT(*), MIN(units) FROM stock")).containsExactly("100|201899");
        execute("TRUNCATE TABLE stock");
        execute(
                "LOAD LABEL files (DATA INFILE ('file://%s') INTO TABLE stock (id, name, units, __op)) PROPERTIES ('split_size' = '200000')"
                        .formatted(file));
        waitForLoad("files");
        assertThat(query("SELECT COUNT(*), MIN(units) FROM stock")).containsExactly("100|201899");
    }

    @Test
    void createsAKeyTableFromAQuery() {
        database = cluster.createDatabase("CREATE TABLE stock PRIMARY KEY (id) AS SELECT 1 AS id, 5 AS units");
        execute("INSERT INTO stock SELECT id, units + 1 FROM stock");
        assertThat(query("SELECT * FROM stock")).containsExactly("1|6");
        execute("INSERT OVERWRITE TABLE stock VALUES (2, 1), (2, 2)");
        assertThat(query("SELECT * FROM stock")).containsExactly("2|2");
    }

    private static String formatRows(int start, int end) {
        return IntStream.range(start, end)
                .mapToObj(row -> row % 100 + ",a," + row + "\n")
                .collect(Collectors.joining());
    }

    private void assertLastRowsWin(int rowCount) {
        assertThat(query("SELECT COUNT(*), MIN(units), MAX(units) FROM stock"))
                .containsExactly("100|%d|%d".formatted(rowCount - 100, rowCount - 1));
    }

    private void waitForLoad(String label) {
        Waits.waitUntil(
                "the load has finished",
                TestCluster.TIMEOUT,
                () -> query("SHOW LOAD WHERE Label = '%s'".formatted(label))
                        .getFirst()
                        .contains("FINISHED"));
    }

    private void sendStep(String method, String step, String body) {
        var request = new RawRequest(
                method,
                "/api/transaction/" + step,
                Map.of("db", database, "table", "stock", "label", "steps"),
                UTF_8.encode(body));
        assertThat(cluster.sendRequest(0, request).parseJson().path("Status").asText())
                .isEqualTo("OK");
    }

    /// @param options `name=value` items between semicolons
    /// @param lines separated by spaces
    private RawResponse push(String options, String lines) {
        RawRequest request =
                RawRequest.ofPush(database, "stock", "push-" + labelCount++, UTF_8.encode(lines.replace(' ', '\n')));
        for (String option : Splitter.on(';').omitEmptyStrings().split(options)) {
            List<String> parts = Splitter.on('=').limit(2).splitToList(option);
            request = request.withHeader(parts.getFirst(), parts.getLast());
        }
        return cluster.sendRequest(0, request);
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

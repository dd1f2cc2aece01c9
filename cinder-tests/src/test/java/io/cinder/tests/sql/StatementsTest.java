package io.cinder.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.client.Push;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(SharedCluster.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StatementsTest {
    private final TestCluster cluster;
    private final String database;

    StatementsTest(TestCluster cluster) {
        this.cluster = cluster;
        database = cluster.createDatabase("""
                CREATE TABLE sales (sold_on DATE, amount DECIMAL(5,2) NOT NULL DEFAULT "1.5" COMMENT "it's net")
                PARTITION BY date_trunc('month', sold_on) DISTRIBUTED BY HASH (amount) BUCKETS 2""");
    }

    @Test
    void removesOnlyTheNamedPartitions() {
        cluster.getClient()
                .pushBatch(Push.ofText(database, "sales", "a", "2027-01-08,1\n2027-02-01,2\n2027-03-31,4\n\\N,8\n"));
        assertThat(queryRows("SHOW PARTITIONS FROM sales"))
                .map(row -> row.substring(0, row.indexOf('|')))
                .containsExactly("pdefault", "p202701", "p202702", "p202703");
        assertThat(queryRows("SHOW TABLETS FROM sales WHERE PartitionName = 'p202701'"))
                .hasSize(2);
        executeStatement("ALTER TABLE sales DROP PARTITION p202701");
        executeStatement("TRUNCATE TABLE sales PARTITION (p202703)");
        assertThat(queryRows("SELECT SUM(amount) FROM sales")).containsExactly("10.00");
        executeStatement("TRUNCATE TABLE sales");
        assertThat(queryRows("SELECT COUNT(*) FROM sales")).containsExactly("0");
    }

    @Test
    void showCreateTableReproducesTheTable() {
        String original = queryRows("SHOW CREATE TABLE sales").getFirst();
        String copy = cluster.createDatabase(original.substring("sales|".length()));
        assertThat(cluster.queryRows(copy, "SHOW CREATE TABLE sales")).containsExactly(original);
        assertThat(cluster.queryRows(copy, "DESCRIBE sales"))
                .containsExactly("sold_on|date|YES|DUP|null|", "amount|decimal(5,2)|NO|DUP|1.50|");
    }

    @Test
    void acceptsStorageHintsAndIndexesWithWarning() {
        RawResponse response = cluster.sendRequest(0, RawRequest.ofSql(database, """
        CREATE TABLE hinted (id BIGINT, ratio FLOAT(53), INDEX by_id (id) USING INVERTED COMMENT 'lookup')
        DISTRIBUTED BY RANDOM BUCKETS 4 PROPERTIES ("storage_format" = "V2")"""));
        cluster.getClient().pushBatch(Push.ofText(database, "hinted", "hinted", "1,0.1234567890123\n"));

        assertThat(response.body()).contains("no effect: INDEX by_id, storage_format");
        assertThat(queryRows("SHOW CREATE TABLE hinted").getFirst()).contains("`ratio` double", "BY RANDOM BUCKETS 4");
        assertThat(queryRows("SELECT * FROM hinted WHERE id = 1")).containsExactly("1|0.1234567890123");
    }

    @Test
    void refusesOrReportsWhatItIgnores() {
        Map.of(
                        "SELECT /*+ SET_VAR(time_zone='Asia/Shanghai') */ NOW()",
                        "A hint cannot set time_zone",
                        "SELECT /*+ SET_VAR(exec_mem_limit=1) */ 1",
                        "Hints are ignored",
                        "SET sql_mode = 'STRICT_TRANS_TABLES,EMPTY_STRING_IS_NULL'",
                        "mode EMPTY_STRING_IS_NULL would have no effect",
                        "CREATE TABLE keyed (id INT) AGGREGATE KEY (id)",
                        "never adds up rows",
                        "CREATE TABLE synced (id INT) PROPERTIES ('is_being_synced' = 'true')",
                        "[is_being_synced] are not supported",
                        "/*!40000 ALTER TABLE sales DISABLE KEYS */",
                        "comments of this statement are ignored")
                .forEach((sql, expectedText) -> assertThat(cluster.sendRequest(0, RawRequest.ofSql(database, sql))
                                .body())
                        .contains(expectedText));
    }

    @Test
    void ordersJoinByRowCountsOfCoordinator() {
        for (String table : List.of("stores", "events")) {
            executeStatement(
                    "CREATE TABLE %s (id INT, name STRING) DISTRIBUTED BY HASH (id) BUCKETS 2".formatted(table));
        }
        cluster.getClient().pushBatch(Push.ofText(database, "stores", "stores", "1,north\n"));
        cluster.getClient().pushBatch(Push.ofText(database, "events", "events", "1,a\n1,b\n2,c\n"));
        String sql =
                "SELECT s.id, MAX_BY(e.name, e.id) FROM stores s JOIN events e ON s.id = e.id GROUP BY ROLLUP (s.id)";

        assertThat(queryRows(sql)).containsExactlyInAnyOrder("1|b", "null|b");
        assertThat(queryRows("EXPLAIN " + sql))
                .filteredOn(line -> line.contains("Gather"))
                .first()
                .asString()
                .contains(".events");
        assertThat(queryRows("SELECT MAX_BY(REGEXP_REPLACE(name, 'c', 'd'), id) FROM events"))
                .containsExactly("d");
    }

    @Test
    void listsRowsAndBytesOfTablesPartitionsAndTablets() {
        String sized = cluster.createDatabase(
                "CREATE TABLE visits (day DATE) PARTITION BY date_trunc('day', day) DISTRIBUTED BY HASH (day) BUCKETS 1");
        cluster.getClient().pushBatch(Push.ofText(sized, "visits", "a", "2027-01-01\n2027-01-02\n2027-01-02\n"));
        String sizeQuery = "SELECT %s FROM information_schema.tables WHERE table_schema = DATABASE()";
        assertThat(cluster.queryRows(sized, sizeQuery.formatted("table_rows"))).containsExactly("3");

        cluster.getClient().executeStatement(sized, "ALTER TABLE visits DROP PARTITION p20270101");
        LongSupplier readSizeBytes = () -> Long.parseLong(
                cluster.queryRows(sized, sizeQuery.formatted("data_length")).getFirst());
        Waits.waitUntil("a heartbeat reports the size", TestCluster.TIMEOUT, () -> readSizeBytes.getAsLong() > 0);

        // A merge can change the size between two statements.
        String[] data = cluster.queryRows(sized, "SHOW DATA").getFirst().split("\\|", -1);
        assertThat(data)
                .containsExactly("visits", String.valueOf(3 * Long.parseLong(data[4])), "3", "2", data[4], sized)
                .doesNotContain("0");
        assertThat(queryRows("SHOW DATA FROM " + sized + ".visits"))
                .singleElement()
                .asString()
                .startsWith("visits|");
        assertThat(cluster.queryRows(sized, "SHOW TABLE STATUS").getFirst()).containsPattern("^visits.OLAP.2.[1-9]");
        assertThat(cluster.queryRows(sized, "SHOW PARTITIONS FROM visits WHERE RowCount = 2 AND DataSize != 0"))
                .hasSize(1);
        assertThat(cluster.queryRows(sized, "SHOW TABLETS FROM visits WHERE DataSize != 0"))
                .hasSize(1);
    }

    @Test
    void listsEngineCharacterSetAndCollation() {
        assertThat(queryRows("SHOW ENGINES")).singleElement().asString().startsWith("OLAP|DEFAULT|");
        assertThat(queryRows("SHOW CHARSET")).containsExactly("utf8mb4|UTF-8 Unicode|utf8mb4_bin|4");
        assertThat(queryRows("SHOW COLLATION WHERE Charset = 'utf8mb4'"))
                .containsExactly("utf8mb4_bin|utf8mb4|46|Yes|Yes|1");
    }

    @Test
    void everyNodeSeesDdlAsSoonAsItReturns() {
        for (String ddl : List.of("CREATE TABLE transient LIKE sales", "DROP TABLE transient")) {
            executeStatement(ddl);
            for (int nodeIndex = 0; nodeIndex < cluster.getNodes().size(); nodeIndex++) {
                RawResponse response =
                        cluster.sendRequest(nodeIndex, RawRequest.ofSql(database, "SHOW TABLES LIKE 'transient'"));
                assertThat(response.parseJson().get("rows")).hasSize(ddl.startsWith("CREATE") ? 1 : 0);
            }
        }
    }

    @Test
    void listsNodesAndVariables() {
        assertThat(queryRows("SHOW BACKENDS")).hasSameSizeAs(cluster.getNodes());
        assertThat(queryRows("SHOW VARIABLES LIKE 'query\\_%'")).containsExactly("query_timeout|300");
        assertThat(queryRows("SELECT @@session.use_fix_replica, DATABASE()")).containsExactly("-1|" + database);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DELETE FROM sales                                        | 400 | DELETE is not supported
            BACKUP SNAPSHOT a.b TO c                                 | 400 | Unknown repository
            SELEC 1                                                  | 400 | expected a statement
            DROP TABLE sales, other                                  | 400 | expected the end of the statement
            TRUNCATE TABLE sales PARTITION (p2027)                   | 404 | Unknown partition
            CREATE TABLE sales (a INT)                               | 409 | already exists
            CREATE TABLE t (a TINYINT DEFAULT '300')                 | 400 | Invalid DEFAULT
            CREATE TABLE t (a INT) PROPERTIES ('storage_policy'='g')  | 400 | storage_policy
            CREATE TABLE t (a INT) PROPERTIES ('time_zone'='Mars')   | 400 | time_zone
            CREATE DATABASE information_schema                       | 403 | read-only
            SET sql_mode = 'ANSI_QUOTES'                             | 400 | Cannot set sql_mode
            SET sql_mode = 'PIPES_AS_CONCAT'                         | 400 | Cannot set sql_mode
            SET missing = 1                                          | 400 | Unknown system variable
            USE missing                                              | 404 | Unknown database
            """)
    void refusesStatementWithItsCause(String sql, int expectedStatus, String expectedMessage) {
        RawResponse response = cluster.sendRequest(0, RawRequest.ofSql(database, sql));
        assertThat(response.parseJson().at("/error/message").asText()).contains(expectedMessage);
        assertThat(response.status()).isEqualTo(expectedStatus);
    }

    private void executeStatement(String sql) {
        cluster.getClient().executeStatement(database, sql);
    }

    private List<String> queryRows(String sql) {
        return cluster.queryRows(database, sql);
    }
}

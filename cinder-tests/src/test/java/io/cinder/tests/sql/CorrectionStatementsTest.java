package io.cinder.tests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawHttpClient;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(SharedCluster.class)
class CorrectionStatementsTest {
    private final TestCluster cluster;
    private final String database;

    CorrectionStatementsTest(TestCluster cluster) {
        this.cluster = cluster;
        database = cluster.createDatabase(
                "CREATE TABLE sales (id BIGINT NOT NULL, email VARCHAR(64)) DISTRIBUTED BY HASH(id) BUCKETS 1");
    }

    @Test
    void revertsLabelAndKeepsItTaken() {
        pushRows("good", "1,a");
        pushRows("bad", "2,b\n3,c");

        assertThat(executeSql("REVERT LOAD FROM " + database + " WHERE LABEL = \"bad\""))
                .contains("\"affectedRows\":2");
        assertThat(pushRows("bad", "2,b\n3,c").path("DataRemoved").asBoolean()).isTrue();
        assertThat(pushRows("good", "1,a").path("DataRemoved").asBoolean()).isFalse();
        assertThat(readIds("sales")).containsExactly("1");
    }

    @Test
    void revertsPatternWithinTimeRangeAmongManyLoads() {
        IntStream.range(0, 100)
                .parallel()
                .forEach(index -> pushRows("store-%d-batch-%d".formatted(index % 10, index), index + ",a"));

        assertThat(cluster.queryRows(database, "REVERT LOAD WHERE LABEL LIKE 'store-%' AND COMMIT_TIME < '2001-01-01'"))
                .isEmpty();
        assertThat(cluster.queryRows(
                        database,
                        "REVERT LOAD WHERE LABEL LIKE 'store-_-batch-%7' AND COMMIT_TIME >= '2001-01-01 00:00:00'"))
                .hasSize(10)
                .allMatch(row -> row.startsWith("store-7-"));
        assertThat(executeSql("DELETE FROM sales WHERE id < 20")).contains("\"affectedRows\":18");
        assertThat(cluster.queryRows(database, "SELECT COUNT(*), SUM(id) FROM sales"))
                .containsExactly("72|4264");
    }

    @Test
    void refusesPatternThatMatchesLoadOfRecycledTable() {
        pushRows("bad-1", "1,a");
        executeSql("CREATE TABLE other LIKE sales");
        executeSql("ALTER TABLE sales SWAP WITH other");
        List.of(2, 3, 4).forEach(id -> pushRows("bad-" + id, id + ",a"));
        executeSql("DROP TABLE other");
        String revert = "REVERT LOAD WHERE LABEL LIKE ";

        assertThat(executeSql(revert + "'bad-%'")).contains("INVALID_ARGUMENT", "'other'", "recycle bin");
        assertThat(readIds("sales")).containsExactly("2", "3", "4");
        assertThat(readColumn(revert + "'%-2'", 0)).containsExactly("bad-2");
        assertThat(readColumn(revert + "'bad-%' AND COMMIT_TIME < '2001-01-01'", 0))
                .isEmpty();
        assertThat(readColumn(revert + "'bad-%' AND TABLE_NAME = 'sales'", 0)).hasSize(3);

        executeSql("RECOVER TABLE other");
        assertThat(readColumn(revert + "'bad-%'", 0)).hasSize(4);
        assertThat(readIds("other")).isEmpty();
        executeSql("DROP TABLE other FORCE");
        assertThat(readColumn(revert + "'bad-%'", 0)).hasSize(3);
    }

    @Test
    void deletesOnlyEarlierRowsAlsoWhenRetried() {
        pushRows("first", "1,a\n2,b\n3,\\N");
        String delete = "DELETE FROM sales WITH LABEL erase WHERE UPPER(email) <> 'B' AND NOW() > '2001-01-01'";
        assertThat(executeSql(delete)).contains("\"affectedRows\":1");
        pushRows("second", "4,a");

        assertThat(executeSql(delete)).contains("Label Already Exists");
        assertThat(executeSql("DELETE FROM sales WITH LABEL erase WHERE id = 2"))
                .contains("LABEL_CONFLICT");
        assertThat(executeSql("REVERT LOAD WHERE LABEL = 'erase'")).contains("belongs to a DELETE");
        assertThat(executeSql("ALTER TABLE sales DROP COLUMN email")).contains("Cannot drop column 'email'");
        assertThat(pushRows("erase", "5,a").path("ErrorCode").asText()).isEqualTo("LABEL_CONFLICT");
        assertThat(readIds("sales")).containsExactly("2", "3", "4");
        assertThat(executeSql("DELETE FROM sales WHERE TRUE")).contains("\"affectedRows\":3");
        assertThat(readIds("sales")).isEmpty();
    }

    @Test
    void deletesByQualifiedColumnsAndExecutableComment() {
        pushRows("first", "1,a\n2,a\n3,Y\n4,yes");

        assertThat(executeSql("DELETE FROM sales WHERE sales.email = 'a' /*!50000 AND %s.sales.id = 1 */"
                        .formatted(database)))
                .contains("\"affectedRows\":1");
        executeSql("DELETE FROM sales WHERE email REGEXP CONCAT('^(Y|[Yy]es|', id, ')$')");

        assertThat(readIds("sales")).containsExactly("2");
    }

    @Test
    void deletesByAddedColumnInSelectiveAndFullScans() {
        pushRows(
                "large",
                IntStream.range(0, 100_000)
                        .mapToObj(id -> id + ",user" + id % 10)
                        .collect(Collectors.joining("\n")));
        executeSql("ALTER TABLE sales ADD COLUMN region INT DEFAULT 5");
        executeSql("DELETE FROM sales WHERE region = 5 AND email IN ('user1', 'user2')");

        assertThat(readIds("sales WHERE id BETWEEN 70000 AND 70003")).containsExactly("70000", "70003");
        assertThat(cluster.queryRows(database, "SELECT COUNT(*) FROM sales")).containsExactly("80000");
    }

    @Test
    void comparesAndRestoresEarlierSnapshots() {
        pushRows("first", "1,a\n2,b");
        long version = cluster.sendRequest(0, RawRequest.ofSql(database, "SELECT * FROM sales"))
                .parseJson()
                .path("snapshot")
                .asLong();
        OffsetDateTime time = OffsetDateTime.now(ZoneOffset.ofHours(2));
        executeSql("DELETE FROM sales WHERE id = 1");
        pushRows("second", "3,c");
        String earlier = "sales FOR VERSION AS OF " + version;

        assertThat(readIds(earlier + " WHERE sales.id > 0")).containsExactly("1", "2");
        assertThat(readIds(database + ".sales FOR TIME AS OF '" + time + "' AS s"))
                .containsExactly("1", "2");
        assertThat(readIds(earlier + " old JOIN sales USING (id)")).containsExactly("2");
        assertThat(executeSql("INSERT INTO sales SELECT * FROM " + earlier + " EXCEPT SELECT * FROM sales"))
                .contains("\"affectedRows\":1");
        assertThat(readIds("sales")).containsExactly("1", "2", "3");
    }

    @Test
    void erasesRemovedAndRejectedRowsFromAllFiles() throws IOException {
        String secret = UUID.randomUUID().toString();
        pushRows("truncated", "1," + secret);
        executeSql("TRUNCATE TABLE sales");
        pushRows("deleted", "2," + secret + "\n3,\\N");
        pushRows("reverted", "4," + secret);
        cluster.sendRequest(
                        0,
                        RawRequest.ofPush(database, "sales", "rejected", UTF_8.encode("5,a\n" + secret + ",b\n"))
                                .withHeader("max_filter_ratio", "0.5"))
                .requireSuccess("The push");
        OffsetDateTime time = OffsetDateTime.now(ZoneOffset.UTC);
        executeSql("ALTER TABLE sales ADD COLUMN region INT");
        executeSql("DELETE FROM sales WHERE region IS NULL AND email = '" + secret + "'");
        executeSql("REVERT LOAD WHERE LABEL = 'reverted'");
        assertThat(cluster.sendRequest(0, RawRequest.ofGet("/api/" + database + "/rejected_rows?label=rejected"))
                        .body())
                .contains(secret);
        assertThat(cluster.findFilesContaining(secret)).contains("data", "rejected-rows", "coordinator");

        executeSql("CREATE REPOSITORY purged WITH LOCAL ON LOCATION 'file://%s/purged'"
                .formatted(cluster.getLocalCluster().getImportDirectory()));
        cluster.runBackupJob(database, "BACKUP SNAPSHOT monday TO purged");

        assertThat(executeSql("ADMIN PURGE TABLE sales")).contains("affectedRows", "/purged=[monday]");

        assertThat(cluster.findFilesContaining(secret)).isEmpty();
        assertThat(readIds("sales")).containsExactly("3", "5");
        assertThat(executeSql("SELECT * FROM sales FOR TIME AS OF '" + time + "'"))
                .contains("purged");
        assertThat(executeSql("ALTER TABLE sales DROP COLUMN region")).contains("affectedRows");
    }

    @Test
    void erasesDroppedColumnsAndErrorsOfLoadsFromAllFiles() throws IOException {
        String secret = UUID.randomUUID().toString();
        executeSql("ALTER TABLE sales ADD COLUMN card STRING");
        pushRows("stored", "1,a," + secret);
        executeSql("ALTER TABLE sales DROP COLUMN card");
        executeSql("ALTER TABLE sales SET ('column_order' = 'confirmed')");
        cluster.sendRequest(0, RawRequest.ofPush(database, "sales", "aborted", UTF_8.encode(secret + ",b\n")));
        Path file = Files.writeString(
                cluster.getLocalCluster().getImportDirectory().resolve(database + ".csv"), secret + "\tb\n");
        executeSql("LOAD LABEL cancelled (DATA INFILE ('file://%s') INTO TABLE sales)".formatted(file));
        String history =
                "SELECT error_msg FROM information_schema.loads WHERE state = 'ABORTED' AND db_name = DATABASE()";
        Waits.waitUntil(
                "both loads are aborted",
                TestCluster.TIMEOUT,
                () -> cluster.queryRows(database, history).size() == 2);
        assertThat(cluster.queryRows(database, history))
                .allSatisfy(reason -> assertThat(reason).contains(secret));
        Files.delete(file);

        executeSql("ADMIN PURGE TABLE sales");

        assertThat(cluster.findFilesContaining(secret)).isEmpty();
        assertThat(cluster.queryRows(database, history)).containsOnly("Erased by ADMIN PURGE TABLE");
        assertThat(executeSql("SHOW LOAD")).contains("CANCELLED").doesNotContain(secret);
        assertThat(cluster.queryRows(database, "SELECT * FROM sales")).containsExactly("1|a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            0x41             | 3
            0x30             | 3
            0x00             | 0
            id > 0 AND 0x41  | 2
            id = 2 OR 0x00   | 1
            NOT 0x00         | 3
            id               | 2
            id / 4           | 2
            id * 1e-9        | 2
            email            | 1
            NULL             | 0
            IF(id, email, 1) | 2
            """)
    void deletesTheRowsThatItCountsForEachTypeOfCondition(String condition, int expectedCount) {
        pushRows("first", "0,0\n1,1\n2,\\N");

        assertThat(executeSql("DELETE FROM sales WHERE " + condition)).contains("\"affectedRows\":" + expectedCount);

        assertThat(readIds("sales")).hasSize(3 - expectedCount);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "email IN (SELECT email FROM requests)",
                "email NOT IN (SELECT email FROM requests)",
                "email NOT IN (SELECT email FROM requests WHERE email IS NOT NULL)",
                "email IN (SELECT email FROM requests WHERE id < 0) OR id = 2",
                "email NOT IN (SELECT email FROM requests WHERE id < 0) AND id > 1",
                "NOT email IN (SELECT email FROM requests WHERE id < 0) AND id <> 2",
                "(email IN (SELECT email FROM requests)) IS NULL",
                "id IN (WITH r AS (SELECT id FROM requests) SELECT id - 1 FROM r WHERE id IN (SELECT 2)) OR id IN (SELECT 4.0)"
            })
    void deletesTheRowsThatTheSameSubqueryConditionSelects(String condition) {
        pushRows("first", "1,a\n2,b\n3,\\N\n4,it's");
        executeSql("CREATE TABLE requests LIKE sales");
        executeSql("INSERT INTO requests VALUES (1, 'a'), (2, NULL), (3, 'it''s'), (4, 'a')");
        List<String> expectedIds = cluster.queryRows(
                database, "SELECT id FROM sales WHERE (%s) IS NOT TRUE ORDER BY id".formatted(condition));

        assertThat(executeSql("DELETE FROM sales WHERE " + condition))
                .contains("\"affectedRows\":" + (4 - expectedIds.size()));
        executeSql("TRUNCATE TABLE requests");

        assertThat(readIds("sales")).isEqualTo(expectedIds);
    }

    @Test
    void deletesTenThousandCustomersAtOnceBesideHundredsOfOtherDeletes() {
        List<String> customers = IntStream.range(0, 40_000)
                .mapToObj(id -> UUID.nameUUIDFromBytes(String.valueOf(id).getBytes(UTF_8))
                        .toString())
                .toList();
        pushRows(
                "all",
                IntStream.range(0, customers.size())
                        .mapToObj(id -> id + "," + customers.get(id))
                        .collect(Collectors.joining("\n")));
        executeSql("CREATE TABLE requests LIKE sales");
        executeSql("INSERT INTO requests SELECT * FROM sales WHERE id BETWEEN 10000 AND 29999");

        assertThat(executeSql("DELETE FROM sales WHERE email IN ('%s')"
                        .formatted(String.join("', '", customers.subList(0, 10_000)))))
                .contains("\"affectedRows\":10000");
        assertThat(executeSql("DELETE FROM sales WHERE email IN (SELECT email FROM requests)"))
                .contains("\"affectedRows\":20000");
        for (int id = 30_000; id < 30_300; id++) {
            assertThat(executeSql("DELETE FROM sales WHERE id = " + id)).contains("\"affectedRows\":1");
        }
        pushRows("again", "1," + customers.get(1));

        String query = "SELECT COUNT(*), MIN(id), MAX(id) FROM sales";
        assertThat(cluster.queryRows(database, query)).containsExactly("9701|1|39999");
        assertThat(executeSql("ADMIN PURGE TABLE sales")).doesNotContain("error");
        assertThat(cluster.queryRows(database, query)).containsExactly("9701|1|39999");
    }

    @Test
    void refusesInvalidStatementsAndRemovesNothing() {
        pushRows("first", "5,a");
        Map.of(
                        "DELETE FROM sales WHERE id * 9223372036854775807 > 0", "NUMERIC_OVERFLOW",
                        "DELETE FROM sales WHERE unknown = 1", "'unknown' not found",
                        "DELETE FROM sales WHERE id = (SELECT MAX(id) FROM sales)", "subquery",
                        "DELETE FROM sales WHERE id IN (SELECT id, email FROM sales)", "columnCount=2",
                        "DELETE FROM sales WHERE id = 5 LIMIT 1", "LIMIT is not supported",
                        "REVERT LOAD WHERE LABEL = 'absent'", "is not committed",
                        "SELECT * FROM sales FOR TIME AS OF '2001-01-01 00:00:00'", "precedes the retained history",
                        "SELECT * FROM sales FOR TIME AS OF '2999-01-01'", "in the future",
                        "SELECT * FROM sales FOR TIME AS OF 'noon'", "Invalid time")
                .forEach((sql, expectedText) -> assertThat(executeSql(sql)).contains(expectedText));
        assertThat(readIds("sales")).containsExactly("5");
    }

    @Test
    void requiresAdminToRemoveAndSelectToReadHistory() {
        pushRows("first", "1,a");
        String user = "gateway_" + database;
        executeSql("CREATE USER " + user + " IDENTIFIED BY 'secret'");
        executeSql("GRANT LOAD ON sales TO " + user);
        String authorization = "Basic " + Base64.getEncoder().encodeToString((user + ":secret").getBytes(UTF_8));
        try (var client = new RawHttpClient(cluster.getNodes().getFirst().getHttpUrl(), authorization)) {
            for (String sql : List.of(
                    "DELETE FROM sales WHERE id = 1",
                    "REVERT LOAD WHERE LABEL = 'first'",
                    "REVERT LOAD WHERE LABEL LIKE '%'",
                    "ADMIN PURGE TABLE sales",
                    "SELECT * FROM sales FOR VERSION AS OF 1")) {
                assertThat(client.sendRequest(RawRequest.ofSql(database, sql), TestCluster.TIMEOUT)
                                .body())
                        .contains("ACCESS_DENIED");
            }
        }
        assertThat(readIds("sales")).containsExactly("1");
    }

    @Test
    void revertsFromListedCommitTimeInSessionTimeZone() throws SQLException {
        pushRows("good", "1,a");
        pushRows("bad", "2,b");
        try (Connection connection = JdbcDriver.MYSQL.connect(cluster, database);
                Statement statement = connection.createStatement()) {
            statement.execute("SET time_zone = 'Europe/Berlin'");
            ResultSet listed = statement.executeQuery(
                    "SELECT CAST(COMMIT_TIME AS STRING) FROM information_schema.loads WHERE LABEL = 'bad' AND DB_NAME = '%s'"
                            .formatted(database));
            assertThat(listed.next()).isTrue();
            String revert = "REVERT LOAD WHERE LABEL LIKE '%' AND COMMIT_TIME >= '";

            statement.execute(revert + listed.getString(1) + "'");

            assertThat(readIds("sales")).containsExactly("1");
            assertThatThrownBy(() -> statement.execute(revert + "2020-10-25 02:30:00'"))
                    .hasMessageContaining("occurs twice");
        }
    }

    @Test
    void revertsLabelOfSeveralTablesOnlyInNamedTable() {
        pushRows("batch", "1,a");
        executeSql("DROP TABLE sales");
        executeSql("CREATE TABLE sales (id BIGINT NOT NULL, email VARCHAR(64))");
        pushRows("batch", "2,b");
        executeSql("RECOVER TABLE sales AS old_sales");

        assertThat(executeSql("REVERT LOAD WHERE LABEL = 'batch'")).contains("add AND TABLE_NAME");
        assertThat(executeSql("REVERT LOAD WHERE LABEL LIKE 'bat%'")).contains("add AND TABLE_NAME");
        executeSql("REVERT LOAD WHERE LABEL = 'batch' AND TABLE_NAME = 'sales'");

        assertThat(readIds("sales")).isEmpty();
        assertThat(readIds("old_sales")).containsExactly("1");
        assertThat(cluster.queryRows(database, "REVERT LOAD WHERE LABEL LIKE 'bat%' AND TABLE_NAME = 'old_sales'"))
                .hasSize(1);
    }

    @Test
    void recoversRowsThatWereInRecycleBinDuringDelete() {
        pushRows("first", "1,a\n2,b\n3,c");
        pushRows("reverted", "4,d");
        executeSql("DELETE FROM sales WHERE id = 1");
        executeSql("TRUNCATE TABLE sales");
        pushRows("second", "5,e");
        assertThat(executeSql("DELETE FROM sales WHERE id > 0")).contains("\"affectedRows\":1");
        executeSql("REVERT LOAD WHERE LABEL = 'reverted'");
        executeSql("TRUNCATE TABLE sales FORCE");

        cluster.queryRows(database, "RECOVER PARTITION pdefault FROM sales");

        assertThat(readIds("sales")).containsExactly("2", "3");
        executeSql("DELETE FROM sales WHERE id = 2");
        cluster.queryRows(database, "ADMIN PURGE TABLE sales");
        assertThat(readIds("sales")).containsExactly("3");
    }

    @Test
    void countsEachDeletedRowOnceDuringPushesAndOtherDeletes() {
        int pushCount = 100;
        CompletableFuture<Void> pushes = CompletableFuture.runAsync(() -> IntStream.range(0, pushCount)
                .forEach(id -> assertThat(pushRows("row-" + id, id + ",a")
                                .path("NumberLoadedRows")
                                .asInt())
                        .isOne()));
        LongSupplier deleteDuringPushes = () -> {
            long rowCount = 0;
            for (int index = 0; index < 100 && !pushes.isDone(); index++) {
                rowCount += cluster.sendRequest(0, RawRequest.ofSql(database, "DELETE FROM sales WHERE id >= 0"))
                        .requireSuccess("DELETE")
                        .parseJson()
                        .path("affectedRows")
                        .asLong();
            }
            return rowCount;
        };
        try (var executor = Executors.newSingleThreadExecutor()) {
            var otherCount = CompletableFuture.supplyAsync(deleteDuringPushes::getAsLong, executor);
            long deletedCount = deleteDuringPushes.getAsLong() + otherCount.join();
            pushes.join();

            assertThat(deletedCount + readIds("sales").size()).isEqualTo(pushCount);
        }
    }

    @Test
    void listingsOmitRemovedRows() {
        executeSql("CREATE TABLE daily (id INT, sold DATE) PARTITION BY date_trunc('day', sold)");
        executeSql(
                "INSERT INTO daily WITH LABEL first VALUES (1, '2027-01-01'), (2, '2027-01-01'), (3, '2027-01-02'), (4, NULL)");
        executeSql("INSERT INTO daily WITH LABEL second VALUES (1, '2027-01-02'), (5, '2027-01-02')");
        assertListedRowCounts(1, 2, 3);

        executeSql("DELETE FROM daily WHERE id IN (1, 4)");
        assertListedRowCounts(0, 1, 2);
        executeSql("INSERT INTO daily VALUES (1, '2027-01-01'), (1, '2027-01-03')");
        assertListedRowCounts(0, 2, 2, 1);
        // One of its rows is already deleted.
        executeSql("REVERT LOAD WHERE LABEL = 'second'");
        assertListedRowCounts(0, 2, 1, 1);

        executeSql("DELETE FROM daily WHERE id = 2");
        cluster.queryRows(database, "ADMIN PURGE TABLE daily");
        assertListedRowCounts(0, 1, 1, 1);
        executeSql("DROP TABLE daily");
        assertThat(cluster.queryRows(database, "SHOW CATALOG RECYCLE BIN WHERE DbName = '" + database + "'"))
                .singleElement()
                .asString()
                .endsWithIgnoringCase("|null");
    }

    private void assertListedRowCounts(int... partitionRowCounts) {
        String total = Integer.toString(IntStream.of(partitionRowCounts).sum());
        assertThat(cluster.queryRows(database, "SELECT COUNT(*) FROM daily")).containsExactly(total);
        assertThat(readColumn("SHOW DATA FROM daily", 3)).containsExactly(total);
        assertThat(readColumn("SHOW TABLE STATUS LIKE 'daily'", 2)).containsExactly(total);
        assertThat(readColumn(
                        "SELECT TABLE_ROWS FROM information_schema.TABLES WHERE TABLE_SCHEMA = '%s' AND TABLE_NAME = 'daily'"
                                .formatted(database),
                        0))
                .containsExactly(total);
        assertThat(readColumn("SHOW PARTITIONS FROM daily", 6).stream()
                        .mapToInt(Integer::parseInt)
                        .toArray())
                .containsExactly(partitionRowCounts);
    }

    private List<String> readColumn(String sql, int columnIndex) {
        return cluster.queryRows(database, sql).stream()
                .map(row -> Splitter.on('|').splitToList(row).get(columnIndex))
                .toList();
    }

    private JsonNode pushRows(String label, String csv) {
        return cluster.sendRequest(0, RawRequest.ofPush(database, "sales", label, UTF_8.encode(csv + "\n")))
                .parseJson();
    }

    private List<String> readIds(String source) {
        return cluster.queryRows(database, "SELECT id FROM " + source + " ORDER BY 1");
    }

    private String executeSql(String sql) {
        return cluster.sendRequest(0, RawRequest.ofSql(database, sql)).body();
    }
}

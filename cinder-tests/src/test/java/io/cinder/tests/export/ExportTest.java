package io.cinder.tests.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.tests.harness.S3Server;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tests.tiering.FaultyStore;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RemoteFileLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class ExportTest {
    static final String CREATE_SALES = """
            CREATE TABLE sales (id BIGINT, store INT, note STRING) DUPLICATE KEY (id)
            DISTRIBUTED BY HASH (id) BUCKETS 8 PROPERTIES ('shared_tablets' = 'false')""";

    private static final String TYPED_COLUMNS = """
            (id INT, flag BOOLEAN, tiny TINYINT, small SMALLINT, big BIGINT, single FLOAT, `double.x` DOUBLE, d9 DECIMAL(9,2),
             d18 DECIMAL(18,0), d38 DECIMAL(38,10), day DATE, time DATETIME, code CHAR(3), text STRING, document JSON,
             tags ARRAY<ARRAY<STRING>>, prices MAP<DATE, DECIMAL(20,2)>, `lines` ARRAY<STRUCT<sku STRING, parts MAP<STRING, DOUBLE>, extra JSON>>)
            DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2""";

    private static final String TYPED_ROWS = """
            {"id":1,"flag":true,"tiny":-128,"small":32767,"big":-9223372036854775808,"single":0.1,"double.x":-1e308,\
            "d9":-9999999.99,"d18":999999999999999999,"d38":-9999999999999999999999999999.9999999999,"day":"0001-01-01",\
            "time":"9999-12-31 23:59:59.999999","code":"é","text":"a,\\"b\\" 🛒","document":{"n":1.10,"m":null},\
            "tags":[["a",null],[],null],"prices":{"2027-01-08":1.5,"2027-01-09":null},\
            "lines":[{"sku":"TEA","parts":{"x":0.5},"extra":[1.0]},null,{"sku":null,"parts":{},"extra":null}]}
            {"id":2,"flag":false,"text":"","tags":[],"prices":{},"lines":[]}
            {"id":3}
            """;

    private final TestCluster cluster;
    private final String database;
    private final Path directory;

    ExportTest(TestCluster cluster) {
        this.cluster = cluster;
        database = cluster.createDatabase(CREATE_SALES);
        directory =
                cluster.getLocalCluster().getImportDirectory().resolve(database).resolve("sales");
    }

    @ParameterizedTest
    @ValueSource(strings = {"uncompressed", "snappy", "gzip", "zstd", "lz4"})
    void duckDbAndFileLoadReadEveryType(String codec) throws SQLException {
        runStatement("CREATE TABLE typed " + TYPED_COLUMNS);
        runStatement("CREATE TABLE restored " + TYPED_COLUMNS);
        RawRequest push = RawRequest.ofPush(database, "typed", "rows", UTF_8.encode(TYPED_ROWS));
        cluster.sendRequest(0, push.withHeader("format", "json")).requireSuccess("The push");

        runStatement(formatExport(directory, ", 'compression' = '%s'".formatted(codec), "SELECT * FROM typed"));

        assertThat(queryDuckDb("SELECT COLUMNS(*)::VARCHAR FROM '%s/*.parquet' ORDER BY id".formatted(directory)))
                .containsExactly(
                        "1|true|-128|32767|-9223372036854775808|0.1|-1e+308|-9999999.99|999999999999999999"
                                + "|-9999999999999999999999999999.9999999999|0001-01-01|9999-12-31 23:59:59.999999|é|a,\"b\" 🛒"
                                + "|{\"n\":1.10,\"m\":null}|[[a, NULL], [], NULL]|{2027-01-08=1.50, 2027-01-09=NULL}"
                                + "|[{'sku': TEA, 'parts': {x=0.5}, 'extra': '[1.0]'}, NULL, {'sku': NULL, 'parts': {}, 'extra': NULL}]",
                        "2|false" + "|null".repeat(11) + "||null|[]|{}|[]",
                        "3" + "|null".repeat(17));
        runStatement("LOAD LABEL restore (DATA INFILE ('file://%s/*') INTO TABLE restored)".formatted(directory));
        RemoteFileLoad.Status status =
                new RemoteFileLoad(cluster.getClient(), database, "restore").waitUntilEnded(_ -> {});
        assertThat(cluster.queryRows(database, "SELECT * FROM restored ORDER BY id"))
                .as(status.toString())
                .isEqualTo(cluster.queryRows(database, "SELECT * FROM typed ORDER BY id"));
    }

    @Test
    void writesRowsOnReplicasAndOtherResultsOnOneNode() throws SQLException, IOException {
        pushSales(cluster, database, 1000);
        runStatement(
                "CREATE TABLE stores (store INT, name STRING) DUPLICATE KEY (store) DISTRIBUTED BY HASH (store) BUCKETS 1");
        runStatement("INSERT INTO stores VALUES (1, 'east'), (2, 'west')");
        long snapshot = cluster.getClient()
                .executeQuery(database, "SELECT COUNT(*) FROM sales")
                .snapshot();
        runStatement("DELETE FROM sales WHERE id >= 100");

        assertThat(exportTotals("all", "", "SELECT id + 1 AS id FROM sales")).isEqualTo("100|5050|true");
        assertThat(exportTotals("joined", "", "SELECT id, name FROM sales JOIN stores USING (store)"))
                .isEqualTo("20|930|true");
        assertThat(exportTotals("earlier", "", "SELECT id FROM sales FOR VERSION AS OF " + snapshot))
                .isEqualTo("1000|499500|true");
        assertThat(exportTotals("single", ", 'single' = 'true'", "SELECT id FROM sales"))
                .isEqualTo("100|4950|false");
        assertThat(exportTotals("grouped", "", "SELECT SUM(id) AS id FROM sales GROUP BY store"))
                .isEqualTo("10|4950|false");
        assertThat(exportTotals("limited", "", "SELECT id FROM sales ORDER BY id LIMIT 3"))
                .isEqualTo("3|3|false");
        assertThat(exportTotals("empty", "", "SELECT id FROM sales WHERE note = 'none'"))
                .isEqualTo("0|null|false");
        assertThat(listFileNames(directory.resolve("empty"))).hasSize(2).contains("_SUCCESS");
    }

    @Test
    void writesSeveralPartsAndFilesToObjectStore(@TempDir Path storeDirectory) throws Exception {
        Path bucket = Files.createDirectory(storeDirectory.resolve("lake"));
        pushSales(cluster, database, 100_000);
        String query = "SELECT id, CONCAT(SHA2(note, 512), SHA2(CONCAT(note, 'x'), 512)) AS hash FROM sales";
        try (S3Server store = S3Server.start(storeDirectory)) {
            String access = store.createProperties(S3Server.SECRET_KEY).entrySet().stream()
                    .map(entry -> ", '%s' = '%s'".formatted(entry.getKey(), entry.getValue()))
                    .collect(Collectors.joining());
            String statement = "INSERT INTO FILES ('format' = 'parquet', 'path' = 's3://lake/%s'" + access + "%s) %s";
            runStatement(statement.formatted("one", ", 'single' = 'true'", query));
            runStatement(statement.formatted("many", ", 'target_max_file_size' = '1048576'", query));
            assertThatThrownBy(() -> runStatement(statement.formatted("one", "", query)))
                    .hasMessageContaining("needs an empty directory");
            assertThatThrownBy(() -> runStatement(
                            statement.formatted("denied", "", query).replace(S3Server.SECRET_KEY, "wrong")))
                    .hasMessageContaining("The object store refused");
        }
        String totals =
                "SELECT COUNT(DISTINCT hash), SUM(id), COUNT(DISTINCT filename) > 8 FROM read_parquet('%s/*.parquet', filename = true)";
        assertThat(queryDuckDb(totals.formatted(bucket.resolve("one")))).containsExactly("100000|4999950000|false");
        assertThat(queryDuckDb(totals.formatted(bucket.resolve("many")))).containsExactly("100000|4999950000|true");
        assertThat(cluster.queryRows(database, "SELECT * FROM information_schema.audit_log")
                        .toString())
                .contains("INSERT INTO FILES")
                .doesNotContain(S3Server.SECRET_KEY);
    }

    /// The S3 client itself makes three attempts.
    @Test
    void repeatsThrottledListingAndDeletion(@TempDir Path storeDirectory) throws Exception {
        pushSales(cluster, database, 10);
        Multiset<String> methods = ConcurrentHashMultiset.create();
        try (FaultyStore store = new FaultyStore(storeDirectory)) {
            store.setFault(request -> {
                String method = request.substring(0, request.indexOf(' '));
                return List.of("GET", "DELETE").contains(method) && methods.add(method, 1) < 3
                        ? FaultyStore.Action.THROTTLE
                        : FaultyStore.Action.FORWARD;
            });
            runStatement("INSERT INTO FILES ('format' = 'parquet', 'path' = 's3://cold/sales', %s) SELECT id FROM sales"
                    .formatted(store.formatAccessProperties(S3Server.SECRET_KEY)));
        }
        assertThat(queryDuckDb("SELECT COUNT(*) FROM '%s/cold/sales/*.parquet'".formatted(storeDirectory)))
                .containsExactly("10");
    }

    @Test
    void leavesNoFileAfterFailure() throws IOException {
        pushSales(cluster, database, 1000);
        String query = "SELECT IF(id = 999, 9223372036854775807, 0) + id AS id FROM sales";

        assertThatThrownBy(() -> runStatement(formatExport(directory, "", query)))
                .hasMessageContaining("NUMERIC_OVERFLOW");

        assertThat(listFileNames(directory)).isEmpty();
        runStatement(formatExport(directory, "", "SELECT id FROM sales"));
        assertThatThrownBy(() -> runStatement(formatExport(directory, "", "SELECT id FROM sales")))
                .hasMessageContaining("needs an empty directory");
    }

    @Test
    void refusesDirectoryWithOnlySuccessFile() throws IOException {
        Files.createFile(Files.createDirectories(directory).resolve("_SUCCESS"));

        assertThatThrownBy(() -> runStatement(formatExport(directory, "", "SELECT id FROM sales")))
                .hasMessageContaining("_SUCCESS' exists");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                ", 'partition_by' = 'id'|SELECT id FROM sales|'partition_by' is not supported",
                ", 'compression' = 'lzo'|SELECT id FROM sales|must be one of",
                ", 'overwrite' = 'true'|SELECT id FROM sales|does not take the properties [overwrite]",
                ", 'single' = 'true'|SELECT id, store AS ID FROM sales|needs its own name"
            })
    void refusesInvalidStatement(String properties, String query, String expectedMessage) {
        assertThatThrownBy(() -> runStatement(formatExport(directory, properties, query)))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void needsGrantsOfQueryAndOfDirectory() throws SQLException {
        String user = database + "_analyst";
        runStatement("CREATE USER %s IDENTIFIED BY 'long-enough-password'".formatted(user));
        runStatement("GRANT LOAD ON %s.sales TO %s".formatted(database, user));
        String url = "jdbc:mysql://127.0.0.1:%d/%s"
                .formatted(cluster.getNodes().getFirst().getMysqlPort(), database);
        try (Connection connection = DriverManager.getConnection(url, user, "long-enough-password");
                Statement statement = connection.createStatement()) {
            String export = formatExport(directory.resolve("own"), "", "SELECT id FROM sales");
            assertThatThrownBy(() -> statement.execute(export)).hasMessageContaining("Access denied");
            runStatement("GRANT SELECT ON %s.sales TO %s".formatted(database, user));
            runStatement("INSERT INTO sales VALUES (1, 1, 'a'), (2, 2, 'b')");
            for (String path : List.of(
                    "..",
                    "../other",
                    "../..",
                    "../../../outside",
                    "../SALES",
                    "../../%s/sales".formatted(database.toUpperCase(Locale.ROOT)))) {
                assertThatThrownBy(() -> statement.execute(formatExport(directory.resolve(path), "", "SELECT 1")))
                        .hasMessageContaining("Access denied");
            }
            assertThatThrownBy(
                            () -> statement.execute(
                                    "INSERT INTO FILES ('path' = 's3://b/d', 'format' = 'parquet', 's3.endpoint' = 'http://127.0.0.1:1') SELECT 1"))
                    .hasMessageContaining("Access denied");
            assertThat(statement.executeUpdate(export)).isEqualTo(2);
        }
    }

    static void pushSales(TestCluster cluster, String database, int rowCount) {
        String rows = IntStream.range(0, rowCount)
                .mapToObj(id -> "%d,%d,note-%d\n".formatted(id, id % 10, id))
                .collect(Collectors.joining());
        cluster.sendRequest(0, RawRequest.ofPush(database, "sales", "rows", UTF_8.encode(rows)))
                .requireSuccess("The push");
    }

    static String formatExport(Path path, String properties, String query) {
        return "INSERT INTO FILES ('path' = 'file://%s', 'format' = 'parquet'%s) %s".formatted(path, properties, query);
    }

    /// Omits the hidden files of uploads.
    static List<String> listFileNames(Path path) throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> !name.startsWith("."))
                    .toList();
        }
    }

    static List<String> queryDuckDb(String sql) throws SQLException {
        var settings = new Properties();
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:", settings);
                Statement statement = duckDb.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<String> rows = new ArrayList<>();
            while (result.next()) {
                var row = new StringJoiner("|");
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(result.getString(column));
                }
                rows.add(row.toString());
            }
            return rows;
        }
    }

    /// Returns the row count, the sum of `id`, and whether several files have rows.
    private String exportTotals(String name, String properties, String query) throws SQLException {
        runStatement(formatExport(directory.resolve(name), properties, query));
        return queryDuckDb(
                        "SELECT COUNT(*), SUM(id), COUNT(DISTINCT filename) > 1 FROM read_parquet('%s/*.parquet', filename = true)"
                                .formatted(directory.resolve(name)))
                .getFirst();
    }

    private void runStatement(String sql) {
        cluster.getClient().executeStatement(database, sql);
    }
}

package io.cinder.tests.fileload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.client.CinderClient;
import io.cinder.client.ClientConfig;
import io.cinder.client.ClientException;
import io.cinder.client.Push;
import io.cinder.tests.harness.CommandOutput;
import io.cinder.tests.harness.S3Server;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RemoteFileLoad;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class FileLoadTest {
    static final String CREATE_TABLE = """
            CREATE TABLE sales (id BIGINT NOT NULL, sold_on DATE NOT NULL, note VARCHAR(32))
            DUPLICATE KEY (id) PARTITION BY date_trunc('day', sold_on) DISTRIBUTED BY HASH (id) BUCKETS 4""";

    private static final String OVERWRITE_DAY =
            "LOAD LABEL nightly (DATA INFILE ('DIRECTORY/day.csv') INTO TABLE sales PARTITION (p20270101)) PROPERTIES ('overwrite' = 'true'%s)";
    private static final String TOTALS = "SELECT COUNT(*), SUM(id) FROM sales";

    private final TestCluster cluster;
    private final String database;
    private final Path directory;
    private final RemoteFileLoad job;

    FileLoadTest(TestCluster cluster) throws IOException {
        this.cluster = cluster;
        this.database = cluster.createDatabase(CREATE_TABLE);
        this.directory = Files.createDirectory(
                cluster.getLocalCluster().getImportDirectory().resolve(database));
        this.job = new RemoteFileLoad(cluster.getClient(), database, "nightly");
    }

    @Test
    void loadsOnceAndReportsConflictAfterFilesChange() throws IOException {
        writeFile("a.csv", "1,2027-01-01,\"gift\n2,2027-01-01,wrap\"\n3,2027-01-02,\\N\n");
        writeFile("b.csv", "4,2027-01-02,plain");
        String statement = """
                LOAD LABEL nightly (DATA INFILE ("DIRECTORY/*.csv") INTO TABLE sales COLUMNS TERMINATED BY "," FORMAT AS "csv")
                PROPERTIES ("split_size" = "7")""";
        assertThat(runJob(statement).state()).isEqualTo("FINISHED");
        assertThat(runJob(statement).details().path("LoadedRows").asInt()).isEqualTo(3);
        assertThat(cluster.queryRows(database, "SHOW LOAD")).hasSize(1);
        assertThat(cluster.queryRows(database, "SELECT id, note FROM sales ORDER BY id"))
                .containsExactly("1|gift\n2,2027-01-01,wrap", "3|null", "4|plain");

        writeFile("c.csv", "");
        assertThatThrownBy(() -> runJob(statement))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo("LABEL_CONFLICT"));
    }

    /// The second split starts within the quoted field, whose lines look like rows of 10,000 days.
    @Test
    void limitsNewPartitionsOnlyByRealRows() throws IOException {
        String days = IntStream.range(0, 20_000)
                .mapToObj(day -> "1," + LocalDate.ofEpochDay(day) + ",a,b\n")
                .collect(Collectors.joining());
        String statement = """
                LOAD LABEL nightly (DATA INFILE ("DIRECTORY/a.csv") INTO TABLE sales (id, sold_on, note, text))
                PROPERTIES ("split_size" = "200000", "max_filter_ratio" = "0.5")""";
        writeFile("a.csv", days);
        assertThat(runJob(statement).errorMessage()).contains("new partitions, but the limit is 4000");

        writeFile("a.csv", "7,2027-01-01,a,\"" + days + "1,2027-01-01,a,b\"\n");
        assertThat(runJob(statement).state()).isEqualTo("FINISHED");
        assertThat(cluster.queryRows(database, TOTALS)).containsExactly("1|7");
    }

    @Test
    void addsNoStripeForManyTinySplits() throws IOException {
        cluster.getClient()
                .executeStatement(
                        database, "CREATE TABLE ids (id BIGINT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1");
        writeFile("a.csv", IntStream.range(100, 190).mapToObj(id -> id + "\n").collect(Collectors.joining()));

        assertThat(loadIds("first_load", false)).containsExactly("90|13005", "1 tablets");
        assertThat(loadIds("second_load", false)).containsExactly("180|26010", "1 tablets");
        assertThat(loadIds("third_load", true)).containsExactly("90|13005", "1 tablets");
    }

    @Test
    void loadsEachFormatByItsExtensionAndPushesParquet() throws SQLException, IOException {
        var settings = new Properties();
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:", settings);
                Statement statement = duckDb.createStatement()) {
            statement.execute(
                    "CREATE TABLE sales AS SELECT range AS id, DATE '2027-01-01' AS sold_on, 'n' || range AS note FROM range(50000)");
            for (String target :
                    List.of("a.parquet' (ROW_GROUP_SIZE 4096)", "b.json'", "c.csv.gz' (HEADER false)", "d.json.zst'")) {
                statement.execute("COPY sales TO '" + directory + "/" + target);
            }
            statement.execute(
                    "COPY (SELECT *, 1 AS __op FROM sales LIMIT 1) TO '" + directory + "/.deletions.parquet'");
        }
        CommandOutput output = CommandOutput.runCinder(
                "load",
                "--dir",
                cluster.getLocalCluster().getDirectory().toString(),
                "--table",
                database + ".sales",
                "--label",
                "nightly",
                "-o",
                "split_size=100000",
                "file://" + directory + "/*");
        assertThat(output.text()).contains("] 100%", "LOADED: 200000 rows");

        cluster.getClient()
                .pushBatch(Push.ofFile(database, "sales", "pushed", directory.resolve("a.parquet"))
                        .withOptions(Map.of("format", "parquet")));
        Push deletions = Push.ofFile(database, "sales", "deletions", directory.resolve(".deletions.parquet"))
                .withOptions(Map.of("format", "parquet"));
        assertThatThrownBy(() -> cluster.getClient().pushBatch(deletions)).hasMessageContaining("delete flag __op");
        assertThat(cluster.queryRows(database, TOTALS)).containsExactly("250000|" + 5 * (49_999L * 50_000 / 2));
    }

    @Test
    void splitsAndPushesAnAvroFile() throws IOException {
        Schema schema = new Schema.Parser().parse("""
                {"type":"record","name":"sale","fields":[{"name":"id","type":"long"},
                  {"name":"sold_on","type":{"type":"int","logicalType":"date"}},{"name":"note","type":"string"}]}""");
        try (var writer = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
            writer.setCodec(CodecFactory.snappyCodec())
                    .create(schema, directory.resolve("a.avro").toFile());
            for (long id = 0; id < 200_000; id++) {
                writer.append(new GenericRecordBuilder(schema)
                        .set("id", id)
                        .set("sold_on", 20_819)
                        .set("note", "n".repeat(id == 150_000 ? 33 : 3))
                        .build());
            }
        }
        String statement =
                "LOAD LABEL nightly (DATA INFILE ('DIRECTORY/*') INTO TABLE sales) PROPERTIES ('split_size' = '100000'";
        assertThat(runJob(statement + ")").errorMessage()).contains("line 150001");
        assertThat(runJob(statement + ", 'max_filter_ratio' = '0.1')").state()).isEqualTo("FINISHED");

        cluster.getClient()
                .pushBatch(Push.ofFile(database, "sales", "pushed", directory.resolve("a.avro"))
                        .withOptions(Map.of("format", "avro", "max_filter_ratio", "0.1")));
        assertThat(cluster.queryRows(database, TOTALS)).containsExactly("399998|" + 2 * (199_999L * 100_000 - 150_000));
    }

    @Test
    void computesAndFiltersRowsWithColumnsFromThePath() throws IOException {
        writeFile("sold_on=2027-01-05/a.csv", "1,a\n2,b\n3,c\n4,d\n");

        RemoteFileLoad.Status status = runJob("""
                LOAD LABEL nightly (DATA INFILE ("DIRECTORY/*/*.csv") INTO TABLE sales (code, name)
                COLUMNS FROM PATH AS (sold_on) SET (id = code * 10, note = upper(name))
                PRECEDING FILTER name <> 'b' WHERE id < 40) PROPERTIES ("split_size" = "5")""");

        assertThat(status.errorMessage()).isEmpty();
        assertThat(status.details().path("UnselectedRows").asInt()).isEqualTo(2);
        assertThat(cluster.queryRows(database, "SELECT * FROM sales ORDER BY id"))
                .containsExactly("10|2027-01-05|A", "30|2027-01-05|C");
        assertThat(IntStream.range(0, cluster.getNodes().size()))
                .anyMatch(index -> cluster.sendRequest(index, RawRequest.ofGet("/metrics"))
                        .body()
                        .contains("cinder_file_load_tasks_total{outcome=\"OK\"}"));
    }

    @Test
    void loadsLz4AndBzip2AndFailsARerunAfterTheRowsWereRemoved() throws IOException {
        try (var lz4 = new FramedLZ4CompressorOutputStream(Files.newOutputStream(directory.resolve("a.csv.lz4")));
                var bzip2 = new BZip2CompressorOutputStream(Files.newOutputStream(directory.resolve("b.csv.bz2")))) {
            lz4.write("1,2027-01-01,a\n".getBytes(UTF_8));
            bzip2.write("2,2027-01-01,b\n".getBytes(UTF_8));
        }
        String[] command = {
            "load",
            "--dir=" + cluster.getLocalCluster().getDirectory(),
            "--table=" + database + ".sales",
            "--label=nightly",
            "file://" + directory + "/*"
        };

        assertThat(CommandOutput.runCinder(command).text()).contains("LOADED: 2 rows");
        assertThat(CommandOutput.runCinder(command).text()).contains("SKIPPED");
        assertThat(cluster.queryRows(database, TOTALS)).containsExactly("2|3");

        cluster.getClient().executeStatement(database, "TRUNCATE TABLE sales");
        CommandOutput rerun = CommandOutput.runCinder(command);
        assertThat(rerun.exitCode()).isOne();
        assertThat(rerun.text()).contains("were removed since");
    }

    @Test
    void namesInvalidRowAndLeavesLabelFree() throws IOException {
        writeFile("a.csv", "id;sold_on\n" + "1;2027-01-01\n".repeat(1_000) + "two;2027-01-01\n");
        String statement = """
                LOAD LABEL nightly (DATA INFILE ("DIRECTORY/a.csv") INTO TABLE sales COLUMNS TERMINATED BY ";"
                FORMAT AS "csv" (skip_header = 1) (id, sold_on)) WITH BROKER PROPERTIES ("split_size" = "1000", "max_filter_ratio" = "RATIO")""";
        String expected = "File 'file://" + directory + "/a.csv', line 1002, column id, value 'two'";
        assertThat(runJob(statement.replace("RATIO", "0")).errorMessage()).startsWith(expected);
        assertThat(runJob(statement.replace("RATIO", "0.0001")).errorMessage())
                .startsWith(expected)
                .contains("1 of 1001");
        Waits.waitUntil(
                "the unused partition is dropped",
                Duration.ofSeconds(10),
                () -> cluster.queryRows(database, "SHOW PARTITIONS FROM sales").isEmpty());

        assertThat(runJob(statement.replace("RATIO", "0.01"))
                        .details()
                        .path("FirstRejectedRow")
                        .asText())
                .startsWith(expected);
        assertThat(cluster.queryRows(database, TOTALS)).containsExactly("1000|1000");
    }

    @Test
    void overwritesNamedPartitionsUnlessTheyChangedSinceSnapshot() throws IOException {
        long emptySnapshot = cluster.getClient().executeQuery(database, TOTALS).snapshot();
        cluster.getClient()
                .pushBatch(Push.ofText(
                        database, "sales", "old", "1,2027-01-01,\n2,2027-01-01,\n4,2027-01-02,\n8,2027-01-03,\n"));
        writeFile("day.csv", "100,2027-01-01,\n");
        writeFile("stray.csv", "200,2027-01-03,\n");
        String statement = """
                LOAD LABEL nightly (DATA INFILE ("DIRECTORY/day.csv") INTO TABLE sales PARTITION (p20270101, p20270102))
                PROPERTIES ("overwrite" = "true")""";

        assertThat(runJob(statement.replace("\"true\"", "true, 'overwrite_snapshot' = " + emptySnapshot))
                        .errorMessage())
                .contains("after snapshot " + emptySnapshot);
        assertThatThrownBy(() -> runJob(statement.replace("\"true\"", "true, 'overwrite_snapshot' = 9999999999")))
                .hasMessageContaining("later than the current snapshot");
        assertThat(runJob(statement.replace("day.csv", "*.csv")).state()).isEqualTo("CANCELLED");
        assertThat(cluster.queryRows(database, TOTALS)).containsExactly("4|15");
        assertThat(runJob(statement).details().path("RemovedRows").asInt()).isEqualTo(3);
        cluster.getClient().pushBatch(Push.ofText(database, "sales", "new", "1000,2027-01-01,\n"));
        assertThat(cluster.queryRows(database, TOTALS)).containsExactly("3|1108");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM sales WHERE id = 2", "TRUNCATE TABLE sales"})
    void cancelsOverwriteThatWouldUndoARemoval(String removal) throws IOException {
        String rows = "1,2027-01-01,\n2,2027-01-01,\n";
        cluster.getClient().pushBatch(Push.ofText(database, "sales", "old", rows));
        writeFile("day.csv", rows);
        long snapshot = cluster.getClient().executeQuery(database, TOTALS).snapshot();
        cluster.getClient().executeStatement(database, removal);

        assertThat(runJob(OVERWRITE_DAY.formatted(", 'overwrite_snapshot' = " + snapshot))
                        .errorMessage())
                .contains("overwrite_force");
        assertThat(runJob(OVERWRITE_DAY.formatted(", 'overwrite_force' = 'true'"))
                        .state())
                .isEqualTo("FINISHED");
    }

    @Test
    void cancelsOverwriteThatWouldUndoASwap() throws IOException {
        cluster.getClient().executeStatement(database, "CREATE TABLE corrected LIKE sales");
        cluster.getClient().pushBatch(Push.ofText(database, "corrected", "new", "7,2027-01-01,\n"));
        writeFile("day.csv", "1,2027-01-01,\n");
        long snapshot = cluster.getClient().executeQuery(database, TOTALS).snapshot();
        cluster.getClient().executeStatement(database, "ALTER TABLE sales SWAP WITH corrected");

        assertThat(runJob(OVERWRITE_DAY.formatted(", 'overwrite_snapshot' = " + snapshot))
                        .errorMessage())
                .contains("SWAP", "overwrite_force");
        assertThat(cluster.queryRows(database, TOTALS)).containsExactly("1|7");
        long laterSnapshot = cluster.getClient().executeQuery(database, TOTALS).snapshot();
        assertThat(runJob(OVERWRITE_DAY.formatted(", 'overwrite_snapshot' = " + laterSnapshot))
                        .state())
                .isEqualTo("FINISHED");
    }

    @Test
    void reportsOnlyLaterRemovalsToARepeatedOverwrite() throws IOException {
        cluster.getClient().pushBatch(Push.ofText(database, "sales", "old", "1,2027-01-01,\n"));
        writeFile("day.csv", "2,2027-01-01,\n");
        String statement = OVERWRITE_DAY.formatted("").replace("DIRECTORY", "file://" + directory);
        runJob(statement);

        assertThat(cluster.getClient().executeStatement(database, statement).toString())
                .contains("dataRemoved=false");
        cluster.getClient().executeStatement(database, "DELETE FROM sales WHERE id = 2");
        assertThat(cluster.getClient().executeStatement(database, statement).toString())
                .contains("dataRemoved=true");
    }

    @Test
    void reportsConflictForAnotherEncoding() throws IOException {
        writeFile("a.csv", "1,2027-01-01,caf\u00e9\n");
        String statement =
                "LOAD LABEL nightly (DATA INFILE ('DIRECTORY/a.csv') INTO TABLE sales) PROPERTIES ('encoding' = 'latin1')";

        assertThat(runJob(statement).state()).isEqualTo("FINISHED");
        assertThat(runJob(statement.replace("latin1", "ISO-8859-1")).state()).isEqualTo("FINISHED");
        assertThatThrownBy(() -> runJob(statement.replace("latin1", "UTF-8"))).hasMessageContaining("other options");
    }

    @Test
    void revealsOnlyFilesOfItsTableToUserWithLoadPrivilege() throws IOException {
        writeFile("salaries/a.csv", "confidential,2027-01-01,\n");
        writeFile("sales/a.csv", "1,2027-01-01,\n");
        String userName = database + "_loader";
        cluster.getClient()
                .executeStatement(null, "CREATE USER %s IDENTIFIED BY 'loader-password'".formatted(userName));
        cluster.getClient().executeStatement(null, "GRANT LOAD ON %s.sales TO %s".formatted(database, userName));
        assertThat(runJob("LOAD LABEL nightly (DATA INFILE ('DIRECTORY/salaries/a.csv') INTO TABLE sales)")
                        .errorMessage())
                .contains("confidential");

        try (var client = new CinderClient(
                ClientConfig.of(cluster.getLocalCluster().getClientConfig().nodeUrls(), userName, "loader-password"))) {
            var ownJob = new RemoteFileLoad(client, database, "own");
            assertThatThrownBy(() -> ownJob.submit(
                            "sales", List.of("file://" + directory + "/salaries/a.csv"), Map.of(), Map.of()))
                    .hasMessageContainingAll("Access denied", directory + "/sales");
            ownJob.submit("sales", List.of("file://" + directory + "/sales/*"), Map.of(), Map.of());

            assertThat(ownJob.waitUntilEnded(_ -> {}).state()).isEqualTo("FINISHED");
            assertThat(client.executeQuery(database, "SHOW LOAD").rows())
                    .hasSize(2)
                    .asString()
                    .doesNotContain("confidential");
        }
    }

    @Test
    void cancelsRunningJob() throws IOException {
        writeFile("a.csv", "1,2027-01-01,\n".repeat(50_000));
        job.submit("sales", List.of("file://" + directory + "/a.csv"), Map.of(), Map.of("split_size", "20"));
        assertThatThrownBy(() -> cluster.getClient().executeStatement(database, "CANCEL LOAD WHERE LABEL = 'NIGHTLY'"))
                .hasMessageContaining("No running load");
        cluster.getClient().executeStatement(database, "CANCEL LOAD WHERE LABEL = 'nightly'");

        assertThat(job.fetchStatus().orElseThrow().errorMessage()).isEqualTo("Cancelled by user 'root'");
        assertThat(cluster.getClient().getLabelState(database, "nightly")).isEqualTo("ABORTED");
        assertThatThrownBy(() -> cluster.getClient().executeStatement(database, "CANCEL LOAD WHERE LABEL = 'nightly'"))
                .hasMessageContaining("No running load");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ("DIRECTORY/a.csv", "DIRECTORY/*.json") INTO TABLE sales)                                  | No file matches
            ("DIRECTORY/a.csv") INTO TABLE sales) PROPERTIES ("skip_line" = "1")                       | skip_line
            ("DIRECTORY/a.csv") INTO TABLE sales) PROPERTIES ("overwrite" = "true")                    | requires PARTITION
            ("DIRECTORY/a.csv") INTO TABLE sales, DATA INFILE ("DIRECTORY/a.csv") INTO TABLE returns)  | returns
            ("s3://bucket/a.csv") INTO TABLE sales) WITH S3 ("s3.access_key" = "a", "s3.secret_key" = "b") | s3.endpoint
            """)
    void refusesInvalidStatementBeforeItStartsJob(String ending, String expectedMessage) throws IOException {
        writeFile("a.csv", "1,2027-01-01,\n");
        assertThatThrownBy(() -> runJob("LOAD LABEL nightly (DATA INFILE " + ending))
                .isInstanceOf(ClientException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(job.fetchStatus()).isEmpty();
    }

    /// A listing has 1,000 objects per page.
    @Test
    void loadsPagedListingFromObjectStoreWithoutExposingItsSecret() throws Exception {
        for (int index = 0; index < 1_001; index++) {
            writeFile("exports/day/a" + index + ".txt", "");
        }
        writeFile("exports/day/sales.csv", "1,2027-01-01,\n".repeat(10_000));
        String secret = S3Server.SECRET_KEY;
        try (var server = S3Server.start(directory)) {
            Map<String, String> source = server.createProperties("wrong-" + secret);
            List<String> patterns = List.of("s3://exports/day/*.csv");
            assertThatThrownBy(() -> job.submit("sales", patterns, source, Map.of()))
                    .hasMessageContaining("403")
                    .hasMessageNotContaining(secret);

            Map<String, String> environment = Map.of(
                    "AWS_ENDPOINT_URL",
                    source.get("s3.endpoint"),
                    "AWS_REGION",
                    "us-east-1",
                    "AWS_ACCESS_KEY_ID",
                    S3Server.ACCESS_KEY,
                    "AWS_SECRET_ACCESS_KEY",
                    secret,
                    "AWS_SESSION_TOKEN",
                    "");
            CommandOutput output = CommandOutput.runCinder(
                    environment,
                    "load",
                    "--dir=" + cluster.getLocalCluster().getDirectory(),
                    "--table=" + database + ".sales",
                    "--label=nightly",
                    "-ouse_path_style=true",
                    "-osplit_size=30000",
                    patterns.getFirst());
            assertThat(output.text()).contains("LOADED: 10000 rows").doesNotContain(secret);
            assertThat(cluster.findFilesContaining(secret)).isEmpty();
            assertThat(job.waitUntilEnded(_ -> {}).errorMessage()).isEmpty();
        }
        assertThat(cluster.queryRows(database, TOTALS)).containsExactly("10000|10000");
        assertThat(cluster.queryRows(database, "SHOW LOAD").getFirst()).doesNotContain(secret);
        for (LocalProcess process : cluster.getLocalCluster().getProcesses()) {
            assertThat(process.getLogFile()).content().doesNotContain(secret);
        }
    }

    private List<String> loadIds(String label, boolean overwrites) {
        cluster.getClient()
                .executeStatement(
                        database,
                        "LOAD LABEL %s (DATA INFILE ('file://%s/a.csv') INTO TABLE ids) PROPERTIES ('split_size' = '4', 'overwrite' = '%s')"
                                .formatted(label, directory, overwrites));
        assertThat(new RemoteFileLoad(cluster.getClient(), database, label)
                        .waitUntilEnded(_ -> {})
                        .errorMessage())
                .isEmpty();
        return List.of(
                cluster.queryRows(database, "SELECT COUNT(*), SUM(id) FROM ids").getFirst(),
                cluster.queryRows(database, "SHOW TABLETS FROM ids").size() + " tablets");
    }

    private void writeFile(String name, String contents) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        Files.writeString(directory.resolve(name), contents);
    }

    private RemoteFileLoad.Status runJob(String statement) {
        cluster.getClient().executeStatement(database, statement.replace("DIRECTORY", "file://" + directory));
        return job.waitUntilEnded(_ -> {});
    }
}

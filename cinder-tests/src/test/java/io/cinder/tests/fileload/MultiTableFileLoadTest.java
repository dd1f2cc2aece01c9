package io.cinder.tests.fileload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tests.push.Receipts;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RemoteFileLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class MultiTableFileLoadTest {
    private static final String TWO_TABLES = """
            LOAD LABEL nightly (
              DATA INFILE ('DIRECTORY/header*.csv') INTO TABLE receipts,
              DATA INFILE ('DIRECTORY/lines.csv') INTO TABLE receipt_lines)
            PROPERTIES ('split_size' = '40'%s)""";

    private final TestCluster cluster;
    private final String database;
    private final Path directory;

    MultiTableFileLoadTest(TestCluster cluster) throws IOException {
        this.cluster = cluster;
        database = Receipts.createDatabase(cluster);
        directory = Files.createDirectory(
                cluster.getLocalCluster().getImportDirectory().resolve(database));
        writeFile("header1.csv", "1,2027-01-01,5\n");
        writeFile("header2.csv", "2,2027-01-02,10\n");
        writeFile("lines.csv", "1,2027-01-01,0,A,5\n2,2027-01-02,0,A,5\n2,2027-01-02,1,B,5\n");
    }

    @Test
    void commitsRepeatsAndRevertsAllTablesAsOneLoad() {
        long transactionId = runJob(TWO_TABLES.formatted("")).transactionId();

        assertThat(runJob(TWO_TABLES.formatted("")).transactionId()).isEqualTo(transactionId);
        assertThat(countRows()).isEqualTo("2|3|0");
        assertThat(cluster.queryRows(database, "SELECT _txn_id FROM receipts UNION SELECT _txn_id FROM receipt_lines"))
                .containsExactly(Long.toString(transactionId));
        assertThatThrownBy(
                        () -> runJob("LOAD LABEL nightly (DATA INFILE ('DIRECTORY/header*.csv') INTO TABLE receipts)"))
                .hasMessageContaining("LABEL_CONFLICT");

        execute("REVERT LOAD WHERE LABEL = 'nightly'");
        assertThat(countRows()).isEqualTo("0|0|0");
    }

    @Test
    void loadsNoTableIfOneHasAnInvalidRow() throws IOException {
        writeFile("lines.csv", "1,2027-01-01,0,A,5\n2,2027-01-02,0,A,five\n");

        assertThat(runJob(TWO_TABLES.formatted("")).errorMessage()).contains("lines.csv', line 2");
        assertThat(countRows()).isEqualTo("0|0|0");
    }

    @Test
    void routesOneFileToTablesWithEqualOptions() {
        execute(
                "CREATE TABLE copies (id BIGINT NOT NULL, day DATE NOT NULL, total INT) PROPERTIES ('shared_tablets' = 'false')");

        runJob("""
                LOAD LABEL nightly (
                  DATA INFILE ('DIRECTORY/header*.csv') INTO TABLE receipts,
                  DATA INFILE ('DIRECTORY/header*.csv') INTO TABLE copies,
                  DATA INFILE ('DIRECTORY/header1.csv') INTO TABLE payments (id, _, amount) SET (method = 'cash') WHERE id = 0)""");

        assertThat(countRows()).isEqualTo("2|0|0");
        assertThat(cluster.queryRows(database, "SELECT SUM(total) FROM copies")).containsExactly("15");
    }

    @Test
    void expandsChildTablesAndRejectsWholeReceipts() throws IOException {
        writeFile(
                "a.json",
                Receipts.formatReceipts(0, 150)
                        + Receipts.formatInvalidReceipt(900)
                        + Receipts.formatReceipts(150, 300));
        writeFile("b.json", Receipts.formatReceipt(0).replace("\"card\",\"amount\":5", "\"card\",\"amount\":77"));
        String statement =
                "LOAD LABEL nightly (DATA INFILE ('DIRECTORY/*.json') INTO TABLE receipts) PROPERTIES (%s, 'split_size' = '9000', 'max_filter_ratio' = '%s')";

        // One of 302 receipts is invalid.
        assertThat(runJob(statement.formatted(Receipts.PROPERTIES, "0.003")).errorMessage())
                .contains("line 151, column receipt_lines.amount, value 'x': $.lines[0] of id=900");
        assertThat(countRows()).isEqualTo("0|0|0");

        RemoteFileLoad.Status status = runJob(statement.formatted(Receipts.PROPERTIES, "0.004"));
        assertThat(status.details().path("LoadedRows").asInt()).as("%s", status).isEqualTo(301 + 601 + 301);
        assertThat(countRows()).isEqualTo("301|601|300");
        assertThat(cluster.queryRows(database, "SELECT amount FROM payments WHERE id = 0"))
                .containsExactly("77");
    }

    @Test
    void overwritesThePartitionsOfAllTablesUnlessOneHasChanged() {
        execute("INSERT INTO receipts VALUES (9, '2027-01-01', 5)");
        execute("INSERT INTO receipt_lines VALUES (9, '2027-01-01', 0, 'A', 5), (8, '2027-01-05', 0, 'A', 5)");
        long snapshot = cluster.sendRequest(0, RawRequest.ofSql(database, "SELECT * FROM receipts"))
                .parseJson()
                .required("snapshot")
                .asLong();
        execute("INSERT INTO receipt_lines VALUES (9, '2027-01-02', 1, 'A', 5)");
        String statement = TWO_TABLES.replace("receipt_lines", "receipt_lines PARTITION (p20270101, p20270102)");

        assertThat(runJob(statement.formatted(", 'overwrite' = 'true', 'overwrite_snapshot' = '" + snapshot + "'"))
                        .errorMessage())
                .contains("received a commit");
        assertThat(countRows()).isEqualTo("1|3|0");

        assertThat(runJob(statement.formatted(", 'overwrite' = 'true'")).errorMessage())
                .isEmpty();
        assertThat(countRows()).isEqualTo("2|4|0");
    }

    @Test
    void overwritesOnlyAChildTableThatIsPartitionedLikeItsParent() throws IOException {
        execute(
                "CREATE TABLE daily (id BIGINT NOT NULL, day DATE NOT NULL, total INT) PARTITION BY date_trunc('day', day)");
        execute("INSERT INTO daily VALUES (9, '2027-01-01', 5), (8, '2027-01-05', 5)");
        execute("INSERT INTO receipt_lines VALUES (9, '2027-01-01', 0, 'A', 5), (8, '2027-01-05', 0, 'A', 5)");
        writeFile("a.json", Receipts.formatReceipt(2));
        String statement =
                "LOAD LABEL nightly (DATA INFILE ('DIRECTORY/a.json') INTO TABLE daily PARTITION (p20270101)) PROPERTIES ('overwrite' = 'true', %s)"
                        .formatted(Receipts.PROPERTIES);

        assertThatThrownBy(() -> runJob(statement)).hasMessageContaining("'payments' is partitioned like its parent");

        assertThat(runJob(statement.replace(",payments=$.payments", "")).errorMessage())
                .isEmpty();
        assertThat(cluster.queryRows(
                        database, "SELECT id FROM daily UNION ALL SELECT id FROM receipt_lines ORDER BY 1"))
                .containsExactly("2", "2", "2", "2", "8", "8");
    }

    @Test
    void refusesAUserWhoCannotLoadEachTable() {
        String user = "loader_of_" + database;
        execute("CREATE USER %s IDENTIFIED BY 'long-password'".formatted(user));
        execute("GRANT LOAD ON receipts TO " + user);

        assertThat(Receipts.sendAsUser(cluster, user, RawRequest.ofSql(database, TWO_TABLES.formatted(""))))
                .contains("ACCESS_DENIED", "receipt_lines");
    }

    private void writeFile(String name, String contents) throws IOException {
        Files.writeString(directory.resolve(name), contents);
    }

    private RemoteFileLoad.Status runJob(String statement) {
        execute(statement.replace("DIRECTORY", "file://" + directory));
        return new RemoteFileLoad(cluster.getClient(), database, "nightly").waitUntilEnded(_ -> {});
    }

    private String countRows() {
        return Receipts.countRows(cluster, database);
    }

    private void execute(String sql) {
        cluster.getClient().executeStatement(database, sql);
    }
}

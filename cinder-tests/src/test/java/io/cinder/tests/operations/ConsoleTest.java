package io.cinder.tests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;

@ExtendWith(SharedCluster.class)
class ConsoleTest {
    private static final String MARKUP = "<marquee>a</marquee>";
    private static final String CREATE_NOTES = "CREATE TABLE notes (id BIGINT, note STRING)";
    /// Appears before any request times out.
    private static final String OUTAGE_WARNING = "Status unknown: This node or the coordinator leader does not answer";

    @AutoClose
    private static ConsolePage page;

    @BeforeAll
    static void startBrowser() {
        page = new ConsolePage();
    }

    @AfterEach
    void checkScriptErrors() {
        assertThat(page.takeScriptErrors()).isEmpty();
    }

    @Test
    void showsClusterLabelsAndQueryResultsAsText(TestCluster cluster) {
        String database = cluster.createDatabase(CREATE_NOTES);
        String rows = "9007199254740993," + MARKUP + "\n" + MARKUP + ",b\n";
        cluster.sendRequest(0, createPush(database, "batch-1", rows).withHeader("max_filter_ratio", "0.5"));
        openDatabase(cluster, database);
        page.waitForText("nodes", "node-4");
        page.waitForText("file-loads", "no file loads");
        page.waitForText("routine-loads", "no routine loads");

        page.submitText("label", "batch-1");
        assertThat(page.waitForText("label-result", "VISIBLE")).contains(MARKUP, "1 row loaded, 1 rejected");
        assertThat(page.hasTag("marquee")).isFalse();
        page.submitText("label", "' OR '" + MARKUP);
        page.waitForText("label-result", "' OR '" + MARKUP);

        page.runStatement("SELECT id, note AS `" + MARKUP + "` FROM notes");
        page.waitForText("sql-result", "9007199254740993 " + MARKUP);
        assertThat(page.hasTag("marquee")).isFalse();

        page.typeText("sql", "INSERT INTO notes VALUES (7, 'once')");
        page.getElement("run").click();
        page.waitForText("sql-result", "1 row affected");
        page.getElement("run").sendKeys(Keys.ENTER);
        page.waitForText("sql-result", "has already run");
        assertThat(cluster.queryRows(database, "SELECT note FROM notes WHERE id = 7"))
                .containsExactly("once");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            |
            504 Gateway Timeout | <html>Gateway Timeout</html>
            403 Forbidden       | {"message": "blocked"}
            200 OK              | {}
            503 Unavailable     | {"error": {"code": "TIMEOUT", "message": "Timed out"}}
            """)
    void runsStatementOnceIfItsResponseIsLost(@Nullable String status, @Nullable String body, TestCluster cluster)
            throws IOException {
        String database = cluster.createDatabase(CREATE_NOTES);
        List<URI> nodeUrls =
                cluster.getNodes().stream().map(LocalProcess::getHttpUrl).toList();
        String replacement = status == null ? "" : "HTTP/1.1 %s\r\nConnection: close\r\n\r\n%s".formatted(status, body);
        try (var relay = new ResponseDroppingRelay(nodeUrls, "'lost'", replacement)) {
            page.signIn(relay.getUrl(), "root", getRootPassword(cluster));
            page.selectDatabase(database);
            page.runStatement("INSERT INTO notes VALUES (1, 'lost')");
            assertThat(page.waitForText("sql-result", "A change may have taken effect"))
                    .doesNotContain("JSON");
            page.getElement("run").click();
            page.waitForText("sql-result", "was not sent again");
            page.leavePage();
        }

        assertThat(cluster.queryRows(database, "SELECT note FROM notes")).containsExactly("lost");
        assertThat(page.takeScriptErrors()).allMatch(error -> error.matches(".*/api/.* net::ERR_\\w+"));
    }

    @Test
    void repeatsARefusedStatementAndAKill(TestCluster cluster) throws SQLException {
        String database = cluster.createDatabase();
        openDatabase(cluster, database);
        page.runStatement("INSERT INTO notes VALUES (1, 'a')");
        assertThat(page.waitForText("sql-result", "Unknown table")).doesNotContain("taken effect");
        cluster.getClient().executeStatement(database, CREATE_NOTES);
        page.getElement("run").click();
        page.waitForText("sql-result", "1 row affected");

        String url = "jdbc:mariadb://127.0.0.1:%d/"
                .formatted(cluster.getNodes().getFirst().getMysqlPort());
        try (Connection connection = DriverManager.getConnection(url, "root", getRootPassword(cluster))) {
            ResultSet result = connection.createStatement().executeQuery("SELECT CONNECTION_ID()");
            assertThat(result.next()).isTrue();
            page.runStatement("KILL QUERY " + result.getLong(1));
            page.waitForText("sql-result", "0 rows affected");
            page.getElement("run").click();
            assertThat(page.waitForText("sql-result", "0 rows affected")).doesNotContain("already run");
        }
    }

    @Test
    void showsQueriesOfAllNodesAndUseOfViews(TestCluster cluster) {
        String database = cluster.createDatabase(
                CREATE_NOTES,
                "INSERT INTO notes VALUES (1, 'a')",
                "CREATE MATERIALIZED VIEW counts AS SELECT note, COUNT(*) FROM notes GROUP BY note");
        String user = "reader_" + database;
        cluster.getClient().executeStatement(database, "CREATE USER %s IDENTIFIED BY 'long-password'".formatted(user));
        cluster.getClient().executeStatement(database, "GRANT SELECT ON %s.notes TO %s".formatted(database, user));
        Waits.waitUntil(
                "the view is complete",
                TestCluster.TIMEOUT,
                () -> cluster.queryRows(database, "SHOW MATERIALIZED VIEWS")
                        .getFirst()
                        .contains("COMPLETE"));
        cluster.queryRows(database, "SELECT COUNT(*) AS of_root FROM notes");
        String authorization = "Basic " + Base64.getEncoder().encodeToString((user + ":long-password").getBytes(UTF_8));
        for (int index = 0; index < 12; index++) {
            String sql = index == 0
                    ? "SELECT missing FROM notes"
                    : "SELECT COUNT(*) FROM notes WHERE note = 'private-%d'".formatted(index);
            cluster.sendRequest(index % 4, RawRequest.ofSql(database, sql).withHeader("Authorization", authorization));
        }

        page.signIn(cluster.getNodes().getFirst(), user, "long-password");
        page.selectDatabase(database);

        assertThat(page.waitForText(
                        "query-statements",
                        "SELECT COUNT(*) FROM notes WHERE note = ? %s %s 11 0 0".formatted(user, database)))
                .contains("SELECT missing FROM notes %s %s 1 0 1".formatted(user, database))
                .doesNotContain("private", "of_root");
        assertThat(page.waitForText("query-users", user)).doesNotContain("root");
        assertThat(page.waitForText("views", "counts notes COMPLETE")).containsPattern("B 11 SELECT note");
        Waits.waitUntil("the chart shows failures", TestCluster.TIMEOUT, () -> {
            cluster.sendRequest(1, RawRequest.ofSql(database, "SELECT missing FROM notes"));
            return Pattern.compile("Failed [0.]*[1-9]")
                    .matcher(page.getElement("query-chart").getText())
                    .find();
        });
    }

    @Test
    void listsSourcesOfStandbys(TestCluster cluster) {
        String database = cluster.createDatabase();
        cluster.getClient().executeStatement(null, "ENABLE STANDBY FOR " + database);
        openDatabase(cluster, database);
        assertThat(page.waitForText("standbys", database + " SOURCE")).contains("Lag");
    }

    @Test
    void listsFailedLoadOfAnotherDatabase(TestCluster cluster) {
        String database = cluster.createDatabase(CREATE_NOTES);
        cluster.sendRequest(0, createPush(database, "elsewhere", "x,a\n"));
        openDatabase(cluster, cluster.createDatabase());

        page.waitForText("loads", "elsewhere ABORTED " + database + ".notes");
    }

    @Test
    void acceptsRequestTokenOnceOnAnyNode(TestCluster cluster) {
        String token = cluster.sendRequest(0, new RawRequest("POST", "/api/request_token", Map.of(), UTF_8.encode("")))
                .parseJson()
                .get("token")
                .asText();
        RawRequest request =
                new RawRequest("POST", "/api/sql?request_token=" + token, Map.of(), UTF_8.encode("SELECT 1"));

        assertThat(cluster.sendRequest(1, request).body()).contains("[[1]]");
        assertThat(cluster.sendRequest(0, request).body()).contains("OUTCOME_UNKNOWN");
        assertThat(cluster.sendRequest(2, request).body()).contains("OUTCOME_UNKNOWN");
    }

    @Test
    void listsTablesAndFailedLoadsByPrefix(TestCluster cluster) {
        String database = cluster.createDatabase(CREATE_NOTES, "CREATE TABLE n_empty (id INT)");
        cluster.sendRequest(0, createPush(database, "east_valid", "1,a\n2,b\n"));
        cluster.sendRequest(0, createPush(database, "east_invalid", "x".repeat(200) + ",a\n"));
        cluster.sendRequest(0, createPush(database, "eastern", "y,a\n"));
        openDatabase(cluster, database);

        assertThat(page.waitForText("tables", "n_empty 0")).contains("notes 2");
        page.typeText("table-prefix", "n_");
        assertThat(page.waitForText("tables", "n_empty")).doesNotContain("notes");

        assertThat(page.waitForText("loads", "eastern"))
                .contains("east_invalid")
                .doesNotContain("east_valid");
        assertThat(page.isClipped("loads")).isFalse();
        page.getElement("failed-only").sendKeys(Keys.SPACE);
        page.submitText("load-prefix", "east_");
        assertThat(page.waitForText("loads", "2 found among the last 200,000"))
                .contains("east_valid COMMITTED", "east_invalid ABORTED");

        cluster.sendRequest(0, createPush(database, "east_later", "3,c\n"));
        assertThat(page.waitForText("loads", "east_later COMMITTED")).contains("east_valid COMMITTED");
        page.typeText("table-prefix", "x");
        page.waitForText("tables", "No table name starts with x");
    }

    @Test
    void labelFollowsTruncateAndSelectedDatabase(TestCluster cluster) {
        String otherDatabase = cluster.createDatabase();
        String database = cluster.createDatabase(CREATE_NOTES);
        cluster.sendRequest(0, createPush(database, "batch-1", "1,a\n"));
        openDatabase(cluster, database);
        page.submitText("label", "batch-1");
        page.waitForText("label-result", "VISIBLE");

        page.runStatement("TRUNCATE TABLE notes");
        assertThat(page.waitForText("label-result", "DATA REMOVED")).doesNotContain("VISIBLE");
        page.selectDatabase(otherDatabase);
        page.waitForText("label-result", "UNKNOWN");
    }

    @Test
    void labelOmitsRejectionsOfFailedAttemptAndExplainsDroppedTable(TestCluster cluster) {
        String database = cluster.createDatabase(CREATE_NOTES);
        cluster.sendRequest(0, createPush(database, "batch-1", "x,a\n"));
        cluster.sendRequest(0, createPush(database, "batch-1", "1,a\n"));
        openDatabase(cluster, database);
        page.submitText("label", "batch-1");
        assertThat(page.waitForText("label-result", "VISIBLE")).doesNotContain("Rejected rows");

        page.runStatement("DROP TABLE notes");
        assertThat(page.waitForText("label-result", "UNKNOWN"))
                .contains("a dropped table")
                .doesNotContain("no recent attempt");
    }

    @Test
    void showsErrorOfQueryThatFailsAfterItsFirstRows(TestCluster cluster) {
        String database = cluster.createDatabase(CREATE_NOTES);
        cluster.sendRequest(0, createPush(database, "batch-1", "1,oops\n".repeat(500)));
        openDatabase(cluster, database);

        page.runStatement(
                "(SELECT LPAD(note, 2000, 'x'), 1 FROM notes LIMIT 500) UNION ALL SELECT note, CAST(note AS INT) FROM notes");

        page.waitForText("sql-result", "'oops'");
    }

    @Test
    void cancelsSlowQuery(TestCluster cluster) {
        String database = cluster.createDatabase(CREATE_NOTES);
        cluster.sendRequest(0, createPush(database, "batch-1", "1,a\n".repeat(5000)));
        String listing = "SHOW PROCESSLIST WHERE Info LIKE 'SELECT%notes a, notes b%'";
        openDatabase(cluster, database);
        page.runStatement("SELECT SUM(a.id * b.id % c.id) FROM notes a, notes b, notes c");
        page.waitForText("sql-result", "Running for");
        Waits.waitUntil(
                "the query runs",
                TestCluster.TIMEOUT,
                () -> !cluster.queryRows(database, listing).isEmpty());

        assertThat(page.waitForText("statements", "notes a, notes b")).contains("root");

        page.getElement("cancel").sendKeys(Keys.ENTER);

        page.waitForText("sql-result", "Cancelled after");
        Waits.waitUntil(
                "the query has ended",
                TestCluster.TIMEOUT,
                () -> cluster.queryRows(database, listing).isEmpty());
        page.runStatement("SELECT COUNT(*) FROM notes");
        page.waitForText("sql-result", "5000");
    }

    @Test
    void returnsToSignInAfterSignOutOrPasswordChange(TestCluster cluster) {
        String database = cluster.createDatabase("CREATE USER console_user IDENTIFIED BY 'first password'");
        LocalProcess node = cluster.getNodes().getLast();
        page.signIn(node, "console_user", "wrong");
        page.waitForText("login-error", "Access denied");
        page.submitText("password", "first password");
        page.waitForText("nodes", "node-4");

        page.getElement("sign-out").click();
        page.waitForText("login-form", "Sign in");
        assertThat(page.getElement("password").getDomProperty("value")).isEmpty();
        assertThat(page.hasTag("table")).isFalse();

        page.signIn(node, "console_user", "first password");
        page.waitForText("nodes", "node-4");
        cluster.getClient().executeStatement(database, "ALTER USER console_user IDENTIFIED BY 'second password'");
        page.waitForText("login-error", "The password has changed");
        cluster.getClient().executeStatement(database, "DROP USER console_user");
    }

    /// One test, because exact totals and faults both need a cluster of their own.
    @Test
    void plotsCommitsAndReportsFaults() throws IOException {
        try (TestCluster cluster = TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 3;
        })) {
            String database = cluster.createDatabase(
                    CREATE_NOTES,
                    "CREATE TABLE single (id INT) DISTRIBUTED BY HASH (id) BUCKETS 1 PROPERTIES ('replication_num' = '1')",
                    "INSERT INTO single VALUES (1)");
            String tablet =
                    cluster.queryRows(database, "SHOW TABLETS FROM single").getFirst();
            // The holder of the only copy is last.
            List<LocalProcess> nodes = cluster.getNodes().stream()
                    .sorted(Comparator.comparing(node -> tablet.contains(node.getName())))
                    .toList();
            page.signIn(nodes.get(0), "root", getRootPassword(cluster));
            page.waitForText("health", "Healthy");

            checkCommitTotals(cluster, database);

            nodes.get(1).kill();
            page.waitForText("health", "Degraded but safe: test_1.notes.");
            page.waitForText("health", "Not responding: " + nodes.get(1).getName());
            assertThat(page.waitForText("nodes", "unknown unknown")).containsOnlyOnce("unknown unknown");
            nodes.get(2).kill();
            assertThat(page.waitForText("health", "Data unavailable: test_1.single."))
                    .contains("Loads blocked: test_1.notes, test_1.single.", "One copy left: test_1.notes.")
                    .startsWith("Not responding")
                    .doesNotContain("safe");
            assertThat(page.waitForText("degraded-tables", "until a replica returns"))
                    .contains("test_1.single");
            nodes.get(0).pause();
            page.waitForText("health", OUTAGE_WARNING);
            nodes.get(0).resume();
            page.waitForText("health", "Data unavailable");
            cluster.getLocalCluster().getCoordinators().getFirst().kill();
            page.waitForText("health", OUTAGE_WARNING);
            page.waitForText("database-error", "The node answers");

            nodes.get(0).pause();
            page.getElement("sign-out").click();
            assertThat(page.hasTag("table")).isFalse();
            nodes.get(0).resume();
            page.waitForText("login-form", "Sign in");

            page.leavePage();
            assertThat(page.takeScriptErrors()).allMatch(error -> error.matches(".*/api/.* net::ERR_\\w+"));
        }
    }

    private static void checkCommitTotals(TestCluster cluster, String database) throws IOException {
        page.waitForText("outcomes", "No pushes yet");
        cluster.sendRequest(
                0, createPush(database, "prepared", "1,a\n".repeat(100)).withHeader("two_phase_commit", "true"));
        cluster.sendRequest(0, createPush(database, "pushed", "1,a\n".repeat(10)));
        cluster.sendRequest(0, createPush(database, "refused", "1,a\n").withHeader("format", "xml"));
        Path file = Files.writeString(
                cluster.getLocalCluster().getImportDirectory().resolve("notes.csv"), "1,a\n" + "x,b\n".repeat(5));
        cluster.getClient().executeStatement(database, """
                LOAD LABEL nightly (DATA INFILE ('file://%s') INTO TABLE notes COLUMNS TERMINATED BY ',')
                PROPERTIES ('max_filter_ratio' = '0.9')""".formatted(file));

        assertThat(page.waitForText("outcomes", "LOADED 1")).contains("PREPARED 1");
        page.waitForText("outcomes", "INVALID_OPTION 1");
        page.waitForText("commit-totals", "2 loads, 11 rows");
        assertThat(page.waitForText("file-loads", "FINISHED")).contains("1 row loaded, 5 rejected");
    }

    private static void openDatabase(TestCluster cluster, String database) {
        page.signIn(cluster.getNodes().getLast(), "root", getRootPassword(cluster));
        page.selectDatabase(database);
    }

    private static String getRootPassword(TestCluster cluster) {
        return cluster.getLocalCluster().getClientConfig().password();
    }

    private static RawRequest createPush(String database, String label, String rows) {
        return RawRequest.ofPush(database, "notes", label, UTF_8.encode(rows));
    }
}

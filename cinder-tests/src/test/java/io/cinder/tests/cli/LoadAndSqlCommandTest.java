package io.cinder.tests.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.cinder.cli.Main;
import io.cinder.client.Push;
import io.cinder.tests.harness.CommandOutput;
import io.cinder.tests.harness.NativeTool;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class LoadAndSqlCommandTest {
    private final TestCluster cluster;
    private final String database;

    @TempDir
    Path directory;

    LoadAndSqlCommandTest(TestCluster cluster) {
        this.cluster = cluster;
        database = cluster.createDatabase(
                "CREATE TABLE items (id INT NOT NULL, name VARCHAR(20)) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2");
    }

    @Test
    void rerunLoadsOnlyTheFileThatFailed() throws IOException {
        String valid = writeFile("first file.csv", "1,a\n");
        CommandOutput firstRun = loadFiles(valid, writeFile("second.csv", "2,b\nthree,c\n"));
        assertThat(firstRun.text()).contains("1 loaded, 0 skipped, 1 failed", "three");
        assertThat(firstRun.exitCode()).isEqualTo(1);

        CommandOutput secondRun = loadFiles(valid, writeFile("second.csv", "2,b\n3,c\n"));
        assertThat(secondRun.text()).contains("SKIPPED " + valid, "1 loaded, 1 skipped, 0 failed");
        assertThat(secondRun.exitCode()).isZero();
        assertThat(queryItems()).containsExactly("1|a", "2|b", "3|c");
    }

    @Test
    void loadsChildTablesOnce() throws IOException {
        executeStatements("CREATE TABLE tags (id INT NOT NULL, tag STRING)");
        String[] arguments = {
            "-o",
            "child-tables=tags=$.tags",
            "-o",
            "parent-keys=id",
            writeFile("first.json", "{\"id\":1,\"tags\":[{\"tag\":\"a\"},{\"tag\":\"b\"}]}"),
            writeFile("second.json", "{\"id\":2,\"tags\":[{\"tag\":\"c\"}]}")
        };

        assertThat(loadFiles(arguments).text()).contains("2 loaded, 0 skipped, 0 failed");
        assertThat(loadFiles(arguments).text()).contains("0 loaded, 2 skipped, 0 failed");
        assertThat(cluster.queryRows(database, "SELECT * FROM tags ORDER BY tag"))
                .containsExactly("1|a", "1|b", "2|c");
    }

    @Test
    void loadsTheFilesOfAKeyTableInOrderUpToAFailure() throws IOException {
        executeStatements("DROP TABLE items", "CREATE TABLE items (id INT, name VARCHAR(20)) PRIMARY KEY (id)");
        CommandOutput output = loadFiles(
                writeFile("large.csv", "1,first\n".repeat(500_000)),
                writeFile("small.csv", "1,second\n"),
                writeFile("invalid.csv", "one,third\n"),
                writeFile("last.csv", "1,fourth\n"));
        assertThat(output.text()).contains("2 loaded, 0 skipped, 2 failed");
        assertThat(queryItems()).containsExactly("1|second");
    }

    @Test
    void loadsNoRowAgainAfterFileIsCompressedRenamedExtendedOrEdited() throws IOException {
        String rows = "1,a\n2,b\n";
        loadFiles(writeFile("items.csv", rows));

        assertThat(loadFiles(writeCompressedFile("items.csv.gz", rows)).text())
                .contains("0 loaded, 1 skipped, 0 failed");
        assertThat(loadFiles(
                                writeFile("renamed.csv", rows),
                                writeFile("items.csv", rows + "3,c\n"),
                                writeCompressedFile("rotated.csv.gz", rows + "3,c\n4,d\n"),
                                writeCompressedFile("items.csv.gz", "1,edited\n2,b\n"))
                        .text())
                .contains("0 loaded, 0 skipped, 4 failed", "--label", "--allow-replaced-files");
        assertThat(loadFiles("--allow-replaced-files", writeFile("items.csv", "5,e\n"))
                        .exitCode())
                .isZero();
        assertThat(queryItems()).containsExactly("1|a", "2|b", "5|e");
    }

    @Test
    void refusesExtendedCopyOfJsonArray() throws IOException {
        for (int rowCount : List.of(1, 3, 100)) {
            int firstId = 1_000 * rowCount;
            assertThat(loadFiles(writeFile(rowCount + ".json", formatJsonArray(firstId, rowCount)))
                            .text())
                    .contains("1 loaded");
            assertThat(loadFiles(writeFile(rowCount + "-copy.json", formatJsonArray(firstId, rowCount + 10)))
                            .text())
                    .contains("1 failed", "starts with the rows of a loaded file");
        }
        assertThat(queryItems()).hasSize(104);
    }

    @Test
    void comparesJsonRowsWithoutTheHeaderBesideTheirRoot() throws IOException {
        String template = "{\"columns\":" + formatJsonArray(0, 20_000) + ",\"data\":%s}";
        CommandOutput distinct = loadFiles(
                "-o",
                "json_root=$.data",
                writeFile("first.json", template.formatted(formatJsonArray(1, 3))),
                writeFile("second.json", template.formatted(formatJsonArray(11, 3))));
        CommandOutput extended =
                loadFiles("-o", "json_root=$.data", writeFile("third.json", template.formatted(formatJsonArray(1, 5))));

        assertThat(distinct.text()).contains("2 loaded");
        assertThat(extended.text()).contains("1 failed", "starts with the rows of a loaded file");
        assertThat(queryItems()).hasSize(6);
    }

    @Test
    void failsSecondFileWithEqualRowsButNotSecondEmptyFile() throws IOException {
        Files.createDirectory(directory.resolve("other"));
        CommandOutput output = loadFiles(
                writeFile("x.csv", "1,a\n"),
                writeFile("other/x.csv", "1,a\n"),
                writeFile("y.csv", ""),
                writeFile("z.csv", ""));

        assertThat(output.text()).contains("3 loaded, 0 skipped, 1 failed");
        assertThat(output.exitCode()).isOne();
        assertThat(queryItems()).containsExactly("1|a");
    }

    @Test
    void skipsFileThatFirstReleaseLoaded() throws IOException {
        cluster.getClient()
                .pushBatch(Push.ofText(database, "items", "x.csv-18410d4c2c872cfc6ce23afb314130c0dd123c0d", "1,a\n"));

        assertThat(loadFiles(writeFile("x.csv", "1,a\n")).text()).contains("1 skipped");
        assertThat(loadFiles(writeFile("x.csv", "1,a\n2,b\n")).text()).contains("1 failed");
        assertThat(queryItems()).containsExactly("1|a");
    }

    @Test
    void skipsLoadedFileAfterRenameRecoveryAndRestore() throws IOException {
        String file = writeFile("items.csv", "1,a\n");
        executeStatements("ALTER TABLE items RENAME staging");
        assertThat(runCommand("load", "--table", database + ".staging", file).text())
                .contains("1 loaded");

        executeStatements("ALTER TABLE staging RENAME items");
        assertThat(loadFiles(file).text()).contains("1 skipped");
        executeStatements("CREATE REPOSITORY %1$s WITH LOCAL ON LOCATION 'file://%2$s/%1$s'"
                .formatted(database, cluster.getLocalCluster().getImportDirectory()));
        cluster.runBackupJob(database, "BACKUP SNAPSHOT nightly TO " + database);
        cluster.runBackupJob(database, "RESTORE SNAPSHOT nightly FROM %s ON (items AS copy)".formatted(database));
        executeStatements("DROP TABLE copy", "RECOVER TABLE copy AS recovered");
        assertThat(runCommand("load", "--table", database + ".recovered", file).text())
                .contains("1 skipped");

        String added = writeFile("added.csv", "2,b\n");
        assertThat(loadFiles(added).text()).contains("1 loaded");
        assertThat(runCommand("load", "--table", database + ".recovered", added).text())
                .contains("1 loaded");
        assertThat(cluster.queryRows(database, "SHOW CREATE TABLE recovered").getFirst())
                .doesNotContain("former");
    }

    @Test
    void loadsPathAndContentAgainIntoTableThatTookTheName() throws IOException {
        String file = writeFile("items.csv", "1,a\n");
        loadFiles(file);
        executeStatements("CREATE TABLE other (id INT, name VARCHAR(20))", "ALTER TABLE items SWAP WITH other");

        assertThat(loadFiles(file).text()).contains("1 loaded");
        assertThat(loadFiles(file).text()).contains("1 skipped");
        assertThat(runCommand("load", "--table", database + ".other", file).text())
                .contains("1 skipped");
        assertThat(queryItems()).containsExactly("1|a");
    }

    @Test
    void refusesCopiesWithTheFirstRowsAndLoadsOtherExcerpts() throws IOException {
        String rows = formatRows(1, 1_100);
        loadFiles(writeFile("items.csv", rows));

        CommandOutput copies = loadFiles(
                writeFile("corrected.csv", rows.replace("\n17,a", "\n17,b")),
                writeFile("cut.csv", formatRows(1, 16)),
                writeFile("appended.csv", formatRows(1, 5_000)));
        CommandOutput excerpt = loadFiles(writeFile("middle.csv", formatRows(101, 200)));

        assertThat(copies.text()).contains("0 loaded, 0 skipped, 3 failed");
        assertThat(excerpt.text()).contains("1 loaded");
        assertThat(queryItems()).hasSize(1_200);
    }

    @Test
    @EnabledIfSystemProperty(named = "cinder.previousRelease", matches = ".+")
    void sharesLoadedFilesWithTheCommandOfThePreviousRelease() throws IOException {
        String[] earlierFiles = {
            writeFile("long.csv", formatRows(1, 100)),
            writeCompressedFile("short.csv.gz", formatRows(101, 103)),
            writeFile("items.json", "{\"id\": 104, \"name\": \"a\"}"),
            writeFile("empty.csv", "")
        };
        assertThat(loadWithPreviousRelease(earlierFiles).text()).contains("4 loaded");
        executeStatements("ALTER TABLE items RENAME renamed");
        assertThat(runCommand("load", "--table", database + ".renamed", earlierFiles[0])
                        .text())
                .contains("1 skipped");
        executeStatements("ALTER TABLE renamed RENAME items");

        assertThat(loadFiles(earlierFiles).text()).contains("0 loaded, 4 skipped, 0 failed");
        assertThat(loadFiles(
                                writeFile("long.csv", formatRows(1, 110)),
                                writeFile("copy.csv", formatRows(1, 100)),
                                writeCompressedFile("short.csv.gz", formatRows(111, 113)))
                        .text())
                .contains("0 loaded, 0 skipped, 3 failed");

        String[] laterFiles = {writeFile("later.csv", formatRows(201, 300)), writeFile("row.csv", formatRows(301, 301))
        };
        assertThat(loadFiles(laterFiles).text()).contains("2 loaded");
        assertThat(loadWithPreviousRelease(laterFiles).text()).contains("0 loaded, 0 skipped, 2 failed");
        assertThat(queryItems()).hasSize(205).doesNotHaveDuplicates();
    }

    private CommandOutput loadWithPreviousRelease(String... files) throws IOException {
        List<String> command = Lists.newArrayList(
                System.getProperty("java.home") + "/bin/java",
                "--class-path=" + System.getProperty("cinder.previousRelease") + "/lib/*",
                Main.class.getName(),
                "load",
                "--dir=" + cluster.getLocalCluster().getDirectory(),
                "--table=" + database + ".items");
        command.addAll(List.of(files));
        return NativeTool.requireTool("env").run(command.toArray(String[]::new));
    }

    @Test
    void loadsOneFileIntoTwoTablesAtTheSameTime() throws IOException {
        String file = writeFile("items.csv", formatRows(1, 20_000));
        executeStatements("CREATE TABLE other LIKE items");

        assertThat(Stream.of("items", "other")
                        .gather(Gatherers.mapConcurrent(
                                2,
                                table -> runCommand("load", "--table", database + "." + table, file)
                                        .text())))
                .allMatch(text -> text.contains("1 loaded"));
    }

    @Test
    void refusesAppendedFileWhateverItsSkippedLinesAre() throws IOException {
        loadFiles("-o", "skip_lines=2", writeFile("first.csv", "10:00\n\n" + formatRows(1, 1)));

        assertThat(loadFiles(
                                "-o",
                                "skip_lines=2",
                                writeFile("first.csv", "10:00\n\n" + formatRows(1, 3)),
                                writeFile("second.csv", "11:00\ntitle\n" + formatRows(1, 3)),
                                writeFile("unrelated.csv", "10:00\n\n" + formatRows(2, 4)))
                        .text())
                .contains("1 loaded, 0 skipped, 2 failed");
        assertThat(queryItems()).hasSize(4).doesNotHaveDuplicates();
    }

    @Test
    void formatsAsciiDigitsInAnArabicLocale() throws IOException {
        CommandOutput output = CommandOutput.runCinder(
                Map.of("JAVA_TOOL_OPTIONS", "-Duser.language=ar -Duser.country=EG"),
                "load",
                "--dir=" + cluster.getLocalCluster().getDirectory(),
                "--table=" + database + ".items",
                writeFile("items.csv", formatRows(1, 2)));

        assertThat(output.text()).contains("1 loaded");
    }

    @Test
    void loadsUnrelatedFilesWithFewDistinctRows() throws IOException {
        var random = new Random(1);
        for (int index = 0; index < 4; index++) {
            String rows =
                    random.ints(3_000, 0, 2).mapToObj(value -> value + ",a\n").collect(Collectors.joining());
            assertThat(loadFiles(writeFile(index + ".csv", rows)).text()).contains("1 loaded");
        }
    }

    @Test
    void extensionsSelectFormatAndCompression() throws IOException {
        String compressed = writeCompressedFile("items.JSON.gz", "{\"id\": 1, \"name\": \"a\"}");
        assertThat(loadFiles(compressed, writeFile("items.tsv", "2\tb,c\n")).text())
                .contains("2 loaded");
        assertThat(queryItems()).containsExactly("1|a", "2|b,c");
    }

    @Test
    void sameFileWithOtherOptionsIsConflict() throws IOException {
        String file = writeFile("items.csv", "1,2\n");
        loadFiles(file);
        assertThat(loadFiles("--option=columns=name,id", file).text()).contains("LABEL_CONFLICT");
        assertThat(queryItems()).containsExactly("1|2");
    }

    @Test
    void csvOutputReproducesLoadedFile() throws IOException {
        String csv = "id,name\n1,\"a,\"\"b\"\"\"\n2,\\N\n3,\"\\N\"\n4,\"\"\n5,é\n";
        assertThat(loadFiles("--label=export", "-o", "format=csv_with_names", writeFile("items.csv", csv))
                        .text())
                .contains("5 rows");
        assertThat(runCommand("sql", "--format=csv", "-D", database, "SELECT * FROM items ORDER BY id")
                        .text())
                .isEqualTo(csv);
        assertThat(cluster.getClient().getLabelState(database, "export")).isEqualTo("VISIBLE");
    }

    @Test
    void optionValuesReachTheNodeUnchanged() throws IOException {
        String file = writeFile("items.csv", "1 | Köln\u00012 | Bonn\u00013 | 東京+%41\u0001");
        CommandOutput output = loadFiles(
                "--option=where=name IN ('Köln', '東京+%41')",
                "--option=column_separator= | ", "--option=line_delimiter=\u0001", file);
        assertThat(output.text()).contains("1 loaded");
        assertThat(queryItems()).containsExactly("1|Köln", "3|東京+%41");
    }

    @Test
    void refusesMisspelledOption() throws IOException {
        String file = writeFile("items.csv", "1,a\n2,b\n");
        CommandOutput output = loadFiles("--option=wehre=id > 1", file);
        assertThat(output.text()).contains("Unknown load option 'wehre'");
        assertThat(output.exitCode()).isEqualTo(2);

        loadFiles("--option=Where=id > 1", "--option=timeout=60", "--option=exec_mem_limit=1", file);
        assertThat(queryItems()).containsExactly("2|b");
    }

    @Test
    void scriptKeepsDatabaseAndStopsAtFirstError() {
        CommandOutput output = runCommand(
                "sql",
                "USE %s; SELECT COUNT(*) AS item_count FROM items; SELECT missing FROM items; DROP TABLE items"
                        .formatted(database));
        assertThat(output.text()).containsSubsequence("item_count", "Error: ", "missing");
        assertThat(output.exitCode()).isEqualTo(1);
        assertThat(queryItems()).isEmpty();
    }

    @Test
    void usesDatabaseWithComments() {
        String script = "USE /* a */ `%s` -- b\n; SHOW TABLES".formatted(database);
        assertThat(runCommand("sql", script).text()).contains("items");
    }

    private static String formatRows(int firstId, int lastId) {
        return IntStream.rangeClosed(firstId, lastId)
                .mapToObj(id -> id + ",a\n")
                .collect(Collectors.joining());
    }

    private static String formatJsonArray(int firstId, int rowCount) {
        return IntStream.range(firstId, firstId + rowCount)
                .mapToObj("{\"id\":%d,\"name\":\"},{\"}"::formatted)
                .collect(Collectors.joining(",", "[", "]"));
    }

    private void executeStatements(String... statements) {
        Stream.of(statements).forEach(sql -> cluster.getClient().executeStatement(database, sql));
    }

    private String writeFile(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text).toString();
    }

    private String writeCompressedFile(String name, String text) throws IOException {
        try (var output = new GZIPOutputStream(Files.newOutputStream(directory.resolve(name)))) {
            output.write(text.getBytes(UTF_8));
        }
        return directory.resolve(name).toString();
    }

    private List<String> queryItems() {
        return cluster.queryRows(database, "SELECT * FROM items ORDER BY id");
    }

    private CommandOutput loadFiles(String... arguments) {
        return runCommand(
                "load",
                Stream.concat(Stream.of("--table", database + ".items"), Stream.of(arguments))
                        .toArray(String[]::new));
    }

    private CommandOutput runCommand(String name, String... arguments) {
        return CommandOutput.runCinder(Stream.concat(
                        Stream.of(name, "--dir=" + cluster.getLocalCluster().getDirectory()), Stream.of(arguments))
                .toArray(String[]::new));
    }
}

package io.cinder.tests.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.client.Push;
import io.cinder.tests.harness.CommandOutput;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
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
    void refusesFileThatWasMovedAndEditedInItsFirstRows() throws IOException {
        loadFiles(writeFile("items.csv", "1,a\n2,b\n3,c\n"));

        CommandOutput output = loadFiles(
                writeFile("changed.csv", "1,edited\r\n2,b\r\n3,c"),
                writeFile("shortened.csv", "2,b\n3,c\n"),
                writeFile("prepended.csv", "0,new\n1,a\n2,b\n3,c\n"),
                writeFile("unrelated.csv", "4,d\n5,e\n3,c\n"));

        assertThat(output.text()).contains("1 loaded, 0 skipped, 3 failed", "ends with the rows of a loaded file");
        assertThat(queryItems()).containsExactly("1|a", "2|b", "3|c", "3|c", "4|d", "5|e");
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
    void scriptKeepsDatabaseAndStopsAtFirstError() {
        CommandOutput output = runCommand(
                "sql",
                "USE %s; SELECT COUNT(*) AS item_count FROM items; SELECT missing FROM items; DROP TABLE items"
                        .formatted(database));
        assertThat(output.text()).containsSubsequence("item_count", "Error: ", "missing");
        assertThat(output.exitCode()).isEqualTo(1);
        assertThat(queryItems()).isEmpty();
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

package io.cinder.bench.compare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cinder.tools.cluster.ProcessStatistics;
import io.cinder.tools.support.Directories;
import io.cinder.tools.support.JsonText;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/// An embedded ClickHouse or DuckDB in a Node.js process of its own, so that its CPU time can be read. Not thread-safe.
final class PeerShell implements AutoCloseable {
    private static final String SCRIPT_NAME = "peer-shell.cjs";
    private static final List<String> INSTALL_COMMAND = List.of(
            "npm",
            "install",
            "--prefix",
            ".",
            "--silent",
            "--ignore-scripts",
            "--no-audit",
            "--no-fund",
            "--no-update-notifier",
            "chdb@3.4.0",
            "@duckdb/node-api@2.0.1-r.2");

    private final Process process;
    private final Path dataDirectory;
    private final BufferedWriter input;
    private final BufferedReader output;

    /// @param packageDirectory a directory that [#installPackages] has prepared
    PeerShell(Path packageDirectory, String engineName) throws IOException {
        dataDirectory = Files.createTempDirectory("cinder-" + engineName + "-");
        process = new ProcessBuilder("node", SCRIPT_NAME, engineName, dataDirectory.toString())
                .directory(packageDirectory.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        input = process.outputWriter(UTF_8);
        output = process.inputReader(UTF_8);
    }

    static void installPackages(Path packageDirectory) throws IOException, InterruptedException {
        Files.createDirectories(packageDirectory);
        try (InputStream script = PeerShell.class.getResourceAsStream(SCRIPT_NAME)) {
            Files.copy(
                    requireNonNull(script), packageDirectory.resolve(SCRIPT_NAME), StandardCopyOption.REPLACE_EXISTING);
        }
        int exitCode = new ProcessBuilder(INSTALL_COMMAND)
                .directory(packageDirectory.toFile())
                .inheritIO()
                .start()
                .waitFor();
        if (exitCode != 0) {
            throw new IOException(
                    "'%s' failed with exitCode=%d".formatted(String.join(" ", INSTALL_COMMAND), exitCode));
        }
    }

    List<List<String>> executeStatement(String sql) {
        try {
            input.append(sql).append('\n').flush();
            String line = output.readLine();
            if (line == null) {
                throw new EOFException("The peer exited while it ran: " + sql);
            }
            return Stream.of(JsonText.parseValue(line, String[][].class))
                    .map(List::of)
                    .toList();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    double getCpuSeconds() {
        return ProcessStatistics.getCpuSeconds(process.pid());
    }

    Path getDataDirectory() {
        return dataDirectory;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
        Directories.deleteTree(dataDirectory);
    }
}

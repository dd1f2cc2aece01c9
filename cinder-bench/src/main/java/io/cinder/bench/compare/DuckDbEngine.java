package io.cinder.bench.compare;

import io.cinder.bench.workload.RequestSample;
import io.cinder.tools.support.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/// One DuckDB file. It sorts within each batch only, and does not deduplicate.
final class DuckDbEngine implements Engine {
    private final PeerShell shell;
    private final int threadCount;

    DuckDbEngine(Path packageDirectory, int threadCount) throws IOException {
        this.shell = new PeerShell(packageDirectory, "duckdb");
        this.threadCount = threadCount;
        executeStatement("SET threads = " + threadCount);
    }

    /// Returns the table function that reads `file`, with its columns stated so that nothing is sniffed.
    static String formatReader(TableShape shape, FileEncoding encoding, Path file) {
        String path = BatchFiles.quotePath(file);
        String columns = shape.formatColumns(column -> "%s: '%s'".formatted(column.name(), column.sqlType()));
        return switch (encoding) {
            case CSV, QUOTED_CRLF_CSV, GZIP_CSV, ZSTD_CSV ->
                "read_csv(%s, columns = {%s}, header = false, nullstr = '\\N', auto_detect = false)"
                        .formatted(path, columns);
            case JSON, REORDERED_JSON -> "read_ndjson(%s, columns = {%s})".formatted(path, columns);
            case PARQUET -> "read_parquet(%s)".formatted(path);
        };
    }

    @Override
    public String getName() {
        return "duckdb-threads-" + threadCount;
    }

    @Override
    public void createTable(String table, TableShape shape) {
        executeStatement(
                "CREATE TABLE %s (%s)".formatted(table, shape.formatColumns(WorkloadColumn::formatDefinition)));
    }

    @Override
    public RequestSample loadBatch(Workload workload, String table, String label, Path file) {
        return timeStatement("INSERT INTO %s SELECT * FROM %s ORDER BY %s"
                .formatted(
                        table,
                        formatReader(workload.shape(), workload.encoding(), file),
                        workload.shape().sortKey()));
    }

    @Override
    public void waitUntilSettled() {
        executeStatement("CHECKPOINT");
    }

    @Override
    public List<List<String>> executeStatement(String sql) {
        return shell.executeStatement(sql);
    }

    @Override
    public Usage measureUsage() {
        return new Usage(shell.getCpuSeconds(), Directories.getSizeBytes(shell.getDataDirectory()) / 1e6);
    }

    @Override
    public double getCpuSeconds() {
        return shell.getCpuSeconds();
    }

    @Override
    public void close() {
        shell.close();
    }
}

package io.cinder.bench.compare;

import io.cinder.bench.workload.RequestSample;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/// One ClickHouse copy that fsyncs its parts and deduplicates batches by token, as Cinder does.
final class ClickHouseEngine implements Engine {
    private static final Set<String> LOW_CARDINALITY_COLUMNS = Set.of("category", "payment_type", "promo_code");
    static final String TABLE_SETTINGS =
            "fsync_after_insert = 1, fsync_part_directory = 1, min_rows_to_fsync_after_merge = 1, non_replicated_deduplication_window = 10000";

    /// Longer than the pause between two rounds of merge selection.
    private static final Duration SETTLE_INTERVAL = Duration.ofMillis(1_600);

    private final PeerShell shell;

    ClickHouseEngine(Path packageDirectory) throws IOException {
        shell = new PeerShell(packageDirectory, "clickhouse");
        executeStatement("CREATE DATABASE compared");
        executeStatement("USE compared");
        executeStatement(
                "SET async_insert = 0, date_time_input_format = 'basic', input_format_null_as_default = 0, input_format_csv_detect_header = 0");
    }

    @Override
    public String getName() {
        return "clickhouse";
    }

    @Override
    public void createTable(String table, TableShape shape) {
        executeStatement("CREATE TABLE %s (%s) ENGINE = MergeTree %s ORDER BY (%s) SETTINGS %s"
                .formatted(
                        table,
                        shape.formatColumns(ClickHouseEngine::formatDefinition),
                        shape.partitionedByDate() ? "PARTITION BY sale_date" : "",
                        shape.sortKey(),
                        TABLE_SETTINGS));
    }

    @Override
    public RequestSample loadBatch(Workload workload, String table, String label, Path file) {
        return timeStatement("INSERT INTO %s FROM INFILE %s SETTINGS insert_deduplication_token = '%s' FORMAT %s"
                .formatted(table, BatchFiles.quotePath(file), label, workload.encoding().clickHouseFormat));
    }

    @Override
    public void waitUntilSettled() {
        long partCount;
        do {
            partCount = readActivePartTotal("count()");
            Waits.sleepFor(SETTLE_INTERVAL);
        } while (!executeStatement("SELECT 1 FROM system.merges").isEmpty()
                || partCount != readActivePartTotal("count()"));
    }

    @Override
    public List<List<String>> executeStatement(String sql) {
        return shell.executeStatement(sql);
    }

    @Override
    public Usage measureUsage() {
        return new Usage(shell.getCpuSeconds(), readActivePartTotal("sum(bytes_on_disk)") / 1e6);
    }

    @Override
    public double getCpuSeconds() {
        return shell.getCpuSeconds();
    }

    @Override
    public void close() {
        shell.close();
    }

    private long readActivePartTotal(String aggregate) {
        return Long.parseLong(executeStatement("SELECT %s FROM system.parts WHERE active".formatted(aggregate))
                .getFirst()
                .getFirst());
    }

    private static String formatDefinition(WorkloadColumn column) {
        return LOW_CARDINALITY_COLUMNS.contains(column.name())
                ? "%s LowCardinality(%s)".formatted(column.name(), column.nullable() ? "Nullable(String)" : "String")
                : column.formatDefinition();
    }
}

package io.cinder.tests.stress;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RemoteFileLoad;
import io.cinder.tools.support.TaskGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SplittableRandom;

/// The requests for one table, in a database of its own. One thread at a time uses it.
final class ShapeWorkload {
    private static final int REPLICA_COUNT = 3;
    private static final List<String> FORMATS = List.of("parquet", "csv_with_names", "json");

    private final TestCluster cluster;
    private final StressChecker checker;
    private final TableShape shape;
    private final SplittableRandom random;
    private final String database;
    private final Path directory;
    private final BitSet expectedIds = new BitSet();

    ShapeWorkload(TestCluster cluster, StressChecker checker, TableShape shape, SplittableRandom random) {
        this.cluster = cluster;
        this.checker = checker;
        this.shape = shape;
        this.random = random;
        database = cluster.createDatabase(shape.formatCreateStatement(random.nextInt(1, 4)));
        directory = cluster.getLocalCluster().getImportDirectory();
    }

    /// Loads files as DuckDB writes them by default. Any six batches cover each format as a push and as a file load.
    void loadBatches(int batchCount) {
        int firstVariant = random.nextInt(2 * FORMATS.size());
        for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
            if (batchIndex == batchCount / 2 && shape.addedColumnCount() > 0) {
                checker.checkSuccess(describeStep("ADD COLUMN"), createRequest(shape.formatAddStatement()));
            }
            int variant = firstVariant + batchIndex;
            String format = FORMATS.get(variant % FORMATS.size());
            String label = shape.name() + "_" + batchIndex;
            writeFile(label, format, shape.formatBatchQuery(batchIndex, batchCount));
            if (loadFile(label, format, variant % 2 == 0)) {
                for (int rowIndex = 0; rowIndex < shape.rowCount(); rowIndex++) {
                    expectedIds.set(rowIndex * batchCount + batchIndex);
                }
            }
            checkTotals(shape.name(), random.nextInt(REPLICA_COUNT));
        }
    }

    /// The backup and the purge each rewrite the segments without the deleted rows.
    void rewriteRows() {
        int divisor = random.nextInt(5, 12);
        if (checker.checkSuccess(
                describeStep("DELETE"),
                createRequest("DELETE FROM %s WHERE id %% %d = 1 AND note REGEXP '^[0-9]+a'"
                        .formatted(shape.name(), divisor)))) {
            for (int id = 1; id < expectedIds.length(); id += divisor) {
                expectedIds.clear(id);
            }
        }
        checker.checkSuccess(
                describeStep("CREATE REPOSITORY"),
                createRequest("CREATE REPOSITORY %s WITH LOCAL ON LOCATION 'file://%s'"
                        .formatted(database, directory.resolve(database))));
        runBackupJob("BACKUP SNAPSHOT first TO " + database);
        checker.checkSuccess(describeStep("purge"), createRequest("ADMIN PURGE TABLE " + shape.name()));
        runBackupJob("RESTORE SNAPSHOT first FROM %s ON (%s AS restored)".formatted(database, shape.name()));
    }

    void checkAllReplicas() {
        for (int replicaNumber = 0; replicaNumber < REPLICA_COUNT; replicaNumber++) {
            checkTotals(shape.name(), replicaNumber);
            checkTotals("restored", replicaNumber);
        }
    }

    /// Sends queries whose memory grows with the shape, each of which may succeed or exceed a limit.
    void sendLargeQueries(StressChecker queryChecker) {
        for (String template : List.of(
                "SELECT * FROM $table LIMIT 3",
                "SELECT * FROM $table ORDER BY note DESC, id LIMIT 3",
                "SELECT COUNT(*) FROM (SELECT DISTINCT * FROM $table) t",
                "SELECT COUNT(DISTINCT CONCAT(id, note)) FROM $table",
                "SELECT MAX(LENGTH(REPLACE(note, 'a', note))) FROM $table",
                "SELECT MAX(LENGTH(REGEXP_REPLACE(note, '(a)(b)', '$2$1$2$1'))) FROM $table WHERE id < 20",
                "SELECT COUNT(*) FROM $table WHERE id < 20 AND note REGEXP '^[0-9]+((a|b){1,20}){1,20}c'",
                "SELECT COUNT(*) FROM $table WHERE id < 20 AND note LIKE note",
                "SELECT COUNT(*) FROM $table WHERE id < 20 AND 'ab' REGEXP note",
                "SELECT MAX(LENGTH(n)) FROM (SELECT LAG(note) OVER (ORDER BY id) n FROM $table) t",
                "SELECT * FROM information_schema.columns",
                "SHOW CREATE TABLE $table",
                "SHOW PARTITIONS FROM $table",
                "SHOW TABLETS FROM $table")) {
            String sql = template.replace("$table", shape.name());
            queryChecker.runStep(sql, () -> queryChecker.checkSuccessOrLimit(describeStep(sql), createRequest(sql)));
        }
    }

    /// Sends many requests at once that each compute long strings or a listing, and change nothing.
    void sendBurst(int requestCount) {
        String computedLength =
                "LENGTH(CONCAT(%s))".formatted(String.join(", ", Collections.nCopies(4, "LPAD($id, 700000, 'x')")));
        List<RawRequest> requests = List.of(
                RawRequest.ofPush(database, shape.name(), "filtered", UTF_8.encode("1,2020-01-01\n".repeat(3)))
                        .withHeader("columns", "id, day")
                        .withHeader("where", computedLength.replace("$id", "id") + " = 0"),
                createRequest("SELECT " + computedLength.replace("$id", "'1'")),
                createRequest("SHOW CREATE TABLE " + shape.name()),
                createRequest("SHOW TABLETS FROM %s ORDER BY Replicas".formatted(shape.name())));
        for (RawRequest request : requests) {
            try (var tasks = new TaskGroup()) {
                for (int index = 0; index < requestCount; index++) {
                    String target = request.target().replace("filtered", "filtered_" + index);
                    tasks.startTask(() -> checker.checkSuccess(
                            describeStep("burst of requestIndex=" + requests.indexOf(request)),
                            new RawRequest(request.method(), target, request.headers(), request.body())));
                }
            }
        }
    }

    String describeStep(String step) {
        return step + " on " + shape;
    }

    private void checkTotals(String table, int replicaNumber) {
        long rowCount = expectedIds.cardinality();
        checker.checkRows(
                describeStep("totals of table=%s replica=%d".formatted(table, replicaNumber)),
                createRequest("SELECT COUNT(c0), COALESCE(SUM(id), 0), COALESCE(SUM(LENGTH(note)), 0) FROM " + table)
                        .withReplica(replicaNumber),
                "[[%d,%d,%d]]"
                        .formatted(rowCount, expectedIds.stream().asLongStream().sum(), rowCount * shape.noteLength()));
    }

    /// Deletes the file, and returns whether it is committed.
    private boolean loadFile(String label, String format, boolean isPush) {
        Path file = directory.resolve(label);
        try {
            if (isPush) {
                var body = ByteBuffer.wrap(Files.readAllBytes(file));
                Files.delete(file);
                return checker.checkSuccess(
                        describeStep("push of format=" + format),
                        RawRequest.ofPush(database, shape.name(), label, body).withHeader("format", format));
            }
            var job = new RemoteFileLoad(cluster.getClient(), database, label);
            job.submit(shape.name(), List.of("file://" + file), Map.of(), Map.of("format", format, "timeout", "900"));
            RemoteFileLoad.Status status = job.waitUntilEnded(_ -> {});
            Files.delete(file);
            checker.runStep(
                    describeStep("file load of format=" + format),
                    () -> checkState(status.isFinished(), "%s", status.errorMessage()));
            return status.isFinished();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void writeFile(String label, String format, String query) {
        var settings = new Properties();
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("threads", "1");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:", settings);
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (%s) TO '%s' (FORMAT %s)"
                    .formatted(query, directory.resolve(label), format.replace("_with_names", "")));
        } catch (SQLException failure) {
            throw new IllegalStateException(failure);
        }
    }

    private void runBackupJob(String sql) {
        Map<String, String> job = cluster.runBackupJob(database, sql);
        checkState("OK".equals(job.get("Status")), "%s ended as %s", sql, job);
    }

    private RawRequest createRequest(String sql) {
        return RawRequest.ofSql(database, sql);
    }
}

package io.cinder.bench.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.history.HistoryEvent.CorrectionStep;
import io.cinder.bench.history.HistoryEvent.CorrectionStep.Action;
import io.cinder.sql.statement.SqlText;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// One client that loads, reverts and deletes in tables of its own, and reads a current and an earlier snapshot after
/// each step.
///
/// @param importDirectory for backups, which run beside the next steps
record CorrectionWorkload(VerifyContext context, Optional<Path> importDirectory) implements Workload {
    /// Bounds the size of a read, and stays within a table's limit on deletes.
    private static final int STEPS_PER_TABLE = 200;

    private static final int STEPS_PER_PURGE = 25;
    /// Several cycles precede the first purge, which may not finish while faults continue.
    private static final int STEPS_PER_BACKUP = 6;

    private static final int BACKUP_STEP = 2;
    private static final int RESTORE_STEP = 5;
    private static final int MAX_IDLE_MILLIS = 300;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    /// Several runs on one cluster use the same snapshot names.
    private static final String REPOSITORY = "verify_" + System.currentTimeMillis();

    private record Step(Action action, long operand) {}

    @Override
    public void startClients(TaskGroup clients, SplittableRandom random) {
        clients.startTask(() -> {
            int tableNumber = 0;
            while (runSteps(tableNumber, random)) {
                tableNumber++;
            }
        });
    }

    /// Returns false if a statement is refused, or the run has ended.
    private boolean runSteps(int tableNumber, RandomGenerator random) {
        String table = "corrected_" + tableNumber;
        var steps = new ArrayList<Step>();
        var snapshots = new ArrayList<Long>();
        long batchCount = 0;
        while (steps.size() < STEPS_PER_TABLE) {
            String backupName = "restored_%d_%d".formatted(tableNumber, steps.size() / STEPS_PER_BACKUP);
            int phase = importDirectory.isPresent() ? steps.size() % STEPS_PER_BACKUP : 0;
            if (phase == BACKUP_STEP && !startBackup(table, backupName, random)) {
                return false;
            }
            if (phase == RESTORE_STEP && restoreBackup(table, backupName, random)) {
                table = backupName;
                snapshots.clear();
                // As gateways would, it sends the steps since the backup again.
                for (int index = steps.size() - (RESTORE_STEP - BACKUP_STEP); index < steps.size(); index++) {
                    if (!runStep(table, steps, index, snapshots, random)) {
                        return false;
                    }
                }
            }
            Action action = drawAction(steps.size(), random);
            long operand = switch (action) {
                case CREATE, PURGE, BACKUP, RESTORE -> tableNumber;
                case LOAD -> batchCount++;
                case REVERT -> random.nextLong(batchCount);
                case DELETE -> 1L << random.nextInt(CorrectionStep.BATCH_ROW_COUNT);
                case REPEAT -> random.nextInt(steps.size());
            };
            steps.add(new Step(action, operand));
            if (!runStep(table, steps, steps.size() - 1, snapshots, random)) {
                return false;
            }
        }
        return true;
    }

    private boolean runStep(String table, List<Step> steps, int index, List<Long> snapshots, RandomGenerator random) {
        long startNanos = System.nanoTime();
        if (!executeStatement(formatStatement(table, steps, index), random)) {
            return false;
        }
        Step step = steps.get(index);
        context.recordEvent(startNanos, interval -> new CorrectionStep(interval, step.action(), step.operand()));
        readTable(table, null, random).ifPresent(snapshots::add);
        if (!snapshots.isEmpty()) {
            var _ = readTable(table, snapshots.get(random.nextInt(snapshots.size())), random);
        }
        Waits.sleepFor(Duration.ofMillis(random.nextInt(MAX_IDLE_MILLIS)));
        return true;
    }

    private boolean startBackup(String table, String name, RandomGenerator random) {
        context.recordEvent(System.nanoTime(), interval -> new CorrectionStep(interval, Action.BACKUP, 0));
        Path directory = importDirectory.orElseThrow().toAbsolutePath().resolve(REPOSITORY);
        return executeStatement(
                        "CREATE REPOSITORY %s WITH LOCAL ON LOCATION %s"
                                .formatted(REPOSITORY, SqlText.quoteString("file://" + directory)),
                        random)
                && executeStatement("BACKUP SNAPSHOT %s TO %s ON (%s)".formatted(name, REPOSITORY, table), random);
    }

    /// Replaces `table` with the table `name`, unless a repeated purge has cancelled the backup.
    private boolean restoreBackup(String table, String name, RandomGenerator random) {
        long startNanos = System.nanoTime();
        boolean isRestored = awaitJob("BACKUP", name, random)
                && executeStatement(
                        "RESTORE SNAPSHOT %s FROM %s ON (%s AS %s)".formatted(name, REPOSITORY, table, name), random)
                && awaitJob("RESTORE", name, random)
                && executeStatement("DROP TABLE IF EXISTS " + table, random);
        if (isRestored) {
            context.recordEvent(startNanos, interval -> new CorrectionStep(interval, Action.RESTORE, 0));
            var _ = readTable(name, null, random);
        }
        return isRestored;
    }

    /// Returns whether the job has finished.
    private boolean awaitJob(String kind, String name, RandomGenerator random) {
        RawRequest request =
                RawRequest.ofSql(VerifyBatch.DATABASE, "SHOW %s WHERE SnapshotName = '%s'".formatted(kind, name));
        String status = "";
        while (context.isRunning() && !status.contains("\"FINISHED\"") && !status.contains("\"CANCELLED\"")) {
            Waits.sleepFor(Duration.ofMillis(MAX_IDLE_MILLIS));
            status = sendRequest(request, random).body();
        }
        if (status.contains("\"CANCELLED\"") && !status.contains("A purge has erased")) {
            String description = kind + " failed: " + status;
            context.recordEvent(System.nanoTime(), interval -> new HistoryEvent.Stall(interval, description));
        }
        return status.contains("\"FINISHED\"");
    }

    private static Action drawAction(int stepIndex, RandomGenerator random) {
        if (stepIndex < 2) {
            return stepIndex == 0 ? Action.CREATE : Action.LOAD;
        }
        if (stepIndex % STEPS_PER_PURGE == 0) {
            return Action.PURGE;
        }
        return switch (random.nextInt(8)) {
            case 0 -> Action.REVERT;
            case 1, 2 -> Action.DELETE;
            case 3, 4 -> Action.REPEAT;
            default -> Action.LOAD;
        };
    }

    private static String formatStatement(String table, List<Step> steps, int stepIndex) {
        String labelPrefix = "corrected_" + steps.getFirst().operand();
        long operand = steps.get(stepIndex).operand();
        return switch (steps.get(stepIndex).action()) {
            case CREATE ->
                "CREATE TABLE IF NOT EXISTS %s (batch_id BIGINT, row_bit BIGINT) DISTRIBUTED BY HASH(row_bit) BUCKETS 2"
                        .formatted(table);
            case LOAD ->
                "INSERT INTO %s WITH LABEL %s_%d VALUES %s"
                        .formatted(
                                table,
                                labelPrefix,
                                operand,
                                IntStream.range(0, CorrectionStep.BATCH_ROW_COUNT)
                                        .mapToObj(index -> "(%d, %d)".formatted(operand, 1L << index))
                                        .collect(Collectors.joining(", ")));
            case REVERT -> "REVERT LOAD WHERE LABEL = '%s_%d'".formatted(labelPrefix, operand);
            case DELETE ->
                "DELETE FROM %s WITH LABEL %s_delete_%d WHERE row_bit = %d"
                        .formatted(table, labelPrefix, stepIndex, operand);
            case BACKUP, RESTORE -> throw new IllegalArgumentException("A job is not one statement");
            case PURGE -> "ADMIN PURGE TABLE " + table;
            case REPEAT -> formatStatement(table, steps, Math.toIntExact(operand));
        };
    }

    /// Retries until the statement succeeds. Returns false if it is refused, or the run ends first.
    private boolean executeStatement(String sql, RandomGenerator random) {
        while (context.isRunning()) {
            long startNanos = System.nanoTime();
            RawResponse response = sendRequest(RawRequest.ofSql(VerifyBatch.DATABASE, sql), random);
            // An earlier attempt may have created the repository or submitted the job.
            if (response.hasSucceeded() || response.body().contains("ALREADY_EXISTS")) {
                return true;
            }
            Waits.sleepFor(Duration.ofMillis(MAX_IDLE_MILLIS));
            if (!response.allowsRetry()) {
                context.recordEvent(
                        startNanos, interval -> new HistoryEvent.Stall(interval, sql + " failed: " + response.body()));
                return false;
            }
        }
        return false;
    }

    /// Returns the snapshot of the read, if it succeeded.
    private OptionalLong readTable(String table, @Nullable Long earlierSnapshot, RandomGenerator random) {
        String sql = "SELECT batch_id, COUNT(*), SUM(row_bit) FROM %s %s GROUP BY 1"
                .formatted(table, earlierSnapshot == null ? "" : "FOR VERSION AS OF " + earlierSnapshot);
        long startNanos = System.nanoTime();
        RawResponse response = sendRequest(
                RawRequest.ofSql(VerifyBatch.DATABASE, sql).withReplica(random.nextInt(ReadWorkload.REPLICA_COUNT)),
                random);
        if (!response.hasSucceeded()) {
            return OptionalLong.empty();
        }
        JsonNode body = response.parseJson();
        long snapshot = earlierSnapshot == null ? body.path("snapshot").asLong() : earlierSnapshot;
        context.recordEvent(
                startNanos,
                interval -> new HistoryEvent.CorrectedRead(
                        interval, snapshot, earlierSnapshot != null, ReadWorkload.parseDigests(body)));
        return OptionalLong.of(snapshot);
    }

    private RawResponse sendRequest(RawRequest request, RandomGenerator random) {
        List<NodeEndpoint> nodes = context.getClientNodes();
        return nodes.get(random.nextInt(nodes.size())).httpClient().sendRequest(request, TIMEOUT);
    }
}

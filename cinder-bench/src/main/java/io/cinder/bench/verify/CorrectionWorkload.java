package io.cinder.bench.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.history.HistoryEvent.CorrectionStep;
import io.cinder.bench.history.HistoryEvent.CorrectionStep.Action;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// One client that loads, reverts and deletes in tables of its own, and reads a current and an earlier snapshot after
/// each step.
record CorrectionWorkload(VerifyContext context) implements Workload {
    /// Bounds the size of a read, and stays within a table's limit on deletes.
    private static final int STEPS_PER_TABLE = 200;

    private static final int STEPS_PER_PURGE = 25;
    private static final int MAX_IDLE_MILLIS = 300;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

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
        var statements = new ArrayList<String>();
        var snapshots = new ArrayList<Long>();
        long batchCount = 0;
        while (statements.size() < STEPS_PER_TABLE) {
            Action action = drawAction(statements.size(), random);
            long operand = switch (action) {
                case CREATE, PURGE -> tableNumber;
                case LOAD -> batchCount++;
                case REVERT -> random.nextLong(batchCount);
                case DELETE -> 1L << random.nextInt(CorrectionStep.BATCH_ROW_COUNT);
                case REPEAT -> random.nextInt(statements.size());
            };
            statements.add(formatStatement(table, action, operand, statements));
            long startNanos = System.nanoTime();
            if (!executeStatement(statements.getLast(), random)) {
                return false;
            }
            context.recordEvent(startNanos, interval -> new CorrectionStep(interval, action, operand));
            readTable(table, null, random).ifPresent(snapshots::add);
            if (!snapshots.isEmpty()) {
                var _ = readTable(table, snapshots.get(random.nextInt(snapshots.size())), random);
            }
            Waits.sleepFor(Duration.ofMillis(random.nextInt(MAX_IDLE_MILLIS)));
        }
        return true;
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

    private static String formatStatement(String table, Action action, long operand, List<String> earlierStatements) {
        return switch (action) {
            case CREATE ->
                "CREATE TABLE IF NOT EXISTS %s (batch_id BIGINT, row_bit BIGINT) DISTRIBUTED BY HASH(row_bit) BUCKETS 2"
                        .formatted(table);
            case LOAD ->
                "INSERT INTO %s WITH LABEL %s_%d VALUES %s"
                        .formatted(
                                table,
                                table,
                                operand,
                                IntStream.range(0, CorrectionStep.BATCH_ROW_COUNT)
                                        .mapToObj(index -> "(%d, %d)".formatted(operand, 1L << index))
                                        .collect(Collectors.joining(", ")));
            case REVERT -> "REVERT LOAD WHERE LABEL = '%s_%d'".formatted(table, operand);
            case DELETE ->
                "DELETE FROM %s WITH LABEL %s_delete_%d WHERE row_bit = %d"
                        .formatted(table, table, earlierStatements.size(), operand);
            case PURGE -> "ADMIN PURGE TABLE " + table;
            case REPEAT -> earlierStatements.get(Math.toIntExact(operand));
        };
    }

    /// Retries until the statement succeeds. Returns false if it is refused, or the run ends first.
    private boolean executeStatement(String sql, RandomGenerator random) {
        while (context.isRunning()) {
            long startNanos = System.nanoTime();
            RawResponse response = sendRequest(RawRequest.ofSql(VerifyBatch.DATABASE, sql), random);
            if (response.hasSucceeded()) {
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

package io.cinder.bench.verify;

import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.TaskGroup;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// Clients whose `UPDATE` statements increment their own counter and a shared total in one key table, and one client
/// that adds other rows, so that the table splits meanwhile.
///
/// A repeated statement makes a counter differ from its client's count, and a lost update makes the total differ from
/// the sum of the counters.
record CounterWorkload(VerifyContext context) implements Workload {
    /// The total has the ID 0, and the counters have those from 1.
    private static final int COUNTER_COUNT = 2;

    /// These store about 3 MB, which splits the table of a temporary cluster several times.
    private static final int FILLER_BATCH_COUNT = 100;

    private static final int FILLER_BATCH_ROW_COUNT = 500;

    /// Leaves the other client's statement the time to commit without a conflict.
    private static final int READS_PER_UPDATE = 4;

    @Override
    public void startClients(TaskGroup clients, SplittableRandom random) {
        var requests = new RetryingRequests(context);
        for (String sql : List.of(
                "CREATE TABLE IF NOT EXISTS counters (id BIGINT, n BIGINT, filler STRING) PRIMARY KEY (id) DISTRIBUTED BY HASH(id) BUCKETS 1",
                IntStream.rangeClosed(0, COUNTER_COUNT)
                        .mapToObj("(%d, 0, '')"::formatted)
                        .collect(Collectors.joining(", ", "INSERT INTO counters WITH LABEL counters VALUES ", "")))) {
            var _ = requests.sendUntilSuccess(RawRequest.ofSql(VerifyBatch.DATABASE, sql), random);
        }
        IntStream.rangeClosed(1, COUNTER_COUNT).forEach(id -> {
            var statements = new CheckedStatements(context, random.split());
            clients.startTask(() -> incrementCounter(id, statements));
        });
        clients.startTask(() -> addFillerRows(new CheckedStatements(context, random)));
    }

    private void incrementCounter(int id, CheckedStatements statements) {
        String query = """
                SELECT n FROM (
                  SELECT 0 AS position, n FROM counters WHERE id = %d UNION ALL
                  SELECT 1, SUM(IF(id = 0, n, -n)) FROM counters WHERE id <= %d) t
                ORDER BY position""".formatted(id, COUNTER_COUNT);
        for (long count = 1; context.isRunning(); count++) {
            String sql = "UPDATE counters WITH LABEL counter_%1$d_%2$d SET n = n + 1 WHERE id IN (0, %1$d)"
                    .formatted(id, count);
            if (!statements.executeStatement(sql, /* isRepeatable= */ true)) {
                return;
            }
            for (int index = 0; index < READS_PER_UPDATE && context.isRunning(); index++) {
                statements.readIds(query, sql, List.of(count, 0L));
                statements.pause();
            }
        }
    }

    private void addFillerRows(CheckedStatements statements) {
        for (int batchIndex = 0; batchIndex < FILLER_BATCH_COUNT && context.isRunning(); batchIndex++) {
            long firstId = COUNTER_COUNT + 1L + (long) batchIndex * FILLER_BATCH_ROW_COUNT;
            String sql = LongStream.range(firstId, firstId + FILLER_BATCH_ROW_COUNT)
                    .mapToObj(id -> "(%d, 0, '%s')".formatted(id, createFiller(statements.random())))
                    .collect(Collectors.joining(", ", "INSERT INTO counters VALUES ", ""));
            var _ = statements.executeStatement(sql, /* isRepeatable= */ true);
        }
    }

    private static String createFiller(RandomGenerator random) {
        return IntStream.range(0, 3)
                .mapToObj(_ -> new UUID(random.nextLong(), random.nextLong()).toString())
                .collect(Collectors.joining());
    }
}

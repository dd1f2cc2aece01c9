package io.cinder.bench.verify;

import io.cinder.tools.support.TaskGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// One client that loads and reverts in bursts, between which the table is rewritten by bucket, and that checks both
/// lookups by the hash key and full scans. Each load has one row of every store.
record RewriteWorkload(VerifyContext context) implements Workload {
    private static final int STORE_COUNT = 50;
    private static final int READS_PER_PAUSE = 20;

    @Override
    public void startClients(TaskGroup clients, SplittableRandom random) {
        var statements = new CheckedStatements(context, random);
        clients.startTask(() -> {
            String sql =
                    "CREATE TABLE IF NOT EXISTS rewritten (id BIGINT NOT NULL, store INT, filler VARCHAR(64)) DISTRIBUTED BY HASH(store) BUCKETS 4";
            List<Long> ids = new ArrayList<>();
            for (long id = 0; context.isRunning() && statements.executeStatement(sql, /* isRepeatable= */ true); id++) {
                for (int count = id % 3 == 0 ? READS_PER_PAUSE : 1; count > 0 && context.isRunning(); count--) {
                    statements.pause();
                    statements.readIds(createQuery(random), sql, List.copyOf(ids));
                }
                sql = createChange(id, ids, random);
            }
        });
    }

    /// Applies the change to `ids` too.
    private static String createChange(long id, List<Long> ids, RandomGenerator random) {
        if (!ids.isEmpty() && random.nextInt(5) == 0) {
            return "REVERT LOAD WHERE LABEL = 'rewritten_%d'".formatted(ids.remove(random.nextInt(ids.size())));
        }
        ids.add(id);
        return IntStream.range(0, STORE_COUNT)
                .mapToObj(
                        store -> "(%d, %d, '%s')".formatted(id, store, new UUID(random.nextLong(), random.nextLong())))
                .collect(Collectors.joining(
                        ", ", "INSERT INTO rewritten WITH LABEL rewritten_%d VALUES ".formatted(id), ""));
    }

    private static String createQuery(RandomGenerator random) {
        return random.nextBoolean()
                ? "SELECT id FROM rewritten WHERE store = %d ORDER BY id".formatted(random.nextInt(STORE_COUNT))
                : "SELECT IF(COUNT(*) = %d, id, -1) FROM rewritten GROUP BY id ORDER BY id".formatted(STORE_COUNT);
    }
}

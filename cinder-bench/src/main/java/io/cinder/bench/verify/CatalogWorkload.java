package io.cinder.bench.verify;

import io.cinder.tools.support.TaskGroup;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// One client that repeats a script of copies, overwrites, swaps, drops and recoveries, each time with new tables, and
/// reads the result of each step.
record CatalogWorkload(VerifyContext context) implements Workload {
    /// `#` stands for a prefix that is unique to the run of the script, and `@` for a higher replica count.
    ///
    /// @param isRepeatable whether a retry, or a late copy of the statement, has no further effect
    /// @param table null if nothing is read afterwards
    private record Step(
            String sql, boolean isRepeatable, @Nullable String table, List<Long> expectedIds) {}

    private static final List<Step> SCRIPT = List.of(
            new Step(
                    "CREATE TABLE IF NOT EXISTS #a (id BIGINT, note VARCHAR(1)) DISTRIBUTED BY HASH(id) BUCKETS 2",
                    true,
                    "#a",
                    List.of()),
            new Step("INSERT INTO #a WITH LABEL #1 (id) VALUES (1), (2)", true, "#a", List.of(1L, 2L)),
            new Step(
                    "CREATE TABLE IF NOT EXISTS #b DISTRIBUTED BY RANDOM BUCKETS 1 AS SELECT id + 2 AS id FROM #a",
                    true,
                    "#b",
                    List.of(3L, 4L)),
            new Step("ALTER TABLE #a MODIFY COLUMN note VARCHAR(4)", true, "#a", List.of(1L, 2L)),
            new Step("ALTER TABLE #a SET ('replication_num' = '@')", true, "#a", List.of(1L, 2L)),
            new Step("ALTER TABLE #a DISTRIBUTED BY HASH(id) BUCKETS 3", true, "#a", List.of(1L, 2L)),
            new Step("INSERT OVERWRITE #a WITH LABEL #2 VALUES (5, 'wide'), (6, 'wide')", true, "#a", List.of(5L, 6L)),
            new Step("ALTER TABLE #a SWAP WITH #b", false, "#a", List.of(3L, 4L)),
            new Step("INSERT INTO #b WITH LABEL #3 (id) VALUES (7)", true, "#b", List.of(5L, 6L, 7L)),
            new Step("DROP TABLE IF EXISTS #b", true, null, List.of()),
            new Step("RECOVER TABLE #b AS #c", false, "#c", List.of(5L, 6L, 7L)),
            new Step("INSERT INTO #c WITH LABEL #1 (id) VALUES (1), (2)", true, "#c", List.of(5L, 6L, 7L)),
            new Step("TRUNCATE TABLE #c", false, "#c", List.of()),
            new Step("ALTER TABLE #c RENAME #d", false, "#d", List.of()),
            new Step("RECOVER PARTITION pdefault FROM #d", false, "#d", List.of(5L, 6L, 7L)),
            new Step("DROP TABLE IF EXISTS #a FORCE", true, null, List.of()),
            new Step("DROP TABLE IF EXISTS #d FORCE", true, null, List.of()));

    @Override
    public void startClients(TaskGroup clients, SplittableRandom random) {
        clients.startTask(() -> {
            for (int runNumber = 0; context.isRunning(); runNumber++) {
                runScript("altered_%d_".formatted(runNumber), random);
            }
        });
    }

    private void runScript(String prefix, RandomGenerator random) {
        var statements = new CheckedStatements(context, random);
        int replicaCount =
                Math.min(ReadWorkload.REPLICA_COUNT + 1, context.getNodes().size());
        for (Step step : SCRIPT) {
            String sql = step.sql().replace("#", prefix).replace("@", String.valueOf(replicaCount));
            if (!statements.executeStatement(sql, step.isRepeatable())) {
                return;
            }
            if (step.table() != null) {
                statements.readIds(
                        "SELECT id FROM %s ORDER BY id".formatted(step.table().replace("#", prefix)),
                        sql,
                        step.expectedIds());
            }
        }
    }
}

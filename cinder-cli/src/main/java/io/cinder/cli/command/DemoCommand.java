package io.cinder.cli.command;

import io.cinder.bench.workload.BodyFormat;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.SalesDatabase;
import io.cinder.bench.workload.SalesTable;
import io.cinder.bench.workload.SalesTotal;
import io.cinder.bench.workload.Traffic;
import io.cinder.client.SqlResult;
import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.cluster.TemporaryCluster;
import io.cinder.tools.support.BaseCommand;
import io.cinder.tools.support.TextTable;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/// `cinder demo`.
@Command(
        name = "demo",
        description =
                "Push sales with blind retries to a temporary cluster while queries run and a node is killed, then compare the totals, and show a materialized view and upserts.")
public final class DemoCommand extends BaseCommand {
    /// About 2 MB a second, which a laptop sustains while seven JVMs start.
    private static final SalesTable.Shape SHAPE = new SalesTable.Shape(32, BodyFormat.CSV, 100_000);

    private static final int PUSHES_PER_SECOND = 20;
    private static final int QUERIES_PER_SECOND = 10;
    private static final double DUPLICATE_RATIO = 0.3;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration PHASE_DURATION = Duration.ofSeconds(3);

    @Override
    public Integer call() throws IOException {
        var options = new ClusterOptions();
        options.jvmOptions.add(ClusterOptions.QUICK_COMPILER_FLAG);
        getOutput()
                .printf(
                        "Starting %d coordinators and %d nodes as separate processes...%n",
                        options.coordinatorCount, options.nodeCount);
        try (var temporary = TemporaryCluster.start(options);
                var database = new SalesDatabase(temporary.getCluster().getClientConfig())) {
            SalesTable table = database.createTable("sales", SHAPE, new Random().nextLong());
            runTraffic(temporary.getCluster(), table);
            table.checkAllReplicas();
            boolean isExact = compareTotals(database, table);
            return isExact && showView(database) && showUpserts(database) ? 0 : 1;
        }
    }

    private void runTraffic(LocalCluster cluster, SalesTable table) {
        List<Integer> nodeIndexes =
                IntStream.range(0, cluster.getNodes().size()).boxed().toList();
        LocalProcess node = cluster.getNodes().getLast();
        var traffic = new Traffic(table, new Traffic.Config(nodeIndexes, DUPLICATE_RATIO, REQUEST_TIMEOUT));
        try (traffic) {
            getOutput()
                    .printf(
                            "Pushing %d sales batches and running %d queries a second...%n",
                            PUSHES_PER_SECOND, QUERIES_PER_SECOND);
            traffic.startOpenLoopPushes(PUSHES_PER_SECOND, Long.MAX_VALUE);
            traffic.startQueries(QUERIES_PER_SECOND);
            waitForPhase(traffic);
            getOutput()
                    .printf(
                            "Killing %s with SIGKILL after %d batches...%n",
                            node, traffic.getPushes().getCount());
            node.kill();
            waitForPhase(traffic);
            getOutput()
                    .printf(
                            "Restarting %s after %d batches...%n",
                            node, traffic.getPushes().getCount());
            cluster.start();
            waitForPhase(traffic);
        }
        RequestSamples pushes = traffic.getPushes();
        RequestSamples queries = traffic.getQueries();
        getOutput()
                .printf(
                        "%n%d batches, with %d retries after a failure and %d duplicates. %d query answers checked.%n%n",
                        pushes.getCount(),
                        pushes.getFailureCount(),
                        traffic.getDuplicateCount(),
                        queries.getCount() - queries.getFailureCount());
    }

    /// Also waits for batches, because a slow machine may load none within [#PHASE_DURATION].
    private static void waitForPhase(Traffic traffic) {
        long initialCount = traffic.getPushes().getCount();
        Waits.sleepFor(PHASE_DURATION);
        Waits.waitUntil(
                "a further batch is loaded",
                PROGRESS_TIMEOUT,
                () -> traffic.getPushes().getCount() > initialCount);
    }

    private boolean showView(SalesDatabase database) {
        String query =
                "SELECT store_id, SUM(amount) AS total FROM sales GROUP BY store_id ORDER BY total DESC, store_id LIMIT 3";
        List<List<@Nullable Object>> expected = executeSql(database, query).rows();
        printAndExecute(
                database,
                "CREATE MATERIALIZED VIEW store_totals AS SELECT store_id, SUM(amount) FROM sales GROUP BY store_id");
        Waits.waitUntil(
                "the view covers all rows",
                PROGRESS_TIMEOUT,
                () -> executeSql(database, "SHOW MATERIALIZED VIEWS")
                        .rows()
                        .getFirst()
                        .contains("COMPLETE"));
        return reportOutcome(
                printAndExecute(database, query).equals(expected), "The view gives the same answer as its table.");
    }

    private boolean showUpserts(SalesDatabase database) {
        printAndExecute(database, "CREATE TABLE stock (sku VARCHAR(16), on_hand INT) PRIMARY KEY (sku)");
        printAndExecute(database, "INSERT INTO stock VALUES ('TEA', 100), ('RICE', 5)");
        printAndExecute(database, "INSERT INTO stock VALUES ('TEA', 90)");
        return reportOutcome(
                printAndExecute(database, "SELECT * FROM stock ORDER BY sku")
                        .equals(List.of(List.of("RICE", 5L), List.of("TEA", 90L))),
                "The key table has the last row of each key.");
    }

    private List<List<@Nullable Object>> printAndExecute(SalesDatabase database, String sql) {
        getOutput().println("> " + sql);
        SqlResult result = executeSql(database, sql);
        result.rows().forEach(row -> getOutput().println("  " + row));
        return result.rows();
    }

    private static SqlResult executeSql(SalesDatabase database, String sql) {
        return database.getClient().executeStatement(database.getName(), sql);
    }

    private boolean reportOutcome(boolean isExact, String message) {
        getOutput().printf("%n%s%n%n", isExact ? message : "FAILED: an answer was wrong.");
        return isExact;
    }

    private boolean compareTotals(SalesDatabase database, SalesTable table) {
        SalesTotal expected = table.getAcknowledgedTotal();
        var totals = new TextTable(List.of("Totals", "COUNT(*)", "SUM(amount)"));
        totals.addRow(List.of("Expected", expected.rowCount(), expected.getAmount()));
        boolean matching = database.getWrongAnswerCount() == 0;
        for (int replicaNumber = 0; replicaNumber < database.getReplicaCount(); replicaNumber++) {
            SalesTotal actual = table.fetchTotal(replicaNumber);
            totals.addRow(List.of("Actual, replica " + replicaNumber, actual.rowCount(), actual.getAmount()));
            matching &= actual.equals(expected);
        }
        totals.printTo(getOutput());
        database.getFirstWrongAnswers().forEach(answer -> getOutput().println("Wrong answer: " + answer));
        return reportOutcome(matching, "The totals match: every batch was loaded exactly once.");
    }
}

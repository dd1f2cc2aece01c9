package io.cinder.bench.compare;

import io.cinder.bench.distributed.QueryKind;
import io.cinder.bench.distributed.SalesQuery;
import io.cinder.bench.workload.RequestSample;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.SalesGenerator;
import io.cinder.tools.support.TaskGroup;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Measures the dashboard queries of one engine, first on settled data and then beside loads.
///
/// @param liveFiles repeat during the second phase
record DashboardRun(Engine engine, DashboardSetup setup, Workload workload, BatchFiles files, BatchFiles liveFiles) {
    private static final LocalDate DAY = LocalDate.parse(SalesGenerator.formatSaleDate(0));
    private static final int CHECKED_QUERY_COUNT = 500;
    private static final Duration LOAD_INTERVAL = Duration.ofMillis(500);

    /// The others are a store's totals by hour.
    private static final double TOP_PRODUCTS_SHARE = 0.9;

    /// @param answers to the same queries on each engine, before the second phase
    /// @param liveQueriesPerCpuSecond with the CPU time of the loads
    /// @param trivialQueryCpuMs of `SELECT 1`
    record Result(
            double queriesPerCpuSecond,
            double liveQueriesPerCpuSecond,
            double liveP50Ms,
            double trivialQueryCpuMs,
            List<String> answers) {}

    private record Phase(double cpuSeconds, RequestSamples queries, int queryCount) {}

    Result measure(Duration warmup, Duration duration) {
        engine.createTable(DashboardSetup.TABLE, workload.shape());
        setup.listStatements().forEach(engine::executeStatement);
        for (int index = 0; index < workload.batchCount(); index++) {
            engine.loadBatch(workload, DashboardSetup.TABLE, "initial-" + index, files.getFile(index));
        }
        engine.waitUntilSettled();
        var random = new SplittableRandom(1);
        List<String> answers = Stream.generate(() -> readAnswer(drawQuery(random)))
                .limit(CHECKED_QUERY_COUNT)
                .toList();
        Supplier<String> dashboards = () -> setup.formatQuery(drawQuery(ThreadLocalRandom.current()), DAY);
        var _ = runPhase(warmup, dashboards, null);
        Phase settled = runPhase(duration, dashboards, null);
        Phase trivial = runPhase(duration.dividedBy(4), () -> "SELECT 1", null);
        var _ = runPhase(warmup, dashboards, "warmup");
        Phase live = runPhase(duration, dashboards, "live");
        return new Result(
                settled.queryCount() / settled.cpuSeconds(),
                live.queryCount() / live.cpuSeconds(),
                live.queries().getPercentileMillis(50),
                1e3 * trivial.cpuSeconds() / trivial.queryCount(),
                answers);
    }

    private static SalesQuery drawQuery(RandomGenerator random) {
        return SalesQuery.drawQuery(
                random.nextDouble() < TOP_PRODUCTS_SHARE ? QueryKind.TOP_PRODUCTS : QueryKind.STORE_HOURS, 0, random);
    }

    /// Any products may be among those that tie with the last one, so only their totals count.
    private String readAnswer(SalesQuery query) {
        List<List<String>> rows = engine.executeStatement(setup.formatQuery(query, DAY));
        Function<List<String>, BigDecimal> getTotal = row -> new BigDecimal(row.getLast()).stripTrailingZeros();
        BigDecimal tiedTotal =
                query.kind() == QueryKind.TOP_PRODUCTS && !rows.isEmpty() ? getTotal.apply(rows.getLast()) : null;
        return query + ": "
                + rows.stream()
                        .map(row -> (tiedTotal != null && getTotal.apply(row).compareTo(tiedTotal) == 0
                                        ? ""
                                        : row.subList(0, 2))
                                + "=" + getTotal.apply(row))
                        .sorted()
                        .toList();
    }

    /// The first client also loads the batches that are due, because a peer takes one statement at a time.
    ///
    /// @param labelPrefix null for no loads
    private Phase runPhase(Duration duration, Supplier<String> drawSql, @Nullable String labelPrefix) {
        Queue<RequestSample> samples = new ConcurrentLinkedQueue<>();
        var loadCount = new AtomicInteger();
        double startSeconds = engine.measureUsage().cpuSeconds();
        long startNanos = System.nanoTime();
        IntConsumer client = clientIndex -> {
            for (long nanos = 0; nanos < duration.toNanos(); nanos = System.nanoTime() - startNanos) {
                if (labelPrefix != null && clientIndex == 0 && nanos >= loadCount.get() * LOAD_INTERVAL.toNanos()) {
                    int index = loadCount.getAndIncrement();
                    engine.loadBatch(
                            workload, DashboardSetup.TABLE, labelPrefix + "-" + index, liveFiles.getFile(index));
                } else {
                    samples.add(engine.timeStatement(drawSql.get()));
                }
            }
        };
        try (var clients = new TaskGroup()) {
            IntStream.range(0, engine.getClientCount()).forEach(index -> clients.startTask(() -> client.accept(index)));
        }
        return new Phase(
                engine.measureUsage().cpuSeconds() - startSeconds,
                new RequestSamples(List.copyOf(samples)),
                samples.size());
    }
}

package io.cinder.bench.compare;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.bench.workload.DashboardQuery;
import io.cinder.bench.workload.RequestSample;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.SalesTotal;
import io.cinder.tools.support.TaskGroup;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Measures one engine on one workload.
record EngineRun(Engine engine, Workload workload, BatchFiles files) {
    private static final int QUERY_WARMUP_COUNT = 60;
    private static final int QUERY_REPEAT_COUNT = 21;

    Measurement measure(Duration warmup) {
        List<String> warmupTables = createTables("warmup");
        List<String> tables = createTables("measured");
        long warmupEndNanos = System.nanoTime() + warmup.toNanos();
        loadBatches(warmupTables, _ -> System.nanoTime() < warmupEndNanos);
        engine.waitUntilSettled();

        Engine.Usage before = engine.measureUsage();
        RequestSamples loads = loadBatches(tables, batchIndex -> batchIndex < workload.batchCount());
        engine.waitUntilSettled();
        Engine.Usage after = engine.measureUsage();

        SalesTotal totals = tables.stream().map(engine::readTotal).reduce(SalesTotal.ZERO, SalesTotal::plus);
        checkState(
                totals.equals(files.getTotals()),
                "%s holds %s, expected %s",
                engine.getName(),
                totals,
                files.getTotals());
        return new Measurement(
                workload.name(),
                engine.getName(),
                files.getMegabytes() / (after.cpuSeconds() - before.cpuSeconds()),
                loads.getPercentileMillis(50),
                loads.getPercentileMillis(99),
                (after.storedMegabytesPerCopy() - before.storedMegabytesPerCopy()) / files.getMegabytes(),
                workload.isPlainSales() ? measureQueries(tables.getFirst()) : List.of());
    }

    private List<String> createTables(String prefix) {
        List<String> tables = IntStream.range(0, workload.shape().tableCount())
                .mapToObj(index -> prefix + index)
                .toList();
        tables.forEach(table -> engine.createTable(table, workload.shape()));
        return tables;
    }

    private RequestSamples loadBatches(List<String> tables, IntPredicate includesBatch) {
        var nextIndex = new AtomicInteger();
        Queue<RequestSample> samples = new ConcurrentLinkedQueue<>();
        Runnable client = () -> IntStream.generate(nextIndex::getAndIncrement)
                .takeWhile(includesBatch)
                .forEach(index -> {
                    String table = tables.get(index % tables.size());
                    samples.add(engine.loadBatch(workload, table, table + "-" + index, files.getFile(index)));
                });
        try (var clients = new TaskGroup()) {
            IntStream.range(0, engine.getClientCount()).forEach(_ -> clients.startTask(client));
        }
        return new RequestSamples(List.copyOf(samples));
    }

    private List<Double> measureQueries(String table) {
        return Stream.of(DashboardQuery.values())
                .map(query -> Stream.generate(() -> engine.timeStatement(query.formatSql(table)))
                        .skip(QUERY_WARMUP_COUNT)
                        .limit(QUERY_REPEAT_COUNT)
                        .toList())
                .map(samples -> new RequestSamples(samples).getPercentileMillis(50))
                .toList();
    }
}

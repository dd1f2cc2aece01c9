package io.cinder.bench.compare;

import io.cinder.bench.workload.DashboardQuery;
import io.cinder.bench.workload.RequestSample;
import io.cinder.bench.workload.SalesTotal;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;

/// A compared system, with a database that is empty at first.
interface Engine extends AutoCloseable {
    String getName();

    /// Returns how many threads may call [#loadBatch] at once.
    default int getClientCount() {
        return 1;
    }

    void createTable(String table, TableShape shape);

    /// Returns when the rows of `file` are durable and visible.
    RequestSample loadBatch(Workload workload, String table, String label, Path file);

    /// Returns when the background work that the loads caused has ended.
    void waitUntilSettled();

    List<List<String>> executeStatement(String sql);

    Usage measureUsage();

    /// Returns the CPU time of [#measureUsage], at no cost to the engine.
    double getCpuSeconds();

    @Override
    void close();

    default SalesTotal readTotal(String table) {
        List<String> row =
                executeStatement(DashboardQuery.GRAND_TOTAL.formatSql(table)).getFirst();
        return SalesTotal.of(Long.parseLong(row.getFirst()), new BigDecimal(row.getLast()));
    }

    default RequestSample timeStatement(String sql) {
        long startNanos = System.nanoTime();
        executeStatement(sql);
        return RequestSample.ofInterval(startNanos, System.nanoTime());
    }

    /// Totals since the engine started.
    record Usage(double cpuSeconds, double storedMegabytesPerCopy) {}
}

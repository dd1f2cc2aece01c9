package io.cinder.load.transaction;

import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.prometheus.metrics.core.metrics.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/// Paces the prepares of tables whose compaction falls behind. It never refuses. It belongs to the event loop.
///
/// A tablet's debt is the segment count of its median replica, so one lagging replica slows nothing. The interval
/// between a table's prepares grows with the square of its largest debt. An interval bounds the rate for any number of
/// clients, which a delay per load would not.
final class DebtThrottle {
    /// Counts arrive only in responses to prepares, so a tablet that no load touches must stop counting.
    private static final long COUNT_LIFETIME_NANOS = Duration.ofSeconds(3).toNanos();

    /// Keeps prepares, and so fresh counts, flowing at any debt.
    private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private record TabletDebt(int[] segmentCounts, int medianSegmentCount, long expiryNanos) {}

    private record Waiter(int segmentsPerTablet, Runnable action) {}

    /// Exists only while a replica of the table is above the start of pacing, or prepares wait.
    private static final class TableDebt {
        final Map<TabletId, TabletDebt> tablets = new LinkedHashMap<>();
        final Queue<Waiter> waiters = new ArrayDeque<>();
        boolean paused;
        Cancellable pauseTimer = () -> {};
    }

    private final Scheduler scheduler;
    private final TransactionConfig config;
    private final Counter delayedRounds;
    private final Map<TableId, TableDebt> tables = new HashMap<>();

    DebtThrottle(Scheduler scheduler, TransactionConfig config, Counter delayedRounds) {
        this.scheduler = scheduler;
        this.config = config;
        this.delayedRounds = delayedRounds;
    }

    void recordSegmentCount(TableId tableId, TabletDescriptor tablet, int replicaIndex, int segmentCount) {
        TableDebt table = tables.get(tableId);
        TabletDebt previous = table == null ? null : table.tablets.remove(tablet.id());
        if (previous == null && segmentCount <= config.debtStartSegmentCount()) {
            return;
        }
        int replicaCount = tablet.replicaNodeIds().size();
        int[] counts = previous == null ? new int[replicaCount] : Arrays.copyOf(previous.segmentCounts(), replicaCount);
        counts[replicaIndex] = segmentCount;
        int[] sortedCounts = counts.clone();
        Arrays.sort(sortedCounts);
        if (sortedCounts[replicaCount - 1] > config.debtStartSegmentCount()) {
            var debt = new TabletDebt(
                    counts, sortedCounts[replicaCount / 2], scheduler.getNanoTime() + COUNT_LIFETIME_NANOS);
            tables.computeIfAbsent(tableId, _ -> new TableDebt()).tablets.put(tablet.id(), debt);
        }
        if (table != null
                && previous != null
                && previous.medianSegmentCount() > config.debtStartSegmentCount()
                && sortedCounts[replicaCount / 2] <= config.debtStartSegmentCount()) {
            endPauseIfNoDebt(tableId, table);
        }
    }

    /// Runs `action`, which adds up to `segmentsPerTablet` segments to tablets of the table, now or after a delay.
    void runWhenAdmitted(TableId tableId, int segmentsPerTablet, Runnable action) {
        TableDebt table = tables.get(tableId);
        if (table == null || segmentsPerTablet == 0) {
            action.run();
            return;
        }
        table.waiters.add(new Waiter(segmentsPerTablet, action));
        if (table.paused) {
            delayedRounds.inc();
        } else {
            admitWaiters(tableId, table);
        }
    }

    /// Otherwise fast compaction would be idle for the rest of an interval that an outdated count determined.
    private void endPauseIfNoDebt(TableId tableId, TableDebt table) {
        if (table.paused && computeNanosPerSegment(table) == 0) {
            table.pauseTimer.cancel();
            table.pauseTimer = scheduler.schedule(Duration.ZERO, () -> admitWaiters(tableId, table));
        }
    }

    private void admitWaiters(TableId tableId, TableDebt table) {
        long nanosPerSegment = computeNanosPerSegment(table);
        table.paused = false;
        while (!table.paused && !table.waiters.isEmpty()) {
            Waiter waiter = table.waiters.remove();
            if (nanosPerSegment > 0) {
                table.paused = true;
                long intervalNanos = Math.min(nanosPerSegment * waiter.segmentsPerTablet(), MAX_INTERVAL_NANOS);
                table.pauseTimer =
                        scheduler.schedule(Duration.ofNanos(intervalNanos), () -> admitWaiters(tableId, table));
            }
            waiter.action().run();
        }
        if (table.tablets.isEmpty()) {
            tables.remove(tableId, table);
        }
    }

    private long computeNanosPerSegment(TableDebt table) {
        long nowNanos = scheduler.getNanoTime();
        table.tablets.values().removeIf(debt -> nowNanos - debt.expiryNanos() > 0);
        int excessCount = 0;
        for (TabletDebt debt : table.tablets.values()) {
            excessCount = Math.max(excessCount, debt.medianSegmentCount() - config.debtStartSegmentCount());
        }
        double ratio = (double) excessCount / (config.debtHighSegmentCount() - config.debtStartSegmentCount());
        return Math.min(
                (long) (ratio * ratio * (double) config.debtHighInterval().toNanos()), MAX_INTERVAL_NANOS);
    }
}

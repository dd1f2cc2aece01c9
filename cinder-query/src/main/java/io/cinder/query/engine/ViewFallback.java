package io.cinder.query.engine;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.PeerHealth;
import io.cinder.query.view.ViewRewriter;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.Semaphore;

/// Keeps the queries of a materialized view from its table while that costs more than the wait for the view.
/// Thread-safe.
///
/// A view is unreadable for about a second after a removal or the loss of a buffer. Thousands of scans of a large table
/// would overload the cluster for much longer, and delay the repair.
final class ViewFallback {
    /// What one thread needs for a row of the table. No query reads the table before that time has passed.
    private static final long NANOS_PER_ROW = 5;

    private static final Duration MAX_WAIT = Duration.ofSeconds(10);

    /// A table that takes this long is not read in place of a lost buffer.
    private static final Duration MAX_REPLACING_SCAN_TIME = Duration.ofSeconds(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    enum Action {
        WAIT,
        /// Reads the table unless another such query of this node does, and otherwise waits.
        SCAN_ALONE,
        SCAN
    }

    private record Removal(TableId tableId, long sequenceNumber) {}

    private final Scheduler scheduler;
    private final PeerHealth peers;
    private final Cache<Removal, Long> firstWaitNanos =
            CacheBuilder.newBuilder().maximumSize(1_000).build();
    private final Semaphore tableScanPermit = new Semaphore(1, /* fair= */ true);
    private final Counter decisionCount;

    ViewFallback(NodeContext node, PrometheusRegistry registry) {
        scheduler = node.environment().scheduler();
        peers = node.peerHealth();
        decisionCount = Counter.builder()
                .name("cinder_view_unreadable_total")
                .help("Times that a query could not read its materialized view, by outcome: waited, refused or table")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
        // An alert needs a sample from before the first refusal.
        decisionCount.initLabelValues("refused");
    }

    /// Blocks briefly and returns true if the query should take another snapshot, in which its views may have
    /// applied their removals.
    boolean awaitRepair(Collection<TableSnapshot> tables, long pendingRowCount, QueryResources query) {
        long nowNanos = scheduler.getNanoTime();
        // The time counts from the first such query, so a long repair delays only the first ones.
        long waitedNanos = tables.stream()
                .filter(table -> !table.removals().isEmpty())
                .map(table -> new Removal(table.descriptor().id(), table.lastRemovalNumber()))
                .mapToLong(removal -> nowNanos - firstWaitNanos.asMap().computeIfAbsent(removal, _ -> nowNanos))
                .min()
                .orElse(Long.MAX_VALUE);
        Duration waitedTime = Comparators.max(
                Duration.ofNanos(waitedNanos), query.getDeadline().getElapsedTime());
        boolean waits = switch (chooseAction(pendingRowCount, waitedTime)) {
            case WAIT -> true;
            case SCAN_ALONE -> !tryAcquirePermit(query, Duration.ZERO);
            case SCAN -> false;
        };
        if (waits) {
            decisionCount.labelValues("waited").inc();
            query.getDeadline().waitUntil(() -> scheduler.getNanoTime() - nowNanos >= POLL_INTERVAL.toNanos());
        }
        return waits;
    }

    /// Decides for a query whose view has yet to apply a removal to partitions with `rowCount` base rows.
    static Action chooseAction(long rowCount, Duration waitedTime) {
        Duration scanTime = Duration.ofNanos(LongMath.saturatedMultiply(NANOS_PER_ROW, rowCount));
        if (scanTime.compareTo(POLL_INTERVAL) < 0 || waitedTime.compareTo(MAX_WAIT) >= 0) {
            return Action.SCAN;
        }
        return waitedTime.compareTo(scanTime) < 0 ? Action.WAIT : Action.SCAN_ALONE;
    }

    /// Blocks until the table may replace the views that `views` has used, or throws a retryable error. While a
    /// flush can bring those back, one such query runs at a time, so that the scan of that flush gets processors
    /// and memory.
    void admitTableScan(ViewRewriter views, CinderException failure, QueryResources query) {
        boolean isTransient = failure.getCode() == ErrorCode.VERSION_NOT_AVAILABLE
                || failure.getCode() == ErrorCode.REPLICA_NOT_FOUND
                || failure.getCode() == ErrorCode.UNREACHABLE;
        long rowCount = views.countRecoverableRows(nodeId -> peers.getStatus(nodeId) != PeerHealth.Status.DOWN);
        boolean isRefused = isTransient
                && rowCount > 0
                && (rowCount > MAX_REPLACING_SCAN_TIME.toNanos() / NANOS_PER_ROW
                        || !tryAcquirePermit(query, MAX_REPLACING_SCAN_TIME));
        decisionCount.labelValues(isRefused ? "refused" : "table").inc();
        if (isRefused) {
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "No replica has the recent rows of the materialized view, which are being computed again, and its table has rowCount=%d; retry in a few seconds"
                            .formatted(rowCount),
                    failure);
        }
    }

    private boolean tryAcquirePermit(QueryResources query, Duration timeout) {
        boolean isAcquired = query.getDeadline()
                .runBlocking(() -> Uninterruptibles.tryAcquireUninterruptibly(tableScanPermit, timeout));
        if (isAcquired) {
            query.addCleanupAction(tableScanPermit::release);
        }
        return isAcquired;
    }
}

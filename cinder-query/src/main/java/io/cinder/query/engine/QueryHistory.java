package io.cinder.query.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.cinder.core.id.NodeId;
import io.cinder.query.QuerySession;
import io.cinder.query.QueryShapes;
import io.cinder.query.scan.ScanConfig;
import io.cinder.query.scan.ScanPriority;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/// What the latest queries of each *shape* have cost, and which nodes they have read. Thread-safe.
///
/// A shape is a user's query text without its literals. It takes no parsing, so a query can be refused for about the
/// cost of its request. Two queries that share a shape by mistake share only these estimates.
final class QueryHistory {
    /// Each refers to at most 256 lists of replicas, so all take about a megabyte.
    private static final int MAX_SHAPE_COUNT = 1000;

    /// An expected time, which falls at once and rises slowly: cold code, a pause or an overload lengthen several
    /// runs.
    ///
    /// @param expectedNanos 0 before the first run
    record Cost(long expectedNanos) {
        static final Cost UNKNOWN = new Cost(0);

        Cost addSample(long nanos) {
            long maxNanos = expectedNanos == 0 ? Long.MAX_VALUE : expectedNanos + Math.ceilDiv(expectedNanos, 4);
            return new Cost(Math.clamp(nanos, 1, maxNanos));
        }
    }

    /// @param scan see [ScanOwner#findMeanScanNanos]
    /// @param local see [ScanOwner#getLocalNanos]
    /// @param wideTablets the replicas of its tablets if they cover so many nodes that other literals change
    ///     little;
    ///     otherwise empty
    /// @param epochMicros the start of the last such query
    record Estimate(Cost scan, Cost local, List<List<NodeId>> wideTablets, long epochMicros) {
        static final Estimate UNKNOWN = new Estimate(Cost.UNKNOWN, Cost.UNKNOWN, List.of(), 0);

        /// Returns whether such a query is slow only when it waits for others.
        boolean isShort() {
            return scan.expectedNanos() > 0
                    && scan.expectedNanos() <= ScanPriority.MAX_SHORT_NANOS
                    && local.expectedNanos() <= ScanConfig.MAX_SHORT_BACKLOG.toNanos() / 2;
        }
    }

    record Shape(String user, @Nullable String database, long textHash) {}

    /// The same text can read one tablet of a view, or the whole table.
    private record Key(Shape shape, boolean isNarrow) {}

    /// An entry is replaced in place, which takes far less code than a write to the cache.
    private final LoadingCache<Key, AtomicReference<Estimate>> estimates = CacheBuilder.newBuilder()
            .maximumSize(MAX_SHAPE_COUNT)
            .build(CacheLoader.from(() -> new AtomicReference<>(Estimate.UNKNOWN)));

    static Shape computeShape(String sql, QuerySession session) {
        return new Shape(session.user(), session.database(), QueryShapes.hashShape(sql));
    }

    Estimate getEstimate(Shape shape, boolean isNarrow) {
        AtomicReference<Estimate> entry = estimates.getIfPresent(new Key(shape, isNarrow));
        return entry == null ? Estimate.UNKNOWN : requireNonNull(entry.get());
    }

    void recordQuery(
            Shape shape,
            boolean isNarrow,
            long scanNanos,
            long localNanos,
            List<List<NodeId>> wideTablets,
            long epochMicros) {
        AtomicReference<Estimate> entry = estimates.getUnchecked(new Key(shape, isNarrow));
        Estimate earlier = requireNonNull(entry.get());
        entry.set(new Estimate(
                earlier.scan().addSample(scanNanos), earlier.local().addSample(localNanos), wideTablets, epochMicros));
    }
}

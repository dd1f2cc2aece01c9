package io.cinder.query;

import io.cinder.core.id.PartitionId;
import io.cinder.protocol.metadata.TableSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Runs `SELECT`, `WITH` and `EXPLAIN` statements. Thread-safe. Calls block, so the event loop must not make them.
public interface QueryEngine {
    /// Takes one snapshot of all tables in `sql` and starts the query. The caller closes the result.
    ///
    /// @param parameters one value per `?`, as an object that [io.cinder.core.schema.Values] lists
    QueryResult executeQuery(String sql, List<? extends @Nullable Object> parameters, QuerySession session);

    /// Starts `sql` if it differs from a recent short query only in the literals of its `WHERE`, and needs no wait for
    /// its admission. Unlike the other methods, it never blocks.
    ///
    /// @param sql any statement
    Optional<StartedQuery> tryStartQuery(String sql, QuerySession session);

    /// Starts a part of a query that another node has planned and authorized for `user`. The caller closes the result.
    QueryResult executePart(DivisibleResult part, String user, Duration timeout, QueryCancellation cancellation);

    /// Returns what `COUNT(*)` gives for each partition of `table`, and omits those that cannot be scanned now.
    ///
    /// @param lastRemovalIndex from a [io.cinder.protocol.metadata.ReadTabletSizes] that followed the snapshot
    Map<PartitionId, Long> countPartitionRows(TableSnapshot table, long lastRemovalIndex, QuerySession session);

    /// Plans a query without materialized views, and does not run it.
    PlannedQuery planQuery(String sql, QuerySession session);

    void registerSystemTable(SystemTable table);
}

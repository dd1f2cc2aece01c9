package io.cinder.query;

import io.cinder.core.id.TableId;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.TableDescriptor;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// The snapshot and the current time that the queries of one statement share. Not thread-safe.
///
/// A query that needs another table, or finds the catalog changed, replaces the snapshot. The statement must then run
/// its earlier queries again.
public final class StatementSnapshot {
    private final Set<TableId> tableIds = new LinkedHashSet<>();
    private @Nullable ClusterSnapshot snapshot;
    private @Nullable Instant time;
    private int generation;

    /// Returns a number that changes whenever a snapshot is taken.
    public int getGeneration() {
        return generation;
    }

    public Instant getTime(InstantSource clock) {
        if (time == null) {
            time = clock.instant();
        }
        return time;
    }

    /// @param takeSnapshot runs unless the present snapshot was taken for all `neededIds`
    public ClusterSnapshot getSnapshot(List<TableId> neededIds, Function<List<TableId>, ClusterSnapshot> takeSnapshot) {
        if (tableIds.addAll(neededIds) || snapshot == null) {
            snapshot = takeSnapshot.apply(List.copyOf(tableIds));
            generation++;
        }
        return snapshot;
    }

    /// Returns whether a snapshot has been taken in which the name in `table` does not refer to that table.
    public boolean hasMovedName(String databaseName, TableDescriptor table) {
        return snapshot != null && !snapshot.catalog().hasSameName(databaseName, table);
    }

    public void discardSnapshot() {
        snapshot = null;
    }
}

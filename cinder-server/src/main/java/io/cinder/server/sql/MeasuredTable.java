package io.cinder.server.sql;

import io.cinder.protocol.metadata.ReadTableSizes;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
/// A table with its size.
///
/// @param size null at feature level 1, for a view, and for a table that has just been dropped
/// @param rowCounter scans a table with removed rows, and returns empty if its replicas are unavailable

record MeasuredTable(
        VisibleRelation table, ReadTableSizes.@Nullable TableSize size, Supplier<Optional<Long>> rowCounter) {
    String getName() {
        return table.getName();
    }

    String getDatabaseName() {
        return table.databaseName();
    }

    String getComment() {
        return table.getComment();
    }

    @Nullable
    Long getRowCount() {
        return rowCounter.get().orElse(null);
    }

    @Nullable
    Long getSizeBytes() {
        return size == null ? null : size.sizeBytes();
    }

    @Nullable
    Long getMeanRowBytes() {
        Long rowCount = getRowCount();
        return size == null || rowCount == null ? null : size.sizeBytes() / Math.max(1, rowCount);
    }

    @Nullable
    Long getReplicatedBytes() {
        return size == null ? null : size.replicatedBytes();
    }

    @Nullable
    Long getReplicaCount() {
        return size == null ? null : size.replicaCount();
    }
}

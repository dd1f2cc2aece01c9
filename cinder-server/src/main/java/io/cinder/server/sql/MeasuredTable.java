package io.cinder.server.sql;

import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.ReadTableSizes;
import io.cinder.protocol.node.NodeContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
/// A table with its size.
///
/// @param size null at feature level 1, for a view, and for a table that has just been dropped

record MeasuredTable(VisibleRelation table, ReadTableSizes.@Nullable TableSize size) {
    /// Blocks for one request to the coordinator leader.
    static List<MeasuredTable> measureTables(
            List<? extends VisibleRelation> tables, NodeContext node, Duration timeout) {
        Map<TableId, ReadTableSizes.TableSize> sizes =
                node.metadata().getCachedCatalog().featureLevel() < FeatureLevel.LEVEL_2
                        ? Map.of()
                        : Futures.awaitResult(Futures.callOnEventLoop(
                                        node.environment().scheduler(),
                                        () -> node.coordinator().call(new ReadTableSizes(), timeout)))
                                .sizes();
        return tables.stream()
                .map(table -> new MeasuredTable(
                        table,
                        table instanceof VisibleTable stored
                                ? sizes.get(stored.descriptor().id())
                                : null))
                .toList();
    }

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
        return size == null ? null : size.rowCount();
    }

    @Nullable
    Long getSizeBytes() {
        return size == null ? null : size.sizeBytes();
    }

    @Nullable
    Long getMeanRowBytes() {
        return size == null ? null : size.sizeBytes() / Math.max(1, size.rowCount());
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

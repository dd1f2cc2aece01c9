package io.cinder.server.sql;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.ReadTableSizes;
import io.cinder.protocol.metadata.ReadTabletSizes;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.node.NodeContext;
import io.cinder.query.QueryEngine;
import io.cinder.query.QuerySession;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// Measures the tables of one listing. Its calls block.
record TableMeter(NodeContext node, QueryEngine engine, QuerySession session) {
    List<MeasuredTable> measureTables(List<? extends VisibleRelation> tables) {
        Map<TableId, ReadTableSizes.TableSize> sizes =
                node.metadata().getCachedCatalog().featureLevel() < FeatureLevel.LEVEL_2
                        ? Map.of()
                        : callCoordinator(new ReadTableSizes()).sizes();
        return tables.stream().map(table -> measureTable(table, sizes)).toList();
    }

    private MeasuredTable measureTable(VisibleRelation relation, Map<TableId, ReadTableSizes.TableSize> sizes) {
        if (!(relation instanceof VisibleTable table)
                || !sizes.containsKey(table.descriptor().id())) {
            return new MeasuredTable(relation, null, Optional::empty);
        }
        TableId tableId = table.descriptor().id();
        ReadTableSizes.TableSize size = requireNonNull(sizes.get(tableId));
        return new MeasuredTable(
                table,
                size,
                Suppliers.memoize(() -> size.hasRemovedRows() ? countRows(tableId) : Optional.of(size.rowCount())));
    }

    private Optional<Long> countRows(TableId tableId) {
        TableSnapshot table = Futures.awaitResult(node.metadata().takeSnapshot(List.of(tableId), session.timeout()))
                .tables()
                .get(tableId);
        if (table == null) {
            return Optional.empty();
        }
        try {
            long lastRemovalIndex =
                    callCoordinator(new ReadTabletSizes(tableId)).lastRemovalIndex();
            return Optional.of(engine.countPartitionRows(table, lastRemovalIndex, session)
                            .values())
                    .filter(rowCounts -> rowCounts.size() == table.partitions().size())
                    .map(rowCounts ->
                            rowCounts.stream().mapToLong(Long::longValue).sum());
        } catch (CinderException failure) {
            if (failure.getCode() != ErrorCode.TABLE_NOT_FOUND) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    private <R> R callCoordinator(LeaderRequest<R> request) {
        return Futures.awaitResult(Futures.callOnEventLoop(
                node.environment().scheduler(),
                () -> node.coordinator().call(request, StatementContext.limitCoordinatorTimeout(session.timeout()))));
    }
}

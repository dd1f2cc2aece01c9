package io.cinder.coordinator.usage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.machine.YieldingExecutor;
import io.cinder.protocol.metadata.ReadTableSizes;
import io.cinder.protocol.metadata.ReadTabletSizes;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/// Answers [ReadTableSizes] and [ReadTabletSizes]. Confined to the event loop.
public record SizeReader(CatalogState catalog, UsageTracker usage, RowRemovals removals) {
    private static final class Totals {
        long rowCount;
        long sizeBytes;
        long replicatedBytes;
        long replicaCount;
    }

    public CompletableFuture<ReadTableSizes.Response> readTableSizes(YieldingExecutor executor) {
        Map<TableState, Totals> totalsByTable =
                Maps.toMap(catalog.streamTables().toList(), _ -> new Totals());
        return executor.visitElements(
                        Iterables.concat(Iterables.transform(totalsByTable.keySet(), TableState::copyPartitions))
                                .iterator(),
                        partition -> addPartition(partition, requireNonNull(totalsByTable.get(partition.getTable()))))
                .thenApply(_ -> new ReadTableSizes.Response(totalsByTable.entrySet().stream()
                        .collect(ImmutableMap.toImmutableMap(
                                entry -> entry.getKey().getId(),
                                entry -> describeTable(entry.getKey(), entry.getValue())))));
    }

    public ReadTabletSizes.Response readTabletSizes(ReadTabletSizes request) {
        TableState table = catalog.getTable(request.tableId());
        Stream<PartitionState> partitions = request.partitionKeys() == null
                ? table.copyPartitions().stream()
                : request.partitionKeys().stream().flatMap(key -> table.findPartition(key).stream());
        return new ReadTabletSizes.Response(
                partitions
                        .flatMap(partition -> partition.listAllTablets().stream())
                        .collect(ImmutableMap.toImmutableMap(
                                TabletState::getId,
                                tablet -> usage.getUsage(tablet).sizeBytes())),
                removals.getLastChangeIndex(table.getId()));
    }

    private void addPartition(PartitionState partition, Totals totals) {
        totals.rowCount += partition.getRowCount();
        for (TabletState tablet : partition.listAllTablets()) {
            long tabletBytes = usage.getUsage(tablet).sizeBytes();
            int holderCount = tablet.getPlacement().current().size();
            totals.sizeBytes += tabletBytes;
            totals.replicatedBytes += holderCount * tabletBytes;
            totals.replicaCount += holderCount;
        }
    }

    private ReadTableSizes.TableSize describeTable(TableState table, Totals totals) {
        return new ReadTableSizes.TableSize(
                totals.rowCount,
                totals.sizeBytes,
                totals.replicatedBytes,
                totals.replicaCount,
                removals.getLastChangeIndex(table.getId()) > 0
                        || table.getDescriptor().getSchema().isKeyTable());
    }
}

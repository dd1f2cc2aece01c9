package io.cinder.coordinator.placement;

import com.google.common.collect.ImmutableMap;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.core.id.TableId;
import io.cinder.protocol.metadata.ReadTableSizes;
import io.cinder.protocol.metadata.ReadTabletSizes;
/// Answers [ReadTableSizes] and [ReadTabletSizes]. Confined to the event loop.

public record SizeReader(CatalogState catalog, UsageTracker usage, RowRemovals removals) {
    public ReadTableSizes.Response readTableSizes() {
        return new ReadTableSizes.Response(
                catalog.streamTables().collect(ImmutableMap.toImmutableMap(TableState::getId, this::measureTable)));
    }

    public ReadTabletSizes.Response readTabletSizes(TableId tableId) {
        return new ReadTabletSizes.Response(
                catalog.getTable(tableId).copyPartitions().stream()
                        .flatMap(partition -> partition.getTablets().stream())
                        .collect(ImmutableMap.toImmutableMap(
                                TabletState::getId,
                                tablet -> usage.getUsage(tablet).sizeBytes())),
                removals.getLastChangeIndex(tableId));
    }

    private ReadTableSizes.TableSize measureTable(TableState table) {
        long rowCount = 0;
        long sizeBytes = 0;
        long replicatedBytes = 0;
        long replicaCount = 0;
        for (PartitionState partition : table.copyPartitions()) {
            rowCount += partition.getRowCount();
            for (TabletState tablet : partition.getTablets()) {
                long tabletBytes = usage.getUsage(tablet).sizeBytes();
                int holderCount = tablet.getPlacement().current().size();
                sizeBytes += tabletBytes;
                replicatedBytes += holderCount * tabletBytes;
                replicaCount += holderCount;
            }
        }
        return new ReadTableSizes.TableSize(
                rowCount, sizeBytes, replicatedBytes, replicaCount, removals.getLastChangeIndex(table.getId()) > 0);
    }
}

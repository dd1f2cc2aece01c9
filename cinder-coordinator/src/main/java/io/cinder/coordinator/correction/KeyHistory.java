package io.cinder.coordinator.correction;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.label.LabelTable;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.KeyBucket;
import io.cinder.protocol.correction.ReadKeyHistory;
import io.cinder.protocol.correction.RevertLoads;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.transaction.CommittedLoad;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/// The start of a key table's history, before which replicas erase superseded rows. Confined to the event loop.
///
/// The start never moves back, and no load before it is reverted afterwards. So an answer stays true, however late a
/// replica acts on it.
public record KeyHistory(
        StateStore store, CatalogState catalog, TabletDirectory tablets, VersionHistory history, RowRemovals removals) {
    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addRead(ReadKeyHistory.class, this::readHistory);
    }

    /// Throws if replicas of a key table may have erased the rows that `load` has superseded.
    public void checkRevertible(TableState table, RevertLoads.Load load, LabelTable labels) {
        if (!table.getDescriptor().getSchema().isKeyTable()) {
            return;
        }
        long commitIndex = labels.findLoad(table, load.label())
                .filter(found -> found.transactionId().equals(load.transactionId()))
                .map(CommittedLoad::commitIndex)
                .orElse(0L);
        // A backup has only the rows that won their keys, and its loads have negative IDs.
        if (load.transactionId().value() < 0
                || commitIndex <= getStart(table).stamp().logIndex()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot revert label '%s', and this statement changed nothing: the load precedes the snapshot history of key table '%s', or its restore, so the rows that it replaced are gone; an earlier revert of it stays in effect"
                            .formatted(load.label(), table.getDescriptor().getName()));
        }
    }

    private ReadKeyHistory.Response readHistory(ReadKeyHistory request) {
        TableState table = catalog.findRetainedTable(request.tableId())
                .orElseThrow(() -> new CinderException(ErrorCode.TABLE_NOT_FOUND, "No tableId=" + request.tableId()));
        VersionHistory.Change start = getStart(table);
        long startIndex = start.stamp().logIndex();
        Map<PartitionId, long[]> partitionVersions = new HashMap<>();
        Map<TabletId, Long> versions = new TreeMap<>();
        Map<TabletId, KeyBucket> startBuckets = new TreeMap<>();
        Map<TabletId, KeyBucket> buckets = new TreeMap<>();
        for (TabletId tabletId : request.tabletIds()) {
            tablets.findTablet(tabletId).ifPresent(tablet -> {
                PartitionState partition = tablet.getPartition();
                long[] startVersions = partitionVersions.computeIfAbsent(
                        partition.getId(),
                        _ -> partition.getLastCommitIndex() > startIndex
                                ? history.readVersions(partition, start)
                                : partition.copyTabletVersions());
                versions.put(tabletId, startVersions[tablet.getIndex()]);
                startBuckets.put(tabletId, tablet.getBucketAt(startIndex));
                buckets.put(tabletId, tablet.getBucketAt(Long.MAX_VALUE));
            });
        }
        return new ReadKeyHistory.Response(
                startIndex,
                versions,
                RowRemoval.getReverts(removals.getRemovalsAt(table.getId(), startIndex)),
                store.getLogIndex(),
                RowRemoval.getReverts(removals.getCurrentRemovals(table.getId())),
                table.getPurgeIndex(),
                startBuckets,
                buckets,
                table.getDescriptor().getSchema().version());
    }

    private VersionHistory.Change getStart(TableState table) {
        long startIndex = Math.max(history.getOldestChange().stamp().logIndex(), table.getHistoryStartIndex());
        return history.findLastChange(stamp -> stamp.logIndex() <= startIndex).orElseThrow();
    }
}

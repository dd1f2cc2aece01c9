package io.cinder.coordinator.correction;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.correction.ReadEarlierSnapshot;
import io.cinder.protocol.correction.SnapshotPoint;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/// Answers [ReadEarlierSnapshot]. Confined to the event loop.
public record EarlierSnapshotReader(CatalogState catalog, VersionHistory history, RowRemovals removals) {
    /// Keeps a read within a few milliseconds.
    private static final int MAX_PAGE_PARTITION_COUNT = 64;

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addRead(ReadEarlierSnapshot.class, this::readPage);
    }

    private ReadEarlierSnapshot.Response readPage(ReadEarlierSnapshot request) {
        TableState table = catalog.getTable(request.tableId());
        VersionHistory.Change change = getLastChange(request);
        long logIndex = change.stamp().logIndex();
        if (logIndex < table.getHistoryStartIndex()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The snapshot precedes the history of table '%s', which was created, purged, truncated or lost a partition at version=%d"
                            .formatted(table.getDescriptor().getName(), table.getHistoryStartIndex()));
        }
        Map<Long, long[]> versions = new TreeMap<>();
        for (PartitionState partition : table.copyPartitions()) {
            if (partition.getKey() >= request.fromPartitionKey() && partition.getLastCommitIndex() > logIndex) {
                if (versions.size() == MAX_PAGE_PARTITION_COUNT) {
                    return new ReadEarlierSnapshot.Response(logIndex, versions, partition.getKey(), List.of());
                }
                versions.put(partition.getKey(), history.readVersions(partition, change));
            }
        }
        return new ReadEarlierSnapshot.Response(
                logIndex, versions, null, removals.getRemovalsAt(table.getId(), logIndex));
    }

    private VersionHistory.Change getLastChange(ReadEarlierSnapshot request) {
        long currentIndex = request.currentLogIndex();
        Predicate<EntryStamp> isInSnapshot = switch (request.point()) {
            case SnapshotPoint.AtIndex(long logIndex)
            when logIndex > currentIndex ->
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "version=%d is in the future: the current version is %d".formatted(logIndex, currentIndex));
            case SnapshotPoint.AtIndex(long logIndex) -> stamp -> stamp.logIndex() <= logIndex;
            case SnapshotPoint.AtTime(Instant time) ->
                stamp -> stamp.logIndex() <= currentIndex
                        && !Instant.ofEpochMilli(stamp.epochMillis()).isAfter(time);
        };
        return history.findLastChange(isInSnapshot).orElseThrow(() -> {
            EntryStamp oldest = history.getOldestChange().stamp();
            return new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The snapshot precedes the retained history, which starts at version=%d and time=%s"
                            .formatted(oldest.logIndex(), Instant.ofEpochMilli(oldest.epochMillis())));
        });
    }
}

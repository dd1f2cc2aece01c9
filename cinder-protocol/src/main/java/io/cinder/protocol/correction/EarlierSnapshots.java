package io.cinder.protocol.correction;

import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableSnapshot;
import java.time.Duration;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/// Derives earlier snapshots of tables from current ones. Call it on the event loop.
///
/// @param timeout of each request
public record EarlierSnapshots(CoordinatorClient coordinator, Duration timeout) {
    /// Returns the table's rows at `point`, with the schema and the placement of `current`.
    public CompletableFuture<TableSnapshot> readSnapshot(TableSnapshot current, SnapshotPoint point) {
        return readPages(current, point, Long.MIN_VALUE, new TreeMap<>(current.partitions()));
    }

    private CompletableFuture<TableSnapshot> readPages(
            TableSnapshot current,
            SnapshotPoint point,
            long fromKey,
            NavigableMap<Long, PartitionSnapshot> partitions) {
        var request = new ReadEarlierSnapshot(current.descriptor().id(), point, current.logIndex(), fromKey);
        return coordinator.call(request, timeout).thenCompose(page -> {
            page.tabletVersions()
                    .forEach((key, versions) -> partitions.computeIfPresent(
                            key,
                            (_, partition) -> new PartitionSnapshot(
                                    partition.descriptor(),
                                    // A stripe that was added after `current` was empty before it.
                                    Arrays.copyOf(versions, partition.tabletVersions().length),
                                    partition.hasSharedTablets(),
                                    partition.rowCount())));
            page.recycledPartitions()
                    .forEach(partition -> partitions.put(partition.descriptor().key(), partition));
            Long nextKey = page.nextPartitionKey();
            if (nextKey != null) {
                return readPages(current, new SnapshotPoint.AtIndex(page.logIndex()), nextKey, partitions);
            }
            return CompletableFuture.completedFuture(new TableSnapshot(
                    current.descriptor(), page.logIndex(), current.layoutVersion(), partitions, page.removals()));
        });
    }
}

package io.cinder.query.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableSortedMap;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.PartitionId;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.routing.ScanOwner;
import io.cinder.query.routing.ScanRouter;
import io.cinder.query.routing.TabletSelector;
import io.cinder.query.scan.ScanPriority;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Counts the rows of partitions for listings. Thread-safe.
///
/// A snapshot states how many rows were loaded, but only a scan finds how many of them were removed. That difference
/// stays the same until the table's next removal, because a removal never applies to later loads.
final class PartitionRowCounter {
    /// About 5 MB.
    private static final int MAX_CACHED_PARTITION_COUNT = 50_000;

    private record RemovedRows(long snapshotIndex, long rowCount) {}

    private final ScanRouter router;
    private final QueryMemoryPool memoryPool;
    private final Cache<PartitionId, RemovedRows> removedRows =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_PARTITION_COUNT).build();

    PartitionRowCounter(ScanRouter router, QueryMemoryPool memoryPool) {
        this.router = router;
        this.memoryPool = memoryPool;
    }

    /// Implements [io.cinder.query.QueryEngine#countPartitionRows].
    Map<PartitionId, Long> countRows(TableSnapshot table, long lastRemovalIndex, QueryDeadline deadline) {
        Map<PartitionId, Long> rowCounts = new HashMap<>();
        boolean isAvailable = true;
        for (PartitionSnapshot partition : table.partitions().values()) {
            PartitionId id = partition.descriptor().id();
            RemovedRows cached = lastRemovalIndex == 0 ? new RemovedRows(0, 0) : removedRows.getIfPresent(id);
            // Each load into a key table can replace rows.
            if (cached != null
                    && !table.descriptor().getSchema().isKeyTable()
                    && lastRemovalIndex <= Math.min(cached.snapshotIndex(), table.logIndex())) {
                rowCounts.put(id, partition.rowCount() - cached.rowCount());
            } else if (isAvailable) {
                try {
                    long rowCount = scanPartition(table, partition, deadline);
                    removedRows.put(id, new RemovedRows(table.logIndex(), partition.rowCount() - rowCount));
                    rowCounts.put(id, rowCount);
                } catch (CinderException failure) {
                    if (!failure.getCode().isRetryable()) {
                        throw failure;
                    }
                    // Each further partition would repeat the retries.
                    isAvailable = false;
                }
            }
        }
        return rowCounts;
    }

    private long scanPartition(TableSnapshot table, PartitionSnapshot partition, QueryDeadline deadline) {
        deadline.checkActive();
        var scan = new PlanNode.TabletScan(List.of(), List.of(), table.removals(), table.logIndex());
        var count = Aggregation.of(Aggregation.Kind.COUNT, List.of(), /* distinct= */ false);
        var gather = new PlanNode.Gather(
                table.descriptor().getName(),
                new PlanNode.Aggregate(scan, List.of(), List.of(count), /* partial= */ true),
                FeatureLevel.LEVEL_3);
        var singlePartition = new TableSnapshot(
                table.descriptor(),
                table.logIndex(),
                table.layoutVersion(),
                ImmutableSortedMap.of(partition.descriptor().key(), partition),
                table.removals());
        MemoryAccount memory = memoryPool.openAccount("a row count");
        var operator = new GatherOperator(
                router,
                new ScanOwner(ScanPriority.DEFAULT, deadline.getCpuMeter()),
                gather,
                TabletSelector.selectTablets(singlePartition, scan, null),
                deadline,
                new ExecutionContext(memory, deadline::checkActive));
        try {
            long rowCount = 0;
            for (ColumnBatch batch = operator.readBatch(); batch != null; batch = operator.readBatch()) {
                for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
                    rowCount += (Long) requireNonNull(batch.getRow(rowIndex).getFirst());
                }
            }
            return rowCount;
        } finally {
            operator.close();
            memory.close();
        }
    }
}

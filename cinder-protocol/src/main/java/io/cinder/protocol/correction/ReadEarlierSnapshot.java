package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.RowRemoval;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Reads a page of the differences between a table's snapshot at `currentLogIndex` and the one at `point`.
@TypeId(106)
public record ReadEarlierSnapshot(TableId tableId, SnapshotPoint point, long currentLogIndex, long fromPartitionKey)
        implements LinearizableRead<ReadEarlierSnapshot.Response> {
    /// @param tabletVersions by partition key, for the partitions with a commit after `logIndex`
    /// @param nextPartitionKey null in the last page
    /// @param removals only in the last page
    /// @param recycledPartitions those that have left the table since `logIndex`
    public record Response(
            long logIndex,
            Map<Long, long[]> tabletVersions,
            @Nullable Long nextPartitionKey,
            List<RowRemoval> removals,
            List<PartitionSnapshot> recycledPartitions) {}
}

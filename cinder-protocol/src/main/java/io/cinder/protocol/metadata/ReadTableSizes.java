package io.cinder.protocol.metadata;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.coordinator.LeaderRequest;
import java.util.Map;
/// Reads the sizes of all tables from the leader's memory, so it also succeeds while their nodes are down. It needs
/// feature level 2.

@TypeId(730)
public record ReadTableSizes() implements LeaderRequest<ReadTableSizes.Response> {
    public record Response(Map<TableId, TableSize> sizes) {}

    /// @param rowCount the rows that loads have committed to the table's current partitions
    /// @param sizeBytes of one replica of each tablet, as last reported in a heartbeat
    /// @param replicatedBytes of all replicas
    /// @param hasRemovedRows whether `rowCount` may include deleted or reverted rows
    public record TableSize(
            long rowCount, long sizeBytes, long replicatedBytes, long replicaCount, boolean hasRemovedRows) {}
}

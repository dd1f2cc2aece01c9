package io.cinder.protocol.metadata;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.coordinator.ChunkableRead;
import io.cinder.protocol.membership.NodeDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Reads what changed since the caller's cache.
///
/// @param knownNodesVersion the `nodesVersion` of an earlier response, or 0
@TypeId(100)
public record ReadSnapshot(long knownCatalogVersion, long knownNodesVersion, List<KnownTable> tables)
        implements ChunkableRead<ReadSnapshot.Response> {
    /// @param logIndex the log index of the caller's copy, or 0 if it has none
    public record KnownTable(TableId tableId, long logIndex) {}

    /// @param catalog null if unchanged
    /// @param tables one element per requested table that exists
    public record Response(
            long logIndex,
            @Nullable Catalog catalog,
            long nodesVersion,
            List<NodeDescriptor> changedNodes,
            List<TableDelta> tables,
            int epoch) {}

    /// @param remainingPartitionIds every current partition; null if none was removed since the caller's copy
    /// @param removals all of them; null if unchanged
    public record TableDelta(
            TableId tableId,
            long layoutVersion,
            @Nullable List<PartitionId> remainingPartitionIds,
            List<PartitionDelta> changedPartitions,
            @Nullable List<RowRemoval> removals) {}

    /// @param descriptor null if only the versions changed
    public record PartitionDelta(
            long key,
            @Nullable PartitionDescriptor descriptor,
            long[] tabletVersions,
            boolean hasSharedTablets,
            long rowCount) {}

    @Override
    public Class<Response> getResponseType() {
        return Response.class;
    }
}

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
    /// About 3 ms of encoding.
    private static final int MAX_DIRECT_VALUE_COUNT = 600_000;

    /// What the encoding of a tablet's placement or of a column costs, in versions.
    private static final int VALUES_PER_RECORD = 24;

    /// @param logIndex the log index of the caller's copy, or 0 if it has none
    public record KnownTable(TableId tableId, long logIndex) {}

    /// @param catalog null if unchanged
    /// @param tables one element per requested table that exists
    /// @param catalogDelta null if `catalog` is complete
    public record Response(
            long logIndex,
            @Nullable Catalog catalog,
            long nodesVersion,
            List<NodeDescriptor> changedNodes,
            List<TableDelta> tables,
            int epoch,
            @Nullable CatalogDelta catalogDelta) {
        public Response(
                long logIndex,
                @Nullable Catalog catalog,
                long nodesVersion,
                List<NodeDescriptor> changedNodes,
                List<TableDelta> tables,
                int epoch) {
            this(logIndex, catalog, nodesVersion, changedNodes, tables, epoch, null);
        }
    }

    /// Says that a catalog has only the tables that have changed since `knownCatalogVersion`.
    ///
    /// @param tableIds of all tables, in order
    /// @param omitsViews whether the views are unchanged
    public record CatalogDelta(long[] tableIds, boolean omitsViews) {}

    /// @param remainingPartitionIds every current partition; null if none was removed since the caller's copy
    /// @param removals all of them; null if unchanged
    /// @param lastRemovalNumber see [TableSnapshot]
    /// @param viewCommits those since the caller's copy, for some partitions of a materialized view
    public record TableDelta(
            TableId tableId,
            long layoutVersion,
            @Nullable List<PartitionId> remainingPartitionIds,
            List<PartitionDelta> changedPartitions,
            @Nullable List<RowRemoval> removals,
            long lastRemovalNumber,
            List<RecentViewCommits> viewCommits) {}

    /// @param descriptor null if only the versions changed
    /// @param tabletVersions empty if there are `changes`
    public record PartitionDelta(
            long key,
            @Nullable PartitionDescriptor descriptor,
            long[] tabletVersions,
            boolean hasSharedTablets,
            long rowCount,
            @Nullable TabletChanges changes) {}

    /// The tablets of a known partition that have changed.
    ///
    /// @param versions those of the tablets at `versionIndexes`
    /// @param placements those of the tablets at `placementIndexes`
    public record TabletChanges(
            int[] versionIndexes, long[] versions, int[] placementIndexes, List<TabletDescriptor> placements) {}

    @Override
    public Class<Response> getResponseType() {
        return Response.class;
    }

    @Override
    public boolean isTooLarge(Response response) {
        long valueCount = 0;
        if (response.catalog() != null) {
            for (TableDescriptor table : response.catalog().tables()) {
                valueCount +=
                        (long) VALUES_PER_RECORD * table.getSchema().columns().size();
            }
        }
        for (TableDelta table : response.tables()) {
            for (PartitionDelta partition : table.changedPartitions()) {
                valueCount += countValues(partition);
            }
        }
        return valueCount > MAX_DIRECT_VALUE_COUNT;
    }

    private static int countValues(PartitionDelta partition) {
        TabletChanges changes = partition.changes();
        if (changes != null) {
            return 2 * changes.versions().length
                    + VALUES_PER_RECORD * changes.placements().size();
        }
        PartitionDescriptor descriptor = partition.descriptor();
        return descriptor == null
                ? partition.tabletVersions().length
                : VALUES_PER_RECORD
                        * (partition.tabletVersions().length
                                + descriptor.bucketSets().stream()
                                        .mapToInt(set -> set.tablets().size()
                                                + set.ranges().size())
                                        .sum());
    }
}

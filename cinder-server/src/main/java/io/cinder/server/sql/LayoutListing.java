package io.cinder.server.sql;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.Values;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.metadata.BucketSet;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.ReadTabletSizes;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.StoredVersions;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.sql.statement.PartitionNames;
import io.cinder.sql.statement.QualifiedName;
import io.cinder.sql.statement.RowFilter;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The partitions and tablets of a table at one snapshot, for `SHOW PARTITIONS` and `SHOW TABLETS`.
final class LayoutListing {
    /// A map entry with its key and value, and its part of the response.
    private static final long BYTES_PER_TABLET_SIZE = 120;

    private final TableSnapshot table;
    private final long tabletCount;
    private final @Nullable Partitioning partitioning;

    private final Map<TabletId, Long> tabletSizesBytes = new HashMap<>();

    private final long lastRemovalIndex;

    private record Tablet(
            PartitionSnapshot partition, TabletDescriptor descriptor, int bucket, long version, String kind) {}

    LayoutListing(QualifiedName tableName, StatementContext context) {
        TableSnapshot snapshot = null;
        // The table can be dropped or replaced between the two reads.
        while (snapshot == null) {
            TableId tableId = context.readTable(tableName).id();
            snapshot = context.takeSnapshot(List.of(tableId)).tables().get(tableId);
        }
        table = snapshot;
        partitioning = table.descriptor().getSchema().partitioning();
        tabletCount = table.partitions().values().stream()
                .mapToLong(partition -> Iterables.size(partition.descriptor().listAllTablets()))
                .sum();
        context.getListingMemory().addBytes(BYTES_PER_TABLET_SIZE * tabletCount);
        long removalIndex = 0;
        for (ReadTabletSizes page : ReadTabletSizes.createPages(table)) {
            ReadTabletSizes.Response sizes = context.callCoordinator(page);
            tabletSizesBytes.putAll(sizes.sizesBytes());
            removalIndex = Math.max(removalIndex, sizes.lastRemovalIndex());
        }
        lastRemovalIndex = removalIndex;
    }

    StatementResult showPartitions(TableMeter meter, RowFilter filter) {
        Map<PartitionId, Long> rowCounts = meter.countPartitionRows(table, lastRemovalIndex);
        return new ResultTable<PartitionSnapshot>()
                .addText("PartitionName", this::getName)
                .addNumber(
                        "PartitionId", partition -> partition.descriptor().id().value())
                .addText("Range", this::formatRange)
                .addNumber("Buckets", partition -> partition.descriptor().bucketCount())
                .addNumber(
                        "ReplicationNum", _ -> table.descriptor().definition().replicaCount())
                .addNumber("VisibleVersion", partition -> Longs.max(partition.tabletVersions()))
                .addColumn(
                        "RowCount",
                        DataType.BIGINT,
                        partition -> rowCounts.get(partition.descriptor().id()))
                .addColumn(
                        "DataSize",
                        DataType.BIGINT,
                        partition -> sumSizes(partition.descriptor().listAllTablets()))
                .addNumber("LookupTablets", LayoutListing::countLookupTablets)
                .addNumber(
                        "RemoteDataSize",
                        partition -> sumRemoteSizes(partition.descriptor().listAllTablets()))
                .createResult(table.partitions().values(), filter);
    }

    StatementResult showTablets(MetadataClient metadata, RowFilter filter) {
        Stream<Tablet> tablets =
                table.partitions().values().stream().flatMap(partition -> listTablets(partition).stream());
        return new ResultTable<Tablet>()
                .addNumber("TabletId", tablet -> tablet.descriptor().id().value())
                .addText("PartitionName", tablet -> getName(tablet.partition()))
                .addNumber("Bucket", Tablet::bucket)
                .addNumber("Version", Tablet::version)
                .addText(
                        "Replicas",
                        tablet -> formatNodeNames(tablet.descriptor().replicaNodeIds(), metadata))
                .addColumn("DataSize", DataType.BIGINT, tablet -> sumSizes(List.of(tablet.descriptor())))
                .addText("Kind", Tablet::kind)
                .addNumber("RemoteDataSize", tablet -> sumRemoteSizes(List.of(tablet.descriptor())))
                .addNumber(
                        "RemoteVersion",
                        tablet -> RemoteRange.getLastVersion(tablet.descriptor().remoteRanges()))
                .streamResult(tablets, tabletCount, filter);
    }

    private static List<Tablet> listTablets(PartitionSnapshot partition) {
        PartitionDescriptor descriptor = partition.descriptor();
        List<Tablet> tablets = new ArrayList<>();
        for (int index = 0; index < partition.tabletVersions().length; index++) {
            tablets.add(new Tablet(
                    partition,
                    descriptor.tablets().get(index),
                    index % descriptor.bucketCount(),
                    partition.tabletVersions()[index],
                    "LOAD"));
        }
        for (BucketSet set : descriptor.bucketSets()) {
            for (int bucket = 0; bucket < set.tablets().size(); bucket++) {
                tablets.add(new Tablet(partition, set.tablets().get(bucket), bucket, set.getVersion(), "REWRITE"));
            }
        }
        return tablets;
    }

    private static long countLookupTablets(PartitionSnapshot partition) {
        int count = StoredVersions.locateSnapshot(partition.descriptor(), partition.tabletVersions())
                .countTabletsPerKey();
        return partition.hasSharedTablets() ? count : Math.min(count, 1);
    }

    private static long sumRemoteSizes(Iterable<TabletDescriptor> tablets) {
        return Streams.stream(tablets)
                .mapToLong(tablet -> RemoteRange.sumSizeBytes(tablet.remoteRanges()))
                .sum();
    }

    private long sumSizes(Iterable<TabletDescriptor> tablets) {
        return Streams.stream(tablets)
                .mapToLong(tablet -> tabletSizesBytes.getOrDefault(tablet.id(), 0L))
                .sum();
    }

    private String getName(PartitionSnapshot partition) {
        return PartitionNames.formatName(partitioning, partition.descriptor().key());
    }

    private @Nullable String formatRange(PartitionSnapshot partition) {
        long key = partition.descriptor().key();
        if (partitioning == null || key == Partitioning.DEFAULT_PARTITION_KEY) {
            return null;
        }
        LocalDateTime start = Values.decodeDateTime(key);
        return "[%s, %s)"
                .formatted(
                        Values.formatValue(start),
                        Values.formatValue(partitioning.unit().getPeriodEnd(start)));
    }

    private static String formatNodeNames(List<NodeId> nodeIds, MetadataClient metadata) {
        return nodeIds.stream()
                .map(nodeId -> metadata.findCachedNode(nodeId)
                        .map(NodeDescriptor::name)
                        .orElseGet(nodeId::toString))
                .collect(Collectors.joining(","));
    }
}

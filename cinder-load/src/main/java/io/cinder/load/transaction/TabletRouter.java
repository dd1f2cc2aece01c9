package io.cinder.load.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.pipeline.SourceVersions;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.SlowNodes;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.CreatePartitions;
import io.cinder.protocol.transaction.KeyChange;
import io.cinder.protocol.transaction.TableWrite;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.segment.KeyIndex;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Assigns one transaction's segments of one table to tablets, and creates missing partitions. It belongs to the event
/// loop.
final class TabletRouter {
    /// Placing this many tablets keeps the coordinators from commits for about 10 ms.
    private static final int TARGET_TABLETS_PER_COMMAND = 1_000;

    private final TransactionContext context;
    private final TransactionId transactionId;
    private TableSnapshot table;
    private final TransactionRegistration registration;
    private final TabletChooser chooser;
    private final Set<Long> newPartitionKeys = new HashSet<>();
    private final Map<Long, PartitionDescriptor> newPartitions = new HashMap<>();
    private final Map<TabletId, TabletPart> parts = new TreeMap<>();

    TabletRouter(
            TransactionContext context,
            TransactionId transactionId,
            TableSnapshot table,
            TransactionRegistration registration) {
        this.context = context;
        this.transactionId = transactionId;
        this.table = table;
        this.registration = registration;

        SlowNodes slowNodes = context.node().peerHealth().getSlowNodes();
        NodeId ownId = context.node().incarnation().nodeId();
        this.chooser = new TabletChooser(
                transactionId,
                context.node().metadata().getCachedNodes().size(),
                context.node().peerHealth()::isHealthy,
                // Storing a copy costs this node no more than sending one.
                nodeId -> nodeId.equals(ownId) ? 1 : slowNodes.getShare(nodeId));
    }

    TableDescriptor getTable() {
        return table.descriptor();
    }

    long getLayoutVersion() {
        return table.layoutVersion();
    }

    /// Uses the schema and the partitions of `currentTable` for later segments.
    void updateTable(TableSnapshot currentTable) {
        table = currentTable;
        updatePlacement(currentTable);
    }

    /// Completes when the partitions of `segments` exist.
    CompletableFuture<?> createPartitions(List<EncodedSegment> segments) {
        Set<Long> missingKeys = new TreeSet<>();
        for (EncodedSegment segment : segments) {
            if (findPartition(segment.partitionKey()) == null) {
                missingKeys.add(segment.partitionKey());
            }
        }
        if (missingKeys.isEmpty()) {
            return CompletableFuture.completedFuture(Empty.INSTANCE);
        }
        missingKeys.stream().filter(key -> !table.partitions().containsKey(key)).forEach(newPartitionKeys::add);
        int maxCount = context.config().maxNewPartitionCount();
        if (newPartitionKeys.size() > maxCount) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    ("The load needs at least %d new partitions, but maxNewPartitionCount=%d; "
                                    + "check the values of the partition column, or split the load")
                            .formatted(newPartitionKeys.size(), maxCount)));
        }

        CompletableFuture<?> creation = registration.logBegin();
        int batchSize =
                Math.ceilDiv(TARGET_TABLETS_PER_COMMAND, getTable().getSchema().bucketCount());
        for (List<Long> keys : Iterables.partition(missingKeys, batchSize)) {
            creation = creation.thenCompose(_ -> context.callCoordinator(new CreatePartitions(
                            transactionId,
                            keys,
                            /* dropsIfUnused= */ true,
                            getTable().id())))
                    .thenAccept(response ->
                            response.partitions().forEach(partition -> newPartitions.put(partition.key(), partition)));
        }
        return creation;
    }

    /// Numbers `segments` and groups them by tablet.
    ///
    /// @param confirmsParts gives every touched tablet a write with a confirmation, in the order of [#createWrite]
    List<TabletWrite> routeSegments(List<EncodedSegment> segments, boolean confirmsParts) {
        if (!segments.isEmpty() && segments.getFirst().bucketIndex() == EncodedSegment.ALL_BUCKETS) {
            chooseTablets(segments, /* isWholeLoad= */ confirmsParts && parts.isEmpty());
        }
        Map<TabletPart, List<Prepare.PendingSegment>> segmentsByPart = new LinkedHashMap<>();
        for (EncodedSegment segment : segments) {
            PartitionDescriptor partition = getPartition(segment);
            // The descriptor of a restore has only the tablet that it fills.
            if (getTable().getSchema().isKeyTable() && partition.tablets().size() >= partition.bucketCount()) {
                listKeyParts(segment, partition)
                        .forEach(part -> segmentsByPart
                                .computeIfAbsent(part, _ -> new ArrayList<>(1))
                                .add(part.addSegment(segment)));
                continue;
            }
            TabletDescriptor tablet = segment.bucketIndex() == EncodedSegment.ALL_BUCKETS
                    ? chooser.chooseTablet(partition)
                    : getBucketTablet(partition, segment.bucketIndex());
            TabletPart part = parts.computeIfAbsent(tablet.id(), _ -> new TabletPart(tablet));
            segmentsByPart.computeIfAbsent(part, _ -> new ArrayList<>(1)).add(part.addSegment(segment));
        }
        List<TabletWrite> writes = new ArrayList<>();
        for (TabletPart part : confirmsParts ? parts.values() : segmentsByPart.keySet()) {
            writes.add(new TabletWrite(
                    part.getTablet(),
                    segmentsByPart.getOrDefault(part, List.of()),
                    confirmsParts ? part.createConfirmation() : null));
        }
        return writes;
    }

    /// Returns the part of each tablet that needs `segment`, which may have been encoded before a split.
    private List<TabletPart> listKeyParts(EncodedSegment segment, PartitionDescriptor partition) {
        KeyIndex index = Segment.open(SegmentSource.of(segment.bytes())).openKeyIndex();
        int bucketCount = partition.bucketCount();
        List<TabletDescriptor> receivers = new ArrayList<>();
        index.getHashSpread().streamBuckets(bucketCount).forEach(bucket -> {
            TabletDescriptor tablet = partition.tablets().get(bucket);
            receivers.add(tablet);
            if (partition.tablets().size() > bucketCount) {
                // The target of a split gets its source's whole part, or pulls it after the commit.
                TabletDescriptor target = partition.tablets().get(bucket + bucketCount);
                if (parts.containsKey(target.id()) || !parts.containsKey(tablet.id())) {
                    receivers.add(target);
                }
            }
        });
        List<TabletPart> result = new ArrayList<>();
        for (TabletDescriptor tablet : receivers) {
            TabletPart part = parts.computeIfAbsent(tablet.id(), _ -> new TabletPart(tablet));
            part.recordLayout(partition);
            if (index.hasPartialRows()) {
                part.setKeyChange(KeyChange.PARTIAL_UPDATE, 0);
            }
            result.add(part);
        }
        return result;
    }

    private void chooseTablets(List<EncodedSegment> segments, boolean isWholeLoad) {
        EncodedSegment largest = Collections.max(segments, Comparator.comparingInt(EncodedSegment::rowCount));
        PartitionDescriptor mainPartition = getPartition(largest);
        int nodeCount = context.node().metadata().getCachedNodes().size();
        if (isWholeLoad && context.smallWrites().recordLoad(mainPartition.id(), largest.rowCount(), nodeCount)) {
            chooser.followPartition(mainPartition.id());
        } else {
            preferLocalTablet(mainPartition);
        }
        chooser.chooseTablets(mainPartition, Lists.transform(segments, this::getPartition));
    }

    /// Before incremental snapshots, those that the preference needs would each list every tablet of the table.
    private void preferLocalTablet(PartitionDescriptor partition) {
        if (!Feature.CATALOG_DELTAS.isEnabled(
                context.node().metadata().getCachedCatalog().featureLevel())) {
            return;
        }
        PartitionSnapshot known = table.partitions().get(partition.key());
        chooser.preferLocalTablet(
                partition, known == null ? new long[0] : known.tabletVersions(), context.localTablets());
        if (context.localTablets().takeSnapshotRequest()) {
            // It updates the cache from which later transactions take the table.
            Futures.addCallback(context.refreshTable(getTable().id()), context.getScheduler(), _ -> {}, _ -> {});
        }
    }

    /// Returns false if it has written to a tablet that is not in `source`.
    boolean applySource(SourceVersions source) {
        Map<TabletId, Long> versions = source.listVersions();
        parts.forEach((id, part) -> part.setKeyChange(source.change(), versions.getOrDefault(id, 0L)));
        return versions.keySet().containsAll(parts.keySet());
    }

    void restorePart(TransactionStatus.Part part) {
        parts.put(part.tablet().id(), new TabletPart(part));
    }

    TableWrite createWrite() {
        List<TabletManifest> manifests = new ArrayList<>(parts.size());
        for (TabletPart part : parts.values()) {
            manifests.add(part.getManifest());
        }
        return new TableWrite(getTable().id(), getTable().getSchema().version(), manifests);
    }

    /// Adopts the current placement of the touched tablets. A tablet that no longer exists makes the commit abort.
    void updatePlacement(TableSnapshot currentTable) {
        if (parts.isEmpty()) {
            return;
        }
        for (PartitionSnapshot partition : currentTable.partitions().values()) {
            for (TabletDescriptor tablet : partition.descriptor().listAllTablets()) {
                TabletPart part = parts.get(tablet.id());
                if (part != null) {
                    part.setTablet(tablet);
                }
            }
        }
    }

    /// A load from before an upgrade still divides its rows by bucket, and can outlast a change of the bucket count.
    private TabletDescriptor getBucketTablet(PartitionDescriptor partition, int bucketIndex) {
        TableSchema schema = table.descriptor().getSchema();
        if (!schema.hasSharedTablets() && partition.bucketCount() != schema.bucketCount()) {
            throw new CinderException(ErrorCode.TRANSACTION_ABORTED, "The bucket count changed during the load");
        }
        return partition.tablets().get(bucketIndex);
    }

    private PartitionDescriptor getPartition(EncodedSegment segment) {
        return requireNonNull(findPartition(segment.partitionKey()));
    }

    private @Nullable PartitionDescriptor findPartition(long key) {
        PartitionSnapshot partition = table.partitions().get(key);
        return partition == null || needsClaim(partition) ? newPartitions.get(key) : partition.descriptor();
    }

    /// The leader drops a partition without commits, unless an open transaction has named it in [CreatePartitions].
    private boolean needsClaim(PartitionSnapshot partition) {
        return table.descriptor().getSchema().partitioning() != null
                && partition.descriptor().viewCoverage() == null
                && Arrays.stream(partition.tabletVersions()).allMatch(version -> version == 0);
    }
}

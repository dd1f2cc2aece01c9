package io.cinder.coordinator.split;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.fileload.FileLoadJobs;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.publish.PublishFeed;
import io.cinder.coordinator.replication.PartitionAllocator;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.coordinator.transaction.TransactionCommitter;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.publish.PublishEvent;
import io.cinder.protocol.replica.ReadSplitSource;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.TabletManifest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/// Applies the commands of splits, and checks the commits that meet one. Confined to the event loop.
public record SplitCommands(
        StateStore store,
        NodeRegistry nodes,
        TabletDirectory tablets,
        PartitionAllocator allocator,
        OpenTransactions transactions,
        FileLoadJobs fileLoads,
        PublishFeed feed) {
    /// Starts a split of the partition of `tabletId`, if that still has `bucketCount` buckets.
    @TypeId(1841)
    record StartSplit(TabletId tabletId, int bucketCount) implements Command<Empty> {}

    /// @param completeIndex a majority of each target holds the versions up to this log index
    @TypeId(1842)
    record EndSplit(TabletId tabletId, long completeIndex) implements Command<Empty> {}

    public void registerHandlers(HandlerRegistry handlers, TransactionCommitter committer) {
        handlers.addInternalCommand(
                StartSplit.class,
                command -> findPartition(command.tabletId())
                        .filter(partition -> partition.getBucketCount() == command.bucketCount() && canStart(partition))
                        .ifPresent(allocator::startSplit));
        handlers.addInternalCommand(
                EndSplit.class,
                command -> findPartition(command.tabletId())
                        .filter(partition ->
                                canEnd(partition) && partition.getSplits().copyIndex() <= command.completeIndex())
                        .ifPresent(this::endSplit));
        handlers.addRead(
                ReadSplitSource.class,
                request -> new ReadSplitSource.Response(tablets.findTablet(request.tabletId())
                        .flatMap(TabletState::findSplitSource)
                        .map(source -> source.getPlacement().toDescriptor())
                        .orElse(null)));
        committer.addCondition((_, commit) -> findViolation(commit.listManifests()));
        committer.addCommitListener((_, manifests) -> announceCopies(manifests));
    }

    boolean canStart(PartitionState partition) {
        TableSchema schema = partition.getTable().getDescriptor().getSchema();
        return schema.isKeyTable()
                && schema.partitioning() == null
                && !partition.isDropped()
                && !partition.getTable().isStaged()
                && !tablets.isReadOnly(partition)
                && !partition.getSplits().isRunning()
                && allocator.canSplit(partition);
    }

    /// Returns whether every load that can still commit writes to the targets too.
    boolean canEnd(PartitionState partition) {
        TableId tableId = partition.getTable().getId();
        return partition.getSplits().isRunning()
                && !partition.isDropped()
                && !fileLoads.isLoadingTable(tableId)
                && transactions.getTransactions().stream()
                        .noneMatch(transaction -> transaction.hasTarget(tableId)
                                && transaction.beginIndex()
                                        <= partition.getSplits().startIndex());
    }

    private Optional<PartitionState> findPartition(TabletId tabletId) {
        return tablets.findTablet(tabletId).map(TabletState::getPartition);
    }

    private void endSplit(PartitionState partition) {
        tablets.getSplits().endSplit(partition);
        var event = new PublishEvent.TableAltered(partition.getTable().getDescriptor());
        nodes.getNodes().forEach(node -> feed.addEvent(node.getId(), event));
    }

    private Optional<String> findViolation(List<TabletManifest> manifests) {
        Map<TabletId, TabletManifest> earlier = new HashMap<>();
        for (TabletManifest part : manifests) {
            if (part.layoutTabletCount() == 0) {
                continue;
            }
            TabletState tablet = tablets.findTablet(part.tabletId()).orElseThrow();
            Optional<TabletManifest> source = tablet.findSplitSource().map(state -> earlier.get(state.getId()));
            boolean equalsSource = tablet.findSplitSource().isEmpty()
                    || (source.isPresent()
                            && source.get().rowCount() == part.rowCount()
                            && source.get().segmentCount() == part.segmentCount());
            if (part.layoutTabletCount() < tablet.getPartition().getBucketCount() || !equalsSource) {
                return Optional.of("tabletId=%s was split during the load".formatted(part.tabletId()));
            }
            earlier.put(part.tabletId(), part);
        }
        return Optional.empty();
    }

    /// Tells the targets without a part that they have a further version to pull.
    private void announceCopies(List<TabletManifest> manifests) {
        if (tablets.getSplits().getSplittingPartitions().isEmpty()) {
            return;
        }
        Set<TabletId> writtenIds = Set.copyOf(Lists.transform(manifests, TabletManifest::tabletId));
        List<TabletState> targets = manifests.stream()
                .flatMap(part -> tablets.findTablet(part.tabletId()).flatMap(TabletState::findSplitTarget).stream())
                .filter(target -> !writtenIds.contains(target.getId()))
                .toList();
        Multimaps.asMap(Multimaps.index(targets, TabletState::getPartition)).forEach((partition, unwritten) -> {
            tablets.getSplits().recordSplitCopy(partition);
            allocator.assignReplicas(partition.getTable(), unwritten);
        });
    }
}

package io.cinder.coordinator.replication;

import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.coordinator.publish.PublishFeed;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.publish.PublishEvent;
import io.cinder.protocol.rpc.Empty;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/// Removes the tablets of dropped partitions once no query can still read them. Confined to the event loop.
public final class TabletRemover {
    /// Keeps one command within a few milliseconds.
    private static final int TARGET_TABLETS_PER_PASS = 1000;

    @TypeId(203)
    record RemovePartition(PartitionId partitionId) implements Command<Empty> {}

    private final TabletDirectory tablets;
    private final PublishFeed feed;

    public TabletRemover(HandlerRegistry handlers, TabletDirectory tablets, PublishFeed feed) {
        this.tablets = tablets;
        this.feed = feed;
        handlers.addInternalCommand(RemovePartition.class, this::removePartition);
    }

    /// Returns commands that remove some of the partitions dropped by `maxDropLogTimeMillis`.
    public List<Command<?>> planRemovals(long maxDropLogTimeMillis) {
        var commands = new ArrayList<Command<?>>();
        int tabletCount = 0;
        for (PartitionState partition : tablets.getDroppedPartitions().values()) {
            if (tabletCount < TARGET_TABLETS_PER_PASS
                    && !partition.isRetained()
                    && partition.getDropLogTimeMillis() <= maxDropLogTimeMillis) {
                commands.add(new RemovePartition(partition.getId()));
                tabletCount += partition.listAllTablets().size();
            }
        }
        return commands;
    }

    private void removePartition(RemovePartition command) {
        PartitionState partition = tablets.getDroppedPartitions().get(command.partitionId());
        if (partition == null) {
            return;
        }
        var tabletIdsByNode = new TreeMap<NodeId, List<TabletId>>();
        for (TabletState tablet : partition.listAllTablets()) {
            for (TabletPlacement.Holder holder : tablet.getPlacement().getHolders()) {
                tabletIdsByNode
                        .computeIfAbsent(holder.nodeId(), _ -> new ArrayList<>())
                        .add(tablet.getId());
            }
        }
        tablets.deletePartition(partition);
        tabletIdsByNode.forEach(
                (nodeId, tabletIds) -> feed.addEvent(nodeId, new PublishEvent.ReplicasRemoved(tabletIds)));
    }
}

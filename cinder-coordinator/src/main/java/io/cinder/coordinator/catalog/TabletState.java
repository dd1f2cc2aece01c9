package io.cinder.coordinator.catalog;

import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.ReplicaId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.ReplicaAssignment;
import java.util.Comparator;

/// One tablet in memory. Only this package changes it, on the event loop.
public final class TabletState {
    static final Comparator<TabletState> ID_ORDER = Comparator.comparing(TabletState::getId);

    private final PartitionState partition;
    private final int index;
    private TabletPlacement placement;

    TabletState(PartitionState partition, int index, TabletPlacement placement) {
        this.partition = partition;
        this.index = index;
        this.placement = placement;
    }

    public TabletId getId() {
        return placement.tabletId();
    }

    public PartitionState getPartition() {
        return partition;
    }

    public TableDescriptor getTableDescriptor() {
        return partition.getTable().getDescriptor();
    }

    public TabletPlacement getPlacement() {
        return placement;
    }

    /// Returns how many more current replicas the tablet has than its table asks for; negative if it has fewer.
    public int getExcessReplicaCount() {
        return placement.current().size() - getTableDescriptor().definition().replicaCount();
    }

    public long getVersion() {
        return partition.getTabletVersion(index);
    }

    /// Describes the replica on `nodeId` as of now.
    public ReplicaAssignment createAssignment(NodeId nodeId) {
        return new ReplicaAssignment(
                new ReplicaId(placement.findHolder(nodeId).orElseThrow().replicaId()),
                getId(),
                getTableDescriptor().id(),
                getVersion(),
                placement.getHolderNodeIds());
    }

    /// Returns the index among the tablets of the partition.
    public int getIndex() {
        return index;
    }

    void setPlacement(TabletPlacement placement) {
        this.placement = placement;
    }
}

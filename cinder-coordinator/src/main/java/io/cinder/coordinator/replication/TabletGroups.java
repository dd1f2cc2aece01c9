package io.cinder.coordinator.replication;

import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.core.id.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Finds *groups*: the tablets with one index in consecutive partitions that are on the same nodes after `plan`.
///
/// A group moves as a whole where possible, so that a push with late rows keeps reaching only those nodes.
public record TabletGroups(MovePlan plan) {
    /// Returns the group of which `newest` is the last tablet, from there backwards, or nothing if it is not the last.
    public List<TabletState> listGroup(TabletState newest) {
        if (newest.getPartition().isDropped()
                || newest.getPartition().findEnclosingSet().isPresent()) {
            return newest.getPartition().isRetained() ? List.of(newest) : List.of();
        }
        List<NodeId> nodeIds = plan.getNodeIds(newest);
        Predicate<TabletState> isMember = tablet -> nodeIds.containsAll(plan.getNodeIds(tablet));
        if (findNextTablet(newest).filter(isMember).isPresent()) {
            return List.of();
        }
        return Stream.iterate(
                        Optional.of(newest),
                        Optional::isPresent,
                        tablet ->
                                tablet.flatMap(TabletGroups::findPreviousTablet).filter(isMember))
                .map(Optional::orElseThrow)
                .toList();
    }

    /// Like [#listGroup(TabletState)], but returns nothing unless the group stays on `nodeId`.
    public List<TabletState> listGroup(TabletState newest, NodeId nodeId) {
        return plan.getNodeIds(newest).contains(nodeId) ? listGroup(newest) : List.of();
    }

    static Optional<TabletState> findNextTablet(TabletState tablet) {
        PartitionState partition = tablet.getPartition();
        return partition
                .getTable()
                .findPartitionAfter(partition.getKey())
                .flatMap(next -> findTablet(next, tablet.getIndex()));
    }

    private static Optional<TabletState> findPreviousTablet(TabletState tablet) {
        PartitionState partition = tablet.getPartition();
        return partition
                .getTable()
                .findPartitionBefore(partition.getKey())
                .flatMap(previous -> findTablet(previous, tablet.getIndex()));
    }

    private static Optional<TabletState> findTablet(PartitionState partition, int index) {
        List<TabletState> tablets = partition.getTablets();
        return index < tablets.size() ? Optional.of(tablets.get(index)) : Optional.empty();
    }
}

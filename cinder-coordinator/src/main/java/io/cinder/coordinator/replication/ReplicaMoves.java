package io.cinder.coordinator.replication;

import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.coordinator.publish.PublishFeed;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.publish.PublishEvent;
import io.cinder.protocol.publish.ReportReplicas;
import io.cinder.protocol.rpc.Empty;
import java.util.List;

/// The commands that move a replica: add it, swap it in, and remove the old one. Confined to the event loop.
///
/// Each command names the step that it follows, and has no effect if the tablet has left that step.
public final class ReplicaMoves {
    /// Adds a replica on `targetNodeId` that will replace the current one on `sourceNodeId`.
    @TypeId(204)
    public record StartMove(TabletId tabletId, NodeId sourceNodeId, NodeId targetNodeId) implements Command<Empty> {}

    /// Ends the move that added `incoming`: by the swap if `caughtUp`, and otherwise by giving it up.
    @TypeId(205)
    public record FinishMove(TabletId tabletId, TabletPlacement.Incoming incoming, boolean caughtUp)
            implements Command<Empty> {}

    /// @param witnesses the current replicas, which reported that they hold all versions of `outgoing`
    @TypeId(206)
    public record RemoveOutgoing(TabletId tabletId, TabletPlacement.Outgoing outgoing, List<NodeIncarnation> witnesses)
            implements Command<Empty> {}

    /// Starts a further replica on `nodeId` if the tablet has too few, or retires the one there if it has too many.
    @TypeId(765)
    record AdjustReplicaCount(TabletId tabletId, NodeId nodeId) implements Command<Empty> {}

    private final StateStore store;
    private final NodeRegistry nodes;
    private final TabletDirectory tablets;
    private final PublishFeed feed;

    public ReplicaMoves(StateStore store, NodeRegistry nodes, TabletDirectory tablets, PublishFeed feed) {
        this.store = store;
        this.nodes = nodes;
        this.tablets = tablets;
        this.feed = feed;
    }

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addInternalCommand(
                StartMove.class,
                command -> tablets.findTablet(command.tabletId()).ifPresent(tablet -> startMove(tablet, command)));
        handlers.addInternalCommand(
                FinishMove.class,
                command -> tablets.findTablet(command.tabletId()).ifPresent(tablet -> finishMove(tablet, command)));
        handlers.addInternalCommand(
                RemoveOutgoing.class,
                command -> tablets.findTablet(command.tabletId()).ifPresent(tablet -> removeOutgoing(tablet, command)));
        handlers.addInternalCommand(
                AdjustReplicaCount.class,
                command -> tablets.findTablet(command.tabletId())
                        .ifPresent(tablet -> adjustReplicaCount(tablet, command.nodeId())));
        handlers.addCommand(ReportReplicas.class, this::addReportedReplicas);
    }

    private Empty addReportedReplicas(ReportReplicas command) {
        nodes.checkCurrent(command.incarnation());
        NodeId nodeId = command.incarnation().nodeId();
        for (TabletId tabletId : command.tabletIds()) {
            tablets.findTablet(tabletId).ifPresent(tablet -> addOutgoing(tablet, nodeId));
        }
        return Empty.INSTANCE;
    }

    private void addOutgoing(TabletState tablet, NodeId nodeId) {
        TabletPlacement placement = tablet.getPlacement();
        if (placement.findHolder(nodeId).isEmpty()) {
            changePlacement(tablet, placement.addOutgoing(tablets.allocateHolder(nodeId), createTransition(tablet)));
        }
    }

    private void startMove(TabletState tablet, StartMove command) {
        TabletPlacement placement = tablet.getPlacement();
        List<NodeId> currentNodeIds = placement.getCurrentNodeIds();
        if (placement.incoming() == null
                && currentNodeIds.contains(command.sourceNodeId())
                && !currentNodeIds.contains(command.targetNodeId())) {
            addIncoming(tablet, command.targetNodeId(), command.sourceNodeId());
        }
    }

    private void adjustReplicaCount(TabletState tablet, NodeId nodeId) {
        TabletPlacement placement = tablet.getPlacement();
        if (placement.incoming() != null) {
            return;
        }
        boolean isCurrent = placement.getCurrentNodeIds().contains(nodeId);
        if (tablet.getExcessReplicaCount() < 0 && !isCurrent) {
            addIncoming(tablet, nodeId, nodeId);
        } else if (tablet.getExcessReplicaCount() > 0 && isCurrent) {
            changePlacement(
                    tablet,
                    placement.retireReplica(placement.findHolder(nodeId).orElseThrow(), createTransition(tablet)));
        }
    }

    private void addIncoming(TabletState tablet, NodeId nodeId, NodeId replacedNodeId) {
        TabletPlacement placement = tablet.getPlacement();
        TabletPlacement.Holder holder = placement.findHolder(nodeId).orElseGet(() -> tablets.allocateHolder(nodeId));
        changePlacement(
                tablet,
                placement.startMove(new TabletPlacement.Incoming(holder, replacedNodeId, createTransition(tablet))));
    }

    private void finishMove(TabletState tablet, FinishMove command) {
        TabletPlacement placement = tablet.getPlacement();
        if (command.incoming().equals(placement.incoming())) {
            TabletPlacement.Transition now = createTransition(tablet);
            changePlacement(tablet, command.caughtUp() ? placement.completeMove(now) : placement.cancelMove(now));
        }
    }

    private void removeOutgoing(TabletState tablet, RemoveOutgoing command) {
        TabletPlacement placement = tablet.getPlacement();
        // A witness that has restarted since its report may have an empty disk.
        if (placement.outgoing().contains(command.outgoing())
                && command.witnesses().equals(nodes.getIncarnations(placement.getCurrentNodeIds()))) {
            NodeId nodeId = command.outgoing().holder().nodeId();
            changePlacement(tablet, placement.removeOutgoing(nodeId));
            feed.addEvent(nodeId, new PublishEvent.ReplicasRemoved(List.of(tablet.getId())));
        }
    }

    private TabletPlacement.Transition createTransition(TabletState tablet) {
        return new TabletPlacement.Transition(store.getLogIndex(), store.getLogTimeMillis(), tablet.getVersion());
    }

    private void changePlacement(TabletState tablet, TabletPlacement placement) {
        tablets.updatePlacement(tablet, placement);
        for (TabletPlacement.Holder holder : placement.getHolders()) {
            feed.addEvent(
                    holder.nodeId(),
                    new PublishEvent.ReplicasAssigned(
                            tablet.getTableDescriptor(), List.of(tablet.createAssignment(holder.nodeId()))));
        }
    }
}

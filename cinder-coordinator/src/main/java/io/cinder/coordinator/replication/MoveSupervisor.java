package io.cinder.coordinator.replication;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/// Takes each running replica move to its next step, and starts the planned ones for which that leaves room.
public final class MoveSupervisor implements LeaderTask {
    /// Keeps one pass's commands within a few milliseconds.
    static final int TARGET_COMMANDS_PER_PASS = 512;

    private final NodeRegistry nodes;
    private final TabletDirectory tablets;
    private final HeartbeatTracker heartbeats;
    private final PreparedPartRepairer preparedParts;
    private final MovePlan plan;
    private final Duration removalDelay;

    /// @param removalDelay how long a replaced replica stays for the queries that were routed to it
    public MoveSupervisor(
            NodeRegistry nodes,
            TabletDirectory tablets,
            HeartbeatTracker heartbeats,
            PreparedPartRepairer preparedParts,
            MovePlan plan,
            Duration removalDelay) {
        this.plan = plan;
        this.nodes = nodes;
        this.tablets = tablets;
        this.heartbeats = heartbeats;
        this.preparedParts = preparedParts;
        this.removalDelay = removalDelay;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        var commands = new ArrayList<Command<?>>();
        Multiset<NodeId> finishingCounts = HashMultiset.create();
        for (TabletState tablet : tablets.getMovingTablets()) {
            TabletPlacement placement = tablet.getPlacement();
            planFinish(placement).ifPresent(finish -> {
                commands.add(finish);
                finishingCounts.add(finish.incoming().holder().nodeId());
            });
            for (TabletPlacement.Outgoing outgoing : placement.outgoing()) {
                if (isRemovable(placement, outgoing, logTimeMillis)) {
                    commands.add(new ReplicaMoves.RemoveOutgoing(
                            tablet.getId(), outgoing, nodes.getIncarnations(placement.getCurrentNodeIds())));
                }
            }
            if (commands.size() >= TARGET_COMMANDS_PER_PASS) {
                break;
            }
        }
        commands.addAll(plan.planStarts(finishingCounts));
        return commands;
    }

    private Optional<ReplicaMoves.FinishMove> planFinish(TabletPlacement placement) {
        TabletPlacement.Incoming incoming = placement.incoming();
        if (incoming == null) {
            return Optional.empty();
        }
        boolean targetAlive = nodes.getNode(incoming.holder().nodeId()).isAlive();
        boolean caughtUp = holdsVersions(placement, incoming.holder(), incoming.since());
        return caughtUp || !targetAlive
                ? Optional.of(new ReplicaMoves.FinishMove(placement.tabletId(), incoming, caughtUp))
                : Optional.empty();
    }

    /// The outgoing replica may be one of the two that acknowledged a version, so a majority is not enough.
    private boolean isRemovable(TabletPlacement placement, TabletPlacement.Outgoing outgoing, long logTimeMillis) {
        return logTimeMillis - outgoing.since().logTimeMillis() >= removalDelay.toMillis()
                && placement.current().stream().allMatch(holder -> holdsVersions(placement, holder, outgoing.since()));
    }

    private boolean holdsVersions(
            TabletPlacement placement, TabletPlacement.Holder holder, TabletPlacement.Transition through) {
        long logIndex = Math.max(through.logIndex(), holder.assignmentIndex());
        return nodes.getNode(holder.nodeId()).isAlive()
                && heartbeats.holdsVersions(holder.nodeId(), placement.tabletId(), through.version(), logIndex)
                && preparedParts.holdsParts(holder.nodeId(), placement.tabletId(), through.logIndex());
    }
}

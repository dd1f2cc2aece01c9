package io.cinder.coordinator.balance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.coordinator.publish.ReplicaCompleteness;
import io.cinder.coordinator.replication.MovePlan;
import io.cinder.coordinator.replication.ReplicaMoves;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Takes each running replica move to its next step, and starts the planned ones for which that leaves room.
public final class MoveSupervisor implements LeaderTask {
    private final NodeRegistry nodes;
    private final TabletDirectory tablets;
    private final OpenTransactions transactions;
    private final Supplier<ReplicaCompleteness> completenessFactory;
    private final MovePlan plan;
    private final Duration removalDelay;

    /// Where the search for removable replicas continues. A lost rack leaves over 100,000 outgoing ones.
    private @Nullable TabletState removalCursor;

    /// @param removalDelay how long a replaced replica stays for the queries that were routed to it
    public MoveSupervisor(
            NodeRegistry nodes,
            TabletDirectory tablets,
            OpenTransactions transactions,
            Supplier<ReplicaCompleteness> completenessFactory,
            MovePlan plan,
            Duration removalDelay) {
        this.plan = plan;
        this.nodes = nodes;
        this.tablets = tablets;
        this.transactions = transactions;
        this.completenessFactory = completenessFactory;
        this.removalDelay = removalDelay;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        ReplicaCompleteness completeness = completenessFactory.get();
        var commands = new ArrayList<Command<?>>();
        Multiset<NodeId> incomingCounts = completeness.countAdvancingMoves(tablets.getIncomingTablets());
        tablets.getIncomingTablets().stream()
                .flatMap(tablet -> planFinish(tablet.getPlacement(), completeness).stream())
                .limit(MovePlan.TARGET_COMMANDS_PER_PASS)
                .forEach(finish -> {
                    commands.add(finish);
                    incomingCounts.remove(finish.incoming().holder().nodeId());
                });
        commands.addAll(planRemovals(completeness, logTimeMillis));
        commands.addAll(plan.planStarts(incomingCounts));
        return commands;
    }

    private List<Command<?>> planRemovals(ReplicaCompleteness completeness, long logTimeMillis) {
        var commands = new ArrayList<Command<?>>();
        Set<TabletState> remaining = removalCursor == null
                ? tablets.getMovingTablets()
                : tablets.getMovingTablets().tailSet(removalCursor);
        removalCursor = null;
        int visitedCount = 0;
        for (TabletState tablet : remaining) {
            if (commands.size() >= MovePlan.TARGET_COMMANDS_PER_PASS
                    || visitedCount++ == TabletDirectory.MAX_TABLETS_PER_TASK) {
                removalCursor = tablet;
                break;
            }
            TabletPlacement placement = tablet.getPlacement();
            for (TabletPlacement.Outgoing outgoing : placement.outgoing()) {
                if (isRemovable(placement, outgoing, completeness, logTimeMillis)
                        && !mayHoldUnpreparedPart(tablet, outgoing)) {
                    commands.add(new ReplicaMoves.RemoveOutgoing(
                            tablet.getId(), outgoing, nodes.getIncarnations(placement.getCurrentNodeIds())));
                }
            }
        }
        return commands;
    }

    private Optional<ReplicaMoves.FinishMove> planFinish(TabletPlacement placement, ReplicaCompleteness completeness) {
        TabletPlacement.Incoming incoming = placement.incoming();
        if (incoming == null) {
            return Optional.empty();
        }
        NodeRecord target = nodes.getNode(incoming.holder().nodeId());
        boolean caughtUp = target.isAlive()
                && completeness.isCompleteThrough(incoming.holder(), placement.tabletId(), incoming.since());
        return caughtUp || !target.isAlive() || target.space().isExhausted()
                ? Optional.of(new ReplicaMoves.FinishMove(placement.tabletId(), incoming, caughtUp))
                : Optional.empty();
    }

    /// Only the prepare of a two-phase transaction copies its segments to the current replicas.
    private boolean mayHoldUnpreparedPart(TabletState tablet, TabletPlacement.Outgoing outgoing) {
        return nodes.getNode(outgoing.holder().nodeId()).isAlive()
                && transactions
                        .streamTwoPhase(tablet.getTableDescriptor().id())
                        .filter(open -> !open.isPrepared()
                                && open.getBeginLogTimeMillis()
                                        <= outgoing.since().logTimeMillis())
                        .anyMatch(open ->
                                requireNonNull(open.twoPhase()).state().writer() != null
                                        || open.getRecordedManifests().stream()
                                                .anyMatch(manifest ->
                                                        manifest.tabletId().equals(tablet.getId())));
    }

    /// The outgoing replica may be one of the two that acknowledged a version, so a majority is not enough.
    private boolean isRemovable(
            TabletPlacement placement,
            TabletPlacement.Outgoing outgoing,
            ReplicaCompleteness completeness,
            long logTimeMillis) {
        return logTimeMillis - outgoing.since().logTimeMillis() >= removalDelay.toMillis()
                && placement.current().stream()
                        .allMatch(holder ->
                                completeness.isCompleteThrough(holder, placement.tabletId(), outgoing.since()));
    }
}

package io.cinder.coordinator.replication;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.coordinator.usage.Usage;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.Command;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Collectors;

/// The moves that this leader has decided but not started, and the placement after them. Each pass starts those that
/// fit their target's quota, by reason and then in the order in which they were added.
public final class MovePlan {
    /// Keeps one pass's commands within a few milliseconds.
    public static final int TARGET_COMMANDS_PER_PASS = 512;

    /// Copying less takes a small part of the heartbeat that reports it.
    private static final long SMALL_TABLET_BYTES = 1 << 20;

    /// Decommissioning may use half of a node's quota and balancing a quarter, so that a rebuild never waits for them.
    public enum Reason {
        REBUILD(1),
        DECOMMISSION(2),
        BALANCE(4);

        private final int quotaDivisor;

        Reason(int quotaDivisor) {
            this.quotaDivisor = quotaDivisor;
        }
    }

    /// @param holders the current replicas on which the decision was based
    private record Move(
            TabletState tablet,
            List<TabletPlacement.Holder> holders,
            NodeId sourceId,
            NodeId targetId,
            Reason reason) {}

    private record QueueKey(Reason reason, NodeId targetId) {}

    private final NodeRegistry nodes;

    private final UsageTracker usage;
    private final int maxIncomingPerNode;
    private final Map<TabletId, Move> moves = new LinkedHashMap<>();
    private final Map<QueueKey, Queue<Move>> queues =
            new TreeMap<>(Comparator.comparing(QueueKey::reason).thenComparing(QueueKey::targetId));

    public MovePlan(NodeRegistry nodes, UsageTracker usage, int maxIncomingPerNode) {
        this.nodes = nodes;

        this.usage = usage;
        this.maxIncomingPerNode = maxIncomingPerNode;
    }

    /// A move stays in the plan until its command has been applied, so that it is always in the plan or the state.
    ///
    /// @param incomingCounts the used quota of each node, to which this adds the started moves
    public List<Command<?>> planStarts(Multiset<NodeId> incomingCounts) {
        var commands = new ArrayList<Command<?>>();
        int removedCount = 0;
        for (Queue<Move> queue : queues.values()) {
            for (Iterator<Move> iterator = queue.iterator();
                    iterator.hasNext()
                            && removedCount < TabletDirectory.MAX_TABLETS_PER_TASK
                            && commands.size() < TARGET_COMMANDS_PER_PASS; ) {
                Move move = iterator.next();
                if (!isPending(move)) {
                    iterator.remove();
                    removedCount++;
                    moves.remove(move.tablet().getId(), move);
                } else if (incomingCounts.count(move.targetId()) < getQuota(move)) {
                    incomingCounts.add(move.targetId());
                    commands.add(new ReplicaMoves.StartMove(move.tablet().getId(), move.sourceId(), move.targetId()));
                } else {
                    break;
                }
            }
        }
        queues.values().removeIf(Queue::isEmpty);
        return commands;
    }

    /// Balancing may use the whole quota for small tablets, because a rebuild waits for them only until the next
    /// heartbeat.
    private int getQuota(Move move) {
        boolean isBrief = move.reason() == Reason.BALANCE && usage.isSmallerThan(move.tablet(), SMALL_TABLET_BYTES);
        return getQuota(move.reason()) * (isBrief ? Reason.BALANCE.quotaDivisor : 1);
    }

    int getQuota(Reason reason) {
        return Math.max(1, maxIncomingPerNode / reason.quotaDivisor);
    }

    public boolean isEmpty() {
        return moves.isEmpty();
    }

    public boolean canMove(TabletState tablet) {
        return canStartMove(tablet) && findPendingMove(tablet).isEmpty();
    }

    public void addMove(TabletState tablet, NodeId sourceId, NodeId targetId, Reason reason) {
        checkState(canMove(tablet), "tabletId=%s is dropped or already moving", tablet.getId());
        var move = new Move(tablet, tablet.getPlacement().current(), sourceId, targetId, reason);
        moves.put(tablet.getId(), move);
        queues.computeIfAbsent(new QueueKey(reason, targetId), _ -> new ArrayDeque<>())
                .add(move);
    }

    void discardMoves() {
        moves.clear();
        queues.clear();
    }

    /// Returns the nodes of `tablet` after its running or planned move.
    public List<NodeId> getNodeIds(TabletState tablet) {
        TabletPlacement placement = tablet.getPlacement();
        return findPendingMove(tablet)
                .map(move -> placement.replaceNodeId(move.sourceId(), move.targetId()))
                .orElseGet(placement::getNextNodeIds);
    }

    /// Returns the racks of [#getNodeIds] without `sourceId`.
    public Multiset<String> countOtherRacks(TabletState tablet, NodeId sourceId) {
        return getNodeIds(tablet).stream()
                .filter(nodeId -> !nodeId.equals(sourceId))
                .map(nodeId -> nodes.getNode(nodeId).descriptor().rack())
                .collect(Collectors.toCollection(HashMultiset::create));
    }

    /// Returns a new map with the usage of each node after all running moves. Requires an empty plan.
    public Map<NodeId, Usage> computeNodeUsage() {
        checkState(isEmpty(), "The usage would omit plannedMoveCount=%s", moves.size());
        Map<NodeId, Usage> result = new HashMap<>();
        nodes.getNodes().forEach(node -> result.put(node.getId(), usage.getNextNodeUsage(node.getId())));
        return result;
    }

    private Optional<Move> findPendingMove(TabletState tablet) {
        return Optional.ofNullable(moves.get(tablet.getId())).filter(this::isPending);
    }

    private boolean isPending(Move move) {
        NodeRecord source = nodes.getNode(move.sourceId());
        return canStartMove(move.tablet())
                && move.tablet().getPlacement().current().equals(move.holders())
                && nodes.getNode(move.targetId()).isUsable()
                && (move.reason() == Reason.BALANCE || !source.isAlive() || !source.isActive());
    }

    private static boolean canStartMove(TabletState tablet) {
        return tablet.getPartition().isRetained() && tablet.getPlacement().incoming() == null;
    }
}

package io.cinder.coordinator.replication;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Plans moves away from the nodes that are decommissioning or have been dead for the grace period, fewest live
/// copies first.
public final class NodeEvacuator implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(NodeEvacuator.class);

    /// Choosing a target costs up to 0.3 ms with 1,000 nodes, but most tablets follow the first one of their group.
    private static final int MAX_PLANNED_TABLETS_PER_PASS = 256;

    /// Listing the candidates of a group costs about as much as this many tablets.
    private static final int GROUP_COST = 8;

    private record Group(List<TabletState> tablets, NodeId sourceId) {}

    private final NodeRegistry nodes;
    private final TabletDirectory tablets;
    private final HeartbeatTracker heartbeats;
    private final UsageTracker usage;
    private final MovePlan plan;
    private final Duration gracePeriod;

    /// A round first collects the groups of all sources by their counts of live copies, and then plans them.
    private Iterator<TabletDirectory.NodeTablets> unscannedTablets = Collections.emptyIterator();

    private final Map<Long, List<Group>> scannedGroups = new TreeMap<>();
    private final Deque<Group> unplannedGroups = new ArrayDeque<>();
    private final Deque<TabletState> scanQueue = new ArrayDeque<>();
    private @Nullable NodeId scannedNodeId;

    /// Whether the round has new inputs. Other rounds only repeat what could not be planned, and so need no hurry.
    private boolean isUrgent;

    /// When each node was first marked dead after its last heartbeat. A registration alone does not end an outage.
    private final Map<NodeId, Long> outageStartMillis = new HashMap<>();

    private Inputs inputs = new Inputs(List.of(), 0, false);
    private @Nullable TargetChooser targets;

    /// What the plan depends on. A new leader starts a rebuild without sizes, and plans the rest again with them.
    private record Inputs(List<NodeId> sourceIds, long nodesVersion, boolean hasAllSizes) {}

    public NodeEvacuator(
            NodeRegistry nodes,
            TabletDirectory tablets,
            HeartbeatTracker heartbeats,
            UsageTracker usage,
            MovePlan plan,
            Duration gracePeriod) {
        this.nodes = nodes;
        this.tablets = tablets;
        this.heartbeats = heartbeats;
        this.usage = usage;
        this.plan = plan;
        this.gracePeriod = gracePeriod;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        updateOutages();
        Inputs previous = inputs;
        inputs = new Inputs(listSourceIds(logTimeMillis), nodes.getVersion(), heartbeats.hasAllSizes());
        if (inputs.sourceIds().isEmpty()) {
            endRound();
        } else if (!inputs.equals(previous) || (!isInRound() && plan.isEmpty())) {
            startRound();
            isUrgent = !inputs.equals(previous);
        }
        if (isScanning()) {
            scanTablets();
        }
        if (!isScanning()) {
            planGroups();
        }
        if (!inputs.sourceIds().equals(previous.sourceIds())) {
            LOG.info("Nodes whose replicas must move: nodeIds={}", inputs.sourceIds());
        }
        return List.of();
    }

    @Override
    public boolean hasBacklog() {
        return isUrgent && isInRound();
    }

    private boolean isScanning() {
        return !scanQueue.isEmpty() || unscannedTablets.hasNext();
    }

    private boolean isInRound() {
        return isScanning() || !unplannedGroups.isEmpty();
    }

    private void updateOutages() {
        for (NodeRecord node : nodes.getNodes()) {
            if (!node.isAlive()) {
                outageStartMillis.putIfAbsent(node.getId(), node.changeLogTimeMillis());
            } else if (heartbeats.findReport(node.getId()).isPresent()) {
                outageStartMillis.remove(node.getId());
            }
        }
    }

    private List<NodeId> listSourceIds(long logTimeMillis) {
        return nodes.getNodes().stream()
                .filter(node -> !node.isActive()
                        || (!node.isAlive()
                                && logTimeMillis - requireNonNull(outageStartMillis.get(node.getId()))
                                        >= gracePeriod.toMillis()))
                .map(NodeRecord::getId)
                .filter(tablets::hasCurrentReplicas)
                .toList();
    }

    private void endRound() {
        unscannedTablets = Collections.emptyIterator();
        scanQueue.clear();
        scannedGroups.clear();
        unplannedGroups.clear();
    }

    private void startRound() {
        endRound();
        plan.discardMoves();
        unscannedTablets = tablets.iterateNodeTablets(inputs.sourceIds());
        targets = new TargetChooser(nodes, usage, plan);
    }

    private void scanTablets() {
        for (int count = 0; count < TabletDirectory.MAX_TABLETS_PER_TASK && isScanning(); count++) {
            if (scanQueue.isEmpty()) {
                TabletDirectory.NodeTablets next = unscannedTablets.next();
                scannedNodeId = next.nodeId();
                scanQueue.addAll(next.tablets());
            }
            count += scanTablet(scanQueue.remove(), requireNonNull(scannedNodeId));
        }
        if (!isScanning()) {
            scannedGroups.values().forEach(unplannedGroups::addAll);
            scannedGroups.clear();
        }
    }

    /// Returns the size of the group that ends with `tablet`, or 0.
    private int scanTablet(TabletState tablet, NodeId sourceId) {
        if (tablet.getPartition().isRetained()
                && tablet.getPlacement().getCurrentNodeIds().contains(sourceId)) {
            requireNonNull(targets).addLeavingReplica(tablet);
        }
        List<TabletState> group = new TabletGroups(plan).listGroup(tablet, sourceId);
        if (!group.isEmpty()) {
            scannedGroups
                    .computeIfAbsent(countLiveCopies(tablet), _ -> new ArrayList<>())
                    .add(new Group(group, sourceId));
        }
        return group.size();
    }

    private void planGroups() {
        var waitingGroups = new ArrayList<Group>();
        for (int count = 0; count < MAX_PLANNED_TABLETS_PER_PASS && !unplannedGroups.isEmpty(); ) {
            Group group = unplannedGroups.remove();
            List<TabletState> members = group.tablets();
            int endIndex = Math.min(members.size(), MAX_PLANNED_TABLETS_PER_PASS);
            if (endIndex < members.size()) {
                unplannedGroups.addFirst(new Group(members.subList(endIndex, members.size()), group.sourceId()));
            }
            List<TabletState> waiting =
                    requireNonNull(targets).planGroup(members.subList(0, endIndex), nodes.getNode(group.sourceId()));
            if (!waiting.isEmpty()) {
                waitingGroups.add(new Group(waiting, group.sourceId()));
            }
            count += GROUP_COST + endIndex;
        }
        unplannedGroups.addAll(waitingGroups);
        isUrgent &= waitingGroups.isEmpty();
    }

    private long countLiveCopies(TabletState tablet) {
        return nodes.countLiveNodes(tablet.getPlacement().getHolderNodeIds());
    }
}

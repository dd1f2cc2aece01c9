package io.cinder.coordinator.replication;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.placement.UsageTracker;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Plans moves away from the nodes that are decommissioning or have been dead for the grace period, fewest live
/// copies first.
public final class NodeEvacuator implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(NodeEvacuator.class);

    /// Choosing a target costs up to 0.3 ms with 1,000 nodes, and blocks commits meanwhile.
    private static final int MAX_GROUPS_PER_PASS = 32;

    private record Group(List<TabletState> tablets, NodeId sourceId, long liveCopyCount) {}

    private final NodeRegistry nodes;
    private final TabletDirectory tablets;
    private final HeartbeatTracker heartbeats;
    private final UsageTracker usage;
    private final MovePlan plan;
    private final Duration gracePeriod;
    private final Queue<Group> unplannedGroups = new ArrayDeque<>();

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
            unplannedGroups.clear();
        } else if (!inputs.equals(previous) || (unplannedGroups.isEmpty() && plan.isEmpty())) {
            startRound();
        }
        for (int count = Math.min(MAX_GROUPS_PER_PASS, unplannedGroups.size()); count > 0; count--) {
            Group group = unplannedGroups.remove();
            List<TabletState> waiting =
                    requireNonNull(targets).planGroup(group.tablets(), nodes.getNode(group.sourceId()));
            if (!waiting.isEmpty()) {
                unplannedGroups.add(new Group(waiting, group.sourceId(), group.liveCopyCount()));
            }
        }
        if (!inputs.sourceIds().equals(previous.sourceIds())) {
            LOG.info("Nodes whose replicas must move: nodeIds={}", inputs.sourceIds());
        }
        return List.of();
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
                .filter(nodeId -> tablets.streamCurrentTablets(nodeId).findAny().isPresent())
                .toList();
    }

    private void startRound() {
        plan.discardMoves();
        unplannedGroups.clear();
        var groups = new TabletGroups(plan);
        inputs.sourceIds().stream()
                .flatMap(nodeId -> groups.streamGroups(tablets.getNodeTablets(nodeId), nodeId)
                        .map(group -> new Group(group, nodeId, countLiveCopies(group.getFirst()))))
                .sorted(Comparator.comparingLong(Group::liveCopyCount))
                .forEach(unplannedGroups::add);
        targets = new TargetChooser(
                nodes,
                usage,
                plan,
                inputs.sourceIds().stream()
                        .flatMap(tablets::streamCurrentTablets)
                        .toList());
    }

    private long countLiveCopies(TabletState tablet) {
        return nodes.countLiveNodes(tablet.getPlacement().getHolderNodeIds());
    }
}

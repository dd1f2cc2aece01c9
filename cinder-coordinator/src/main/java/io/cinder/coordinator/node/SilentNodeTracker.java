package io.cinder.coordinator.node;

import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import java.util.List;

/// Lists the live nodes whose heartbeats have stopped, once per pass, because each heartbeat's response carries that
/// list. Confined to the event loop.
public final class SilentNodeTracker implements LeaderTask {
    private final NodeRegistry nodes;
    private final HeartbeatTracker heartbeats;
    private List<NodeId> nodeIds = List.of();

    public SilentNodeTracker(NodeRegistry nodes, HeartbeatTracker heartbeats) {
        this.nodes = nodes;
        this.heartbeats = heartbeats;
    }

    public List<NodeId> getNodeIds() {
        return nodeIds;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        nodeIds = nodes.getNodes().stream()
                .filter(NodeRecord::isAlive)
                .map(NodeRecord::getId)
                .filter(id -> heartbeats.findReport(id).isPresent()
                        && heartbeats.findRecentReport(id, logTimeMillis).isEmpty())
                .toList();
        return List.of();
    }
}

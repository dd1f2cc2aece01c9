package io.cinder.coordinator.node;

import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.SlowNodes;
import java.util.List;

/// Compares the delays of the live nodes, once per pass, because each heartbeat's response carries the result.
/// Confined to the event loop.
public final class SlowNodeTracker implements LeaderTask {
    private final NodeRegistry nodes;
    private final HeartbeatTracker heartbeats;
    private SlowNodes slowNodes = SlowNodes.NONE;

    public SlowNodeTracker(NodeRegistry nodes, HeartbeatTracker heartbeats) {
        this.nodes = nodes;
        this.heartbeats = heartbeats;
    }

    public SlowNodes getSlowNodes() {
        return slowNodes;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        slowNodes = SlowNodes.compareDelays(nodes.getNodes().stream()
                .filter(NodeRecord::isAlive)
                .flatMap(node -> heartbeats.findReport(node.getId()).stream())
                .map(NodeReport::getHeartbeat)
                .toList());
        return List.of();
    }
}

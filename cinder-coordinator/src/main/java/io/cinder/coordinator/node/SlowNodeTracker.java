package io.cinder.coordinator.node;

import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.SlowNodes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Compares the task delays of the live nodes, once per pass, because each heartbeat's response carries the result.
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
        Map<NodeId, Integer> delayMicrosByNode = new HashMap<>();
        for (NodeRecord node : nodes.getNodes()) {
            if (node.isAlive()) {
                heartbeats
                        .findReport(node.getId())
                        .ifPresent(report -> delayMicrosByNode.put(
                                node.getId(), report.getHeartbeat().taskDelayMicros()));
            }
        }
        slowNodes = SlowNodes.compareDelays(delayMicrosByNode);
        return List.of();
    }
}

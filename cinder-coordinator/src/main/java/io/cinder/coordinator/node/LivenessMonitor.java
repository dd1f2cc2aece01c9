package io.cinder.coordinator.node;

import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.membership.NodeState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Logs that a node fell silent, returned, or has significantly more or less disk space.
public final class LivenessMonitor implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(LivenessMonitor.class);

    private final NodeRegistry nodes;
    private final HeartbeatTracker heartbeats;
    private final long timeoutMillis;

    /// Silence counts only from here: this coordinator received nothing before it led, or while it was paused.
    private long observationStartMillis;

    private long previousPassMillis;

    public LivenessMonitor(NodeRegistry nodes, HeartbeatTracker heartbeats, Duration nodeTimeout, long logTimeMillis) {
        this.nodes = nodes;
        this.heartbeats = heartbeats;
        this.timeoutMillis = nodeTimeout.toMillis();
        this.observationStartMillis = logTimeMillis;
        this.previousPassMillis = logTimeMillis;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (logTimeMillis - previousPassMillis > timeoutMillis / 2) {
            observationStartMillis = logTimeMillis;
        }
        previousPassMillis = logTimeMillis;
        var commands = new ArrayList<Command<?>>();
        for (NodeRecord node : nodes.getNodes()) {
            Optional<NodeReport> report = heartbeats
                    .findReport(node.getId())
                    .filter(candidate -> logTimeMillis - candidate.getReceiveLogTimeMillis() < timeoutMillis);
            if (report.isPresent()) {
                planUpdate(node, report.get().getHeartbeat()).ifPresent(commands::add);
            } else if (node.isAlive()
                    && logTimeMillis - Math.max(observationStartMillis, node.changeLogTimeMillis()) >= timeoutMillis) {
                LOG.warn(
                        "Marking node={} dead: no heartbeat for timeoutMillis={}",
                        node.descriptor().name(),
                        timeoutMillis);
                commands.add(
                        new NodeRegistry.UpdateNode(node.descriptor().incarnation(), NodeState.DEAD, node.space()));
            }
        }
        return commands;
    }

    private static Optional<NodeRegistry.UpdateNode> planUpdate(NodeRecord node, Heartbeat heartbeat) {
        var space = new NodeSpace(heartbeat.usableBytes(), heartbeat.capacityBytes());
        if (!node.isAlive()) {
            LOG.info(
                    "Marking node={} alive: its heartbeats have resumed",
                    node.descriptor().name());
        } else if (!space.differsSignificantlyFrom(node.space())) {
            return Optional.empty();
        }
        return Optional.of(new NodeRegistry.UpdateNode(heartbeat.incarnation(), NodeState.ALIVE, space));
    }
}

package io.cinder.coordinator.correction;

import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.FeatureLevel;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;

/// Logs the [NodeClocks] of this leadership once they contradict the leader's clock. A later outage could otherwise
/// make its wrong stamps plausible. Confined to the event loop.
///
/// A delayed heartbeat makes a clock seem behind. So each node has a range of offsets, which its next heartbeat widens,
/// and a logged range is kept current.
public final class NodeClockRecorder implements LeaderTask {
    private final InstantSource leaderClock;
    private final StateStore store;
    private final NodeRegistry nodes;
    private final HeartbeatTracker heartbeats;
    private final VersionHistory history;
    private final long leaderStartIndex;
    private final Map<NodeId, LongSummaryStatistics> offsetsByNode = new HashMap<>();

    /// Must be called before the leadership's first entry.
    public NodeClockRecorder(
            InstantSource leaderClock,
            StateStore store,
            NodeRegistry nodes,
            HeartbeatTracker heartbeats,
            VersionHistory history) {
        this.leaderClock = leaderClock;
        this.store = store;
        this.nodes = nodes;
        this.heartbeats = heartbeats;
        this.history = history;
        this.leaderStartIndex = store.getLogIndex();
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        nodes.getNodes().forEach(this::recordOffset);
        if (offsetsByNode.isEmpty() || store.getFeatureLevel() < FeatureLevel.LEVEL_3) {
            return List.of();
        }

        int nodeCount = offsetsByNode.size();
        var current = new NodeClocks(
                leaderStartIndex,
                sortOffsets(LongSummaryStatistics::getMin)[(nodeCount - 1) / 2],
                sortOffsets(LongSummaryStatistics::getMax)[nodeCount / 2]);
        boolean needsEntry = history.findNodeClocks(leaderStartIndex)
                .map(logged -> !logged.equals(current))
                .orElseGet(() -> current.contradictsOffset(leaderClock.millis() - logTimeMillis));
        return needsEntry ? List.of(current) : List.of();
    }

    private void recordOffset(NodeRecord node) {
        heartbeats
                .findReport(node.getId())
                .filter(report -> report.getHeartbeat().epochMillis() != 0)
                .ifPresent(report -> offsetsByNode
                        .computeIfAbsent(node.getId(), _ -> new LongSummaryStatistics())
                        .accept(report.getHeartbeat().epochMillis() - report.getReceiveLogTimeMillis()));
    }

    private long[] sortOffsets(ToLongFunction<LongSummaryStatistics> bound) {
        return offsetsByNode.values().stream().mapToLong(bound).sorted().toArray();
    }
}

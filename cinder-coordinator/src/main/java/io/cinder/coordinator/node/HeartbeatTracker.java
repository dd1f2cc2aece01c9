package io.cinder.coordinator.node;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.membership.NodeIncarnation;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/// The heartbeats that this coordinator has received in its current term as leader. Confined to the event loop.
public final class HeartbeatTracker {
    private final NodeRegistry nodes;
    private final Map<NodeId, NodeReport> reports = new HashMap<>();

    public HeartbeatTracker(NodeRegistry nodes) {
        this.nodes = nodes;
    }

    /// Records `heartbeat`, and returns whether the node must send its whole set of gaps.
    public boolean recordHeartbeat(Heartbeat heartbeat, long logTimeMillis) {
        NodeIncarnation incarnation = heartbeat.incarnation();
        // Heartbeats skip the leadership check, so a deposed leader must not tell a newer incarnation that it is stale.
        if (!nodes.isRegistered(incarnation)) {
            throw new CinderException(
                    ErrorCode.NOT_LEADER,
                    "This coordinator has not registered incarnation=%d of nodeId=%s"
                            .formatted(incarnation.number(), incarnation.nodeId()));
        }
        nodes.checkCurrent(incarnation);
        NodeReport report = findReport(incarnation.nodeId()).orElseGet(() -> new NodeReport(heartbeat, logTimeMillis));
        report.applyHeartbeat(heartbeat, logTimeMillis);
        reports.put(incarnation.nodeId(), report);
        return !report.hasCompleteGaps();
    }

    /// Returns the report of the node's current incarnation. An earlier one may describe another disk.
    public Optional<NodeReport> findReport(NodeId nodeId) {
        return Optional.ofNullable(reports.get(nodeId))
                .filter(report -> nodes.isCurrent(report.getHeartbeat().incarnation()));
    }

    /// Returns a count whose change voids the node's earlier confirmations of pending parts.
    public long getPendingLossCount(NodeId nodeId) {
        return findReport(nodeId)
                .map(report -> report.getHeartbeat().pendingLossCount())
                .orElse(0L);
    }

    /// Like [#findReport], but returns nothing for a node that is silent at `logTimeMillis`.
    public Optional<NodeReport> findRecentReport(NodeId nodeId, long logTimeMillis) {
        return findReport(nodeId)
                .filter(report ->
                        logTimeMillis - report.getReceiveLogTimeMillis() <= NodeReport.MAX_HEARTBEAT_AGE_MILLIS);
    }

    /// Returns whether the node durably holds versions 1 to `version` of the tablet.
    ///
    /// @param logIndex an index at which the node had its replica and the tablet had reached `version`
    public boolean holdsVersions(NodeId nodeId, TabletId tabletId, long version, long logIndex) {
        Optional<NodeReport> report = findReport(nodeId);
        return report.isPresent() && report.get().holdsVersions(tabletId, version, logIndex);
    }

    /// Returns whether every live node has reported the sizes of all its replicas.
    public boolean hasAllSizes() {
        return nodes.getNodes().stream()
                .filter(NodeRecord::isAlive)
                .allMatch(node ->
                        findReport(node.getId()).filter(NodeReport::hasAllSizes).isPresent());
    }

    /// Returns the highest log index that any node has reported as durable.
    public long getMaxDurableIndex() {
        return reports.values().stream()
                .mapToLong(report -> report.getHeartbeat().durableIndex())
                .max()
                .orElse(0);
    }
}

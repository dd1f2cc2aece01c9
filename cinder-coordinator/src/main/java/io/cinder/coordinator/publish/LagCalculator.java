package io.cinder.coordinator.publish;

import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeReport;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.membership.GetClusterStatus;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.publish.PublishEvent;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/// Describes the nodes for [GetClusterStatus], from the leader's heartbeats and the feed. Confined to the event loop.
///
/// A replica lags if it has a gap, if its node is silent, or if its node has not applied an old event of its tablet.
public final class LagCalculator {

    /// Two heartbeat intervals: a node that keeps up has reported the event by then.
    private static final long MAX_EVENT_AGE_MILLIS = 1000;

    /// Counting delays commits. All replicas of a node that is further behind count as lagging.
    private static final int MAX_COUNTED_BINDINGS = 10_000;

    private final TabletDirectory tablets;
    private final PublishFeed feed;
    private final HeartbeatTracker heartbeats;

    public LagCalculator(TabletDirectory tablets, PublishFeed feed, HeartbeatTracker heartbeats) {
        this.tablets = tablets;
        this.feed = feed;
        this.heartbeats = heartbeats;
    }

    public GetClusterStatus.NodeStatus describeNode(NodeRecord node, long logTimeMillis) {
        int replicaCount = tablets.getNodeTablets(node.getId()).size();
        Optional<NodeReport> report = heartbeats
                .findReport(node.getId())
                .filter(candidate ->
                        logTimeMillis - candidate.getReceiveLogTimeMillis() <= NodeReport.MAX_HEARTBEAT_AGE_MILLIS);
        if (report.isEmpty()) {
            return new GetClusterStatus.NodeStatus(
                    node.descriptor(),
                    false,
                    replicaCount,
                    replicaCount,
                    0,
                    node.space().usableBytes(),
                    node.space().capacityBytes());
        }
        Heartbeat heartbeat = report.get().getHeartbeat();
        int laggingCount = findUnappliedItems(node.getId(), report.get())
                .map(unappliedItems -> countLaggingReplicas(report.get(), unappliedItems, logTimeMillis, replicaCount))
                .orElse(replicaCount);
        return new GetClusterStatus.NodeStatus(
                node.descriptor(),
                true,
                replicaCount,
                laggingCount,
                heartbeat.maxSegmentCount(),
                heartbeat.usableBytes(),
                heartbeat.capacityBytes());
    }

    /// A heartbeat has the gaps of the last checkpoint, so events that a silent node missed count until it writes one.
    private Optional<List<PublishFeed.Item>> findUnappliedItems(NodeId nodeId, NodeReport report) {
        Heartbeat heartbeat = report.getHeartbeat();
        long resumeLogTimeMillis = report.getResumeLogTimeMillis();
        Optional<List<PublishFeed.Item>> undurableItems = feed.findItemsAfter(nodeId, heartbeat.durableIndex());
        boolean isCatchingUp = undurableItems
                .map(items -> !items.isEmpty() && items.getFirst().stamp().logTimeMillis() < resumeLogTimeMillis)
                .orElse(resumeLogTimeMillis > 0);
        return isCatchingUp ? undurableItems : feed.findItemsAfter(nodeId, heartbeat.appliedIndex());
    }

    private int countLaggingReplicas(
            NodeReport report, List<PublishFeed.Item> unappliedItems, long logTimeMillis, int replicaCount) {
        var laggingIds = new HashSet<>(report.getTabletIdsWithGap());
        int bindingCount = 0;
        for (PublishFeed.Item item : unappliedItems) {
            if (bindingCount > MAX_COUNTED_BINDINGS) {
                return replicaCount;
            }
            if (item.event() instanceof PublishEvent.ReplicasAssigned assigned) {
                assigned.assignments().stream()
                        .filter(assignment -> assignment.version() > 0)
                        .forEach(assignment -> laggingIds.add(assignment.tabletId()));
            } else if (item.event() instanceof PublishEvent.TransactionCommitted committed
                    && logTimeMillis - item.stamp().logTimeMillis() > MAX_EVENT_AGE_MILLIS) {
                bindingCount += committed.bindings().size();
                committed
                        .bindings()
                        .forEach(binding -> laggingIds.add(binding.manifest().tabletId()));
            }
        }
        NodeId nodeId = report.getHeartbeat().incarnation().nodeId();
        laggingIds.removeIf(tabletId -> isOutgoing(tabletId, nodeId));
        return Math.min(laggingIds.size(), replicaCount);
    }

    /// An outgoing replica gets no prepares, so under load it always has a gap.
    private boolean isOutgoing(TabletId tabletId, NodeId nodeId) {
        return tablets.findTablet(tabletId).stream()
                .flatMap(tablet -> tablet.getPlacement().outgoing().stream())
                .anyMatch(outgoing -> outgoing.holder().nodeId().equals(nodeId));
    }
}

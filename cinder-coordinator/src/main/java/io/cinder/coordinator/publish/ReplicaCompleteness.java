package io.cinder.coordinator.publish;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.node.NodeReport;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.publish.PublishEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/// Decides which replicas are complete at one moment, for lag, availability, stop checks and the removal of replicas.
/// Confined to the event loop.
///
/// A replica is complete if its node responds, and holds the tablet's versions and prepared parts. Only a commit or a
/// prepare that is too recent to have been reported may be unconfirmed.
public final class ReplicaCompleteness {
    /// Two heartbeat intervals: a node that keeps up has reported the event by then.
    private static final long MAX_EVENT_AGE_MILLIS = 1000;

    /// Counting delays commits. All replicas of a node that is further behind count as incomplete.
    private static final int MAX_COUNTED_BINDINGS = 10_000;

    private final NodeRegistry nodes;
    private final TabletDirectory tablets;
    private final PublishFeed feed;
    private final HeartbeatTracker heartbeats;
    private final PreparedParts preparedParts;
    private final long logTimeMillis;
    private final Supplier<SetMultimap<NodeId, TabletId>> tabletsWithMissingParts;
    private final Map<NodeId, Optional<Set<TabletId>>> tabletsWithMissingVersions = new HashMap<>();

    private ReplicaCompleteness(
            NodeRegistry nodes,
            TabletDirectory tablets,
            PublishFeed feed,
            HeartbeatTracker heartbeats,
            PreparedParts preparedParts,
            long logTimeMillis) {
        this.nodes = nodes;
        this.tablets = tablets;
        this.feed = feed;
        this.heartbeats = heartbeats;
        this.preparedParts = preparedParts;
        this.logTimeMillis = logTimeMillis;
        this.tabletsWithMissingParts =
                Suppliers.memoize(() -> preparedParts.findTabletsWithMissingParts(logTimeMillis));
    }

    /// Returns a function that assesses the replicas at the time of each call.
    public static Supplier<ReplicaCompleteness> createFactory(
            LeaderContext term, NodeRegistry nodes, TabletDirectory tablets, PublishFeed feed) {
        HeartbeatTracker heartbeats = term.getService(HeartbeatTracker.class);
        PreparedParts preparedParts = term.getService(PreparedParts.class);
        return () -> new ReplicaCompleteness(
                nodes, tablets, feed, heartbeats, preparedParts, term.batcher().getLogTimeMillis());
    }

    public boolean isComplete(NodeId nodeId, TabletId tabletId) {
        return holdsAllVersions(nodeId, tabletId)
                && !tabletsWithMissingParts.get().containsEntry(nodeId, tabletId);
    }

    /// Returns whether `holder` responds, and durably holds all that was committed or prepared by `transition`.
    public boolean isCompleteThrough(
            TabletPlacement.Holder holder, TabletId tabletId, TabletPlacement.Transition transition) {
        long logIndex = Math.max(transition.logIndex(), holder.assignmentIndex());
        return heartbeats.findRecentReport(holder.nodeId(), logTimeMillis).isPresent()
                && heartbeats.holdsVersions(holder.nodeId(), tabletId, transition.version(), logIndex)
                && preparedParts.holdsParts(holder.nodeId(), tabletId, transition.logIndex());
    }

    /// Returns a new multiset with the target node of each move that can advance. The others wait for a lost replica,
    /// perhaps indefinitely, and so use no quota.
    public Multiset<NodeId> countAdvancingMoves(Set<TabletState> movingTablets) {
        Multiset<NodeId> counts = HashMultiset.create();
        for (TabletState tablet : movingTablets) {
            TabletPlacement.Incoming incoming = tablet.getPlacement().incoming();
            if (incoming != null && mayHaveLiveCopy(tablet, incoming.since().version())) {
                counts.add(incoming.holder().nodeId());
            }
        }
        return counts;
    }

    /// Returns false if each replica is on a dead node, or lacks one of the versions 1 to `version`.
    public boolean mayHaveLiveCopy(TabletState tablet, long version) {
        return tablet.getPlacement().getHolderNodeIds().stream()
                .anyMatch(nodeId -> nodes.getNode(nodeId).isAlive()
                        && heartbeats
                                .findReport(nodeId)
                                .filter(report -> report.hasGapThrough(tablet.getId(), version))
                                .isEmpty());
    }

    /// Returns false if the node is silent or so far behind that none of its replicas counts as complete.
    public boolean hasCurrentReport(NodeId nodeId) {
        return findTabletsWithMissingVersions(nodeId).isPresent();
    }

    /// A query needs no prepared part, and makes the node apply the events that it has not reported yet.
    public boolean isReadable(NodeId nodeId, TabletId tabletId) {
        return findGapReport(nodeId)
                .filter(report -> !report.getTabletIdsWithGap().contains(tabletId))
                .isPresent();
    }

    private boolean holdsAllVersions(NodeId nodeId, TabletId tabletId) {
        return findTabletsWithMissingVersions(nodeId)
                .filter(tabletIds -> !tabletIds.contains(tabletId))
                .isPresent();
    }

    /// Returns the tablets for which [#isComplete] is false, or nothing unless [#hasCurrentReport].
    Optional<Set<TabletId>> findIncompleteTablets(NodeId nodeId) {
        return findTabletsWithMissingVersions(nodeId)
                .map(tabletIds ->
                        Sets.union(tabletIds, tabletsWithMissingParts.get().get(nodeId)));
    }

    /// A node knows its gaps only once it has applied the log through its return.
    private Optional<NodeReport> findGapReport(NodeId nodeId) {
        return heartbeats
                .findRecentReport(nodeId, logTimeMillis)
                .filter(report -> report.knowsGapsThrough(nodes.getNode(nodeId).changeIndex()));
    }

    private Optional<Set<TabletId>> findTabletsWithMissingVersions(NodeId nodeId) {
        return tabletsWithMissingVersions.computeIfAbsent(
                nodeId,
                _ -> findGapReport(nodeId)
                        .flatMap(report -> findUnreportedItems(nodeId, report)
                                .flatMap(items -> collectTabletIds(nodeId, report, items))));
    }

    /// Release 0.2.0 reports only the gaps of a checkpoint, so events that a silent node missed count until it writes
    /// one.
    private Optional<List<PublishFeed.Item>> findUnreportedItems(NodeId nodeId, NodeReport report) {
        Heartbeat heartbeat = report.getHeartbeat();
        long resumeLogTimeMillis = report.getResumeLogTimeMillis();
        Optional<List<PublishFeed.Item>> undurableItems = feed.findItemsAfter(nodeId, heartbeat.durableIndex());
        boolean isCatchingUp = undurableItems
                .map(items -> !items.isEmpty() && items.getFirst().stamp().logTimeMillis() < resumeLogTimeMillis)
                .orElse(resumeLogTimeMillis > 0);
        return isCatchingUp ? undurableItems : feed.findItemsAfter(nodeId, heartbeat.appliedIndex());
    }

    private Optional<Set<TabletId>> collectTabletIds(
            NodeId nodeId, NodeReport report, List<PublishFeed.Item> unreportedItems) {
        var tabletIds = new HashSet<>(report.getTabletIdsWithGap());
        int bindingCount = 0;
        for (PublishFeed.Item item : unreportedItems) {
            if (bindingCount > MAX_COUNTED_BINDINGS) {
                return Optional.empty();
            }
            boolean isOverdue = logTimeMillis - item.stamp().logTimeMillis() > MAX_EVENT_AGE_MILLIS;
            if (item.event() instanceof PublishEvent.ReplicasAssigned assigned) {
                assigned.assignments().stream()
                        .filter(assignment -> assignment.version() > 0
                                && (isOverdue || createsReplica(item, nodeId, assignment.tabletId())))
                        .forEach(assignment -> tabletIds.add(assignment.tabletId()));
            } else if (item.event() instanceof PublishEvent.TransactionCommitted committed && isOverdue) {
                bindingCount += committed.bindings().size();
                committed
                        .bindings()
                        .forEach(binding -> tabletIds.add(binding.manifest().tabletId()));
            }
        }
        return Optional.of(tabletIds);
    }

    /// The other assignments tell a replica of its peers' moves, of rows to discard, or of a commit that it must pull.
    private boolean createsReplica(PublishFeed.Item assignment, NodeId nodeId, TabletId tabletId) {
        return tablets.findTablet(tabletId)
                .flatMap(tablet -> tablet.getPlacement().findHolder(nodeId))
                .filter(holder -> holder.assignmentIndex() < assignment.stamp().logIndex())
                .isEmpty();
    }
}

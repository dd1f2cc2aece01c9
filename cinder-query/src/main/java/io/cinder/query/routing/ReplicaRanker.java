package io.cinder.query.routing;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Environment;
import io.cinder.query.scan.Backlog;
import io.cinder.query.scan.ScanPriority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/// Chooses the nodes for the attempts of one scan, by their health and their queues. Event loop.
final class ReplicaRanker {
    /// A tablet leaves its preferred replica, which has its chunks cached, if that node's backlog exceeds another's
    /// by one to this many hedge delays. The number is random, so that not all queries leave a node at once.
    private static final int MAX_TOLERATED_DELAY_COUNT = 5;

    private final ScanRouter router;
    private final Environment environment;
    private final RoutingConfig config;
    private final ScanPriority priority;
    private final NodeBacklogs backlogs;

    ReplicaRanker(ScanRouter router, Environment environment, RoutingConfig config, ScanPriority priority) {
        this.router = router;
        this.environment = environment;
        this.config = config;
        this.priority = priority;
        this.backlogs = router.getBacklogs(priority.user());
    }

    void recordBacklog(NodeId nodeId, Backlog backlog) {
        backlogs.recordBacklog(nodeId, backlog, environment.scheduler().getNanoTime());
    }

    /// Omits the tablets that have an attempt on every replica.
    Map<NodeId, List<ScanTablet>> assignTablets(List<ScanTablet> tablets, Set<ScanAttempt> pendingAttempts) {
        Multiset<NodeId> busyNodeIds = HashMultiset.create();
        pendingAttempts.forEach(attempt -> busyNodeIds.add(attempt.scan.getNodeId(), attempt.tablets.size()));
        long delayNanos = config.hedgeDelay().toNanos() + priority.expectedNanos();
        Map<NodeId, List<ScanTablet>> assignments = new TreeMap<>();
        for (ScanTablet tablet : tablets) {
            long toleratedNanos = environment.random().nextLong(delayNanos, MAX_TOLERATED_DELAY_COUNT * delayNanos);
            tablet.chooseNode(
                            router::getReadiness,
                            this::getBacklogNanos,
                            toleratedNanos,
                            router.getPeerHealth()::getSlowdown,
                            busyNodeIds)
                    .ifPresent(nodeId -> {
                        busyNodeIds.add(nodeId);
                        assignments
                                .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                                .add(tablet);
                    });
        }
        return assignments;
    }

    /// Assigns those of `tablets` whose hedge can win.
    Map<NodeId, List<ScanTablet>> assignHedges(List<ScanTablet> tablets, Set<ScanAttempt> pendingAttempts) {
        Map<NodeId, List<ScanTablet>> assignments =
                assignTablets(tablets.stream().filter(this::needsHedge).toList(), pendingAttempts);
        // Behind a queue that is as long as the wait so far, a hedge would not win.
        long nowNanos = environment.scheduler().getNanoTime();
        assignments
                .entrySet()
                .removeIf(entry -> entry.getValue().stream()
                        .flatMap(tablet -> tablet.copyPendingAttempts().stream())
                        .allMatch(attempt ->
                                nowNanos - attempt.scan.getStartNanos() < 2 * getBacklogNanos(entry.getKey())));
        return assignments;
    }

    /// A node that has reported its queue is busy, not faulty, so loads need not avoid it. Nor is one faulty whose
    /// delay is usual in this cluster.
    void suspectIfOvertaken(RemoteScan competitor, long acceptedStartNanos) {
        NodeId nodeId = competitor.getNodeId();
        Duration tolerance = router.getPeerHealth().adjustTolerance(Duration.ofNanos(2 * getBacklogNanos(nodeId)));
        if (acceptedStartNanos - competitor.getStartNanos() > tolerance.toNanos()) {
            router.suspectNode(nodeId);
        }
    }

    /// A hedge of a scan that waits for an object store would only request its bytes again.
    private boolean needsHedge(ScanTablet tablet) {
        return tablet.canHedge()
                && (!tablet.isRemote()
                        || tablet.copyPendingAttempts().stream()
                                .allMatch(attempt -> router.checkStalled(attempt.scan.getNodeId())));
    }

    private long getBacklogNanos(NodeId nodeId) {
        return backlogs.getBacklog(nodeId, environment.scheduler().getNanoTime())
                .getNanos(priority.isLong());
    }
}

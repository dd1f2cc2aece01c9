package io.cinder.query.routing;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.membership.SlowNodes;
import io.cinder.protocol.node.SlowNodePolicy;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.scan.ScanPriority;
import java.util.List;

/// The tablets of a scan, each with the replica that reads it unless that is unhealthy or busy.
///
/// @param nodeCount the nodes that may answer
/// @param isNarrow whether the scan is short and has one tablet
/// @param isReducer whether the scan is that of a reducer. It gets no hedge, which would repeat all scans.
record ScanLayout(List<ScanTablet> tablets, int nodeCount, boolean isNarrow, boolean isReducer) {
    /// Several times this work on one node still adds no noticeable latency.
    private static final long MAX_LOOKUP_NANOS = SlowNodePolicy.TOLERATED_DELAY.toNanos() / 8;

    static ScanLayout planLayout(
            ScanRouter router, List<ScanTarget> plannedTargets, PlanNode fragment, ScanPriority priority) {
        boolean isRemote =
                Iterables.any(plannedTargets, target -> !target.remoteRanges().isEmpty());
        List<ScanTarget> targets = isRemote
                ? plannedTargets.stream().map(router::replaceUnhealthyNodes).toList()
                : plannedTargets;
        boolean isReducer = targets.size() == 1 && targets.getFirst().isReducer();
        SlowNodes slowNodes = router.getPeerHealth().getSlowNodes();
        if (targets.size() == 1 && !isReducer && !isRemote && !priority.isLong()) {
            List<NodeId> nodeIds = targets.getFirst().nodeIds();
            NodeId preferredId = router.getDelays()
                    .chooseNode(
                            nodeIds,
                            PlanNode.Gather.findScan(fragment),
                            slowNodes,
                            router.getScheduler().getNanoTime());
            return new ScanLayout(
                    List.of(new ScanTablet(targets.getFirst(), preferredId)),
                    nodeIds.size(),
                    /* isNarrow= */ true,
                    /* isReducer= */ false);
        }
        // Only a condition on the hash key excludes the own bucket of a tablet.
        boolean isLookup = priority.expectedNanos() > 0
                && priority.expectedNanos() <= MAX_LOOKUP_NANOS
                && Iterables.any(targets, ScanTarget::excludesOwnBucket);
        List<ScanTarget> fastTargets = isReducer
                ? targets
                : targets.stream()
                        .map(target -> removeSlowNodes(target, slowNodes))
                        .toList();
        List<NodeId> preferredIds = isLookup
                ? ScanAssigner.assignFewNodes(fastTargets)
                : ScanAssigner.assignNodes(fastTargets, countNodes(fastTargets));
        return new ScanLayout(
                Streams.zip(targets.stream(), preferredIds.stream(), ScanTablet::new)
                        .toList(),
                countNodes(targets),
                /* isNarrow= */ false,
                isReducer);
    }

    /// A scan ends with its slowest node, so a smaller share of the tablets would not help. A remote tablet stays with
    /// the node that has cached it.
    private static ScanTarget removeSlowNodes(ScanTarget target, SlowNodes slowNodes) {
        if (slowNodes.percentByNode().isEmpty() || !target.remoteRanges().isEmpty()) {
            return target;
        }
        double minSlowdown = target.nodeIds().stream()
                .mapToDouble(slowNodes::getSlowdown)
                .min()
                .orElseThrow();
        return target.withNodeIds(target.nodeIds().stream()
                .filter(nodeId -> slowNodes.getSlowdown(nodeId) <= minSlowdown)
                .toList());
    }

    private static int countNodes(List<ScanTarget> targets) {
        return (int) targets.stream()
                .flatMap(target -> target.nodeIds().stream())
                .distinct()
                .count();
    }
}

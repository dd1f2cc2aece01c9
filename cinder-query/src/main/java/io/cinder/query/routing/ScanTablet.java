package io.cinder.query.routing;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.cinder.core.id.NodeId;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.scan.ScanRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/// The attempts of one tablet in a [DistributedScan], which decide its next replica. Event loop.
final class ScanTablet {
    private final ScanTarget target;
    private final List<NodeId> failedNodeIds = new ArrayList<>();
    private final List<NodeId> unavailableNodeIds = new ArrayList<>();
    private final List<ScanAttempt> pendingAttempts = new ArrayList<>();
    private boolean isAccepted;
    private boolean isReadInParts;

    /// The replica that reads this tablet while all are healthy, and so has its chunks cached.
    private final NodeId preferredNodeId;

    ScanTablet(ScanTarget target, NodeId preferredNodeId) {
        this.target = target;
        this.preferredNodeId = preferredNodeId;
    }

    /// Reads the readiness of each preferred node once, because it can change during the sort.
    static List<ScanTablet> sortByReadiness(List<ScanTablet> tablets, Function<NodeId, Readiness> getReadiness) {
        Map<NodeId, Readiness> readinessByNode =
                Maps.toMap(Lists.transform(tablets, ScanTablet::getPreferredNodeId), getReadiness::apply);
        return tablets.stream()
                .sorted(Comparator.comparing(tablet -> requireNonNull(readinessByNode.get(tablet.preferredNodeId))))
                .toList();
    }

    NodeId getPreferredNodeId() {
        return preferredNodeId;
    }

    ScanRequest.TabletVersion getVersion() {
        return new ScanRequest.TabletVersion(
                target.tabletId(),
                target.version(),
                target.excludesOwnBucket(),
                target.versionBounds(),
                target.viewSnapshot(),
                target.keyBucket(),
                target.remoteRanges());
    }

    /// Returns whether its scan may wait for an object store, which says nothing about the node.
    boolean isRemote() {
        return !target.remoteRanges().isEmpty();
    }

    /// Returns the best replica that has no attempt.
    ///
    /// @param getBacklogNanos returns how long the scan would wait on a node
    /// @param toleratedNanos by how much the preferred replica's backlog may exceed that of another
    Optional<NodeId> chooseNode(
            Function<NodeId, Readiness> getReadiness,
            ToLongFunction<NodeId> getBacklogNanos,
            long toleratedNanos,
            ToDoubleFunction<NodeId> getSlowdown,
            Multiset<NodeId> busyNodeIds) {
        if (failedNodeIds.isEmpty()
                && pendingAttempts.isEmpty()
                && getBacklogNanos.applyAsLong(preferredNodeId) <= toleratedNanos
                && getReadiness.apply(preferredNodeId) == Readiness.READY) {
            return Optional.of(preferredNodeId);
        }
        return target.nodeIds().stream()
                .filter(nodeId -> !hasAttemptOn(nodeId))
                .min(Comparator.<NodeId>comparingInt(nodeId -> Collections.frequency(failedNodeIds, nodeId))
                        .thenComparing(getReadiness)
                        .thenComparingLong(nodeId -> nodeId.equals(preferredNodeId)
                                ? getBacklogNanos.applyAsLong(nodeId) - toleratedNanos
                                : getBacklogNanos.applyAsLong(nodeId))
                        .thenComparingDouble(getSlowdown)
                        .thenComparingInt(busyNodeIds::count));
    }

    boolean hasAttemptOn(NodeId nodeId) {
        return Iterables.any(
                pendingAttempts, attempt -> attempt.scan.getNodeId().equals(nodeId));
    }

    void addAttempt(ScanAttempt attempt) {
        pendingAttempts.add(attempt);
    }

    void removeAttempt(ScanAttempt attempt) {
        pendingAttempts.remove(attempt);
    }

    List<ScanAttempt> copyPendingAttempts() {
        return List.copyOf(pendingAttempts);
    }

    void recordFailure(NodeId nodeId) {
        failedNodeIds.add(nodeId);
    }

    /// Records that a replica cannot serve the snapshot, as opposed to being busy.
    void recordUnavailability(NodeId nodeId) {
        unavailableNodeIds.add(nodeId);
    }

    boolean isView() {
        return target.viewSnapshot() != null;
    }

    /// Returns whether this is a view's tablet, and each replica is unavailable, or unhealthy and yet to answer.
    boolean isUnavailableView(Function<NodeId, Readiness> getReadiness) {
        return isView()
                && target.nodeIds().stream()
                        .allMatch(nodeId -> unavailableNodeIds.contains(nodeId)
                                || (hasAttemptOn(nodeId) && getReadiness.apply(nodeId) == Readiness.UNHEALTHY));
    }

    void markAccepted(boolean hasMorePages) {
        checkState(!isAccepted, "tabletId=%s was accepted twice", target.tabletId());
        isAccepted = true;
        isReadInParts |= hasMorePages;
    }

    void revokeAcceptance() {
        isAccepted = false;
    }

    /// Returns whether any attempt was accepted before its whole result was in memory.
    boolean isReadInParts() {
        return isReadInParts;
    }

    boolean isAccepted() {
        return isAccepted;
    }

    boolean needsAttempt() {
        return !isAccepted && pendingAttempts.isEmpty();
    }

    boolean canHedge() {
        return !pendingAttempts.isEmpty()
                && pendingAttempts.size() < target.nodeIds().size();
    }

    boolean hasSeveralReplicas() {
        return target.nodeIds().size() > 1;
    }

    boolean hasUntriedReplica() {
        return !failedNodeIds.containsAll(target.nodeIds());
    }

    boolean hasExhaustedRetries(int maxFailureCount) {
        return pendingAttempts.isEmpty() && failedNodeIds.size() >= maxFailureCount;
    }
}

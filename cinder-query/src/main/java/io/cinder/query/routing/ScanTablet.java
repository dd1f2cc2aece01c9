package io.cinder.query.routing;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Multiset;
import io.cinder.core.id.NodeId;
import io.cinder.query.scan.ScanRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/// The attempts of one tablet in a [DistributedScan], which decide its next replica. Event loop.
final class ScanTablet {
    private final ScanTarget target;
    private final List<NodeId> failedNodeIds = new ArrayList<>();
    private final List<ScanAttempt> pendingAttempts = new ArrayList<>();
    private boolean isAccepted;

    ScanTablet(ScanTarget target) {
        this.target = target;
    }

    ScanRequest.TabletVersion getVersion() {
        return new ScanRequest.TabletVersion(target.tabletId(), target.version(), target.excludesOwnBucket());
    }

    /// Ties go to the lowest replica number, so that a repeated query finds its chunks cached.
    Optional<NodeId> chooseNode(Predicate<NodeId> isAvoided, Multiset<NodeId> busyNodeIds) {
        return target.nodeIds().stream()
                .filter(nodeId -> pendingAttempts.stream()
                        .noneMatch(attempt -> attempt.scan().getNodeId().equals(nodeId)))
                .min(Comparator.<NodeId>comparingInt(nodeId -> Collections.frequency(failedNodeIds, nodeId))
                        .thenComparing(isAvoided::test)
                        .thenComparingInt(busyNodeIds::count));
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

    void markAccepted() {
        checkState(!isAccepted, "tabletId=%s was accepted twice", target.tabletId());
        isAccepted = true;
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

    boolean hasUntriedReplica() {
        return !failedNodeIds.containsAll(target.nodeIds());
    }

    boolean hasExhaustedRetries(int maxFailureCount) {
        return pendingAttempts.isEmpty() && failedNodeIds.size() >= maxFailureCount;
    }
}

package io.cinder.storage.publish;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.publish.PublishEvent;
import io.cinder.protocol.publish.ReadNodeAssignments;
import io.cinder.protocol.publish.ReplicaAssignment;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/// Applies publish events and assignments to the node's stores, on the event loop. Every step is idempotent.
final class PublishApplier implements PublishSubscriber.Applier {
    private final NodeId nodeId;
    private final int epoch;
    private final ReplicaStore replicas;
    private final PendingStore pending;
    private boolean hasAssignments;

    PublishApplier(NodeId nodeId, int epoch, ReplicaStore replicas, PendingStore pending) {
        this.nodeId = nodeId;
        this.epoch = epoch;
        this.replicas = replicas;
        this.pending = pending;
    }

    @Override
    public void applyEvent(PublishEvent event) {
        switch (event) {
            case PublishEvent.TransactionCommitted commit ->
                commit.bindings().forEach(binding -> pending.bindVersion(commit.transactionId(), binding));
            case PublishEvent.ReplicasAssigned assigned -> {
                replicas.updateTable(assigned.table());
                assigned.assignments().forEach(assignment -> replicas.assignReplica(assignment, nodeId));
            }
            case PublishEvent.ReplicasRemoved removed -> replicas.removeReplicas(removed.tabletIds());
            case PublishEvent.TableAltered altered -> replicas.updateTable(altered.table());
        }
    }

    @Override
    public List<TabletId> listTabletIds() {
        return replicas.getReplicas().stream().map(Replica::getTabletId).toList();
    }

    /// The coordinators would assign a forgotten version again, and this node would answer with its old rows.
    @Override
    public void checkRecoveredVersions(ReadNodeAssignments.Response response) {
        for (ReplicaAssignment assignment : response.assignments()) {
            Replica replica = replicas.findReplica(assignment.tabletId());
            if (replica != null
                    && replica.getPublishedVersion() > assignment.version()
                    && !response.sharedVersions().containsKey(assignment.tabletId())) {
                throw new CinderException(
                        ErrorCode.IDENTITY_MISMATCH,
                        ("This node holds version=%d of tabletId=%s, but the coordinators have only version=%d. "
                                        + "Restore their newest data directories, or see 'cinder coordinator recover --help'")
                                .formatted(replica.getPublishedVersion(), assignment.tabletId(), assignment.version()));
            }
        }
    }

    /// Replaces the set of replicas, and binds the pending parts of the retained commits.
    @Override
    public void applyAssignments(ReadNodeAssignments.Response response) {
        Set<TabletId> assignedTabletIds =
                response.assignments().stream().map(ReplicaAssignment::tabletId).collect(Collectors.toSet());
        replicas.removeReplicas(listTabletIds().stream()
                .filter(tabletId -> !assignedTabletIds.contains(tabletId))
                .toList());
        response.sharedVersions()
                .forEach((tabletId, version) -> replicas.discardVersionsAfter(tabletId, version, epoch));
        if (!hasAssignments) {
            replicas.maskPurgedRowsets(response.minCheckpointPositions());
            hasAssignments = true;
        }
        response.tables().forEach(replicas::updateTable);
        response.assignments().forEach(assignment -> replicas.assignReplica(assignment, nodeId));
        response.retainedCommits().forEach(this::applyEvent);
    }
}

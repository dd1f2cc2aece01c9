package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.GetClusterStatus;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.membership.RegisterNode;
import io.cinder.protocol.metadata.CachingMetadataClient;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.ReadNodeAssignments;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transport.Address;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 2);
    private final ScriptedNode node = cluster.nodes.getLast();

    @Test
    void marksNodeDeadThatDoesNotReturnInNewEpoch() {
        node.silent = true;
        cluster.group.startEpoch();
        cluster.nodes.subList(0, 2).forEach(ScriptedNode::restart);

        cluster.advanceSeconds(6);

        assertThat(readStates()).containsExactly(NodeState.ALIVE, NodeState.ALIVE, NodeState.DEAD);
    }

    @Test
    void keepsRunningIncarnationWhenRegistrationsAreRepeated() {
        RegisterNode oldRegistration = node.registration;
        Heartbeat oldHeartbeat = node.createHeartbeat(0);
        node.restart();
        cluster.assertRefused(oldRegistration, ErrorCode.STALE_INCARNATION);
        cluster.assertRefused(oldHeartbeat, ErrorCode.STALE_INCARNATION);
        assertThat(cluster.call(node.registration).incarnation()).isEqualTo(new NodeIncarnation(node.getId(), 2));
    }

    @Test
    void refusesDiskOfAnotherCluster() {
        var foreign = new ClusterIdentity(new UUID(1, 1), 0);
        cluster.assertRefused(
                new RegisterNode(
                        cluster.createRequestId(),
                        foreign,
                        "node-9",
                        new Address("node-9", 1),
                        2,
                        "rack",
                        0,
                        FeatureLevel.SUPPORTED),
                ErrorCode.IDENTITY_MISMATCH);
    }

    @Test
    void countsSilenceOnlyFromElection() {
        cluster.advanceSeconds(30);
        node.silent = true;
        cluster.group.electLeader(1);
        cluster.advanceSeconds(3);
        assertThat(readStates()).containsOnly(NodeState.ALIVE);
        cluster.advanceSeconds(2);
        assertThat(readStates()).containsExactly(NodeState.ALIVE, NodeState.ALIVE, NodeState.DEAD);

        node.silent = false;
        cluster.advanceSeconds(1);
        assertThat(readStates()).containsOnly(NodeState.ALIVE);
    }

    @Test
    void marksNoNodeDeadWhenLeaderWasPaused() {
        cluster.advanceSeconds(1);
        long expectedVersion = cluster.call(node.createHeartbeat(0)).metadataVersion();
        cluster.nodes.forEach(each -> each.silent = true);
        cluster.group.getLeader().process().pause();
        cluster.advanceSeconds(10);
        cluster.group.getLeader().process().resume();
        cluster.advanceSeconds(1);
        assertThat(cluster.call(node.createHeartbeat(0)).metadataVersion()).isEqualTo(expectedVersion);
        assertThat(cluster.group.requestedTransferCount).isZero();
    }

    @Test
    void transfersLeadershipOnlyIfHeartbeatsOfAllNodesStoppedRecently() {
        node.silent = true;
        cluster.advanceSeconds(10);
        assertThat(cluster.group.requestedTransferCount).isZero();

        cluster.nodes.forEach(each -> each.silent = true);
        cluster.advanceSeconds(3);
        assertThat(cluster.group.requestedTransferCount).isOne();

        cluster.group.electLeader(0);
        cluster.advanceSeconds(3);
        assertThat(cluster.group.requestedTransferCount).isEqualTo(2);

        cluster.group.electLeader(1);
        cluster.advanceSeconds(30);
        cluster.group.electLeader(0);
        cluster.advanceSeconds(3);
        assertThat(cluster.group.requestedTransferCount).isEqualTo(2);
        assertThat(readStates()).containsOnly(NodeState.DEAD);
    }

    @Test
    void keepsReportedGapWhenOlderHeartbeatArrivesLate() {
        TabletId tabletId =
                cluster.commitLoad(table, "batch", 0).tablets().getFirst().tabletId();
        node.silent = true;
        Heartbeat older = node.createHeartbeat(0);
        node.gaps.put(tabletId, 0L);
        cluster.call(node.createHeartbeat(0));
        cluster.call(older);
        assertThat(readNodeStatus().laggingReplicaCount()).isOne();
    }

    @Test
    void asksForAllGapsWhenBaseOfChangesIsUnknown() {
        node.silent = true;
        Heartbeat whole = node.createHeartbeat(0);
        cluster.call(whole);
        assertThat(cluster.call(node.createHeartbeat(whole.sequenceNumber())).needsAllGaps())
                .isFalse();
        Heartbeat lost = node.createHeartbeat(whole.sequenceNumber());
        assertThat(cluster.call(node.createHeartbeat(lost.sequenceNumber())).needsAllGaps())
                .isTrue();
        assertThat(cluster.call(node.createHeartbeat(0)).needsAllGaps()).isFalse();

        cluster.group.electLeader(1);
        assertThat(cluster.call(node.createHeartbeat(whole.sequenceNumber())).needsAllGaps())
                .isTrue();
    }

    @Test
    void countsReplicasAsLaggingWhenCommitStaysBeyondCursor() {
        cluster.commitLoad(table, "applied", 0);
        node.maxReportedIndex = cluster.group.getLastIndex();
        cluster.commitLoad(table, "unapplied", 1);
        cluster.advanceSeconds(2);
        assertThat(readNodeStatus().laggingReplicaCount()).isEqualTo(2);
        node.silent = true;
        cluster.advanceSeconds(2);
        assertThat(readNodeStatus().laggingReplicaCount()).isEqualTo(4);
    }

    /// The feed retains fewer than 200 commits.
    @ParameterizedTest
    @ValueSource(ints = {1, 200})
    void countsMissedCommitsAsLagUntilResumedNodeWritesCheckpoint(int missedCount) {
        cluster.commitLoad(table, "applied", 0);
        cluster.advanceSeconds(1);
        node.maxDurableIndex = cluster.group.getLastIndex();
        node.silent = true;
        for (int index = 0; index < missedCount; index++) {
            cluster.commitLoad(table, null, 0);
        }
        cluster.advanceSeconds(2);

        node.silent = false;
        cluster.advanceSeconds(1);
        assertThat(readNodeStatus().laggingReplicaCount()).isEqualTo(2);

        node.maxDurableIndex = Long.MAX_VALUE;
        cluster.advanceSeconds(1);
        assertThat(readNodeStatus().laggingReplicaCount()).isZero();
    }

    @Test
    void separatesIdsAndVersionsWhenEpochStarts() {
        TabletId tabletId =
                cluster.commitLoad(table, "survived", 0).tablets().getFirst().tabletId();
        CommitTransaction running = cluster.prepareLoad(table, "running", 0);
        cluster.group.startEpoch();

        cluster.assertRefused(node.createHeartbeat(0), ErrorCode.STALE_INCARNATION);
        cluster.assertRefused(new ReadNodeAssignments(node.incarnation, 0), ErrorCode.STALE_INCARNATION);
        assertThat(cluster.call(running)).isInstanceOf(CommitTransaction.Aborted.class);
        cluster.nodes.forEach(ScriptedNode::restart);
        assertThat(cluster.commitLoad(table, "running", 0).transactionId().value())
                .isGreaterThan(1L << 48);
        assertThat(cluster.call(new ReadNodeAssignments(node.incarnation, 0)).sharedVersions())
                .containsEntry(tabletId, 1L);
        assertThat(node.readAssignments().sharedVersions()).isEmpty();
    }

    @Test
    void keepsRunningIncarnationWhenRegistrationOfEndedProcessFirstArrivesLate() {
        var delayed = new RegisterNode(
                cluster.createRequestId(),
                node.cluster,
                node.registration.name(),
                node.registration.address(),
                2,
                "rack",
                node.incarnation.number(),
                FeatureLevel.SUPPORTED);
        node.restart();

        cluster.assertRefused(delayed, ErrorCode.STALE_INCARNATION);
        assertThat(readNodeStatus().descriptor().incarnation()).isEqualTo(node.incarnation);
    }

    @Test
    void givesNodeOfEndedEpochNoSnapshot() {
        var metadata =
                new CachingMetadataClient(cluster.clientProcess.getEnvironment().scheduler(), cluster.client);
        metadata.requireEpoch(0);
        cluster.simulation.await(metadata.takeSnapshot(List.of(), CoordinatorFixture.TIMEOUT));
        cluster.group.startEpoch();

        assertThatThrownBy(() -> cluster.simulation.await(
                        metadata.takeSnapshot(List.of(table.id()), CoordinatorFixture.TIMEOUT)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.STALE_INCARNATION);
        assertThat(metadata.findCachedTable(table.id())).isEmpty();
    }

    private List<NodeState> readStates() {
        return cluster.call(new GetClusterStatus()).nodes().stream()
                .map(status -> status.descriptor().state())
                .toList();
    }

    private GetClusterStatus.NodeStatus readNodeStatus() {
        return cluster.call(new GetClusterStatus()).nodes().getLast();
    }
}

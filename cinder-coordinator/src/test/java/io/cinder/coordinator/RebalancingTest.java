package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.membership.CountTabletsAtRisk;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.GetClusterStatus;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.membership.RegisterNode;
import io.cinder.protocol.membership.SetNodeMembership;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.ReplicaAssignment;
import io.cinder.protocol.transport.Address;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RebalancingTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(4);
    private final TableDescriptor table = cluster.createTable("sales", 20);

    @BeforeEach
    void loadTwoPartitions() {
        cluster.commitLoad(table, "first", 0);
        cluster.commitLoad(table, "second", TimeUnit.DAYS.toMicros(1));
    }

    @Test
    void addedNodesGetEqualShareOfEachPartitionAndMovesThenEnd() {
        addNode();
        addNode();
        cluster.advanceSeconds(60);
        for (PartitionSnapshot partition : cluster.readTable(table).partitions().values()) {
            assertThat(partition.descriptor().tablets().stream()
                            .flatMap(tablet -> tablet.replicaNodeIds().stream())
                            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                            .values())
                    .hasSize(6)
                    .containsOnly(10L);
        }
        long layoutVersion = cluster.readTable(table).layoutVersion();
        cluster.advanceSeconds(700);
        assertThat(cluster.readTable(table).layoutVersion()).isEqualTo(layoutVersion);
    }

    @Test
    void startsNoFurtherMoveWhileTargetIsCatchingUp() {
        ScriptedNode added = addNode();
        added.maxReportedIndex = 0;
        cluster.advanceSeconds(30);
        assertThat(added.readAssignments().assignments()).hasSize(1);
    }

    @Test
    void movesSeveralSmallTabletsAtOnce() {
        for (ScriptedNode node : cluster.nodes) {
            node.sizeReport = new Heartbeat.SizeReport(
                    Long.MAX_VALUE,
                    node.readAssignments().assignments().stream()
                            .map(assignment -> new Heartbeat.ReplicaSize(assignment.tabletId(), 1_000))
                            .toList());
        }
        ScriptedNode added = addNode();
        added.maxReportedIndex = 0;
        cluster.advanceSeconds(30);
        assertThat(added.readAssignments().assignments()).hasSize(4);
    }

    @Test
    void usesRackAgainWhenItsOnlyNodeHasSpace() {
        cluster.nodes.get(1).rack = "node-1";
        cluster.nodes.get(1).restart();
        ScriptedNode full = cluster.nodes.getLast();
        full.usablePercent = 1;
        cluster.advanceSeconds(60);
        TableDescriptor returns = cluster.createTable("returns", 2);
        cluster.commitLoad(returns, "third", 0);

        full.usablePercent = 50;
        cluster.advanceSeconds(60);

        assertThat(cluster.readTable(returns).partitions().get(0L).descriptor().tablets())
                .allMatch(tablet -> tablet.replicaNodeIds().contains(full.getId()));
    }

    @Test
    void separatesReplicasThatShareRack() {
        ScriptedNode moved = cluster.nodes.getLast();
        moved.incarnation = cluster.call(new RegisterNode(
                        cluster.createRequestId(),
                        moved.cluster,
                        "node-4",
                        new Address("node-4", 1),
                        2,
                        "node-1",
                        moved.incarnation.number(),
                        FeatureLevel.SUPPORTED))
                .incarnation();
        cluster.advanceSeconds(60);
        assertThat(getReplicaCounts()).containsExactly(20, 40, 40, 20);
    }

    @Test
    void decommissionSurvivesRestartAndAllowsDropOnlyAfterStop() {
        cluster.assertRefused(setMembership(NodeMembership.REMOVED, "node-4"), ErrorCode.INVALID_ARGUMENT);
        cluster.call(setMembership(NodeMembership.DECOMMISSIONING, "node-4"));
        cluster.nodes.getLast().restart();
        cluster.advanceSeconds(60);
        cluster.commitLoad(table, "third", TimeUnit.DAYS.toMicros(2));
        assertThat(getReplicaCounts()).containsExactly(60, 60, 60, 0);

        cluster.assertRefused(setMembership(NodeMembership.REMOVED, "node-4"), ErrorCode.INVALID_ARGUMENT);
        cluster.nodes.getLast().silent = true;
        cluster.advanceSeconds(6);
        cluster.call(setMembership(NodeMembership.REMOVED, "node-4"));
        assertThat(getReplicaCounts()).hasSize(3);
        cluster.assertRefused(cluster.nodes.getLast().createHeartbeat(0), ErrorCode.STALE_INCARNATION);
    }

    @Test
    void cancelledDecommissionReturnsReplicas() {
        cluster.call(setMembership(NodeMembership.DECOMMISSIONING, "node-4"));
        cluster.advanceSeconds(14);
        assertThat(getReplicaCounts().getLast()).isLessThan(30);
        cluster.call(setMembership(NodeMembership.ACTIVE, "node-4"));
        cluster.advanceSeconds(60);
        assertThat(getReplicaCounts()).containsOnly(30);
    }

    @Test
    void refusesDecommissionOfUnknownNodeOrBelowReplicaCount() {
        cluster.assertRefused(
                setMembership(NodeMembership.DECOMMISSIONING, "node-4", "node-9"), ErrorCode.INVALID_ARGUMENT);
        cluster.assertRefused(
                setMembership(NodeMembership.DECOMMISSIONING, "node-3", "node-4"), ErrorCode.INVALID_ARGUMENT);
        cluster.advanceSeconds(20);
        assertThat(getReplicaCounts()).containsOnly(30);
    }

    @Test
    void tabletIsAtRiskWhenAnotherReplicaStopsHasGapOrIsSilent() {
        cluster.advanceSeconds(1);
        assertThat(countTabletsAtRisk("node-1")).isZero();
        List<TabletId> sharedIds = cluster.nodes.getFirst().readAssignments().assignments().stream()
                .map(ReplicaAssignment::tabletId)
                .filter(tabletId -> cluster.nodes.get(1).readAssignments().assignments().stream()
                        .anyMatch(other -> other.tabletId().equals(tabletId)))
                .toList();
        assertThat(countTabletsAtRisk("node-1", "node-2")).isEqualTo(sharedIds.size());

        cluster.nodes.get(1).gaps.put(sharedIds.getFirst(), 0L);
        cluster.advanceSeconds(1);
        assertThat(countTabletsAtRisk("node-1")).isOne();
        assertThat(cluster.call(new CountTabletsAtRisk(List.of("node-1"))).tableIds())
                .hasSize(1);
        assertThat(countTabletsAtRisk("node-2")).isZero();

        cluster.nodes.get(1).silent = true;
        cluster.advanceSeconds(3);
        assertThat(countTabletsAtRisk("node-1")).isEqualTo(sharedIds.size());
    }

    private ScriptedNode addNode() {
        cluster.nodes.add(new ScriptedNode(cluster, "node-" + (cluster.nodes.size() + 1)));
        return cluster.nodes.getLast();
    }

    private SetNodeMembership setMembership(NodeMembership membership, String... nodeNames) {
        return new SetNodeMembership(cluster.createRequestId(), List.of(nodeNames), membership);
    }

    private long countTabletsAtRisk(String... nodeNames) {
        return cluster.call(new CountTabletsAtRisk(List.of(nodeNames))).tabletCount();
    }

    private List<Integer> getReplicaCounts() {
        return cluster.call(new GetClusterStatus()).nodes().stream()
                .map(GetClusterStatus.NodeStatus::replicaCount)
                .toList();
    }
}

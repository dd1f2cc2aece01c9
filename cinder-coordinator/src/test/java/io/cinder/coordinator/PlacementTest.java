package io.cinder.coordinator;

import static io.cinder.coordinator.PlacementFixture.GB;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PlacementTest {
    @Test
    void formsDisjointReplicaSetsAtLevelOne() {
        var fixture = new PlacementFixture(12, 1);

        assertThat(Set.copyOf(fixture.listReplicaSets(fixture.createTable(48, 1), 0)))
                .hasSize(4);
    }

    @Test
    void keepsManyReplicaSetsForAllPartitionsOfTableWithEnoughBuckets() {
        var fixture = new PlacementFixture(12);
        TableDescriptor table = fixture.createTable(48, 1);
        fixture.addPartition(table, 400);
        fixture.addPartition(table, -400);

        assertThat(Set.copyOf(fixture.listReplicaSets(table, 0))).hasSizeGreaterThan(36);
        assertThat(fixture.listReplicaSets(table, 0))
                .isEqualTo(fixture.listReplicaSets(table, 400))
                .isEqualTo(fixture.listReplicaSets(table, -400));
    }

    @Test
    void drawsNewReplicaSetsForEachGenerationOfTableWithFewBuckets() {
        var fixture = new PlacementFixture(12);
        TableDescriptor table = fixture.createTable(2, 33);

        assertThat(fixture.listReplicaSets(table, 31)).isEqualTo(fixture.listReplicaSets(table, 0));
        assertThat(Iterables.concat(fixture.listReplicaSets(table, 32)))
                .doesNotContainAnyElementsOf(Iterables.concat(fixture.listReplicaSets(table, 31)));
    }

    @Test
    void newPartitionKeepsDeadNodeOnlyBesideLiveMajority() {
        var fixture = new PlacementFixture(6);
        TableDescriptor table = fixture.createTable(24, 1);
        List<ScriptedNode> lost = fixture.cluster.nodes.subList(4, 6);
        List<NodeId> lostIds = Lists.transform(lost, ScriptedNode::getId);
        lost.forEach(node -> node.silent = true);
        fixture.cluster.advanceSeconds(6);

        fixture.addPartition(table, 1);

        Map<Boolean, List<Set<NodeId>>> setsByLostMajority = fixture.listReplicaSets(table, 0).stream()
                .collect(Collectors.partitioningBy(nodeIds -> nodeIds.containsAll(lostIds)));
        assertThat(setsByLostMajority.get(true)).isNotEmpty();
        assertThat(fixture.listReplicaSets(table, 1))
                .containsSubsequence(setsByLostMajority.get(false))
                .noneMatch(nodeIds -> nodeIds.containsAll(lostIds));
    }

    @Test
    void rebuildKeepsNeighborsTogetherAcrossElections() {
        var fixture = new PlacementFixture(8);
        TableDescriptor table = fixture.createTable(16, 12);
        fixture.addBytes(table, GB / 10);
        fixture.cluster.nodes.getLast().silent = true;
        fixture.cluster.advanceSeconds(16);
        assertThat(fixture.sumGigabytesByNode().getLast()).isBetween(1L, 6L);

        fixture.cluster.group.electLeader(1);
        fixture.cluster.advanceSeconds(60);

        assertThat(fixture.sumGigabytesByNode().getLast()).isZero();
        for (int day = 1; day < 12; day++) {
            assertThat(fixture.listReplicaSets(table, day)).isEqualTo(fixture.listReplicaSets(table, 0));
        }
    }

    @Test
    void rebuildSplitsLargeGroupsOverManyTargets() {
        var fixture = new PlacementFixture(24);
        TableDescriptor table = fixture.createTable(24, 30);
        fixture.addBytes(table, 2 * GB);
        // An incomplete report keeps the rebalancer from correcting the result.
        fixture.cluster.nodes.get(1).sizeReport = new Heartbeat.SizeReport(0, List.of());
        fixture.cluster.nodes.getLast().silent = true;

        fixture.cluster.advanceSeconds(25);

        assertThat(fixture.sumGigabytesByNode()).endsWith(0L).allMatch(gigabytes -> gigabytes <= 180 + 10);
    }
}

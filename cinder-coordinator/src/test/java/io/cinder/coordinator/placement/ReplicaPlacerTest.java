package io.cinder.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeSpace;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaPlacerTest {
    private static final long CAPACITY_BYTES = 1000;

    private final List<NodeRecord> nodes = new ArrayList<>();

    @Test
    void usesEveryRackWhenRacksHaveUnequalSizes() {
        List.of("a", "a", "a", "a", "b", "b", "c").forEach(rack -> addNode(rack, NodeState.ALIVE, 500));
        for (List<NodeId> tablet : placeTablets(20)) {
            assertThat(tablet)
                    .extracting(nodeId -> nodes.get(nodeId.value()).descriptor().rack())
                    .containsExactlyInAnyOrder("a", "b", "c");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 12, 240})
    void balancesPartitionWithinOneReplicaWhenFreeSpaceIsSimilar(int rackCount) {
        for (int index = 0; index < 240; index++) {
            addNode("rack-" + index * rackCount / 240, NodeState.ALIVE, 490 + index % 20);
        }
        Multiset<NodeId> counts = countReplicas(placeTablets(300));
        assertThat(nodes)
                .allSatisfy(node -> assertThat(counts.count(node.getId())).isBetween(3, 4));
    }

    @Test
    void weighsFreeSpaceAndAvoidsFullAndDeadNodes() {
        for (int index = 0; index < 8; index++) {
            addNode("a", NodeState.ALIVE, 400);
        }
        NodeId emptiest = addNode("a", NodeState.ALIVE, 800);
        NodeId full = addNode("b", NodeState.ALIVE, 10);
        NodeId dead = addNode("c", NodeState.DEAD, 400);

        Multiset<NodeId> counts = countReplicas(placeTablets(100));
        assertThat(counts.count(emptiest)).isEqualTo(2 * counts.count(new NodeId(0)));
        assertThat(counts).doesNotContain(full, dead);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 12, 240})
    void scatterGivesManyPeersAndLoadsEachWindowEvenly(int rackCount) {
        for (int index = 0; index < 240; index++) {
            addNode("rack-" + index * rackCount / 240, NodeState.ALIVE, 100 + 3 * index);
        }

        List<List<NodeId>> tablets = placeTablets(1920, new ReplicaPlacer.Scatter(1, 24));

        for (List<List<NodeId>> window : Lists.partition(tablets, 240)) {
            // The last nodes of a round may share a rack, and then exchange a replica with the next round.
            assertThat(countReplicas(window).entrySet())
                    .hasSize(240)
                    .filteredOn(entry -> entry.getCount() != 3)
                    .hasSizeLessThanOrEqualTo(8)
                    .allMatch(entry -> Math.abs(entry.getCount() - 3) == 1);
        }
        for (NodeRecord node : nodes) {
            assertThat(countReplicas(tablets.stream()
                                    .filter(tablet -> tablet.contains(node.getId()))
                                    .toList())
                            .elementSet())
                    .hasSizeGreaterThan(44);
        }
    }

    private NodeId addNode(String rack, NodeState state, long usableBytes) {
        var nodeId = new NodeId(nodes.size());
        var descriptor = new NodeDescriptor(
                new NodeIncarnation(nodeId, 1),
                "node-" + nodeId,
                new Address("host", 1),
                2,
                rack,
                state,
                NodeMembership.ACTIVE);
        nodes.add(new NodeRecord(descriptor, new UUID(0, 0), 0, 0, new NodeSpace(usableBytes, CAPACITY_BYTES)));
        return nodeId;
    }

    private List<List<NodeId>> placeTablets(int tabletCount) {
        return placeTablets(tabletCount, null);
    }

    private List<List<NodeId>> placeTablets(int tabletCount, ReplicaPlacer.Scatter scatter) {
        var placer = new ReplicaPlacer(nodes, _ -> 0, _ -> 0, scatter);
        return IntStream.range(0, tabletCount)
                .mapToObj(_ -> placer.placeTablet(3))
                .toList();
    }

    private static Multiset<NodeId> countReplicas(List<List<NodeId>> tablets) {
        Multiset<NodeId> counts = HashMultiset.create();
        tablets.forEach(counts::addAll);
        return counts;
    }
}

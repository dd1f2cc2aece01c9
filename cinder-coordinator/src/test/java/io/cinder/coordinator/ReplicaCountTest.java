package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.ddl.SetTableProperties;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplicaCountTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(5);
    private final TableDescriptor table = cluster.createTable("sales", 1);
    private final TabletId tabletId =
            cluster.commitLoad(table, "batch", 0).tablets().getFirst().tabletId();

    @Test
    void countsEachAddedReplicaOnlyAfterItHasCaughtUp() {
        List<NodeId> initialIds = readNodeIds(0);
        cluster.nodes.stream()
                .filter(node -> !initialIds.contains(node.getId()))
                .forEach(node -> node.gaps.put(tabletId, 0L));

        cluster.call(createChange(5));
        cluster.commitLoad(table, null, 1);
        cluster.advanceSeconds(3);
        assertThat(readNodeIds(0)).isEqualTo(initialIds);
        assertThat(readNodeIds(1)).hasSize(5);

        cluster.group.electReloadedLeader();
        cluster.nodes.forEach(node -> node.gaps.clear());
        cluster.advanceSeconds(4);
        assertThat(readNodeIds(0)).hasSize(5).doesNotHaveDuplicates();
        cluster.assertRefused(createChange(6), ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void keepsRetiredReplicasUntilTheRemainingOneHoldsTheirVersions() {
        ScriptedNode remaining = getNode(readNodeIds(0).getFirst());
        cluster.call(createChange(1));
        cluster.advanceSeconds(2);
        remaining.gaps.put(tabletId, 0L);
        cluster.advanceSeconds(8);
        assertThat(readNodeIds(0)).containsExactly(remaining.getId());
        assertThat(countHolders()).isEqualTo(3);

        remaining.gaps.clear();
        cluster.advanceSeconds(2);
        assertThat(countHolders()).isOne();
    }

    @Test
    void retiresIncompleteReplicasFirst() {
        List<NodeId> initialIds = readNodeIds(0);
        initialIds.subList(0, 2).forEach(nodeId -> getNode(nodeId).gaps.put(tabletId, 0L));
        cluster.advanceSeconds(1);

        cluster.call(createChange(1));
        cluster.group.electReloadedLeader();
        cluster.advanceSeconds(4);

        assertThat(readNodeIds(0)).containsExactly(initialIds.getLast());
    }

    private SetTableProperties createChange(int replicaCount) {
        return new SetTableProperties(cluster.createRequestId(), table.id(), Map.of(), replicaCount);
    }

    private List<NodeId> readNodeIds(long partitionKey) {
        return cluster.readTable(table)
                .partitions()
                .get(partitionKey)
                .descriptor()
                .tablets()
                .getFirst()
                .replicaNodeIds();
    }

    private ScriptedNode getNode(NodeId nodeId) {
        return cluster.nodes.stream()
                .filter(node -> node.getId().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    private long countHolders() {
        return cluster.nodes.stream()
                .filter(node -> !node.readAssignments().assignments().isEmpty())
                .count();
    }
}

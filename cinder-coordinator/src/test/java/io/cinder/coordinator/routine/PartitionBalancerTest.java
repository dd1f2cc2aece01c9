package io.cinder.coordinator.routine;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class PartitionBalancerTest {
    private static final Set<Integer> PARTITIONS = new TreeSet<>(List.of(0, 1, 2, 3, 4, 5));
    private static final List<NodeId> NODES = List.of(new NodeId(1), new NodeId(2), new NodeId(3));

    private final PartitionBalancer balancer = new PartitionBalancer();
    private final Set<NodeId> lateNodeIds = new HashSet<>();

    @Test
    void movesOnlyThePartitionsOfAFailedNode() {
        assertThat(runPasses(NODES, 2)).hasToString("[[0, 2, 4], [1, 3, 5], []]");
        assertThat(runPasses(NODES.subList(1, 3), 2)).hasToString("[[], [1, 3, 5], [0, 2, 4]]");
    }

    @Test
    void givesAHotPartitionANodeOfItsOwn() {
        balancer.sampleOffsets(Map.of(0, 0L));
        assertThat(runPasses(NODES, 3)).hasToString("[[0, 3], [1, 4], [2, 5]]");
        balancer.sampleOffsets(Map.of(0, 1_000L));
        lateNodeIds.add(NODES.getFirst());
        assertThat(runPasses(NODES, 3)).hasToString("[[0], [1, 3, 4], [2, 5]]");
    }

    @Test
    void leavesHotPartitionWithTaskThatKeepsUp() {
        balancer.sampleOffsets(Map.of(0, 0L));
        runPasses(NODES, 3);
        balancer.sampleOffsets(Map.of(0, 1_000L));
        assertThat(runPasses(NODES, 3)).hasToString("[[0, 3], [1, 4], [2, 5]]");
    }

    @Test
    void movesPartitionsFromLateTaskThatHasLoadedTheFewestRecords() {
        balancer.sampleOffsets(Map.of(1, 0L, 2, 0L));
        runPasses(NODES, 3);
        balancer.sampleOffsets(Map.of(1, 1_000L, 2, 2_000L));
        lateNodeIds.add(NODES.getFirst());
        assertThat(runPasses(NODES, 3)).hasToString("[[3], [0, 1, 4], [2, 5]]");
    }

    @Test
    void movesNothingWhileAllTasksAreLate() {
        lateNodeIds.addAll(NODES);
        assertThat(runPasses(NODES, 3)).hasToString("[[0, 3], [1, 4], [2, 5]]");
    }

    private List<List<Integer>> runPasses(List<NodeId> candidates, int maxTaskCount) {
        for (int pass = 0; pass < 10; pass++) {
            balancer.assignPartitions(
                    PARTITIONS,
                    candidates,
                    maxTaskCount,
                    nodeId -> lateNodeIds.contains(nodeId)
                            ? PartitionBalancer.TaskState.LATE
                            : PartitionBalancer.TaskState.IN_TIME);
        }
        return NODES.stream().map(balancer::getPartitions).toList();
    }
}

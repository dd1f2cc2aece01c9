package io.cinder.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.CreateRoutineLoad;
import io.cinder.protocol.routine.OffsetRequest;
import io.cinder.protocol.routine.PollRoutineTasks;
import io.cinder.protocol.routine.PollRoutineTasks.Assignment;
import io.cinder.protocol.routine.PollRoutineTasks.TaskReport;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.SetRoutineLoadState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/// Nodes poll once a second, and report the tasks of their last assignments.
class RoutinePlacementTest {
    private static final int NODE_COUNT = 4;

    private final CoordinatorFixture cluster = new CoordinatorFixture(NODE_COUNT);
    private final TableDescriptor table = cluster.createTable("sales", 1);
    private final Map<ScriptedNode, List<Assignment>> assignmentsByNode = new HashMap<>();
    private final Set<ScriptedNode> lateNodes = new HashSet<>();
    private int jobCount;

    @Test
    void spreadsTheTasksOfAllJobsEvenly() {
        for (int index = 0; index < 3 * NODE_COUNT; index++) {
            createJob(1);
        }
        runPolls(4);

        assertThat(countPartitions()).containsExactly(3, 3, 3, 3);
    }

    @Test
    void movesAllPartitionsFromSlowNodeOnceItsTaskIsLateAndOthersAreNot() {
        createJob(12);
        runPolls(4);
        ScriptedNode slowNode = cluster.nodes.getFirst();
        slowNode.taskDelayMicros = 50_000;
        runPolls(4);
        assertThat(countPartitions()).containsExactly(3, 3, 3, 3);

        slowNode.taskDelayMicros = 0;
        runPolls(2);
        lateNodes.addAll(cluster.nodes);
        runPolls(1);
        slowNode.taskDelayMicros = 50_000;
        runPolls(4);
        assertThat(countPartitions()).containsExactly(3, 3, 3, 3);

        lateNodes.retainAll(Set.of(slowNode));
        runPolls(3);
        assertThat(countPartitions()).containsExactly(0, 4, 4, 4);

        runPolls(60);
        assertThat(countPartitions()).containsExactly(0, 4, 4, 4);

        lateNodes.clear();
        slowNode.taskDelayMicros = 0;
        runPolls(2);
        assertThat(countPartitions().getFirst()).isPositive();
    }

    @Test
    void omitsTheAssignmentsThatANodeRuns() {
        createJob(NODE_COUNT);
        runPolls(4);
        ScriptedNode node = cluster.nodes.getFirst();
        Assignment running = requireNonNull(assignmentsByNode.get(node)).getFirst();
        var poll = new PollRoutineTasks(node.incarnation, List.of(), List.of(running.getKey()));
        assertThat(cluster.call(poll))
                .isEqualTo(new PollRoutineTasks.Response(
                        List.of(), List.of(running.job().getId())));

        cluster.call(new SetRoutineLoadState(
                cluster.createRequestId(), running.job().getId(), RoutineLoadJob.State.PAUSED, "root"));
        assertThat(cluster.call(poll).unchangedJobIds()).isEmpty();
    }

    @Test
    void placesAThousandJobsAndRefusesAnother() {
        for (int index = 0; index < 1_000; index++) {
            createJob(1);
        }
        runPolls(6);

        assertThat(countPartitions()).containsExactly(250, 250, 250, 250);
        assertThatThrownBy(() -> createJob(1)).hasMessageContaining("maximum of 1000 routine loads");
    }

    private void createJob(int partitionCount) {
        String name = "job" + jobCount++;
        var spec = new RoutineLoadSpec(
                name, "", List.of(), NODE_COUNT, new RoutineLoadSpec.ErrorTolerance(0, 0, 1), Map.of(), Map.of());
        var start = new OffsetRequest(
                "topic", partitionCount, Maps.toMap(spec.listPartitions(partitionCount), _ -> 0L), Map.of(), false);
        cluster.call(new CreateRoutineLoad(cluster.createRequestId(), table.id(), name, "root", spec, start));
    }

    private void runPolls(int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (ScriptedNode node : cluster.nodes) {
                List<TaskReport> reports = assignmentsByNode.getOrDefault(node, List.of()).stream()
                        .map(task -> new TaskReport(
                                task.job().getId(),
                                task.partitions(),
                                "",
                                0,
                                !lateNodes.contains(node),
                                !lateNodes.contains(node),
                                false))
                        .toList();
                assignmentsByNode.put(
                        node,
                        cluster.call(new PollRoutineTasks(node.incarnation, reports))
                                .assignments());
            }
            cluster.advanceSeconds(1);
        }
    }

    private List<Integer> countPartitions() {
        return cluster.nodes.stream()
                .map(node -> assignmentsByNode.getOrDefault(node, List.of()).stream()
                        .mapToInt(task -> task.partitions().size())
                        .sum())
                .toList();
    }
}

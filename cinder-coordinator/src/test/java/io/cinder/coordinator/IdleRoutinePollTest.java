package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.PollRoutineTasks;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IdleRoutinePollTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 1);
    private final ScriptedNode node = cluster.nodes.getFirst();

    @BeforeEach
    void stayIdleAfterOnePoll() {
        assertThat(pollAssignments()).isEmpty();
        cluster.advanceSeconds(10);
        assertThat(maySkipPolls()).isTrue();
    }

    @Test
    void assignsNewJobToNodeThatOnlySendsHeartbeats() {
        cluster.call(cluster.createRoutineLoad(table, "root"));
        cluster.advanceSeconds(1);

        assertThat(maySkipPolls()).isFalse();
        assertThat(pollAssignments()).hasSize(1);
    }

    @Test
    void requestsPollAfterFailover() {
        cluster.group.electLeader(1);

        assertThat(maySkipPolls()).isFalse();
    }

    private List<PollRoutineTasks.Assignment> pollAssignments() {
        return cluster.call(new PollRoutineTasks(node.incarnation, List.of())).assignments();
    }

    private boolean maySkipPolls() {
        return cluster.call(node.createHeartbeat(0)).hasNoRoutineTasks();
    }
}

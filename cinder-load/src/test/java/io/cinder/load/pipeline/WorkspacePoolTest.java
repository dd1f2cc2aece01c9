package io.cinder.load.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.runtime.WorkClass;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WorkspacePoolTest {
    private final Simulation simulation = new Simulation(7);
    private final WorkspacePool pool =
            new WorkspacePool(simulation.addProcess("node").getEnvironment(), 64);

    @Test
    void reusesWorkspaceWhileTasksAreFrequent() {
        TaskWorkspace first = runEmptyTask();
        for (int second = 0; second < 30; second++) {
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(runEmptyTask()).isSameAs(first);
        }
    }

    @Test
    void freesWorkspaceAfterIdleTimeout() {
        TaskWorkspace first = runEmptyTask();
        simulation.runFor(Duration.ofSeconds(11));

        assertThat(runEmptyTask()).isNotSameAs(first);
    }

    @Test
    void discardsWorkspaceWhoseTaskPreventedReuse() {
        TaskWorkspace first = simulation.await(pool.submitTask(WorkClass.BULK, workspace -> {
            workspace.preventReuse();
            return workspace;
        }));

        assertThat(runEmptyTask()).isNotSameAs(first);
    }

    private TaskWorkspace runEmptyTask() {
        return simulation.await(pool.submitTask(WorkClass.LOAD, workspace -> workspace));
    }
}

package io.cinder.coordinator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.store.RocksDbStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// No task may keep the leader from its heartbeats, whatever the size of the cluster or of a job.
class LeaderWorkTest {
    @ParameterizedTest
    @ValueSource(classes = {LeaderWorkScenario.class, FileLoadWorkScenario.class, RewriteWorkScenario.class})
    void boundsTheStepsAndAllocationsOfEveryTask(Class<?> scenarioClass) throws Exception {
        var scenario = (Callable<?>) new StepCountingLoader()
                .loadClass(scenarioClass.getName())
                .getConstructor()
                .newInstance();

        assertThat((List<?>) scenario.call()).isEmpty();
    }

    /// Prints the processor time of each phase's longest task, with the real store and without the counting of steps.
    @Test
    @EnabledIfSystemProperty(named = "cinder.benchmark", matches = ".*", disabledReason = "Needs -Dcinder.benchmark")
    void measuresTaskTimes(@TempDir Path directory) {
        try (var store = new RocksDbStore(directory)) {
            store.restoreCheckpoint(null);
            assertThat(new LeaderWorkScenario(_ -> store, LeaderWorkScenario.Size.BENCHMARK).call())
                    .isEmpty();
        }
    }
}

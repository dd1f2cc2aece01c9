package io.cinder.coordinator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.cinder.coordinator.Coordinator;
import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.coordinator.store.RocksDbStore;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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

    @Test
    @EnabledIfSystemProperty(named = "cinder.benchmark", matches = ".*", disabledReason = "Needs -Dcinder.benchmark")
    void measuresRemoteTablets(@TempDir Path directory) {
        try (var store = new RocksDbStore(directory)) {
            store.restoreCheckpoint(null);
            var scenario = new LeaderWorkScenario(_ -> store, LeaderWorkScenario.Size.BENCHMARK);
            assertThat(scenario.moveAllDays(name -> measureRestart(store, directory, name)))
                    .isEmpty();
        }
    }

    /// Prints the cost of a checkpoint, and the time and the heap with which a member loads the state.
    private static void measureRestart(RocksDbStore store, Path directory, String name) {
        Stopwatch checkpoint = Stopwatch.createStarted();
        store.flushChanges();
        store.createCheckpoint(name);
        checkpoint.stop();
        long initialBytes = measureHeapBytes();
        Stopwatch restart = Stopwatch.createStarted();
        store.verifyCheckpoint(name, Set.of());
        SimulatedProcess process = new Simulation(1).addProcess("member");
        var member = new Coordinator(
                process.getEnvironment(),
                process.getRpc(),
                store,
                CoordinatorConfig.DEFAULT,
                "member",
                new PrometheusRegistry());
        restart.stop();
        System.out.printf(
                "%s tablets: checkpointMegabytes=%d checkpointTime=%s restartTime=%s heapMegabytes=%d%n",
                name,
                Stream.of(directory.resolve(name).toFile().listFiles())
                                .mapToLong(File::length)
                                .sum()
                        >> 20,
                checkpoint,
                restart,
                (measureHeapBytes() - initialBytes) >> 20);
        assertThat(member.getStateMachine()).isNotNull();
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}

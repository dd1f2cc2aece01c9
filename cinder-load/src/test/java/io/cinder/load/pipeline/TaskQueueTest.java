package io.cinder.load.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.system.PooledWorkers;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskQueueTest {
    /// Runs each task under a lock, and lets a second pass with each read of the clock.
    private static final class LockingScheduler implements Scheduler {
        private final AtomicLong nanos = new AtomicLong();

        @Override
        public synchronized void execute(Runnable task) {
            task.run();
        }

        @Override
        public Cancellable schedule(Duration delay, Runnable task) {
            return () -> {};
        }

        @Override
        public long getNanoTime() {
            return nanos.addAndGet(1_000_000_000);
        }
    }

    @Test
    void runsOtherTasksBesideManyWithASlowExpression() {
        assertRunsOtherTasks(1, 8);
    }

    /// Two processors give two workspaces.
    @ParameterizedTest
    @CsvSource({"2, 8", "20, 8", "1, 2", "3, 2"})
    void runsOtherTasksWhenSlowOnesHaveAllWorkspacesForExpressions(int slowKeyCount, int processorCount) {
        assertRunsOtherTasks(slowKeyCount, processorCount);
    }

    private static void assertRunsOtherTasks(int slowKeyCount, int processorCount) {
        var scheduler = new LockingScheduler();
        Environment simulated = new Simulation(1).addProcess("node").getEnvironment();
        var hasEnded = new AtomicBoolean();
        List<CompletableFuture<?>> slowResults = new ArrayList<>();
        List<CompletableFuture<?>> otherResults = new ArrayList<>();
        try (var workers = new PooledWorkers(scheduler, 2)) {
            var queue = new TaskQueue(
                    new Environment(
                            scheduler,
                            workers,
                            simulated.disk(),
                            simulated.wallClock(),
                            simulated.random(),
                            simulated.memory()),
                    PipelineConfig.forMachine((long) processorCount << 27, processorCount));
            scheduler.execute(() -> {
                for (int index = 0; index < 20; index++) {
                    slowResults.add(queue.submitTask(
                            /* isBacklog= */ false, "slow" + index % slowKeyCount, workspace -> {
                                while (!hasEnded.get()) {
                                    workspace.checkNotCancelled();
                                }
                                return true;
                            }));
                }
                otherResults.add(queue.submitTask(/* isBacklog= */ false, "fast", _ -> true));
                otherResults.add(queue.submitTask(/* isBacklog= */ false, null, _ -> true));
            });

            assertThat(Futures.allOf(otherResults)).succeedsWithin(Duration.ofMinutes(1));
            hasEnded.set(true);
            assertThat(Futures.allOf(slowResults)).succeedsWithin(Duration.ofMinutes(1));
        } finally {
            hasEnded.set(true);
        }
    }
}

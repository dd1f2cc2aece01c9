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
                    PipelineConfig.forMachine(1 << 30, 8));
            scheduler.execute(() -> {
                for (int index = 0; index < 20; index++) {
                    slowResults.add(queue.submitTask(
                            /* isBacklog= */ false, "slow", workspace -> {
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

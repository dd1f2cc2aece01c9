package io.cinder.core.runtime.system;

import java.time.Duration;
import java.util.function.DoubleSupplier;

/// How a [WorkPacer] adjusts its limit, which is a number of processors.
enum PacingPolicy {
    /// File loads, rewrites and paced merges grow while they hardly wait for a processor. On a small node with requests
    /// they always wait, so the minimum decides (journal/cpu-sharing.md). They stay paced between the requests of a
    /// lightly loaded node, which come seconds apart.
    BULK(Duration.ofSeconds(30)) {
        private static final double MAX_WAIT_RATIO = 0.15;

        // Their transfers and collections use about as much again on other threads.
        private static final double IDLE_SHARE = 0.25;

        // Under a CPU quota, idle processors are not available, so only short waits allow more than this.
        private static final double MAX_IDLE_BASED_LIMIT = 0.25;

        @Override
        double computeMinLimit(int processorCount, DoubleSupplier idleProcessorCount) {
            // The work also ends on a node that is never idle.
            double guaranteedLimit = Math.clamp(0.02 * processorCount, 0.04, 0.15);
            return Math.clamp(IDLE_SHARE * idleProcessorCount.getAsDouble(), guaranteedLimit, MAX_IDLE_BASED_LIMIT);
        }

        @Override
        double computeLimit(double limit, double usedProcessorCount, double waitRatio) {
            return limit * (waitRatio > MAX_WAIT_RATIO ? MIN_FACTOR : 1.25);
        }
    },

    /// A backlog of pushes keeps the processors about 85% busy (journal/overload.md).
    BACKLOG(Duration.ofSeconds(1)) {
        private static final double TARGET_WAIT_RATIO = 1.25;

        // An interval has only a few tasks, so its ratio is noisy.
        private static final double GAIN = 0.2;

        @Override
        double computeMinLimit(int processorCount, DoubleSupplier idleProcessorCount) {
            return 0.1;
        }

        @Override
        double computeLimit(double limit, double usedProcessorCount, double waitRatio) {
            double factor = Math.clamp(Math.pow(TARGET_WAIT_RATIO / waitRatio, GAIN), MIN_FACTOR, 1.5);
            // A limit that grew while uploads stalled would take seconds to fall again.
            return Math.min(limit * factor, 2 * usedProcessorCount);
        }
    };

    private static final double MIN_FACTOR = 0.6;

    /// The time after a client's last task at which pacing ends.
    final Duration clientTimeout;

    PacingPolicy(Duration clientTimeout) {
        this.clientTimeout = clientTimeout;
    }

    abstract double computeMinLimit(int processorCount, DoubleSupplier idleProcessorCount);

    /// Returns the limit for the next interval.
    ///
    /// @param waitRatio the time in the run queue per CPU time
    abstract double computeLimit(double limit, double usedProcessorCount, double waitRatio);
}

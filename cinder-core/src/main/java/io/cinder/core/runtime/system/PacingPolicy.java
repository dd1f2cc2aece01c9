package io.cinder.core.runtime.system;

import java.time.Duration;

/// How a [WorkPacer] adjusts its limit, which is a number of processors.
enum PacingPolicy {
    /// Beyond their minimum, which loads 3 TB of CSV in about five minutes on 240 nodes, file loads use only idle
    /// processors. They stay paced between the requests of a lightly loaded node, which come seconds apart.
    BULK(0.5, 0.15, Duration.ofSeconds(30)) {
        private static final double MAX_WAIT_RATIO = 0.15;

        @Override
        double computeLimit(double limit, double usedProcessorCount, double waitRatio) {
            return limit * (waitRatio > MAX_WAIT_RATIO ? MIN_FACTOR : 1.25);
        }
    },

    /// A backlog of pushes keeps the processors about 85% busy (journal/overload.md).
    BACKLOG(0.25, 0.1, Duration.ofSeconds(1)) {
        private static final double TARGET_WAIT_RATIO = 1.25;

        // An interval has only a few tasks, so its ratio is noisy.
        private static final double GAIN = 0.2;

        @Override
        double computeLimit(double limit, double usedProcessorCount, double waitRatio) {
            double factor = Math.clamp(Math.pow(TARGET_WAIT_RATIO / waitRatio, GAIN), MIN_FACTOR, 1.5);
            // A limit that grew while uploads stalled would take seconds to fall again.
            return Math.min(limit * factor, 2 * usedProcessorCount);
        }
    };

    private static final double MIN_FACTOR = 0.6;

    final double initialLimit;
    final double minLimit;

    /// The time after a client's last task at which pacing ends.
    final Duration clientTimeout;

    PacingPolicy(double initialLimit, double minLimit, Duration clientTimeout) {
        this.initialLimit = initialLimit;
        this.minLimit = minLimit;
        this.clientTimeout = clientTimeout;
    }

    /// Returns the limit for the next interval.
    ///
    /// @param waitRatio the time in the run queue per CPU time
    abstract double computeLimit(double limit, double usedProcessorCount, double waitRatio);
}

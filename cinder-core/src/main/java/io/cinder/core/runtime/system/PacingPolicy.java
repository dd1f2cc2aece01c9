package io.cinder.core.runtime.system;

/// How a [WorkPacer] adjusts its limit, which is a number of processors.
enum PacingPolicy {
    /// File loads have hours, so they use only processors that are idle.
    BULK(0.1) {
        private static final double MAX_WAIT_RATIO = 0.15;

        @Override
        double computeLimit(double limit, double usedProcessorCount, double waitRatio) {
            return limit * (waitRatio > MAX_WAIT_RATIO ? MIN_FACTOR : 1.25);
        }
    },

    /// A backlog of pushes keeps the processors about 85% busy (journal/overload.md).
    BACKLOG(0.25) {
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

    PacingPolicy(double initialLimit) {
        this.initialLimit = initialLimit;
    }

    /// Returns the limit for the next interval.
    ///
    /// @param waitRatio the time in the run queue per CPU time
    abstract double computeLimit(double limit, double usedProcessorCount, double waitRatio);
}

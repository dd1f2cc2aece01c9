package io.cinder.load.push;

import io.cinder.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/// Measures the consecutive phases of [PushReport.Timings]. It belongs to the event loop.
final class PhaseTimer {
    private final Scheduler scheduler;
    private final List<Long> boundaryNanos = new ArrayList<>();

    PhaseTimer(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /// Marks the start of the push, or the end of a phase.
    void markBoundary() {
        boundaryNanos.add(scheduler.getNanoTime());
    }

    PushReport.Timings getTimings() {
        return new PushReport.Timings(getPhaseTime(0), getPhaseTime(1), getPhaseTime(2));
    }

    private Duration getPhaseTime(int phaseIndex) {
        return phaseIndex + 1 < boundaryNanos.size()
                ? Duration.ofNanos(boundaryNanos.get(phaseIndex + 1) - boundaryNanos.get(phaseIndex))
                : Duration.ZERO;
    }
}

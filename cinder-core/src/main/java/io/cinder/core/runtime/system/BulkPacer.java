package io.cinder.core.runtime.system;

import com.google.common.base.Ticker;
import java.time.Duration;

/// Limits the CPU time of bulk work while it competes with clients' requests for processors. Thread-safe.
///
/// A low priority is not enough: without idle processors, each of a request's many wakeups waits for a preemption.
/// The signal is the bulk threads' own time in the run queue, which also reflects CPU quotas and other processes.
final class BulkPacer {
    /// This loads CSV at about twice the pace of 3 TB in 30 minutes on 240 nodes.
    private static final double MIN_PROCESSOR_COUNT = 0.1;

    /// A step that also loads classes takes a hundred times as long as others.
    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /// The time in the run queue per CPU time, above which the limit falls.
    private static final double MAX_WAIT_RATIO = 0.15;

    private static final double DECREASE_FACTOR = 0.6;
    private static final double INCREASE_FACTOR = 1.25;
    private static final long ADJUSTMENT_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
    private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    private final Ticker clock;
    private final int processorCount;
    private volatile long clientTaskNanos;
    private double allowedProcessorCount;

    /// The time by which the limit covers all recorded CPU time.
    private long resumeNanos;

    private long intervalStartNanos;
    private ThreadTimes intervalTimes = ThreadTimes.ZERO;

    BulkPacer(Ticker clock, int processorCount) {
        this.clock = clock;
        this.processorCount = processorCount;
        resumeNanos = clock.read() - IDLE_TIMEOUT_NANOS;
        clientTaskNanos = resumeNanos;
        intervalStartNanos = resumeNanos;
    }

    void recordClientTask() {
        clientTaskNanos = clock.read();
    }

    /// Records one step of bulk work, and returns how long its thread must pause.
    synchronized Duration recordStep(ThreadTimes times) {
        long nowNanos = clock.read();
        if (isIdleSince(clientTaskNanos)) {
            return Duration.ZERO;
        }
        intervalTimes = intervalTimes.plus(times);
        if (nowNanos - intervalStartNanos >= ADJUSTMENT_INTERVAL_NANOS) {
            adjustLimit(nowNanos);
        }
        long delayNanos = Math.max(resumeNanos - nowNanos, -times.cpuNanos() - times.waitNanos())
                + (long) (times.cpuNanos() / allowedProcessorCount);
        resumeNanos = nowNanos + Math.min(delayNanos, MAX_DELAY_NANOS);
        return Duration.ofNanos(Math.max(0, resumeNanos - nowNanos));
    }

    /// Returns enough tasks to reach the limit if each waits for I/O half of the time. More would only hold memory.
    synchronized int getUsefulTaskCount() {
        if (isIdleSince(clientTaskNanos)) {
            return Integer.MAX_VALUE;
        }
        return isIdleSince(resumeNanos) ? 1 : (int) Math.ceil(2 * allowedProcessorCount);
    }

    private boolean isIdleSince(long activityNanos) {
        return clock.read() - activityNanos >= IDLE_TIMEOUT_NANOS;
    }

    private void adjustLimit(long nowNanos) {
        double factor = intervalTimes.waitNanos() > MAX_WAIT_RATIO * intervalTimes.cpuNanos()
                ? DECREASE_FACTOR
                : INCREASE_FACTOR;
        // The limit of an earlier load says nothing about the present traffic.
        allowedProcessorCount = isIdleSince(resumeNanos)
                ? MIN_PROCESSOR_COUNT
                : Math.clamp(allowedProcessorCount * factor, MIN_PROCESSOR_COUNT, processorCount);
        intervalStartNanos = nowNanos;
        intervalTimes = ThreadTimes.ZERO;
    }
}

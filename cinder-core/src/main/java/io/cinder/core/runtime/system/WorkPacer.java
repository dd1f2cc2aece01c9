package io.cinder.core.runtime.system;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.function.DoubleSupplier;

/// Limits the CPU time of one class of work while it competes with clients' requests for processors. Thread-safe.
///
/// A low priority is not enough: without idle processors, each of a request's many wakeups waits for a preemption.
/// The signal is its threads' own time in the run queue, which also reflects CPU quotas and other processes.
final class WorkPacer {
    /// A step that also loads classes takes a hundred times as long as others.
    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long ADJUSTMENT_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
    private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    /// New work starts at this multiple of the minimum.
    private static final double INITIAL_LIMIT_RATIO = 2.5;

    private final Ticker clock;
    private final int processorCount;
    private final PacingPolicy policy;
    private final DoubleSupplier idleProcessorCount;
    private volatile long clientTaskNanos;
    private double allowedProcessorCount;

    /// The time by which the limit covers all recorded CPU time.
    private long resumeNanos;

    private long intervalStartNanos;
    private ThreadTimes intervalTimes = ThreadTimes.ZERO;

    WorkPacer(Ticker clock, int processorCount, PacingPolicy policy, DoubleSupplier idleProcessorCount) {
        this.idleProcessorCount = idleProcessorCount;
        this.clock = clock;
        this.processorCount = processorCount;
        this.policy = policy;
        resumeNanos = clock.read() - IDLE_TIMEOUT_NANOS;
        clientTaskNanos = clock.read() - policy.clientTimeout.toNanos();
        intervalStartNanos = resumeNanos;
    }

    void recordClientTask() {
        clientTaskNanos = clock.read();
    }

    /// Records one step of bulk work, and returns how long its thread must pause.
    synchronized Duration recordStep(ThreadTimes times) {
        long nowNanos = clock.read();
        if (!hasClients()) {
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
        if (!hasClients()) {
            return Integer.MAX_VALUE;
        }
        return isIdleSince(resumeNanos) ? 1 : (int) Math.ceil(2 * allowedProcessorCount);
    }

    /// Returns the processors that the work may use, or has last been allowed to.
    synchronized double getLimit() {
        return hasClients() && allowedProcessorCount > 0 ? allowedProcessorCount : processorCount;
    }

    private boolean hasClients() {
        return clock.read() - clientTaskNanos < policy.clientTimeout.toNanos();
    }

    private boolean isIdleSince(long activityNanos) {
        return clock.read() - activityNanos >= IDLE_TIMEOUT_NANOS;
    }

    private void adjustLimit(long nowNanos) {
        double cpuNanos = Math.max(1, intervalTimes.cpuNanos());
        double limit = policy.computeLimit(
                allowedProcessorCount,
                cpuNanos / (nowNanos - intervalStartNanos),
                intervalTimes.waitNanos() / cpuNanos);
        double minLimit = policy.computeMinLimit(processorCount, idleProcessorCount);
        // The limit of an earlier load says nothing about the present traffic.
        allowedProcessorCount =
                isIdleSince(resumeNanos) ? INITIAL_LIMIT_RATIO * minLimit : Math.clamp(limit, minLimit, processorCount);
        intervalStartNanos = nowNanos;
        intervalTimes = ThreadTimes.ZERO;
    }
}

package io.cinder.load.routine;

import java.time.Duration;
/// Decides whether a task makes its records visible in time, without comparing clocks. It belongs to the event loop.
///
/// Once a batch that reached the end of the log has committed, no invisible record is older than that batch's end.

final class DelayTracker {
    /// The target is a second, of which the producer and the brokers take a part.
    private static final long MAX_DELAY_NANOS = Duration.ofMillis(750).toNanos();

    /// Of the last eight reports, which span four seconds. A start or one slow commit affects fewer.
    private static final int MIN_LATE_REPORT_COUNT = 5;

    private static final int MIN_TIMELY_REPORT_COUNT = 7;
    private static final int REPORT_WINDOW_MASK = 0xff;

    private long visibleNanos;
    private long maxDelayNanos;
    private int lateReportBits;
    private int timelyReportBits;

    DelayTracker(long nowNanos) {
        visibleNanos = nowNanos;
    }

    /// States that the records which the log had at `readNanos` are visible.
    void recordVisibility(long readNanos, long nowNanos) {
        maxDelayNanos = Math.max(maxDelayNanos, nowNanos - visibleNanos);
        visibleNanos = readNanos;
    }

    /// States that the log had no new record until now.
    void recordIdleTime(long nowNanos) {
        visibleNanos = nowNanos;
    }

    /// Ends the interval of one report.
    void finishInterval(long nowNanos) {
        boolean isLate = Math.max(maxDelayNanos, nowNanos - visibleNanos) > MAX_DELAY_NANOS;
        maxDelayNanos = 0;
        lateReportBits = ((lateReportBits << 1) | (isLate ? 1 : 0)) & REPORT_WINDOW_MASK;
        timelyReportBits = ((timelyReportBits << 1) | (isLate ? 0 : 1)) & REPORT_WINDOW_MASK;
    }

    boolean isLate() {
        return Integer.bitCount(lateReportBits) >= MIN_LATE_REPORT_COUNT;
    }

    boolean isInTime() {
        return Integer.bitCount(timelyReportBits) >= MIN_TIMELY_REPORT_COUNT;
    }
}

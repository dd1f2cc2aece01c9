package io.cinder.coordinator.correction;

import io.cinder.coordinator.machine.EntryStamp;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/// Bounds the true times of log entries, although one wall clock may have been wrong.
///
/// The *offset* of a stamp is its wall time minus its log time. Log time never runs faster than real time, so true
/// offsets never decrease: they lie between that of the oldest stamp and the current one. A stamp outside that range is
/// wrong, and only its log time tells when it was made.
///
/// @param minOffsetMillis that of the oldest stamp, or [#UNKNOWN_OFFSET_MILLIS] if both current clocks contradict it
/// @param maxTrustedOffsetMillis the current offset by the earlier clock
/// @param maxOffsetMillis the current offset by the later clock
record StampTimes(long minOffsetMillis, long maxTrustedOffsetMillis, long maxOffsetMillis) {
    private static final long UNKNOWN_OFFSET_MILLIS = Long.MIN_VALUE / 2;

    /// Clocks that differ by less both count as correct.
    static final long MAX_CLOCK_SKEW_MILLIS = 2_000;

    /// @param newest the last applied entry
    /// @param nodeEpochMillis the current time by the clock of the node that reads
    static StampTimes of(EntryStamp oldest, EntryStamp newest, long nodeEpochMillis) {
        long[] currentOffsets = {getOffsetMillis(newest), nodeEpochMillis - newest.logTimeMillis()};
        long oldestOffset = getOffsetMillis(oldest);
        LongSummaryStatistics consistent = LongStream.of(currentOffsets)
                .filter(offset -> offset >= oldestOffset - MAX_CLOCK_SKEW_MILLIS)
                .summaryStatistics();
        if (consistent.getCount() > 0) {
            return new StampTimes(oldestOffset, consistent.getMin(), consistent.getMax());
        }
        LongSummaryStatistics all = LongStream.of(currentOffsets).summaryStatistics();
        return new StampTimes(UNKNOWN_OFFSET_MILLIS, all.getMin(), all.getMax());
    }

    static boolean isAheadOf(EntryStamp stamp, EntryStamp other) {
        return getOffsetMillis(stamp) > getOffsetMillis(other) + MAX_CLOCK_SKEW_MILLIS;
    }

    /// Returns the latest time of `stamp` if the clock of `later` was correct.
    static long getLatestMillisBy(EntryStamp stamp, EntryStamp later) {
        return isAheadOf(stamp, later) ? stamp.logTimeMillis() + getOffsetMillis(later) : stamp.epochMillis();
    }

    long getEarliestMillis(EntryStamp stamp) {
        return isTrusted(stamp) ? stamp.epochMillis() : stamp.logTimeMillis() + minOffsetMillis;
    }

    long getLatestMillis(EntryStamp stamp) {
        return isTrusted(stamp) ? stamp.epochMillis() : stamp.logTimeMillis() + maxOffsetMillis;
    }

    boolean isTrusted(EntryStamp stamp) {
        long offset = getOffsetMillis(stamp);
        return offset >= minOffsetMillis - MAX_CLOCK_SKEW_MILLIS
                && offset <= maxTrustedOffsetMillis + MAX_CLOCK_SKEW_MILLIS;
    }

    private static long getOffsetMillis(EntryStamp stamp) {
        return stamp.epochMillis() - stamp.logTimeMillis();
    }
}

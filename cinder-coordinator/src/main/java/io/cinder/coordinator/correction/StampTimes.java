package io.cinder.coordinator.correction;

import io.cinder.coordinator.machine.EntryStamp;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/// Bounds the true times of log entries, although one wall clock may have been wrong.
///
/// The *offset* of a stamp is its wall time minus its log time. Log time never runs faster than real time, so true
/// offsets never decrease: they lie between that of the oldest stamp and the current one. A stamp outside that range is
/// wrong, and only its log time tells when it was made. So is one that its [NodeClocks] contradict from within
/// that range.
///
/// @param minOffsetMillis that of the oldest stamp, or [#UNKNOWN_OFFSET_MILLIS] if both current clocks contradict it
/// @param maxTrustedOffsetMillis the current offset by the earlier clock
/// @param maxOffsetMillis the current offset by the later clock
/// @param findNodeClocks takes the `leaderStartIndex` of a stamp
record StampTimes(
        long minOffsetMillis,
        long maxTrustedOffsetMillis,
        long maxOffsetMillis,
        LongFunction<Optional<NodeClocks>> findNodeClocks) {
    private static final long UNKNOWN_OFFSET_MILLIS = Long.MIN_VALUE / 2;

    /// Clocks that differ by less both count as correct.
    static final long MAX_CLOCK_SKEW_MILLIS = 2_000;

    /// @param newest the last applied entry
    /// @param nodeEpochMillis the current time by the clock of the node that reads
    static StampTimes of(
            EntryStamp oldest,
            EntryStamp newest,
            long nodeEpochMillis,
            LongFunction<Optional<NodeClocks>> findNodeClocks) {
        long[] currentOffsets = {getOffsetMillis(newest), nodeEpochMillis - newest.logTimeMillis()};
        // While the nodes still contradict the leader, times are those of the leader's clock.
        long oldestOffset = findContradiction(oldest, findNodeClocks)
                .filter(_ -> findContradiction(newest, findNodeClocks).isEmpty())
                .map(clocks -> Math.min(clocks.maxOffsetMillis(), getOffsetMillis(oldest)))
                .orElse(getOffsetMillis(oldest));
        LongSummaryStatistics consistent = LongStream.of(currentOffsets)
                .filter(offset -> offset >= oldestOffset - MAX_CLOCK_SKEW_MILLIS)
                .summaryStatistics();
        if (consistent.getCount() > 0) {
            return new StampTimes(oldestOffset, consistent.getMin(), consistent.getMax(), findNodeClocks);
        }
        LongSummaryStatistics all = LongStream.of(currentOffsets).summaryStatistics();
        return new StampTimes(UNKNOWN_OFFSET_MILLIS, all.getMin(), all.getMax(), findNodeClocks);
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

    boolean isPlausible(EntryStamp stamp) {
        long offset = getOffsetMillis(stamp);
        return offset >= minOffsetMillis - MAX_CLOCK_SKEW_MILLIS
                && offset <= maxTrustedOffsetMillis + MAX_CLOCK_SKEW_MILLIS;
    }

    private boolean isTrusted(EntryStamp stamp) {
        return isPlausible(stamp)
                && findContradiction(stamp, findNodeClocks)
                        .filter(clocks -> clocks.overlapsRange(minOffsetMillis, maxTrustedOffsetMillis))
                        .isEmpty();
    }

    private static Optional<NodeClocks> findContradiction(
            EntryStamp stamp, LongFunction<Optional<NodeClocks>> findNodeClocks) {
        return findNodeClocks
                .apply(stamp.leaderStartIndex())
                .filter(clocks -> clocks.contradictsOffset(getOffsetMillis(stamp)));
    }

    private static long getOffsetMillis(EntryStamp stamp) {
        return stamp.epochMillis() - stamp.logTimeMillis();
    }
}

package io.cinder.coordinator.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;

/// The range of [offsets][StampTimes] that the clocks of most nodes had during one leadership. As a command, it
/// replaces the stored range of that leadership.
///
/// @param leaderStartIndex identifies the leadership, as in [EntryStamp]
@TypeId(267)
record NodeClocks(long leaderStartIndex, long minOffsetMillis, long maxOffsetMillis) implements Command<Empty> {
    boolean contradictsOffset(long offsetMillis) {
        return !overlapsRange(offsetMillis, offsetMillis);
    }

    boolean overlapsRange(long fromOffsetMillis, long throughOffsetMillis) {
        return fromOffsetMillis <= maxOffsetMillis + StampTimes.MAX_CLOCK_SKEW_MILLIS
                && throughOffsetMillis >= minOffsetMillis - StampTimes.MAX_CLOCK_SKEW_MILLIS;
    }
}

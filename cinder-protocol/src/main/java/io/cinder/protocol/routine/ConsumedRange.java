package io.cinder.protocol.routine;

/// States that every committed record from `startOffset` up to a position was consumed.
///
/// @param maxTimestampMillis the highest timestamp of those records; `Long.MIN_VALUE` if there is none
public record ConsumedRange(long startOffset, long maxTimestampMillis) {}

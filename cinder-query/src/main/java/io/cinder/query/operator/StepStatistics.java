package io.cinder.query.operator;

/// What one step of a plan has done.
///
/// @param scannedRowCount the rows of a scan that remained after pruning, before its conditions
/// @param elapsedNanos includes the time of the step's inputs
public record StepStatistics(long rowCount, long scannedRowCount, long elapsedNanos) {}

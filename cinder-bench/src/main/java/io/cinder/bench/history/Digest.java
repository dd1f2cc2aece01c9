package io.cinder.bench.history;

/// Identifies the rows of a batch.
///
/// @param checksum the sum of a random value in each row
public record Digest(long rowCount, long checksum) {}

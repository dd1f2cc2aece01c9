package io.cinder.storage.segment;

import io.cinder.core.id.TransactionId;

/// The rows that one load contributed to a segment.
public record SegmentVersion(long version, TransactionId transactionId, long rowCount) {}

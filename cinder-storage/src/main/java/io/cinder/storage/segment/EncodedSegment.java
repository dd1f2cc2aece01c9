package io.cinder.storage.segment;

import java.nio.ByteBuffer;

/// The rows of one batch that belong to one tablet, as a load segment.
public record EncodedSegment(long partitionKey, int bucketIndex, int rowCount, ByteBuffer bytes) {
    /// The `bucketIndex` of a segment with rows of all buckets, which any shared tablet of its partition can take.
    public static final int ALL_BUCKETS = -1;
}

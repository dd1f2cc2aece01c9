package io.cinder.storage.segment;

import java.nio.ByteBuffer;

/// The rows of one batch that belong to one tablet, as a load segment.
public record EncodedSegment(long partitionKey, int bucketIndex, int rowCount, ByteBuffer bytes) {}

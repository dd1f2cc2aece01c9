package io.cinder.storage.segment;

import io.cinder.core.id.TableId;
import java.nio.ByteBuffer;
import java.util.List;

/// The rows of one batch that belong to one tablet, as a load segment.
///
/// @param viewDeltas what some rows of the same load add to the materialized views of its table
/// @param tableIndex the position of its table among those of its input: 0, except for a child table
public record EncodedSegment(
        long partitionKey,
        int bucketIndex,
        int rowCount,
        ByteBuffer bytes,
        List<ViewDelta> viewDeltas,
        int tableIndex) {
    /// The `bucketIndex` of a segment with rows of all buckets, which any shared tablet of its partition can take.
    public static final int ALL_BUCKETS = -1;

    /// A load updates a view only if the source rows of its deltas add up to all of its rows, so losing one is safe.
    ///
    /// @param sourceRowCount the base rows that `segments` aggregate, with those that the view's filter excludes
    /// @param segments their bytes are no segments, but those of `io.cinder.storage.view.DeltaEncoder`
    public record ViewDelta(TableId viewId, int sourceRowCount, List<EncodedSegment> segments) {}

    public EncodedSegment(long partitionKey, int bucketIndex, int rowCount, ByteBuffer bytes) {
        this(partitionKey, bucketIndex, rowCount, bytes, List.of(), 0);
    }

    public EncodedSegment withViewDeltas(List<ViewDelta> deltas) {
        return new EncodedSegment(partitionKey, bucketIndex, rowCount, bytes, deltas, tableIndex);
    }

    public EncodedSegment withTableIndex(int newTableIndex) {
        return new EncodedSegment(partitionKey, bucketIndex, rowCount, bytes, viewDeltas, newTableIndex);
    }
}

package io.cinder.protocol.replica;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/// Reads the next bytes of a segment whose location [FetchVersions] or [LocatePendingSegments] returned.
///
/// It fails with `VERSION_NOT_AVAILABLE` if the source has since restarted, or has merged or moved the segment.
///
/// @param pendingTransactionId null for a segment of committed versions
@TypeId(303)
public record ReadSegmentRange(
        NodeIncarnation source,
        TabletId tabletId,
        @Nullable TransactionId pendingTransactionId,
        FetchVersions.SegmentLocation location,
        long segmentOffset)
        implements Request<ReadSegmentRange.Response> {
    /// @param bytes at least one byte, from `segmentOffset`
    public record Response(ByteBuffer bytes) {}

    public ReadSegmentRange skipBytes(int length) {
        return new ReadSegmentRange(source, tabletId, pendingTransactionId, location, segmentOffset + length);
    }

    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.BULK;
    }
}

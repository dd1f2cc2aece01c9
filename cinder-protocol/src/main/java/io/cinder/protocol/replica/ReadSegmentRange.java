package io.cinder.protocol.replica;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// Reads the next bytes of a segment whose location [FetchVersions] or [LocatePendingSegments] returned.
///
/// It fails with `VERSION_NOT_AVAILABLE` if the source has since restarted, or has merged or moved the segment.
///
/// @param pendingTransactionId null for a segment of committed versions
/// @param priority null for the result of a merge or a file load, which the limits of repair do not slow
@TypeId(303)
public record ReadSegmentRange(
        NodeIncarnation source,
        TabletId tabletId,
        @Nullable TransactionId pendingTransactionId,
        FetchVersions.SegmentLocation location,
        long segmentOffset,
        @Nullable RepairPriority priority)
        implements Request<ReadSegmentRange.Response> {
    /// @param bytes from `segmentOffset`; all ranges of a segment but its last have the same length
    /// @param delay as in [FetchVersions.Response]
    public record Response(ByteBuffer bytes, Duration delay) {}

    /// Requests the first range.
    public ReadSegmentRange(
            NodeIncarnation source,
            TabletId tabletId,
            @Nullable TransactionId pendingTransactionId,
            FetchVersions.SegmentLocation location) {
        this(source, tabletId, pendingTransactionId, location, 0, null);
    }

    public ReadSegmentRange selectRange(long newOffset, @Nullable RepairPriority newPriority) {
        return new ReadSegmentRange(source, tabletId, pendingTransactionId, location, newOffset, newPriority);
    }

    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.BULK;
    }
}

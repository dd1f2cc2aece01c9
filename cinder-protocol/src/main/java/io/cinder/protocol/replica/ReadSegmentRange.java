package io.cinder.protocol.replica;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;
import java.nio.ByteBuffer;

/// Reads the next bytes of a segment that [FetchVersions] returned by location.
///
/// It fails with `VERSION_NOT_AVAILABLE` if the source has since restarted, or has merged or moved the segment.
@TypeId(303)
public record ReadSegmentRange(
        NodeIncarnation source, TabletId tabletId, FetchVersions.SegmentLocation location, long segmentOffset)
        implements Request<ReadSegmentRange.Response> {
    /// @param bytes at least one byte, from `segmentOffset`
    public record Response(ByteBuffer bytes) {}

    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.BULK;
    }
}

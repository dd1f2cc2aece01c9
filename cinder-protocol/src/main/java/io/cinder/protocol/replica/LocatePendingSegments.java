package io.cinder.protocol.replica;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;
import java.util.List;

/// Asks a peer where the segments of a pending part are, in order to copy them with [ReadSegmentRange].
@TypeId(306)
public record LocatePendingSegments(PartId part) implements Request<LocatePendingSegments.Response> {
    /// @param segments those that the peer holds, in any order
    public record Response(NodeIncarnation source, List<LocatedSegment> segments) {}

    public record LocatedSegment(int segmentIndex, int rowCount, FetchVersions.SegmentLocation location) {}

    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.BULK;
    }
}

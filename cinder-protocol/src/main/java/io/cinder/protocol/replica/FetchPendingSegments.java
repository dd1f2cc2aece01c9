package io.cinder.protocol.replica;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;
import java.util.BitSet;
import java.util.List;

/// Asks a peer for segments of an uncommitted part.
@TypeId(301)
public record FetchPendingSegments(PartId part, BitSet segmentIndexes)
        implements Request<FetchPendingSegments.Response> {
    /// @param segments those that the peer holds, as far as they fit in one message
    public record Response(List<Prepare.PendingSegment> segments) {}

    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.DATA;
    }
}

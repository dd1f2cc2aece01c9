package io.cinder.protocol.replica;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Message;
import io.cinder.protocol.transport.TrafficClass;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/// Tells a peer that it can get merged segments with [FetchVersions], instead of merging the same versions itself.
///
/// It is only a hint: a peer that misses it merges a little later.
///
/// @param epoch the source's cluster epoch; in another epoch, the same version may be another load
/// @param segmentBytes the result itself if it is one small segment, which spares the fetch
@TypeId(304)
public record AnnounceMerge(
        NodeIncarnation source,
        int epoch,
        TabletId tabletId,
        long[] versionRanges,
        int segmentCount,
        long sizeBytes,
        @Nullable ByteBuffer segmentBytes)
        implements Message {
    public AnnounceMerge withoutSegmentBytes() {
        return new AnnounceMerge(source, epoch, tabletId, versionRanges, segmentCount, sizeBytes, null);
    }

    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.BULK;
    }
}

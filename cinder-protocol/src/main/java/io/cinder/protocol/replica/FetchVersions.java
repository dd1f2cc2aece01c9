package io.cinder.protocol.replica;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Asks a peer for committed versions of a tablet.
///
/// @param epoch the caller's cluster epoch; in another epoch, the same version may be another load
/// @param versionRanges the inclusive start and the exclusive end of each range
/// @param urgent a query waits for the result
@TypeId(302)
public record FetchVersions(int epoch, TabletId tabletId, long[] versionRanges, boolean urgent)
        implements Request<FetchVersions.Response> {
    /// @param rowsets cover some of the requested versions that the peer holds; the caller asks again for the rest
    /// @param delay how long a repair waits before its next request, for the bandwidth limit of the source
    public record Response(NodeIncarnation source, List<RemoteRowset> rowsets, Duration delay) {
        public Response(NodeIncarnation source, List<RemoteRowset> rowsets) {
            this(source, rowsets, Duration.ZERO);
        }

        public long countInlineBytes() {
            return rowsets.stream()
                    .flatMap(rowset -> rowset.segments().stream())
                    .mapToLong(segment -> segment instanceof InlineSegment inline
                            ? inline.bytes().remaining()
                            : 0)
                    .sum();
        }

        public Response withDelay(Duration newDelay) {
            return new Response(source, rowsets, newDelay);
        }
    }

    /// Segments that together hold every row of some versions, which may include unrequested ones.
    ///
    /// @param loadTransactionId the transaction of unmerged segments, or null for merged ones
    public record RemoteRowset(
            long[] versionRanges, @Nullable TransactionId loadTransactionId, List<RemoteSegment> segments) {}

    public sealed interface RemoteSegment {}

    @TypeId(1)
    public record InlineSegment(ByteBuffer bytes) implements RemoteSegment {}

    /// A segment that does not fit in the response. The caller copies it with [ReadSegmentRange].
    @TypeId(2)
    public record SegmentLocation(long fileNumber, long fileOffset, long sizeBytes) implements RemoteSegment {}

    public RepairPriority getPriority() {
        return urgent ? RepairPriority.URGENT : RepairPriority.BACKGROUND;
    }

    @Override
    public TrafficClass getTrafficClass() {
        return urgent ? TrafficClass.DATA : TrafficClass.BULK;
    }
}

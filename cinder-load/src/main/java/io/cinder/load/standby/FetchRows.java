package io.cinder.load.standby;

import io.cinder.core.codec.TypeId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.standby.LocateRows;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.storage.segment.SegmentVersion;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Reads the next page of some versions from a replica of a source.
///
/// @param readerId that of the previous page, or null for the first
/// @param position the snapshot of the round
/// @param schema that of the table at `position`
@TypeId(2090)
record FetchRows(
        @Nullable UUID readerId, int pageIndex, CommittedPosition position, TableSchema schema, LocateRows.Rows rows)
        implements Request<FetchRows.Page> {

    /// The rows of a segment that have one of the versions in `versionRanges`.
    ///
    /// @param binding null for a merged segment
    record Part(ByteBuffer segment, @Nullable SegmentVersion binding, long[] versionRanges) {}

    /// @param readerId null after the last page
    record Page(List<Part> parts, @Nullable UUID readerId) {}

    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.BULK;
    }
}

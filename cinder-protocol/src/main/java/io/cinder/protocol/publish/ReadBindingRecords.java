package io.cinder.protocol.publish;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.util.List;

/// Continues the retained commits of a [ReadNodeAssignments] response.
///
/// A record may be released between two pages. A majority then holds its versions, so repair can fetch them.
///
/// @param throughIndex the log index of the assignments; later commits arrive as events
@TypeId(189)
public record ReadBindingRecords(NodeId nodeId, long cursor, long throughIndex)
        implements LinearizableRead<ReadBindingRecords.Page> {
    /// @param nextCursor 0 after the last page
    public record Page(List<PublishEvent.TransactionCommitted> commits, long nextCursor) {}
}

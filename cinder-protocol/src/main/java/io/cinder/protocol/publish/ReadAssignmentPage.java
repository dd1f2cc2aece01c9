package io.cinder.protocol.publish;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.ChunkableRead;

/// Continues the assignments of a [ReadNodeAssignments] response. A page has no retained commits.
///
/// A page may be newer than the first. The node then applies some events again, which is harmless unless one restores
/// an older schema.
///
/// @param firstLogIndex the log index of the first page
/// @param ignoresOlderSchemas false up to release 0.2.0; the request then fails if the catalog has changed, and the
///     node starts over
@TypeId(188)
public record ReadAssignmentPage(
        NodeId nodeId, int dataEpoch, TabletId fromTabletId, long firstLogIndex, boolean ignoresOlderSchemas)
        implements ChunkableRead<ReadNodeAssignments.Response> {

    @Override
    public Class<ReadNodeAssignments.Response> getResponseType() {
        return ReadNodeAssignments.Response.class;
    }
}

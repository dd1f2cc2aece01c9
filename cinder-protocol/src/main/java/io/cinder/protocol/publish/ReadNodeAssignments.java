package io.cinder.protocol.publish;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.ChunkableRead;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Reads everything that a node must hold, at one log index from which it then polls.
///
/// @param incarnation must be current, because a node of an ended epoch would delete what [ReportReplicas] keeps
/// @param dataEpoch the cluster epoch in which the node wrote its data
@TypeId(181)
public record ReadNodeAssignments(NodeIncarnation incarnation, int dataEpoch)
        implements ChunkableRead<ReadNodeAssignments.Response> {
    /// @param retainedCommits the binding records of the node's tablets that the coordinator still keeps
    /// @param sharedVersions for each tablet that survived the recovery which ended `dataEpoch`, its version then.
    ///     The node discards its later versions, whose numbers are assigned again. Empty if `dataEpoch` is current.
    /// @param nextCursor continues `retainedCommits` with [ReadBindingRecords], unless it is 0
    /// @param nextTabletId continues `assignments` with [ReadAssignmentPage], unless it is null
    /// @param minCheckpointPositions a starting node masks a table's rows on each disk whose
    ///     checkpoint precedes this cluster epoch and log index, because a purge has erased some of them
    public record Response(
            long logIndex,
            List<TableDescriptor> tables,
            List<ReplicaAssignment> assignments,
            List<PublishEvent.TransactionCommitted> retainedCommits,
            Map<TabletId, Long> sharedVersions,
            long nextCursor,
            @Nullable TabletId nextTabletId,
            Map<TableId, Long> minCheckpointPositions) {
        /// Returns this response with the assignments of the next page.
        public Response addPage(Response page) {
            var allSharedVersions = new LinkedHashMap<>(sharedVersions);
            allSharedVersions.putAll(page.sharedVersions);
            var latestPositions = new LinkedHashMap<>(minCheckpointPositions);
            latestPositions.putAll(page.minCheckpointPositions);
            return new Response(
                    logIndex,
                    Stream.concat(tables.stream(), page.tables.stream())
                            .distinct()
                            .toList(),
                    Stream.concat(assignments.stream(), page.assignments.stream())
                            .toList(),
                    retainedCommits,
                    allSharedVersions,
                    nextCursor,
                    page.nextTabletId,
                    latestPositions);
        }
    }

    @Override
    public Class<Response> getResponseType() {
        return Response.class;
    }
}

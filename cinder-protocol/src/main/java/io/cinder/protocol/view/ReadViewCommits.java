package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.metadata.ViewCommit;
import io.cinder.protocol.rpc.Request;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Asks any coordinator which transactions have committed deltas to some tablets of views. A follower may be behind.
///
/// @param clusterId the cluster to which the coordinator must belong, or null for any
@TypeId(1552)
public record ReadViewCommits(@Nullable UUID clusterId, int clusterEpoch, NodeId nodeId, List<Cursor> cursors)
        implements Request<ReadViewCommits.Response> {

    /// The same request for the leader.
    @TypeId(1553)
    public record FromLeader(ReadViewCommits request) implements LinearizableRead<Response> {}

    /// @param position the caller knows the commits through this one
    public record Cursor(TabletId tabletId, long position) {}

    /// @param tablets only those of current view partitions whose deltas the node receives
    public record Response(List<TabletCommits> tablets) {}

    /// @param evictedPosition that of the tablet's last commit that the coordinator no longer knows
    /// @param position that of the base partition
    /// @param commits all of the tablet's after the cursor and `evictedPosition`, in order
    public record TabletCommits(
            TabletId tabletId, long evictedPosition, long flushedPosition, long position, List<ViewCommit> commits) {}
}

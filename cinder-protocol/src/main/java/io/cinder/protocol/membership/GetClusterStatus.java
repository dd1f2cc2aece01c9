package io.cinder.protocol.membership;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LeaderRequest;
import java.util.List;

/// Returns the leader's view of the cluster, from heartbeats.
@TypeId(132)
public record GetClusterStatus() implements LeaderRequest<GetClusterStatus.Response> {
    public record Response(String leaderName, List<NodeStatus> nodes) {}

    /// @param responsive a heartbeat arrived recently
    public record NodeStatus(
            NodeDescriptor descriptor,
            boolean responsive,
            int replicaCount,
            int laggingReplicaCount,
            int maxSegmentCount,
            long usableBytes,
            long capacityBytes) {}
}

package io.cinder.protocol.membership;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.transport.Address;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Starts a new incarnation of the node called `name`, and aborts the running loads of its earlier ones.
///
/// @param startNonce random per process start; a repeat returns the same incarnation
/// @param knownCluster the identity on the node's disk, or null for an empty disk
/// @param replacedIncarnationNumber from [GetIncarnationNumber]. If that is no longer the newest, the command fails
///     with `STALE_INCARNATION`, so that a delayed request of an ended process cannot fence the running one.
/// @param supportedFeatureLevel a node below the cluster's [FeatureLevel] is refused
@TypeId(130)
public record RegisterNode(
        UUID startNonce,
        @Nullable ClusterIdentity knownCluster,
        String name,
        Address address,
        int httpPort,
        String rack,
        long replacedIncarnationNumber,
        int supportedFeatureLevel)
        implements Command<RegisterNode.Response> {
    public record Response(ClusterIdentity cluster, NodeIncarnation incarnation) {}
}

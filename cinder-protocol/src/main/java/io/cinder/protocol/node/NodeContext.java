package io.cinder.protocol.node;

import io.cinder.core.runtime.Environment;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.rpc.Rpc;

/// The dependencies of the storage, load and query services of a registered node.
///
/// @param clusterEpoch the epoch in which `incarnation` registered
public record NodeContext(
        Environment environment,
        NodeIncarnation incarnation,
        Rpc rpc,
        CoordinatorClient coordinator,
        MetadataClient metadata,
        int clusterEpoch,
        PeerHealth peerHealth) {
    /// Creates the context of a node that has not yet called any other.
    public NodeContext(
            Environment environment,
            NodeIncarnation incarnation,
            Rpc rpc,
            CoordinatorClient coordinator,
            MetadataClient metadata,
            int clusterEpoch) {
        this(
                environment,
                incarnation,
                rpc,
                coordinator,
                metadata,
                clusterEpoch,
                new PeerHealth(environment.scheduler(), metadata::findCachedNode));
    }
}

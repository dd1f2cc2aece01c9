package io.cinder.protocol.membership;

/// What the operator intends for a node. It is independent of whether the node is alive.
public enum NodeMembership {
    ACTIVE,
    /// Its replicas move to other nodes. It serves requests meanwhile, and stays so across restarts.
    DECOMMISSIONING,
    /// It is stopped and has no replicas. Its record remains so that caches learn of the removal.
    REMOVED
}

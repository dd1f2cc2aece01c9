package io.cinder.protocol.membership;

/// The replicated state of a node. It steers placement and routing; safety never depends on it.
public enum NodeState {
    ALIVE,
    DEAD
}

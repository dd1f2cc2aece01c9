package io.cinder.protocol.replica;

/// The order in which repairs get a node's limited bandwidth.
public enum RepairPriority {
    /// A query waits for the result.
    URGENT,
    BACKGROUND
}

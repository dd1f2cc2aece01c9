package io.cinder.protocol.transaction;

/// The state of a label, with the names that Stream Load clients expect.
public enum LabelState {
    UNKNOWN,
    /// An attempt is running.
    PREPARE,
    /// A two-phase transaction holds the rows, and waits for its client to commit or abort it.
    PREPARED,
    VISIBLE,
    /// The last attempt failed recently, and the label is free.
    ABORTED
}

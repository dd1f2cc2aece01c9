package io.cinder.protocol.transaction;

/// The state of a label, with the names that Stream Load clients expect.
public enum LabelState {
    UNKNOWN,
    /// An attempt is running.
    PREPARE,
    VISIBLE,
    /// The last attempt failed recently, and the label is free.
    ABORTED
}

package io.cinder.load.push;

/// What a push does with its transaction.
public enum PushMode {
    /// Begins one and commits it.
    COMMIT,
    /// Begins a two-phase transaction and prepares it.
    PREPARE,
    /// Adds its rows to the open two-phase transaction with its label.
    APPEND
}

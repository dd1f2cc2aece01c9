package io.cinder.protocol.transaction;

import io.cinder.protocol.coordinator.Command;

/// A [PushRequest] that is logged.
public sealed interface PushCommand<R> extends PushRequest<R>, Command<R>
        permits DeferredBegin, BeginAndCommit, CommitTransaction {
    /// Returns the number of tablets that the command names, to which its size is proportional.
    int countTablets();
}

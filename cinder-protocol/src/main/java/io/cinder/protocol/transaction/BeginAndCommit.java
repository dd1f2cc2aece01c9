package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;

/// Applies `begin` and then `commit`. It is the only command of a short push.
@TypeId(162)
public record BeginAndCommit(DeferredBegin begin, CommitTransaction commit)
        implements Command<CommitTransaction.Response> {}

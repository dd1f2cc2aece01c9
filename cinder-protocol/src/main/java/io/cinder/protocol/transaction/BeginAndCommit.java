package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;

/// Applies `begin` and then `commit`. It is the only command of a short push.
@TypeId(162)
public record BeginAndCommit(DeferredBegin begin, CommitTransaction commit)
        implements PushCommand<CommitTransaction.Response> {
    @Override
    public int countTablets() {
        return commit.countTablets();
    }
}

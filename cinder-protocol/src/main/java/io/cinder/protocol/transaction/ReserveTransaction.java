package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LeaderRequest;

/// Starts a push without a log entry, if the leader knows of no other attempt with its label. Otherwise the leader
/// logs `begin`, and answers with its outcome.
@TypeId(160)
public record ReserveTransaction(BeginTransaction begin) implements LeaderRequest<ReserveTransaction.Response> {
    /// @param isDeferred the ID in `outcome` is only reserved, until the loader sends a [DeferredBegin]
    public record Response(BeginTransaction.Response outcome, boolean isDeferred) {}
}

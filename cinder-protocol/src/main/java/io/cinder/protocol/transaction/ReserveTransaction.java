package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import java.time.Duration;

/// Starts a push without a log entry, if the leader knows of no other attempt with its label. Otherwise the leader
/// logs `begin`, and answers with its outcome.
@TypeId(160)
public record ReserveTransaction(BeginTransaction begin) implements PushRequest<ReserveTransaction.Response> {
    /// @param isDeferred the ID in `outcome` is only reserved, until the loader sends a [DeferredBegin]
    /// @param batchInterval zero, or the time that the node should leave between its messages, each a [PushBatch]
    public record Response(BeginTransaction.Response outcome, boolean isDeferred, Duration batchInterval) {
        public Response(BeginTransaction.Response outcome, boolean isDeferred) {
            this(outcome, isDeferred, Duration.ZERO);
        }
    }
}

package io.cinder.load.push;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.rpc.Request;

/// Asks a loader about one of its pushes.
@TypeId(400)
record ProbeAttempt(TransactionId transactionId) implements Request<ProbeAttempt.Response> {
    /// @param hasWholeBody the attempt is running, and will end without its client
    /// @param isReceiving its upload makes progress; always false from release 0.1.0
    record Response(boolean hasWholeBody, boolean isReceiving) {}
}

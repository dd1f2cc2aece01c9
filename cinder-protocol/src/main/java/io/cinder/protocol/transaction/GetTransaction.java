package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.LinearizableRead;
import org.jspecify.annotations.Nullable;

/// Looks up a running or recently closed transaction by its ID.
@TypeId(155)
public record GetTransaction(TransactionId transactionId) implements LinearizableRead<GetTransaction.Response> {
    /// @param transaction null if the ID was never allocated or its record has expired
    public record Response(@Nullable TransactionRecord transaction) {}
}

package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;

/// Closes a transaction if it is still open. It has no effect on a committed one, or on a prepared one before its
/// timeout.
@TypeId(153)
public record AbortTransaction(TransactionId transactionId, String reason) implements Command<Empty> {}

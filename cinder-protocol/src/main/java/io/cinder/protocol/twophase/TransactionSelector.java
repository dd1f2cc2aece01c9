package io.cinder.protocol.twophase;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;

/// How a client names a transaction within a database.
public sealed interface TransactionSelector {
    @TypeId(1)
    record ById(TransactionId id) implements TransactionSelector {}

    /// Selects the transaction that committed the label, or else its oldest open one, or else its last aborted one.
    @TypeId(2)
    record ByLabel(Label label) implements TransactionSelector {}
}

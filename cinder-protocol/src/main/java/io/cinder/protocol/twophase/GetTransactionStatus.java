package io.cinder.protocol.twophase;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.protocol.coordinator.LinearizableRead;

/// Looks up a transaction. It fails with `TRANSACTION_NOT_FOUND` if the database has no record of it, or if it
/// committed into a table that is dropped or replaced by a restored copy, and no restored table has the commit.
@TypeId(260)
public record GetTransactionStatus(DatabaseId databaseId, TransactionSelector selector)
        implements LinearizableRead<TransactionStatus> {}

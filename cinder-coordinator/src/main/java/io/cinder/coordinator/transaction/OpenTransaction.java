package io.cinder.coordinator.transaction;

import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.TransactionRecord;

/// A transaction that has begun and is neither committed nor aborted.
public record OpenTransaction(
        TransactionId id,
        DatabaseId databaseId,
        BeginTransaction request,
        long beginEpochMillis,
        long deadlineLogTimeMillis) {
    public TransactionRecord toRecord(TransactionRecord.Status status) {
        return new TransactionRecord(
                id,
                databaseId,
                request.tableId(),
                request.label(),
                request.userName(),
                request.source(),
                request.loader().nodeId(),
                beginEpochMillis,
                status);
    }
}

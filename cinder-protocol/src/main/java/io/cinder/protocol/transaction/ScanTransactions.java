package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.util.List;

/// Reads one page of the running and recently closed transactions with IDs below `beforeId`.
@TypeId(712)
public record ScanTransactions(long beforeId) implements LinearizableRead<ScanTransactions.Response> {
    /// @param transactions the newest of them, in descending order of ID; empty if there are none
    public record Response(List<TransactionRecord> transactions) {}
}

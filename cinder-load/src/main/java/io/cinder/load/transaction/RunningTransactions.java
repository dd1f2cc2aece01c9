package io.cinder.load.transaction;

import io.cinder.core.id.TransactionId;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.ReserveTransaction;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/// The one-phase transactions that this loader is beginning or running. It belongs to the event loop.
final class RunningTransactions {
    private final Set<Long> awaitedRequestNumbers = new HashSet<>();
    private final Set<TransactionId> transactionIds = new HashSet<>();

    /// Counts the transaction that `response` names as running, until [#removeTransaction].
    CompletableFuture<ReserveTransaction.Response> trackBegin(
            BeginTransaction begin, CompletableFuture<ReserveTransaction.Response> response) {
        awaitedRequestNumbers.add(begin.requestNumber());
        return response.whenComplete((answer, _) -> {
            awaitedRequestNumbers.remove(begin.requestNumber());
            if (answer != null && answer.outcome() instanceof BeginTransaction.Started started) {
                transactionIds.add(started.transactionId());
            }
        });
    }

    void removeTransaction(TransactionId transactionId) {
        transactionIds.remove(transactionId);
    }

    boolean isOrphan(TransactionId transactionId, long requestNumber) {
        return !transactionIds.contains(transactionId) && !awaitedRequestNumbers.contains(requestNumber);
    }
}

package io.cinder.coordinator.transaction;

import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.machine.CommandBatcher;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.DeferredBegin;
import io.cinder.protocol.transaction.ReserveTransaction;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/// Answers [ReserveTransaction] from a range of reserved IDs, for one term as leader. Confined to the event loop.
///
/// The range is in the log before its first ID is handed out, so no ID is handed out twice, whoever leads next. No
/// promise depends on the rest of the answer: the deferred begin and the commit check it again.
public final class ReservationService {
    /// An older range is replaced, so that each ID has most of the reservation's lifetime left.
    private static final long MAX_RANGE_AGE_MILLIS = 2_000;

    /// Pushes wait for the commit of the next range, which even at 20,000 a second is then rare. Each entry with a
    /// push rewrites 1 bit per ID.
    private static final int MAX_RANGE_SIZE = 8_192;

    private record Grant(TransactionId id, long logTimeMillis) {}

    private final Scheduler scheduler;
    private final CommandBatcher batcher;
    private final TransactionCommands commands;
    private final TransactionIds ids;
    private final Queue<CompletableFuture<TransactionId>> waiters = new ArrayDeque<>();
    private final Queue<Grant> recentGrants = new ArrayDeque<>();
    private long firstId;
    private long nextId;
    private long endId;
    private long rangeLogTimeMillis;

    public ReservationService(
            Scheduler scheduler, CommandBatcher batcher, TransactionCommands commands, OpenTransactions transactions) {
        this.scheduler = scheduler;
        this.batcher = batcher;
        this.commands = commands;
        this.ids = transactions.getIds();
    }

    CompletableFuture<ReserveTransaction.Response> reserveTransaction(
            ReserveTransaction request, Duration batchInterval) {
        Optional<List<TableState>> tables = commands.findTablesIfUncontested(request.begin());
        if (tables.isEmpty() || waiters.size() >= MAX_RANGE_SIZE) {
            return batcher.submitCommand(request.begin())
                    .thenApply(outcome -> new ReserveTransaction.Response(outcome, false, batchInterval));
        }
        return takeId().thenApply(id -> new ReserveTransaction.Response(
                new BeginTransaction.Started(id, TransactionCommands.listLayoutVersions(tables.get()), List.of()),
                true,
                batchInterval));
    }

    /// Returns about how many pushes run under an ID that is still only reserved.
    public int countDeferredTransactions() {
        long minLogTimeMillis = batcher.getLogTimeMillis() - DeferredBegin.MAX_DELAY.toMillis();
        while (!recentGrants.isEmpty()
                && (recentGrants.element().logTimeMillis() < minLogTimeMillis
                        || !ids.isReserved(recentGrants.element().id()))) {
            recentGrants.remove();
        }
        return recentGrants.size();
    }

    private CompletableFuture<TransactionId> takeId() {
        // A later allocation ends the range, so that IDs ascend in the order in which transactions start.
        if (waiters.isEmpty()
                && nextId < endId
                && ids.getLastId() < endId
                && batcher.getLogTimeMillis() - rangeLogTimeMillis < MAX_RANGE_AGE_MILLIS) {
            return CompletableFuture.completedFuture(grantId());
        }
        var waiter = new CompletableFuture<TransactionId>();
        waiters.add(waiter);
        if (waiters.size() == 1) {
            reserveRange();
        }
        return waiter;
    }

    /// The size follows the demand, because unused IDs are gaps that a scan of the history has to skip.
    private void reserveRange() {
        int count = Math.clamp(2 * (nextId - firstId), waiters.size(), MAX_RANGE_SIZE);
        long logTimeMillis = batcher.getLogTimeMillis();
        Futures.addCallback(
                batcher.submitCommand(new DeferredBeginCommands.ReserveIds(count)),
                scheduler,
                first -> {
                    firstId = first.value();
                    nextId = firstId;
                    endId = firstId + count;
                    rangeLogTimeMillis = logTimeMillis;
                    serveWaiters();
                },
                failure -> {
                    while (!waiters.isEmpty()) {
                        waiters.remove().completeExceptionally(failure);
                    }
                });
    }

    private void serveWaiters() {
        while (!waiters.isEmpty() && nextId < endId) {
            waiters.remove().complete(grantId());
        }
        if (!waiters.isEmpty()) {
            reserveRange();
        }
    }

    private TransactionId grantId() {
        var id = new TransactionId(nextId++);
        recentGrants.add(new Grant(id, batcher.getLogTimeMillis()));
        return id;
    }
}

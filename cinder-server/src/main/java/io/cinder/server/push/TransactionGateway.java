package io.cinder.server.push;

import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.Loader;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.load.transaction.TwoPhaseTransactions;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.twophase.BeginTwoPhase;
import io.cinder.protocol.twophase.TransactionSelector;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.protocol.user.Grant;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.user.UserAccount;
import io.cinder.server.http.HttpExchange;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Runs the steps of two-phase transactions for HTTP handlers, and checks their privileges. Thread-safe; its methods
/// block unless they return a future.
public final class TransactionGateway {
    private final Scheduler scheduler;
    private final MetadataClient metadata;
    private final TwoPhaseTransactions transactions;

    public TransactionGateway(Loader loader) {
        this.scheduler = loader.node().environment().scheduler();
        this.metadata = loader.node().metadata();
        this.transactions = loader.transactions().getTwoPhaseTransactions();
    }

    BeginTwoPhase.Response beginTransaction(
            HttpExchange exchange, TransactionRequest request, @Nullable Duration idleTimeout) {
        UserAccount account = exchange.getAccount();
        account.checkPrivilege(Privilege.LOAD, request.databaseName(), request.tableName());
        TransactionId previousId = TransactionAddressing.findId(exchange, TransactionAddressing.PREVIOUS_ID_PARAMETER)
                .orElse(null);
        return awaitStep(() -> transactions.beginTransaction(request, idleTimeout, previousId));
    }

    /// Finds the transaction that a request names. The caller checks privileges.
    CompletableFuture<TransactionStatus> resolveTransaction(HttpExchange exchange, String databaseName) {
        TransactionSelector selector = TransactionAddressing.readSelector(exchange);
        return Futures.callOnEventLoop(scheduler, () -> transactions.readStatus(databaseName, selector));
    }

    /// Returns the status that the other methods take, if the user may load into the transaction's table.
    TransactionStatus authorizeTransaction(HttpExchange exchange, String databaseName) {
        UserAccount account = exchange.getAccount();
        account.checkAnyPrivilege(databaseName);
        TransactionStatus status = Futures.awaitResult(resolveTransaction(exchange, databaseName));
        String tableName = metadata.getCachedCatalog()
                .findTable(status.tableId())
                .map(TableDescriptor::getName)
                .orElse(Grant.ALL);
        account.checkPrivilege(Privilege.LOAD, databaseName, tableName);
        return status;
    }

    TransactionStatus prepareTransaction(TransactionStatus status, Duration timeout) {
        return awaitStep(() -> transactions.prepareTransaction(status, timeout));
    }

    TransactionStatus commitTransaction(TransactionStatus status) {
        return awaitStep(() -> transactions.commitTransaction(status));
    }

    /// Sends `successBody` once the label is free, or throws if the transaction has committed.
    ///
    /// Even a label's first transaction needs its ID: the rollback may be meant for a begin that never arrived.
    void rollBackTransaction(HttpExchange exchange, TransactionStatus status, Map<String, ?> successBody) {
        if (!status.isClosed() && TransactionAddressing.namesOnlyLabel(exchange)) {
            TransactionAddressing.sendRedirect(exchange, TransactionAddressing.ID_PARAMETER, status.id());
            return;
        }
        String userName = exchange.getAccount().name();
        TransactionStatus closed = awaitStep(() -> transactions.rollBackTransaction(status, userName));
        if (closed.state() != LabelState.ABORTED) {
            // Not Doris's "transaction [N] is already ...", which its connectors take for a successful abort.
            throw closed.createRefusal("abort");
        }
        exchange.sendJson(200, successBody);
    }

    private <T> T awaitStep(Supplier<CompletableFuture<T>> step) {
        return Futures.awaitResult(Futures.callOnEventLoop(scheduler, step));
    }
}

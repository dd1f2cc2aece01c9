package io.cinder.server.push;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.Loader;
import io.cinder.load.push.PushRequest;
import io.cinder.load.push.PushService;
import io.cinder.load.transaction.ReusedLabelFence;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.load.transaction.TwoPhaseTransactions;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.twophase.Addressing;
import io.cinder.protocol.twophase.BeginTwoPhase;
import io.cinder.protocol.twophase.TransactionSelector;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.user.UserAccount;
import io.cinder.server.http.HttpExchange;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Runs the steps of two-phase transactions for HTTP handlers, and checks their privileges. Thread-safe; its methods
/// block unless they return a future.
public final class TransactionGateway {
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(30);

    private final Scheduler scheduler;
    private final MetadataClient metadata;
    private final CoordinatorClient coordinator;
    private final TwoPhaseTransactions transactions;
    private final PushService pushes;

    public TransactionGateway(Loader loader, PushService pushes) {
        this.pushes = pushes;
        this.scheduler = loader.node().environment().scheduler();
        this.metadata = loader.node().metadata();
        this.coordinator = loader.node().coordinator();
        this.transactions = loader.transactions().getTwoPhaseTransactions();
    }

    BeginTwoPhase.Response beginTransaction(
            HttpExchange exchange,
            TransactionRequest request,
            @Nullable Duration idleTimeout,
            @Nullable Duration preparedTimeout) {
        UserAccount account = exchange.getAccount();
        boolean isMultiTable = TransactionAddressing.isMultiTable(exchange);
        if (!isMultiTable) {
            account.checkPrivilege(Privilege.LOAD, request.databaseName(), request.tableName());
        } else if (!account.hasPrivilegeOnAnyTable(Privilege.LOAD, request.databaseName())) {
            throw account.createDenial("the LOAD privilege on a table of the database");
        }
        TransactionId previousId = TransactionAddressing.findId(exchange, TransactionAddressing.PREVIOUS_ID_PARAMETER)
                .orElse(null);
        // A client that knows the previous ID does not depend on redirects.
        Addressing addressing = OptionHeaders.findOption(exchange, TransactionAddressing.PREVIOUS_ID_PARAMETER)
                        .isPresent()
                ? Addressing.ID
                : null;
        BeginTwoPhase.Response response = awaitStep(() -> isMultiTable
                ? transactions.beginMultiTable(request, idleTimeout, preparedTimeout, previousId, addressing)
                : transactions.beginTransaction(request, idleTimeout, preparedTimeout, previousId, addressing));
        if (response.outcome() == BeginTwoPhase.Outcome.OPENED
                && response.status().holdsReusedLabel()) {
            String clientHost = TransactionAddressing.getSender(exchange).host();
            awaitStep(() -> getFence().admitClient(response.status().id(), clientHost));
        }
        return response;
    }

    ReusedLabelFence getFence() {
        return transactions.getFence();
    }

    /// Finds the transaction that a load names. The caller has checked the privilege on the table of `request`.
    CompletableFuture<TransactionStatus> resolveLoadTarget(HttpExchange exchange, PushRequest request) {
        return readStatus(request.databaseName(), TransactionAddressing.readSelector(exchange))
                .thenApply(status -> {
                    checkNames(exchange, request.databaseName(), status);
                    checkOwner(exchange.getAccount(), request.databaseName(), status);
                    return redactAbortReason(exchange.getAccount(), request.databaseName(), status);
                });
    }

    /// Like [#authorizeTransaction], and refuses a load that commits by itself. It may have taken the label of the
    /// client's aborted transaction, whose rows it does not hold.
    TransactionStatus authorizeTwoPhase(HttpExchange exchange, String databaseName) {
        TransactionStatus status = authorizeTransaction(exchange, databaseName);
        if (status.onePhase()) {
            throw createMismatch("is not a two-phase transaction");
        }
        return status;
    }

    /// Returns the status that the other methods take, if the user may continue the transaction, and if the request
    /// names no other table or label.
    TransactionStatus authorizeTransaction(HttpExchange exchange, String databaseName) {
        return authorizeTransaction(exchange, databaseName, TransactionAddressing.readSelector(exchange));
    }

    private TransactionStatus authorizeTransaction(
            HttpExchange exchange, String databaseName, TransactionSelector selector) {
        UserAccount account = exchange.getAccount();
        account.checkAnyPrivilege(databaseName);
        TransactionStatus status = Futures.awaitResult(readStatus(databaseName, selector));
        // Grants stay with a name, and a transaction with its table.
        boolean mayLoadOriginalName = isOwner(account, status)
                && Optional.ofNullable(requireNonNull(status.origin()).tableName())
                        .or(() -> TransactionAddressing.findTableName(exchange))
                        .filter(name -> mayHaveBegunOn(status, name)
                                && account.hasPrivilege(Privilege.LOAD, databaseName, name))
                        .isPresent();
        boolean mayLoadFirstTable = mayLoadOriginalName
                || (isOwner(account, status) && !status.hasTable())
                || account.hasPrivilege(Privilege.LOAD, databaseName, getTableName(status));
        if (!mayLoadFirstTable || !hasPrivilegeOnOtherTables(account, Privilege.LOAD, databaseName, status)) {
            throw account.createDenial("the LOAD privilege on the table of the transaction");
        }
        checkNames(exchange, databaseName, status);
        checkOwner(account, databaseName, status);
        return redactAbortReason(account, databaseName, status);
    }

    /// A label is `UNKNOWN` to a user who has no privilege on its table, and did not begin its transaction.
    LabelState readLabelState(UserAccount account, String databaseName, Label label) {
        account.checkAnyPrivilege(databaseName);
        try {
            TransactionStatus status =
                    Futures.awaitResult(readStatus(databaseName, new TransactionSelector.ByLabel(label)));
            return isOwner(account, status) || account.hasAnyPrivilege(databaseName, getTableName(status))
                    ? status.state()
                    : LabelState.UNKNOWN;
        } catch (CinderException failure) {
            if (failure.getCode() != ErrorCode.TRANSACTION_NOT_FOUND) {
                throw failure;
            }
            return LabelState.UNKNOWN;
        }
    }

    /// Returns the commit of a label that [#readLabelState] has reported as `VISIBLE`.
    GetLabelState.Response readCommittedLoad(String databaseName, Label label) {
        var request = new GetLabelState(
                metadata.getCachedCatalog().getDatabase(databaseName).id(), label);
        return awaitStep(() -> coordinator.call(request, LOOKUP_TIMEOUT));
    }

    TransactionStatus prepareTransaction(TransactionStatus status, Duration timeout, Addressing addressing) {
        return awaitStep(() -> transactions.prepareTransaction(status, timeout, addressing));
    }

    TransactionStatus commitTransaction(TransactionStatus status) {
        TransactionStatus after = awaitStep(() -> transactions.commitTransaction(status));
        if (status.progress() != null && after.state() == LabelState.VISIBLE) {
            pushes.recordCommit(status.progress().state().commit().counters());
        }
        return after;
    }

    /// Sends `successBody` once the label is free, or throws if the transaction has committed.
    ///
    /// Even a label's first transaction needs its ID: the rollback may be meant for a begin that never arrived.
    void rollBackTransaction(
            HttpExchange exchange, TransactionStatus status, Addressing addressing, Map<String, ?> successBody) {
        if (!status.isClosed() && TransactionAddressing.namesOnlyLabel(exchange)) {
            TransactionAddressing.sendRedirect(exchange, TransactionAddressing.ID_PARAMETER, status.id());
            return;
        }
        abortTransaction(exchange, status, addressing);
        if (status.onePhase()) {
            TransactionAddressing.findLabel(exchange).ifPresent(label -> abortOtherAttempts(exchange, label));
        }
        exchange.sendJson(200, successBody);
    }

    /// The retries of a one-phase load run beside it. Only `_cancel`, whose path has the database, takes such a load.
    private void abortOtherAttempts(HttpExchange exchange, Label label) {
        while (true) {
            TransactionStatus attempt = authorizeTransaction(
                    exchange, exchange.getPathParameter("database"), new TransactionSelector.ByLabel(label));
            if (!attempt.onePhase() || attempt.state() == LabelState.ABORTED) {
                return;
            }
            abortTransaction(exchange, attempt, Addressing.LABEL);
        }
    }

    private void abortTransaction(HttpExchange exchange, TransactionStatus status, Addressing addressing) {
        String userName = exchange.getAccount().name();
        TransactionStatus closed = awaitStep(() -> transactions.rollBackTransaction(status, userName, addressing));
        ReusedLabelFence.checkAddressing(closed, addressing);
        if (closed.state() != LabelState.ABORTED) {
            // Not Doris's "transaction [N] is already ...", which its connectors take for a successful abort.
            throw closed.createRefusal("abort");
        }
    }

    private CompletableFuture<TransactionStatus> readStatus(String databaseName, TransactionSelector selector) {
        return Futures.callOnEventLoop(scheduler, () -> transactions.readStatus(databaseName, selector));
    }

    private void checkNames(HttpExchange exchange, String databaseName, TransactionStatus status) {
        TransactionAddressing.findTableName(exchange).ifPresent(name -> {
            if (!mayHaveBegunOn(status, name)
                    && metadata.getCachedCatalog()
                            .findTable(databaseName, name)
                            .filter(table -> table.id().equals(status.tableId()))
                            .isEmpty()) {
                throw createMismatch("did not begin on table '%s'%s"
                        .formatted(
                                name,
                                status.hasTable() && status.listOtherTableIds().isEmpty()
                                        ? ""
                                        : "; send transaction_type=multi with each request"));
            }
        });
        TransactionAddressing.findLabel(exchange).ifPresent(label -> {
            if (status.label() != null ? !label.equals(status.label()) : status.onePhase()) {
                throw createMismatch("does not have label '%s'".formatted(label));
            }
        });
    }

    private static boolean mayHaveBegunOn(TransactionStatus status, String tableName) {
        return status.origin() != null && status.origin().mayHaveBegunOn(tableName);
    }

    private static boolean isOwner(UserAccount account, TransactionStatus status) {
        TransactionStatus.Origin origin = status.origin();
        return origin != null && account.isSameUser(origin.userName(), origin.beginIndex());
    }

    private void checkOwner(UserAccount account, String databaseName, TransactionStatus status) {
        if (status.origin() != null
                && !isOwner(account, status)
                && !hasPrivilegeOnAllTables(account, Privilege.ADMIN, databaseName, status)) {
            throw account.createDenial("the ADMIN privilege on the table, because another user began the transaction");
        }
    }

    private TransactionStatus redactAbortReason(UserAccount account, String databaseName, TransactionStatus status) {
        boolean showsReason = status.abortReason() == null
                || isOwner(account, status)
                || hasPrivilegeOnAllTables(account, Privilege.SELECT, databaseName, status);
        return showsReason ? status : status.withAbortReason("reading the reason needs the SELECT privilege");
    }

    private boolean hasPrivilegeOnAllTables(
            UserAccount account, Privilege privilege, String databaseName, TransactionStatus status) {
        return account.hasPrivilege(privilege, databaseName, getTableName(status))
                && hasPrivilegeOnOtherTables(account, privilege, databaseName, status);
    }

    private boolean hasPrivilegeOnOtherTables(
            UserAccount account, Privilege privilege, String databaseName, TransactionStatus status) {
        return status.listOtherTableIds().stream()
                .allMatch(tableId -> account.hasPrivilege(
                        privilege, databaseName, metadata.getCachedCatalog().getGrantName(tableId)));
    }

    private String getTableName(TransactionStatus status) {
        return metadata.getCachedCatalog().getGrantName(status.tableId());
    }

    private static CinderException createMismatch(String difference) {
        return new CinderException(
                ErrorCode.INVALID_ARGUMENT,
                "The request had no effect, because the transaction that it names " + difference);
    }

    private <T> T awaitStep(Supplier<CompletableFuture<T>> step) {
        return Futures.awaitResult(Futures.callOnEventLoop(scheduler, step));
    }
}

package io.cinder.server.sql;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushService;
import io.cinder.load.push.SessionTransaction;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.WriteTarget;
import io.cinder.sql.statement.SessionStatement;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The transaction state of a [Session]. Only the session's thread uses it.
///
/// After `BEGIN` or under `autocommit=0`, each `INSERT` and `DELETE` is a *write* of the transaction. Queries read only
/// committed rows, so a statement whose result would depend on an earlier write is refused. Every other change takes
/// effect at once; see [#prepareImmediateChange].
public final class SqlTransaction {
    private static final Logger LOG = LoggerFactory.getLogger(SqlTransaction.class);

    /// The message of a write, which command-line clients print.
    public static final String PENDING_MESSAGE = "Pending until COMMIT";

    public enum WriteKind {
        INSERT,
        OVERWRITE,
        DELETE
    }

    /// @param label that of the statement
    public record Write(
            WriteKind kind,
            String databaseName,
            TableDescriptor table,
            WriteTarget target,
            @Nullable Label label) {}

    /// @param kindsByTable the first statement on each table, even if it has failed
    /// @param changedTableNames those with a statement that has succeeded
    private record Writes(
            Scheduler scheduler,
            SessionTransaction load,
            Map<String, WriteKind> kindsByTable,
            Set<String> changedTableNames) {
        /// The load path bounds each step by its own timeouts, and a step that a cancellation left running could
        /// overlap the next statement.
        <T> T callLoad(Function<SessionTransaction, CompletableFuture<T>> step) {
            try {
                return Futures.callOnEventLoop(scheduler, () -> step.apply(load))
                        .join();
            } catch (CompletionException failure) {
                throw CinderException.from(failure);
            }
        }

        <T> T readLoad(Function<SessionTransaction, T> step) {
            return callLoad(_ -> CompletableFuture.completedFuture(step.apply(load)));
        }

        boolean hasDatabase(String name) {
            return load.getSettings().databaseName().equalsIgnoreCase(name);
        }
    }

    private final SessionVariables variables;
    private SessionStatement.@Nullable Begin begin;

    /// Null unless a write has succeeded, or the first one is running.
    private @Nullable Writes writes;

    /// Why the writes were discarded before the client ended the transaction.
    private @Nullable String abortReason;

    private boolean hasImmediateChange;

    SqlTransaction(SessionVariables variables) {
        this.variables = variables;
    }

    /// Some drivers send `COMMIT` and `ROLLBACK` only while the server reports this.
    public boolean isActive() {
        return begin != null || writes != null || abortReason != null || hasImmediateChange;
    }

    /// Returns whether the end of the session would discard writes.
    public boolean hasWrites() {
        return writes != null;
    }

    boolean hasBegin() {
        return begin != null;
    }

    /// Returns whether an `INSERT` or `DELETE` must go through [#runWrite].
    boolean coversWrites() {
        return begin != null || !variables.isAutocommit();
    }

    boolean isReadOnly() {
        return variables.isReadOnly() || (begin != null && begin.isReadOnly());
    }

    /// As in MySQL, it commits the previous transaction.
    void begin(SessionStatement.Begin statement) {
        var _ = commit();
        begin = statement;
    }

    /// Precedes a change that cannot be rolled back, such as DDL. Under `autocommit=0` it commits the writes, as MySQL
    /// does. After `BEGIN` it throws, because later writes would otherwise silently commit one by one.
    void prepareImmediateChange(StatementContext context) {
        if (begin != null) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot run this statement after BEGIN, because it commits by itself and cannot be rolled back: end the transaction with COMMIT or ROLLBACK first");
        }
        checkNotAborted();
        if (writes != null) {
            var _ = commit();
            recordImmediateChange();
            context.addWarning("The statement has committed the earlier writes of the transaction");
        }
    }

    /// Makes `ROLLBACK` fail, because rows have changed that it cannot restore.
    public void recordImmediateChange() {
        hasImmediateChange = !variables.isAutocommit();
    }

    /// Throws if a query of the table would miss the transaction's writes.
    void checkReadable(String databaseName, String tableName) {
        if (writes != null
                && writes.hasDatabase(databaseName)
                && writes.changedTableNames().contains(tableName)) {
            throw createRefusal("Cannot read table '%s', because the transaction has uncommitted writes to it"
                    .formatted(tableName));
        }
    }

    /// Runs `action` as a part of the transaction. It returns nothing instead if the statement's label is committed.
    ///
    /// A failure undoes only this statement, unless that has changed the transaction irreversibly.
    ///
    /// @param action gets whether the transaction repeats a committed one, and so changes no rows
    public Optional<StatementResult> runWrite(
            Write write,
            PushService pushes,
            StatementContext context,
            BiFunction<SessionTransaction, Boolean, StatementResult> action) {
        checkWrite(write);
        if (writes == null) {
            writes = new Writes(
                    context.getScheduler(),
                    pushes.createTransaction(createSettings(write, context)),
                    new TreeMap<>(String.CASE_INSENSITIVE_ORDER),
                    new TreeSet<>(String.CASE_INSENSITIVE_ORDER));
        }
        Writes current = writes;
        current.kindsByTable().putIfAbsent(write.table().getName(), write.kind());
        try {
            boolean isRepeat = current.callLoad(load -> load.joinTable(write.table(), write.target()));
            if (isRepeat && write.label() != null) {
                discardWrites("The label is committed");
                return Optional.empty();
            }
            StatementResult result = action.apply(current.load(), isRepeat);
            current.changedTableNames().add(write.table().getName());
            return Optional.of(result);
        } catch (RuntimeException | Error failure) {
            CinderException error = CinderException.from(failure);
            // An overwrite without rows would empty its table.
            boolean isAborted =
                    current.readLoad(load -> load.failStatement(error)) || write.kind() == WriteKind.OVERWRITE;
            if (current.changedTableNames().isEmpty()) {
                discardWrites(error.getMessage());
            } else if (isAborted) {
                discardWrites(error.getMessage());
                abortReason = "an earlier statement failed with code=" + error.getCode();
                throw new CinderException(
                        error.getCode(),
                        error.getMessage() + ". The whole transaction was rolled back; end it with ROLLBACK",
                        error);
            }
            throw failure;
        }
    }

    /// For a label that [#runWrite] has found committed, and that a later lookup does not find.
    public static CinderException createExpiredLabelError() {
        return new CinderException(
                ErrorCode.TRANSACTION_ABORTED,
                "The earlier commit of the label expired or was dropped during the statement");
    }

    private void checkWrite(Write write) {
        checkNotAborted();
        if (write.label() != null && (writes != null || (begin != null && begin.label() != null))) {
            throw createRefusal(
                    "A statement with a label must be the only write of its transaction, and BEGIN WITH LABEL labels several");
        }
        if (writes == null) {
            return;
        }
        SessionTransaction.Settings settings = writes.load().getSettings();
        if (settings.isStatementLabel()) {
            throw createRefusal(
                    "The statement with label '%s' must be the only write of its transaction, and BEGIN WITH LABEL labels several"
                            .formatted(settings.label()));
        }
        if (!writes.hasDatabase(write.databaseName())) {
            throw createRefusal("A transaction writes to one database, and this one has written to '%s'"
                    .formatted(settings.databaseName()));
        }
        WriteKind firstKind = writes.kindsByTable().get(write.table().getName());
        if (firstKind != null && (write.kind() != WriteKind.INSERT || firstKind == WriteKind.OVERWRITE)) {
            throw createRefusal("Table '%s' cannot have kind=%s after kind=%s in one transaction"
                    .formatted(write.table().getName(), write.kind(), firstKind));
        }
    }

    private SessionTransaction.Settings createSettings(Write write, StatementContext context) {
        Label label = begin != null && begin.label() != null ? begin.label() : write.label();
        return new SessionTransaction.Settings(
                write.databaseName(),
                label == null ? new Label("transaction-" + UUID.randomUUID()) : label,
                context.getAccount().name(),
                variables.getTransactionTimeout(),
                /* isStatementLabel= */ write.label() != null);
    }

    private void checkNotAborted() {
        if (abortReason != null) {
            throw new CinderException(
                    ErrorCode.INVALID_TRANSACTION_STATE,
                    "The transaction was rolled back because %s; end it with ROLLBACK".formatted(abortReason));
        }
    }

    private static CinderException createRefusal(String reason) {
        return new CinderException(ErrorCode.UNSUPPORTED, reason + ": COMMIT first");
    }

    /// Ends the transaction, even if it throws.
    StatementResult commit() {
        Writes ended = writes;
        String reason = abortReason;
        resetState();
        if (reason != null) {
            throw new CinderException(
                    ErrorCode.TRANSACTION_ABORTED,
                    "Nothing was committed: the transaction was rolled back because " + reason);
        }
        if (ended == null) {
            return StatementResult.DONE;
        }
        Label label = ended.load().getSettings().label();
        return switch (ended.callLoad(SessionTransaction::commit)) {
            case PushOutcome.Duplicate(CommittedLoad original) -> StatementResult.ofDuplicate(label, original);
            case PushOutcome.Failed(CinderException error) ->
                throw new CinderException(
                        error.getCode(),
                        "COMMIT with label '%s'%s: %s"
                                .formatted(
                                        label,
                                        error.getCode() == ErrorCode.OUTCOME_UNKNOWN ? "" : " committed nothing",
                                        error.getMessage()),
                        error);
            default -> new StatementResult.Done(0, "Success: label=" + label);
        };
    }

    /// Ends the transaction, even if it throws.
    void rollBack() {
        boolean isIncomplete = hasImmediateChange;
        discardWrites("The client sent ROLLBACK");
        resetState();
        if (isIncomplete) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot roll back everything: a statement has committed by itself, so the rows that it changed remain");
        }
    }

    /// Rolls back for a client that has not asked for it, and that may believe its rows to be stored.
    void abandon(Session session, String event) {
        if (writes != null) {
            long rowCount = writes.readLoad(load -> load.abandon("The session %s without COMMIT".formatted(event)));
            LOG.warn(
                    "Discarded uncommitted writes because the session {} without COMMIT: user={} client={} database={} tables={} rowCount={} label={}",
                    event,
                    session.getLoginAccount().name(),
                    session.getClientAddress(),
                    writes.load().getSettings().databaseName(),
                    writes.changedTableNames(),
                    rowCount,
                    writes.load().getSettings().label());
        }
        resetState();
    }

    private void discardWrites(String reason) {
        if (writes != null) {
            SessionTransaction load = writes.load();
            writes.scheduler().execute(() -> load.abort(reason));
            writes = null;
        }
    }

    private void resetState() {
        begin = null;
        writes = null;
        abortReason = null;
        hasImmediateChange = false;
    }
}

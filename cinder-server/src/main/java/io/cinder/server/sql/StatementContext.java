package io.cinder.server.sql;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.user.UserAccount;
import io.cinder.query.QueryResult;
import io.cinder.query.QueryUsage;
import io.cinder.server.memory.ListingMemory;
import io.cinder.server.security.Authenticator;
import io.cinder.sql.statement.QualifiedName;
import io.cinder.sql.statement.SqlHints;
import io.cinder.sql.statement.TokenCursor;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// One running statement: its session, its user, its deadline, and blocking access to the cluster.
///
/// The statement's thread uses it. Any thread may cancel it.
public final class StatementContext {
    /// Outlasts an election, and reports a lost quorum well before the statement timeout.
    private static final Duration MAX_COORDINATOR_TIMEOUT = Duration.ofSeconds(30);

    /// A session keeps its warnings outside any budget.
    private static final int MAX_WARNING_LENGTH = 1024;

    private final NodeContext node;
    private final Session session;
    private final @Nullable String databaseName;

    /// Whether the statement was prepared in another database than the session's, and the client may mean either: its
    /// application may have kept the statement, or its driver may have taken it from a cache.
    private final boolean isDatabaseAmbiguous;

    private final long deadlineNanos;
    private final CompletableFuture<CinderException> cancellation = new CompletableFuture<>();
    private final List<Runnable> cleanupActions = new ArrayList<>();
    private final List<String> warnings = new ArrayList<>();
    private final String sql;
    private final StatementAudit audit;
    private final ListingMemory listingMemory;
    private UserAccount account;
    private SqlHints hints = SqlHints.NONE;
    private @Nullable TokenCursor tokens;
    private boolean isWellFormed;
    private boolean isQuery;
    private boolean columnsOnly;
    private @Nullable Instant fixedTime;
    private boolean changeRequested;
    private volatile boolean isEvictable;
    private volatile @Nullable QueryResult lastQuery;

    StatementContext(
            NodeContext node, Session session, @Nullable String databaseName, String sql, ListingMemory listingMemory) {
        this.listingMemory = listingMemory;
        cleanupActions.add(listingMemory::close);
        this.databaseName = databaseName;
        this.isDatabaseAmbiguous =
                !session.areStatementsCachedByDatabase() && !Objects.equals(databaseName, session.getDatabaseName());
        this.node = node;
        this.session = session;
        this.sql = sql;
        this.audit = new StatementAudit(node);
        this.account = session.getLoginAccount();
        this.deadlineNanos =
                System.nanoTime() + session.getVariables().getStatementTimeout().toNanos();
    }

    public Session getSession() {
        return session;
    }

    /// Returns the current database, which for a prepared statement is that of its preparation. Throws if it is
    /// ambiguous.
    @Nullable
    String getDatabaseName() {
        if (isDatabaseAmbiguous) {
            throw new CinderException(ErrorCode.INVALID_QUERY, "The current database is ambiguous");
        }
        return databaseName;
    }

    /// Returns null instead of an ambiguous database, for a caller that may not need one.
    @Nullable
    String findDatabaseName() {
        return isDatabaseAmbiguous ? null : databaseName;
    }

    /// Adds the reason to an `error` that can result from an ambiguous database.
    CinderException explainAmbiguousDatabase(CinderException error) {
        if (!isDatabaseAmbiguous
                || (error.getCode() != ErrorCode.INVALID_QUERY && error.getCode() != ErrorCode.TABLE_NOT_FOUND)) {
            return error;
        }
        return new CinderException(
                error.getCode(),
                "%s. The statement was prepared with database=%s, but the session now has database=%s, so it uses neither: qualify its names, or close it and prepare it again, also in the driver's statement cache"
                        .formatted(error.getMessage(), databaseName, session.getDatabaseName()),
                error);
    }

    /// Returns the user with its current grants.
    public UserAccount getAccount() {
        return account;
    }

    void refreshAccount(Authenticator authenticator) {
        account = await(authenticator.getAccount(account.name()));
        if (!account.passwordHash().equals(session.getLoginAccount().passwordHash())) {
            throw new CinderException(
                    ErrorCode.AUTHENTICATION_FAILED,
                    "Access denied for user '%s': the password has changed since login".formatted(account.name()));
        }
    }

    /// Like [#refreshAccount], but returns false instead of waiting or failing.
    boolean tryRefreshAccount(Authenticator authenticator) {
        UserAccount current = authenticator.findUnchangedAccount(session.getLoginAccount());
        account = current == null ? account : current;
        return current != null;
    }

    /// The caller has reserved their memory, unless the text is short.
    TokenCursor getTokens() {
        if (tokens == null) {
            tokens = new TokenCursor(sql);
            isWellFormed = true;
        }
        return tokens;
    }

    /// Returns whether [#getTokens] is known to succeed.
    boolean isWellFormed() {
        return isWellFormed;
    }

    void markWellFormed() {
        isWellFormed = true;
    }

    /// Records the affected rows of a statement whose result is a listing.
    public void setAffectedRowCount(long rowCount) {
        getAudit().setAffectedRowCount(rowCount);
    }

    void setHints(SqlHints statementHints) {
        hints = statementHints;
    }

    /// Returns `dynamic_overwrite`, from a hint or else from the session. Throws if a hint may not have arrived.
    public boolean isDynamicOverwrite() {
        if (hints.dynamicOverwrite() == null
                && session.areHintsRemovable()
                && !session.getVariables().isDynamicOverwriteDeclared()) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "The mariadb client removes hints such as dynamic_overwrite, so state what this overwrite replaces: add PARTITION (*) for the partitions that get rows, or first run SET dynamic_overwrite = 0 for the whole table");
        }
        return Objects.requireNonNullElse(
                hints.dynamicOverwrite(), session.getVariables().isDynamicOverwrite());
    }

    /// Makes `time` the value of `NOW()` in all further queries of this statement.
    public void fixCurrentTime(Instant time) {
        fixedTime = time;
    }

    Optional<Instant> findFixedTime() {
        return Optional.ofNullable(fixedTime);
    }

    /// Keeps a query from running after it has been planned.
    void requestColumnsOnly() {
        columnsOnly = true;
    }

    long getMaxRowCount() {
        return columnsOnly ? 0 : session.getVariables().getSelectLimit();
    }

    public ListingMemory getListingMemory() {
        return listingMemory;
    }

    public Scheduler getScheduler() {
        return node.environment().scheduler();
    }

    boolean isColumnsOnly() {
        return columnsOnly;
    }

    Rpc getRpc() {
        return node.rpc();
    }

    public String getSql() {
        return sql;
    }

    /// Marks a `SELECT` whose rows go to its client.
    void markQuery() {
        isQuery = !columnsOnly;
    }

    boolean isQuery() {
        return isQuery;
    }

    List<TableId> listViewIds() {
        QueryResult query = lastQuery;
        return query == null ? List.of() : query.listViewIds();
    }

    void setLastQuery(QueryResult query) {
        lastQuery = query;
    }

    /// Any thread may call this.
    QueryUsage getUsage() {
        QueryResult query = lastQuery;
        return query == null ? QueryUsage.NONE : query.getUsage();
    }

    public Duration getRemainingTime() {
        return Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
    }

    /// Reports something that the statement ignored or omitted. Call it before the statement returns its result.
    public void addWarning(String message) {
        warnings.add(Ascii.truncate(message, MAX_WARNING_LENGTH, "..."));
    }

    /// Returns a result without rows. Command-line clients print its message, whereas drivers read the warning.
    public StatementResult reportWarning(String message) {
        addWarning(message);
        return new StatementResult.Done(0, "Warning: " + message);
    }

    List<String> getWarnings() {
        return warnings;
    }

    /// Runs `action` when the statement ends, after its result has been sent.
    public void addCleanupAction(Runnable action) {
        cleanupActions.add(action);
    }

    void runCleanupActions() {
        takeCleanupActions().run();
    }

    /// Transfers the statement's resources to the caller, which releases them by running the result.
    Runnable takeCleanupActions() {
        List<Runnable> actions = List.copyOf(cleanupActions.reversed());
        cleanupActions.clear();
        return () -> actions.forEach(Runnable::run);
    }

    /// Runs `listener` on the cancelling thread, for `KILL` or a disconnected client.
    public void addCancelListener(Runnable listener) {
        var _ = cancellation.thenRun(listener);
    }

    void cancel(CinderException reason) {
        cancellation.complete(reason);
    }

    boolean isCancelled() {
        return cancellation.isDone();
    }

    /// Marks a statement whose rows go to its client.
    void allowEviction() {
        isEvictable = true;
    }

    /// Any thread may call this.
    void evictResult() {
        if (isEvictable) {
            cancel(new CinderException(ErrorCode.OVERLOADED, "Other queries needed the memory of the unread result"));
            // Only a disconnection ends a blocked write. An idle cursor closes by itself.
            if (session.findRunningStatement().filter(this::equals).isPresent()) {
                session.disconnectClient();
            }
        }
    }

    /// Waits for `future` until the statement is cancelled or times out.
    public <T> T await(CompletableFuture<T> future) {
        try {
            CompletableFuture.anyOf(future, cancellation).get(getRemainingTime().toNanos(), TimeUnit.NANOSECONDS);
            if (!future.isDone()) {
                throw cancellation.join();
            }
            return future.get();
        } catch (ExecutionException failure) {
            throw CinderException.from(failure);
        } catch (TimeoutException _) {
            throw createTimeoutError();
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw CinderException.from(interruption);
        }
    }

    /// Returns whether [#checkNotCancelled] throws.
    public boolean isCancelledOrTimedOut() {
        return isCancelled() || getRemainingTime().isZero();
    }

    /// Throws if the statement has been cancelled or has timed out.
    public void checkNotCancelled() {
        if (cancellation.isDone()) {
            throw cancellation.join();
        }
        if (getRemainingTime().isZero()) {
            throw createTimeoutError();
        }
    }

    private CinderException createTimeoutError() {
        return new CinderException(
                ErrorCode.TIMEOUT,
                "The statement exceeded its timeout of %d ms; a change that it requested may still take effect"
                        .formatted(session.getVariables().getStatementTimeout().toMillis()));
    }

    /// Starts `operation` on the event loop, and waits for its result.
    public <T> T callOnEventLoop(Supplier<CompletableFuture<T>> operation) {
        return await(Futures.callOnEventLoop(node.environment().scheduler(), operation));
    }

    public <R> R callCoordinator(LeaderRequest<R> request) {
        if (request instanceof Command) {
            beginChange();
        }
        return callOnEventLoop(() -> node.coordinator().call(request, getCoordinatorTimeout()));
    }

    /// Precedes each change other than an `INSERT` or a write of a transaction, and records it in the audit log.
    public void beginChange() {
        checkWritable();
        beginAudit();
    }

    public void beginAudit() {
        audit.recordStart(this);
    }

    StatementAudit getAudit() {
        return audit;
    }

    /// Precedes a change that commits by itself. It may commit the session's transaction.
    public void checkWritable() {
        checkNotReadOnly();
        session.getTransaction().prepareImmediateChange(this);
        changeRequested = true;
    }

    /// Precedes an `INSERT` or `DELETE`, and returns its transaction, or nothing if it commits by itself.
    public Optional<SqlTransaction> findTransaction(Catalog catalog) {
        checkNotReadOnly();
        SqlTransaction transaction = session.getTransaction();
        if (transaction.hasBegin()) {
            Feature.SQL_TRANSACTIONS.checkEnabled(catalog.featureLevel());
        }
        if (transaction.coversWrites() && Feature.SQL_TRANSACTIONS.isEnabled(catalog.featureLevel())) {
            return Optional.of(transaction);
        }
        checkWritable();
        return Optional.empty();
    }

    private void checkNotReadOnly() {
        if (session.getTransaction().isReadOnly()) {
            throw new CinderException(
                    ErrorCode.ACCESS_DENIED,
                    "Cannot make changes while transaction_read_only is 1, or after START TRANSACTION READ ONLY");
        }
        if (session.isSingleStatement() && session.getTransaction().coversWrites()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot make changes with autocommit=0 over HTTP, where no COMMIT can follow: remove that parameter");
        }
    }

    boolean hasImmediateChange() {
        return changeRequested;
    }

    /// Returns whether the statement may have changed data, although it failed with `error`.
    boolean mayHaveCommitted(CinderException error) {
        return changeRequested && (error.getCode().isRetryable() || error.getCode() == ErrorCode.QUERY_CANCELLED);
    }

    public ClusterSnapshot takeSnapshot(Collection<TableId> tableIds) {
        return await(node.metadata().takeSnapshot(tableIds, getCoordinatorTimeout()));
    }

    /// Reads the catalog linearizably.
    public Catalog readCatalog() {
        return takeSnapshot(List.of()).catalog();
    }

    /// Returns `statedName`, or the current database if it is null.
    public String resolveDatabaseName(@Nullable String statedName) {
        String name = statedName == null ? getDatabaseName() : statedName;
        if (name == null) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "No database selected: qualify the name, run USE, or set the database parameter");
        }
        return name;
    }

    /// Reads a database in which the user has a privilege.
    public DatabaseDescriptor readDatabase(@Nullable String statedName) {
        String name = resolveDatabaseName(statedName);
        account.checkAnyPrivilege(name);
        return readCatalog().getDatabase(name);
    }

    /// Reads a table on which the user has a privilege.
    public TableDescriptor readTable(QualifiedName table) {
        String databaseName = resolveDatabaseName(table.databaseName());
        account.checkAnyPrivilege(databaseName, table.name());
        return readCatalog().getTable(databaseName, table.name());
    }

    /// Returns whether the name in `table` still refers to that table.
    public boolean hasSameName(String databaseName, TableDescriptor table) {
        return readCatalog().hasSameName(databaseName, table);
    }

    Duration getCoordinatorTimeout() {
        return limitCoordinatorTimeout(getRemainingTime());
    }

    static Duration limitCoordinatorTimeout(Duration remainingTime) {
        return Comparators.min(remainingTime, MAX_COORDINATOR_TIMEOUT);
    }
}

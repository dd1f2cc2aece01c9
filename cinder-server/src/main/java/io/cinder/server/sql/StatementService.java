package io.cinder.server.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Utf8;
import com.google.common.collect.Iterators;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.user.UserAccount;
import io.cinder.query.QueryShapes;
import io.cinder.query.ResultColumn;
import io.cinder.query.StartedQuery;
import io.cinder.server.memory.ListingMemory;
import io.cinder.server.memory.TokenBudget;
import io.cinder.server.security.Authenticator;
import io.cinder.sql.statement.SqlComments;
import io.cinder.sql.statement.StatementParser;
import io.cinder.sql.statement.TokenCursor;
import io.cinder.sql.statement.UnsupportedStatements;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Parses and runs the statements of all front ends. Thread-safe; calls block.
public final class StatementService {
    private static final Logger LOG = LoggerFactory.getLogger(StatementService.class);

    /// Unlike the other settings of a dump file, this one decides what its text means.
    private static final Pattern VERSIONED_SET_NAMES = Pattern.compile("(?i)/\\*!\\d*+ (SET NAMES \\w+)");

    private final TokenBudget tokenBudget;
    private final NodeContext node;
    private final Authenticator authenticator;
    private final SlowQueryLog slowQueries;
    private final SessionRegistry sessions = new SessionRegistry();
    private final List<Family<?>> families = new CopyOnWriteArrayList<>();
    private final Counter statementCounter;
    private final CounterDataPoint successCount;
    private final QueryExecutor queries;
    private final QueryStatistics statistics;

    /// A query that runs without a thread until its completion.
    public final class StartedStatement {
        private final StatementContext context;
        private final StartedQuery query;

        private StartedStatement(StatementContext context, StartedQuery query) {
            this.context = context;
            this.query = query;
        }

        /// See [StartedQuery#getCompletion].
        public CompletableFuture<Boolean> getCompletion() {
            return query.getCompletion();
        }

        /// Ends the statement as [#executeStatement] does. The caller must call this once, after the completion.
        public void finishStatement(ResultWriter writer) throws IOException {
            runStatement(context, () -> QueryExecutor.finishQuery(query, context), writer);
        }
    }

    /// Sends a result to the client. The rows are valid only during the call, unless a [ResultCursor] takes them.
    @FunctionalInterface
    public interface ResultWriter {
        void writeResult(StatementResult result) throws IOException;
    }

    private record Family<S>(StatementParser<S> parser, StatementExecutor<S> executor) {
        Optional<StatementResult> executeIfMember(TokenCursor tokens, StatementContext context) {
            Optional<S> statement = parser.parseStatement(tokens);
            if (statement.isPresent() && !tokens.isAtEnd()) {
                throw tokens.createError("the end of the statement");
            }
            tokens.rewind();
            return statement.map(parsed -> executor.executeStatement(parsed, context));
        }
    }

    public StatementService(
            NodeContext node,
            Authenticator authenticator,
            TokenBudget tokenBudget,
            SlowQueryLog slowQueries,
            QueryExecutor queries,
            PrometheusRegistry registry) {
        this.queries = queries;
        this.statistics = new QueryStatistics(System::nanoTime, registry);
        this.slowQueries = slowQueries;
        this.tokenBudget = tokenBudget;
        this.node = node;
        this.authenticator = authenticator;
        this.statementCounter = Counter.builder()
                .name("cinder_statements_total")
                .help("SQL statements by outcome: OK or an error code")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
        successCount = statementCounter.labelValues("OK");
    }

    /// Adds a family of statements. The first family whose parser accepts a statement runs it.
    public <S> void registerFamily(StatementParser<S> parser, StatementExecutor<S> executor) {
        families.add(new Family<>(parser, executor));
    }

    public QueryStatistics getStatistics() {
        return statistics;
    }

    public SessionRegistry getSessions() {
        return sessions;
    }

    /// Runs `sql` and passes its result to `writer`.
    ///
    /// @throws CinderException if the statement fails, possibly after `writer` has received some rows
    public void executeStatement(Session session, String sql, ResultWriter writer) throws IOException {
        executeStatement(session, session.getDatabaseName(), sql, writer);
    }

    /// Runs `sql` with `databaseName` in place of the session's current database.
    public void executeStatement(Session session, @Nullable String databaseName, String sql, ResultWriter writer)
            throws IOException {
        StartedStatement started = tryStartStatement(session, databaseName, sql);
        if (started == null) {
            runStatement(createContext(session, databaseName, sql), writer);
        } else {
            started.getCompletion().join();
            started.finishStatement(writer);
        }
    }

    /// Starts `sql` if it is a query that needs no parser and no planner, and otherwise returns null. It never blocks.
    public @Nullable StartedStatement tryStartStatement(Session session, @Nullable String databaseName, String sql) {
        StatementContext context = createContext(session, databaseName, sql);
        // A cancellation must find the statement from its start.
        session.setRunningStatement(context);
        StartedQuery query = context.tryRefreshAccount(authenticator)
                ? queries.tryStartQuery(context).orElse(null)
                : null;
        if (query == null) {
            session.setRunningStatement(null);
            context.runCleanupActions();
            return null;
        }
        context.markWellFormed();
        return new StartedStatement(context, query);
    }

    private StatementContext createContext(Session session, @Nullable String databaseName, String sql) {
        return new StatementContext(node, session, databaseName, sql, tokenBudget.openListingMemory());
    }

    /// Returns the result columns of `sql`, which must be a query or a listing. A query is only planned.
    public List<ResultColumn> describeColumns(Session session, String sql) throws IOException {
        StatementContext context = createContext(session, session.getDatabaseName(), sql);
        context.requestColumnsOnly();
        List<ResultColumn> columns = new ArrayList<>();
        runStatement(context, result -> columns.addAll(((StatementResult.Rows) result).columns()));
        return columns;
    }

    /// Throws `OVERLOADED` if there is no memory for a [ResultCursor] on the running statement of `session`.
    public void reserveCursorMemory(Session session) {
        session.findRunningStatement().orElseThrow().getListingMemory().leaveReserve();
    }

    /// Charges a listing before its rows are computed, and until its statement or cursor is closed.
    private static StatementResult chargeListing(StatementResult result, ListingMemory memory) {
        if (!(result instanceof StatementResult.Rows listing) || listing.unchargedBytes() == 0) {
            return result;
        }
        memory.addBytes(listing.unchargedBytes());
        return new StatementResult.Rows(
                listing.columns(),
                Iterators.transform(listing.rows(), row -> {
                    memory.reserveRow(row);
                    return row;
                }),
                listing.snapshotIndex());
    }

    private void runStatement(StatementContext context, ResultWriter writer) throws IOException {
        context.getSession().setRunningStatement(context);
        runStatement(
                context,
                () -> {
                    context.addCleanupAction(
                            tokenBudget.reserveTokens(context.getSql(), context::checkNotCancelled)::close);
                    context.refreshAccount(authenticator);
                    return dispatchStatement(context.getTokens(), context);
                },
                writer);
    }

    private void runStatement(StatementContext context, Supplier<StatementResult> execute, ResultWriter writer)
            throws IOException {
        Session session = context.getSession();
        // Remains if the result cannot be sent.
        String outcome = "DISCONNECTED";
        try {
            StatementResult result = execute.get();
            session.setWarnings(context.getWarnings());
            long affectedRowCount = context.getAudit().getAffectedRowCount(result);
            context.getAudit().recordOutcome("OK", affectedRowCount);
            if (affectedRowCount > 0 && context.hasImmediateChange()) {
                session.getTransaction().recordImmediateChange();
            }
            // The report of a change must not fail after that change.
            writer.writeResult(
                    context.hasImmediateChange() ? result : chargeListing(result, context.getListingMemory()));
            outcome = "OK";
            successCount.inc();
        } catch (RuntimeException | StackOverflowError | AssertionError | LinkageError failure) {
            CinderException error = context.explainAmbiguousDatabase(CinderException.from(failure));
            context.getAudit().recordOutcome(error.getCode().name(), 0);
            session.setWarnings(List.of());
            if (context.mayHaveCommitted(error)) {
                session.getTransaction().recordImmediateChange();
            }
            outcome = error.getCode().name();
            statementCounter.labelValues(outcome).inc();
            if (error.getCode() == ErrorCode.INTERNAL_ERROR) {
                LOG.error("A statement of sessionId={} failed", session.getId(), failure);
            }
            throw error;
        } finally {
            if (context.isWellFormed()) {
                slowQueries.recordStatement(session, context::getTokens, outcome);
            }
            if (context.isQuery()) {
                recordQuery(context, outcome);
            }
            session.setRunningStatement(null);
            context.runCleanupActions();
        }
    }

    private void recordQuery(StatementContext context, String outcome) {
        UserAccount account = context.getAccount();
        long shapeHash = QueryShapes.hashShape(context.getSql());
        statistics.recordQuery(
                new QueryStatistics.Statement(
                        account.name(),
                        account.creationIndex(),
                        requireNonNullElse(context.findDatabaseName(), ""),
                        shapeHash),
                outcome,
                context.getUsage().cpuNanos(),
                context.getSession().getStateDuration().toNanos(),
                context.listViewIds(),
                () -> StatementExcerpts.formatEndedStatement(context.getTokens()));
    }

    private StatementResult dispatchStatement(TokenCursor tokens, StatementContext context) {
        // Dump files and drivers send statements that consist of one versioned comment.
        boolean isComment = tokens.isAtEnd() && !context.getSql().isBlank();
        Matcher setNames = VERSIONED_SET_NAMES.matcher(context.getSql());
        if (isComment && setNames.find() && !context.getSession().isSingleStatement()) {
            return runFamily(new TokenCursor(setNames.group(1)), context);
        }
        context.setHints(SqlComments.readHints(context.getSql(), context::addWarning));
        return isComment ? StatementResult.DONE : runFamily(tokens, context);
    }

    private StatementResult runFamily(TokenCursor tokens, StatementContext context) {
        for (Family<?> family : families) {
            Optional<StatementResult> result = family.executeIfMember(tokens, context);
            if (result.isPresent()) {
                return result.get();
            }
        }
        throw UnsupportedStatements.diagnoseStatement(tokens);
    }

    /// Decodes a statement or a parameter. Replacing invalid bytes would silently change its values.
    public static String decodeText(byte[] bytes) {
        if (!Utf8.isWellFormed(bytes)) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "The statement or one of its parameters is not valid UTF-8");
        }
        return new String(bytes, UTF_8);
    }
}

package io.cinder.server.sql;

import io.cinder.core.schema.DataType;
import io.cinder.query.PlannedQuery;
import io.cinder.query.QueryCancellation;
import io.cinder.query.QueryEngine;
import io.cinder.query.QueryResult;
import io.cinder.query.QuerySession;
import io.cinder.query.ResultColumn;
import io.cinder.query.StartedQuery;
import io.cinder.query.StatementSnapshot;
import io.cinder.server.security.Authenticator;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.planner.SessionValues;
import io.cinder.sql.statement.QueryStatement;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// Runs a query in the query engine, under the session's variables and the user's grants.
public final class QueryExecutor implements StatementExecutor<QueryStatement> {
    private final QueryEngine engine;
    private final Authenticator authenticator;

    public QueryExecutor(QueryEngine engine, Authenticator authenticator) {
        this.engine = engine;
        this.authenticator = authenticator;
    }

    @Override
    public StatementResult executeStatement(QueryStatement statement, StatementContext context) {
        if (!statement.isExplain()) {
            context.markQuery();
        }
        return createRows(openResult(statement, context, false, Set.of()), context);
    }

    /// Starts the statement of `context` as [QueryEngine#tryStartQuery] does.
    Optional<StartedQuery> tryStartQuery(StatementContext context) {
        var accessCheck = new QueryAccessCheck(context, authenticator, /* readsRows= */ true);
        return engine.tryStartQuery(
                context.getSql(),
                createQuerySession(context, context.findDatabaseName(), false, Set.of(), null, accessCheck));
    }

    static StatementResult finishQuery(StartedQuery query, StatementContext context) {
        context.markQuery();
        return createRows(attachResult(query.takeResult(), context), context);
    }

    private static StatementResult createRows(QueryResult result, StatementContext context) {
        context.allowEviction();

        return new StatementResult.Rows(
                result.getColumns(),
                new QueryRows(result, context.getMaxRowCount()),
                OptionalLong.of(result.getSnapshotIndex()));
    }

    /// Starts a query that is closed when the statement of `context` ends.
    ///
    /// @param storesResult whether the select list is exact, because its values get the types of a table
    /// @param exactColumnIndexes the result columns that go into integer or DECIMAL columns
    public QueryResult openResult(
            QueryStatement statement, StatementContext context, boolean storesResult, Set<Integer> exactColumnIndexes) {
        return openResult(statement, context, storesResult, exactColumnIndexes, null);
    }

    /// @param snapshot receives the snapshot in which the query resolves its names
    public QueryResult openResult(
            QueryStatement statement,
            StatementContext context,
            boolean storesResult,
            Set<Integer> exactColumnIndexes,
            @Nullable StatementSnapshot snapshot) {
        return attachResult(startQuery(statement.sql(), context, storesResult, exactColumnIndexes, snapshot), context);
    }

    private static QueryResult attachResult(QueryResult result, StatementContext context) {
        context.addCleanupAction(result::close);
        context.setLastQuery(result);
        return result;
    }

    /// Returns the value of a scalar expression that is stored, or empty for NULL.
    ///
    /// @param hasExactTarget whether the value goes into an integer or DECIMAL column
    public Optional<Object> evaluateExpression(
            String expression, boolean hasExactTarget, StatementContext context, StatementSnapshot snapshot) {
        return readFirstValue(startQuery(
                "SELECT (" + expression + ") AS `value`",
                context,
                true,
                hasExactTarget ? Set.of(0) : Set.of(),
                snapshot));
    }

    /// Returns the first value of a query that has a row, or empty for NULL.
    public Optional<Object> evaluateQuery(String sql, StatementContext context) {
        return readFirstValue(startQuery(sql, context, false));
    }

    /// Plans a query, and returns its columns.
    ///
    /// @param checkTable gets the database and the name of each table and view, also within views
    List<ResultColumn> describeQuery(
            String sql,
            @Nullable String defaultDatabase,
            StatementContext context,
            BiConsumer<String, String> checkTable) {
        QuerySession session =
                createQuerySession(context, defaultDatabase, false, Set.of(), null, (databaseName, tableName, view) -> {
                    new QueryAccessCheck(context, authenticator, /* readsRows= */ false)
                            .checkSelect(databaseName, tableName, view);
                    checkTable.accept(databaseName, tableName);
                });
        try (QueryResult result = engine.executeQuery(sql, List.of(), session)) {
            return result.getColumns();
        }
    }

    /// Plans a query under the user's grants, without materialized views.
    public PlannedQuery planQuery(String sql, StatementContext context) {
        return engine.planQuery(
                sql,
                createQuerySession(
                        context,
                        context.findDatabaseName(),
                        false,
                        Set.of(),
                        null,
                        new QueryAccessCheck(context, authenticator, /* readsRows= */ false)));
    }

    /// Returns the settings for the scans of a listing, which has checked its own privileges.
    static QuerySession createListingSession(StatementContext context) {
        return createQuerySession(context, null, false, Set.of(), null, (_, _, _) -> {});
    }

    private static Optional<Object> readFirstValue(QueryResult result) {
        try (result) {
            return Optional.ofNullable(new QueryRows(result, 1).next().getFirst());
        }
    }

    /// Starts a query that the caller must close.
    public QueryResult startQuery(String sql, StatementContext context, boolean storesResult) {
        return startQuery(sql, context, storesResult, Set.of(), null);
    }

    /// @param snapshot receives the snapshot in which the query resolves its names
    public QueryResult startQuery(
            String sql,
            StatementContext context,
            boolean storesResult,
            Set<Integer> exactColumnIndexes,
            @Nullable StatementSnapshot snapshot) {
        var accessCheck = new QueryAccessCheck(context, authenticator, /* readsRows= */ !context.isColumnsOnly());
        QuerySession session = createQuerySession(
                context, context.findDatabaseName(), storesResult, exactColumnIndexes, snapshot, accessCheck);
        QueryResult result = engine.executeQuery(DriverMetadataQueries.rewriteQuery(sql), List.of(), session);
        return accessCheck.hasRestrictedTable() ? new RedactedResult(result) : result;
    }

    private static QuerySession createQuerySession(
            StatementContext context,
            @Nullable String databaseName,
            boolean storesResult,
            Set<Integer> exactColumnIndexes,
            @Nullable StatementSnapshot snapshot,
            QuerySession.AccessCheck accessCheck) {
        SessionVariables variables = context.getSession().getVariables();

        var cancellation = new QueryCancellation(context::evictResult);
        context.addCancelListener(cancellation::cancel);
        return new QuerySession(
                databaseName,
                context.getAccount().name(),
                variables.getTimeZone(),
                variables.getFixedReplicaNumber(),
                context.getRemainingTime(),
                accessCheck,
                new SessionResolver(context.getSession(), context),
                cancellation,
                storesResult,
                exactColumnIndexes,
                snapshot);
    }

    private record SessionResolver(Session session, StatementContext context) implements SessionValues {
        @Override
        public Optional<Instant> findFixedTime() {
            return context.findFixedTime();
        }

        @Override
        public boolean readsMaterializedViews() {
            return session.getVariables().readsMaterializedViews();
        }

        @Override
        public Constant getVariable(String name) {
            return Constant.of(session.getVariables().getValue(name));
        }

        @Override
        public Optional<Constant> findFunctionResult(String name) {
            return switch (name) {
                case "connection_id" -> Optional.of(Constant.of((long) session.getId()));
                case "database", "schema" -> Optional.of(Constant.of(context.getDatabaseName(), DataType.STRING));
                case "user", "current_user", "session_user" ->
                    Optional.of(Constant.of(session.getLoginAccount().name() + "@%"));
                case "version" -> Optional.of(getVariable("version"));
                // StarRocks connectors choose their protocol by this number. It names the release that Cinder imitates.
                case "current_version" -> Optional.of(Constant.of("3.1.0-cinder"));
                default -> Optional.empty();
            };
        }
    }
}

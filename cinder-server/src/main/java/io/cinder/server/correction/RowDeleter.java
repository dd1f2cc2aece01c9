package io.cinder.server.correction;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCategory;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.load.push.PushService;
import io.cinder.protocol.correction.CommitWithDeletes;
import io.cinder.protocol.correction.DeleteRows;
import io.cinder.protocol.correction.FindUncountedDelete;
import io.cinder.protocol.correction.GetClosedTransactions;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.protocol.transaction.WriteTarget;
import io.cinder.protocol.user.Privilege;
import io.cinder.query.QueryResult;
import io.cinder.query.StatementSnapshot;
import io.cinder.query.plan.RowPredicates;
import io.cinder.server.sql.QueryExecutor;
import io.cinder.server.sql.SqlTransaction;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementResult;
import io.cinder.server.sql.StoredExpressions;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.planner.ExpressionParser;
import io.cinder.sql.planner.ParsedQuery;
import io.cinder.sql.planner.SourceTable;
import io.cinder.sql.statement.CorrectionStatement;
import io.cinder.sql.statement.SqlText;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs one `DELETE`.
record RowDeleter(QueryExecutor queries, StatementContext context) {
    private static final Logger LOG = LoggerFactory.getLogger(RowDeleter.class);
    private static final int ID_BATCH_SIZE = 65_536;

    private record Matches(long rowCount, DeleteRows.@Nullable MatchedLoads loads) {}

    /// @param tableName qualified and quoted
    private record Plan(
            String databaseName, TableDescriptor table, String tableName, DeleteRows command, String condition) {
        String formatSource() {
            return "FROM %s WHERE (%s)".formatted(tableName, condition);
        }
    }

    private Plan planDelete(CorrectionStatement.Delete statement, Instant now, Catalog catalog) {
        String databaseName = context.resolveDatabaseName(statement.table().databaseName());
        context.getAccount()
                .checkPrivilege(Privilege.ADMIN, databaseName, statement.table().name());
        TableDescriptor table = catalog.getTable(databaseName, statement.table().name());
        DeleteRows.checkSupported(table);
        context.fixCurrentTime(now);
        String condition = new SubqueryInliner(query -> queries.startQuery(query, context, /* storesResult= */ false))
                .inlineSubqueries(statement.condition());
        RowPredicate predicate = createPredicate(condition, databaseName, table, now);
        StoredExpressions.checkEnabled(condition, catalog.featureLevel());
        var command = new DeleteRows(
                UUID.randomUUID(),
                table.id(),
                predicate,
                statement.label(),
                DeleteRows.computeFingerprint(statement.condition()));
        String tableName = SqlText.quoteIdentifier(databaseName) + "." + SqlText.quoteIdentifier(table.getName());
        return new Plan(databaseName, table, tableName, command, condition);
    }

    StatementResult deleteRows(CorrectionStatement.Delete statement, Instant now, PushService pushes) {
        ClusterSnapshot snapshot = context.takeSnapshot(List.of());
        Optional<SqlTransaction> transaction = context.findTransaction(snapshot.catalog());
        Plan plan = planDelete(statement, now, snapshot.catalog());
        if (transaction.isPresent()) {
            return deleteInTransaction(plan, snapshot, transaction.get(), pushes);
        }
        Optional<StatementResult.Done> duplicate = findDuplicate(plan.table(), plan.command());
        if (duplicate.isPresent()) {
            return duplicate.get();
        }
        Matches matches = countRowsByLoad(plan, _ -> true);
        context.callCoordinator(plan.command().withMatchedLoads(matches.loads()));
        context.getSession().getTransaction().recordImmediateChange();
        var result = new StatementResult.Done(matches.rowCount(), "");
        if (matches.loads() != null) {
            result = correctCount(result, plan);
        }
        // The condition may quote the values that are being deleted.
        LOG.info(
                "user={} deleted rowCount={} from table={}.{} with label={}",
                context.getAccount().name(),
                result.affectedRowCount(),
                plan.databaseName(),
                plan.table().getName(),
                statement.label());
        return result;
    }

    /// The commit removes only rows of the loads that had committed before the count, so the count stays exact.
    private StatementResult deleteInTransaction(
            Plan plan, ClusterSnapshot snapshot, SqlTransaction transaction, PushService pushes) {
        TableDescriptor table = plan.table();
        var target = new WriteTarget(table.id(), snapshot.catalog().version(), null);
        var write = new SqlTransaction.Write(
                SqlTransaction.WriteKind.DELETE,
                plan.databaseName(),
                table,
                target,
                plan.command().label());
        context.beginAudit();
        return transaction
                .runWrite(write, pushes, context, (load, isRepeat) -> {
                    TransactionSet loads = context.callCoordinator(new GetClosedTransactions(table.id()));
                    Matches matches = isRepeat ? new Matches(0, null) : countRowsByLoad(plan, loads::contains);
                    var delete = new CommitWithDeletes.Delete(
                            plan.command().withMatchedLoads(matches.loads()), loads, snapshot.logIndex());
                    context.getScheduler().execute(() -> load.addDelete(table, delete));
                    return new StatementResult.Done(matches.rowCount(), SqlTransaction.PENDING_MESSAGE);
                })
                .or(() -> findDuplicate(table, plan.command()))
                .orElseThrow(SqlTransaction::createExpiredLabelError);
    }

    private Optional<StatementResult.Done> findDuplicate(TableDescriptor table, DeleteRows command) {
        Label label = command.label();
        if (label == null) {
            return Optional.empty();
        }
        Optional<CommittedLoad> original =
                Optional.ofNullable(context.callCoordinator(new GetLabelState(table.databaseId(), label, table.id()))
                        .load());
        original.ifPresent(command::checkRepeats);
        return original.map(load -> StatementResult.ofDuplicate(label, load));
    }

    /// Counts again in the snapshot before the commit, if the table has changed since the first count.
    private StatementResult.Done correctCount(StatementResult.Done counted, Plan plan) {
        DeleteRows command = plan.command();
        boolean isEvaluating = false;
        try {
            FindUncountedDelete.Response outcome =
                    context.callCoordinator(new FindUncountedDelete(command.tableId(), command.requestId()));
            if (outcome.isRepeat()) {
                return findDuplicate(plan.table(), command).orElse(new StatementResult.Done(0, ""));
            }
            long commitIndex = outcome.commitIndex();
            if (commitIndex == 0) {
                return counted;
            }
            String query = "SELECT COUNT(*) FROM %s FOR VERSION AS OF %d WHERE (%s)"
                    .formatted(plan.tableName(), commitIndex - 1, plan.condition());
            var snapshot = new StatementSnapshot();
            try (QueryResult result =
                    queries.startQuery(query, context, /* storesResult= */ false, Set.of(), snapshot)) {
                if (snapshot.hasMovedName(plan.databaseName(), plan.table())) {
                    return markInexact(counted, "The table was renamed");
                }
                isEvaluating = true;
                Object rowCount = requireNonNull(result.readBatch()).getRow(0).getFirst();
                return new StatementResult.Done((Long) requireNonNull(rowCount), "");
            }
        } catch (CinderException failure) {
            if (isEvaluating && failure.getCode().getCategory() == ErrorCategory.INVALID_REQUEST) {
                throw new CinderException(
                        failure.getCode(),
                        "The DELETE has committed, but its condition fails for rows that were loaded while it ran, and those remain: "
                                + failure.getMessage());
            }
            return markInexact(counted, failure.getCode().name());
        }
    }

    private static StatementResult.Done markInexact(StatementResult.Done counted, String reason) {
        return new StatementResult.Done(
                counted.affectedRowCount(),
                "The DELETE has committed, but the count omits concurrent changes of the table (%s)".formatted(reason));
    }

    private RowPredicate createPredicate(String text, String databaseName, TableDescriptor table, Instant now) {
        List<Column> columns = table.getSchema().columns();
        var binder = new ExpressionBinder(
                context.getSession().getVariables().getTimeZone(), now, ExpressionBinder.Mode.QUERY);
        Expression condition =
                ExpressionParser.parseCondition(text, new SourceTable(databaseName, table.getName(), columns), binder);
        RowPredicate predicate = RowPredicates.encodeCondition(condition, columns);
        if (predicate.expression().length > DeleteRows.MAX_CONDITION_BYTES) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The condition has sizeBytes=%d, but the limit is %d"
                            .formatted(predicate.expression().length, DeleteRows.MAX_CONDITION_BYTES));
        }
        return predicate;
    }

    /// Also refuses a condition that fails for a stored row, or is too slow to be part of every later query.
    private Matches countRows(String source) {
        Object rowCount =
                queries.evaluateQuery("SELECT COUNT(*) " + source, context).orElseThrow();
        return new Matches(((Number) rowCount).longValue(), null);
    }

    private Matches countRowsByLoad(Plan plan, Predicate<TransactionId> includesLoad) {
        Matches matches = countRowsByLoad(plan.formatSource(), includesLoad);
        // The count has resolved the name again.
        if (!context.hasSameName(plan.databaseName(), plan.table())) {
            throw new CinderException(
                    ErrorCode.TRANSACTION_ABORTED,
                    "Table '%s.%s' was renamed or dropped during the DELETE, which deleted nothing"
                            .formatted(plan.databaseName(), plan.table().getName()));
        }
        return matches;
    }

    private Matches countRowsByLoad(String source, Predicate<TransactionId> includesLoad) {
        String query =
                "SELECT %1$s, COUNT(*) %2$s GROUP BY %1$s".formatted(ParsedQuery.TRANSACTION_COLUMN_NAME, source);
        try (QueryResult result = queries.startQuery(query, context, /* storesResult= */ false)) {
            var loads = DeleteRows.MatchedLoads.createEmpty(result.getSnapshotIndex());
            List<TransactionId> ids = new ArrayList<>();
            long rowCount = 0;
            for (ColumnBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
                for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
                    List<@Nullable Object> row = batch.getRow(rowIndex);
                    var id = new TransactionId((Long) requireNonNull(row.getFirst()));
                    if (includesLoad.test(id)) {
                        ids.add(id);
                        rowCount += (Long) requireNonNull(row.getLast());
                    }
                }
                if (ids.size() >= ID_BATCH_SIZE) {
                    loads = loads.addIds(ids);
                    ids.clear();
                }
            }
            return new Matches(rowCount, loads.addIds(ids));
        } catch (CinderException failure) {
            if (failure.getCode() != ErrorCode.LIMIT_EXCEEDED) {
                throw failure;
            }
            // The groups of millions of loads may exceed the memory of a query.
            return countRows(source);
        }
    }
}

package io.cinder.server.insert;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.schema.Column;
import io.cinder.load.pipeline.FingerprintHasher;
import io.cinder.load.pipeline.SourceVersions;
import io.cinder.load.push.PushService;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.transaction.KeyChange;
import io.cinder.protocol.user.Privilege;
import io.cinder.query.QueryResult;
import io.cinder.query.StatementSnapshot;
import io.cinder.server.sql.QueryExecutor;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.CorrectionStatement;
import io.cinder.sql.statement.SqlText;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/// Runs `UPDATE` and `DELETE` on a key table, as a load of the rows that a query finds.
///
/// These rank at the snapshot of that query, as [ReplaceColumns] describes, so the statement never replaces a row that
/// it has not read. If the coordinators find a conflict, it runs again.
public record KeyChanger(QueryExecutor queries, InsertExecutor inserts, PushService pushes) {
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);

    /// @param text identifies the statement, because a retry finds other rows
    private record Request(
            KeyChange change,
            String databaseName,
            String tableName,
            Label label,
            String text,
            String condition,
            List<CorrectionStatement.Assignment> assignments) {}

    /// Returns nothing unless the statement names a key table.
    public Optional<StatementResult> deleteKeys(CorrectionStatement.Delete statement, StatementContext context) {
        var request = new Request(
                KeyChange.DELETE,
                context.resolveDatabaseName(statement.table().databaseName()),
                statement.table().name(),
                Objects.requireNonNullElseGet(statement.label(), () -> new Label("delete-" + UUID.randomUUID())),
                "DELETE " + statement.condition(),
                statement.condition(),
                List.of());
        return changeKeys(request, Privilege.ADMIN, context);
    }

    public StatementResult updateKeys(CorrectionStatement.Update statement, StatementContext context) {
        var request = new Request(
                KeyChange.UPDATE,
                context.resolveDatabaseName(statement.table().databaseName()),
                statement.table().name(),
                Objects.requireNonNullElseGet(statement.label(), () -> new Label("update-" + UUID.randomUUID())),
                statement.assignments().stream()
                        .map(item -> SqlText.quoteIdentifier(item.columnName()) + " = " + item.expression())
                        .collect(Collectors.joining(", ", "UPDATE ", " WHERE " + statement.condition())),
                statement.condition(),
                statement.assignments());
        return changeKeys(request, Privilege.LOAD, context)
                .orElseThrow(
                        () -> new CinderException(
                                ErrorCode.UNSUPPORTED,
                                "UPDATE requires a PRIMARY KEY or UNIQUE KEY table; for other tables, use DELETE or REVERT LOAD, then load again"));
    }

    private Optional<StatementResult> changeKeys(Request request, Privilege privilege, StatementContext context) {
        context.getAccount().checkPrivilege(privilege, request.databaseName(), request.tableName());
        Catalog catalog = context.readCatalog();
        TableDescriptor table = catalog.getTable(request.databaseName(), request.tableName());
        if (!table.getSchema().isKeyTable()) {
            return Optional.empty();
        }
        if (context.findTransaction(catalog).isPresent()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    request.change()
                            + " on a key table is not supported in a transaction; use autocommit, or INSERT the changed rows, and the deleted keys with __op = 1");
        }
        context.beginAudit();
        for (int attemptCount = 1; ; attemptCount++) {
            Stopwatch attemptTime = Stopwatch.createStarted();
            try {
                StatementResult result = runAttempt(request, table, context);
                context.getSession().getTransaction().recordImmediateChange();
                return Optional.of(result);
            } catch (CinderException failure) {
                if (failure.getCode() != ErrorCode.TRANSACTION_ABORTED) {
                    throw failure;
                }
                awaitRetry(attemptTime.elapsed(), attemptCount, failure, context);
                TableDescriptor current =
                        context.takeSnapshot(List.of()).catalog().getTable(request.databaseName(), request.tableName());
                if (!current.id().equals(table.id())) {
                    throw failure;
                }
                table = current;
            }
        }
    }

    /// Throws `failure` if the statement's time would not suffice for a further attempt.
    private static void awaitRetry(
            Duration attemptTime, int attemptCount, CinderException failure, StatementContext context) {
        Duration maxDelay = Comparators.min(attemptTime.multipliedBy(attemptCount), MAX_RETRY_DELAY);
        if (context.getRemainingTime().compareTo(attemptTime.multipliedBy(2).plus(maxDelay)) < 0) {
            throw failure;
        }
        Uninterruptibles.sleepUninterruptibly(
                Duration.ofNanos(ThreadLocalRandom.current().nextLong(1 + maxDelay.toNanos())));
        context.checkNotCancelled();
    }

    private StatementResult runAttempt(Request request, TableDescriptor table, StatementContext context) {
        KeySelectList selectList = KeySelectList.create(table.getSchema(), request.assignments());
        String query = "SELECT %s FROM %s.%s WHERE (%s)"
                .formatted(
                        String.join(", ", selectList.expressions()),
                        SqlText.quoteIdentifier(request.databaseName()),
                        SqlText.quoteIdentifier(table.getName()),
                        request.condition());
        var querySnapshot = new StatementSnapshot();
        boolean isUpdate = request.change() == KeyChange.UPDATE;
        Set<Integer> exactIndexes = isUpdate
                ? InexactValues.findExactColumnIndexes(Lists.transform(selectList.columns(), Column::type))
                : Set.of();
        try (QueryResult rows = queries.startQuery(query, context, isUpdate, exactIndexes, querySnapshot)) {
            TableSnapshot source = querySnapshot
                    .getSnapshot(List.of(table.id()), context::takeSnapshot)
                    .tables()
                    .get(table.id());
            if (source == null
                    || querySnapshot.hasMovedName(request.databaseName(), table)
                    || !source.descriptor().getSchema().equals(table.getSchema())) {
                throw new CinderException(
                        ErrorCode.TRANSACTION_ABORTED,
                        "Table '%s.%s' was changed or dropped during the %s, which changed nothing"
                                .formatted(request.databaseName(), table.getName(), request.change()));
            }
            var versions = new SourceVersions(request.change(), source);
            return inserts.pushBody(
                    request.databaseName(),
                    table.getName(),
                    table.id(),
                    request.label(),
                    null,
                    InsertExecutor.openBatches(
                            rows,
                            versions.createOptions(Lists.transform(selectList.columns(), Column::name)),
                            batch -> versions.appendPositions(selectList.checkRows(batch)),
                            new FingerprintHasher(request.text()).getFingerprint()),
                    (push, body) -> {
                        body.setSource(versions);
                        return pushes.startPush(push, body);
                    },
                    context);
        }
    }
}

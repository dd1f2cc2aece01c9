package io.cinder.server.correction;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.correction.DeleteRows;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.protocol.user.Privilege;
import io.cinder.query.plan.RowPredicates;
import io.cinder.server.sql.QueryExecutor;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.expression.Coercions;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.planner.ExpressionParser;
import io.cinder.sql.statement.CorrectionStatement;
import io.cinder.sql.statement.SqlText;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs one `DELETE`.
record RowDeleter(QueryExecutor queries, StatementContext context) {
    private static final Logger LOG = LoggerFactory.getLogger(RowDeleter.class);

    StatementResult deleteRows(CorrectionStatement.Delete statement, Instant now) {
        String databaseName = context.resolveDatabaseName(statement.table().databaseName());
        context.getAccount()
                .checkPrivilege(Privilege.ADMIN, databaseName, statement.table().name());
        Catalog catalog = context.readCatalog();
        FeatureLevel.checkEnabled(catalog.featureLevel(), FeatureLevel.LEVEL_2, "DELETE");
        TableDescriptor table = catalog.getTable(databaseName, statement.table().name());
        Label label = statement.label();
        var command = new DeleteRows(
                UUID.randomUUID(),
                table.id(),
                createPredicate(statement.condition(), table, now),
                label,
                DeleteRows.computeFingerprint(statement.condition()));
        if (label != null) {
            CommittedLoad original = context.callCoordinator(new GetLabelState(table.databaseId(), label, table.id()))
                    .load();
            if (original != null) {
                command.checkRepeats(original);
                return StatementResult.ofDuplicate(label, original);
            }
        }
        long rowCount = countRows(databaseName, table, statement.condition());
        context.callCoordinator(command);
        // The condition may quote the values that are being deleted.
        LOG.info(
                "user={} deleted rowCount={} from table={}.{} with label={}",
                context.getAccount().name(),
                rowCount,
                databaseName,
                table.getName(),
                label);
        return new StatementResult.Done(rowCount, "");
    }

    private RowPredicate createPredicate(String text, TableDescriptor table, Instant now) {
        List<Column> columns = table.getSchema().columns();
        var binder = new ExpressionBinder(
                context.getSession().getVariables().getTimeZone(), now, ExpressionBinder.Mode.QUERY);
        Expression condition = ExpressionParser.parseExpression(text, columns, binder);
        RowPredicate predicate =
                RowPredicates.encodeCondition(Coercions.castExpression(condition, DataType.BOOLEAN), columns);
        if (predicate.expression().length > DeleteRows.MAX_REMOVAL_BYTES) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The condition has sizeBytes=%d, but the limit is %d"
                            .formatted(predicate.expression().length, DeleteRows.MAX_REMOVAL_BYTES));
        }
        return predicate;
    }

    /// Also refuses a condition that fails for a stored row, or is too slow to be part of every later query.
    private long countRows(String databaseName, TableDescriptor table, String condition) {
        String query = "SELECT COUNT(*) FROM %s.%s WHERE (%s)"
                .formatted(SqlText.quoteIdentifier(databaseName), SqlText.quoteIdentifier(table.getName()), condition);
        return ((Number) queries.evaluateQuery(query, context).orElseThrow()).longValue();
    }
}

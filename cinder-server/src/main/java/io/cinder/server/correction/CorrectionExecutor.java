package io.cinder.server.correction;

import io.cinder.protocol.node.NodeContext;
import io.cinder.server.sql.QueryExecutor;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementExecutor;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.CorrectionStatement;

/// Runs [CorrectionStatement]s. Like `TRUNCATE`, they need ADMIN on the table, so a gateway cannot remove rows.
public record CorrectionExecutor(QueryExecutor queries, NodeContext node)
        implements StatementExecutor<CorrectionStatement> {
    @Override
    public StatementResult executeStatement(CorrectionStatement statement, StatementContext context) {
        context.checkWritable();
        StatementResult result = switch (statement) {
            case CorrectionStatement.RevertLabel revert ->
                new LoadReverter(revert.databaseName(), revert.tableName(), context).revertLabel(revert.label());
            case CorrectionStatement.RevertPattern revert ->
                new LoadReverter(revert.databaseName(), revert.tableName(), context).revertMatches(revert);
            case CorrectionStatement.Delete delete ->
                new RowDeleter(queries, context)
                        .deleteRows(delete, node.environment().wallClock().instant());
            case CorrectionStatement.Purge purge -> new TablePurger(node, context).purgeTable(purge.table());
        };
        context.getSession().recordWrite();
        return result;
    }
}

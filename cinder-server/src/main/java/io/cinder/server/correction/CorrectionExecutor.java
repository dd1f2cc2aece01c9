package io.cinder.server.correction;

import io.cinder.load.push.PushService;
import io.cinder.protocol.node.NodeContext;
import io.cinder.server.insert.KeyChanger;
import io.cinder.server.sql.QueryExecutor;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementExecutor;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.CorrectionStatement;
import java.util.function.Supplier;

/// Runs [CorrectionStatement]s. Like `TRUNCATE`, all but `UPDATE` need ADMIN, so a gateway cannot remove rows.
public record CorrectionExecutor(QueryExecutor queries, PushService pushes, KeyChanger keyChanger, NodeContext node)
        implements StatementExecutor<CorrectionStatement> {
    @Override
    public StatementResult executeStatement(CorrectionStatement statement, StatementContext context) {
        return switch (statement) {
            case CorrectionStatement.RevertLabel revert ->
                runImmediately(
                        context,
                        () -> new LoadReverter(revert.databaseName(), revert.tableName(), context)
                                .revertLabel(revert.label()));
            case CorrectionStatement.RevertPattern revert ->
                runImmediately(
                        context,
                        () -> new LoadReverter(revert.databaseName(), revert.tableName(), context)
                                .revertMatches(revert));
            case CorrectionStatement.Delete delete ->
                keyChanger
                        .deleteKeys(delete, context)
                        .orElseGet(() -> new RowDeleter(queries, context)
                                .deleteRows(
                                        delete, node.environment().wallClock().instant(), pushes));
            case CorrectionStatement.Update update -> keyChanger.updateKeys(update, context);
            case CorrectionStatement.Purge purge ->
                runImmediately(context, () -> new TablePurger(node, context).purgeTable(purge.table()));
        };
    }

    private static StatementResult runImmediately(StatementContext context, Supplier<StatementResult> correction) {
        context.checkWritable();
        StatementResult result = correction.get();
        context.getSession().getTransaction().recordImmediateChange();
        return result;
    }
}

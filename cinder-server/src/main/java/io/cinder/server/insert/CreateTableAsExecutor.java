package io.cinder.server.insert;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.ddl.DropTable;
import io.cinder.protocol.ddl.RenameTable;
import io.cinder.protocol.ddl.StagingTable;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Empty;
import io.cinder.query.QueryResult;
import io.cinder.query.ResultColumn;
import io.cinder.server.sql.DdlExecutor;
import io.cinder.server.sql.QueryExecutor;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementExecutor;
import io.cinder.server.sql.StatementResult;
import io.cinder.server.sql.TableProperties;
import io.cinder.sql.statement.CreateTableAsStatement;
import io.cinder.sql.statement.DdlStatement;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;

/// Runs `CREATE TABLE ... AS`. It fills a [StagingTable] and renames that, so the table appears with all its rows.
public record CreateTableAsExecutor(QueryExecutor queries, InsertExecutor inserts, NodeContext node)
        implements StatementExecutor<CreateTableAsStatement> {
    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(5);

    @Override
    public StatementResult executeStatement(CreateTableAsStatement statement, StatementContext context) {
        String databaseName = DdlExecutor.authorizeTable(statement.table(), context);
        // The query may read what the transaction has written.
        context.checkWritable();
        try {
            return createTable(databaseName, statement, context);
        } catch (CinderException failure) {
            if (failure.getCode() == ErrorCode.ALREADY_EXISTS && statement.ifNotExists()) {
                return StatementResult.DONE;
            }
            throw failure;
        }
    }

    private StatementResult createTable(
            String databaseName, CreateTableAsStatement statement, StatementContext context) {
        String name = statement.table().name();
        Catalog catalog = context.readCatalog();
        if (catalog.findTable(databaseName, name).isPresent()) {
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS, "Table '%s.%s' already exists".formatted(databaseName, name));
        }

        QueryResult rows = queries.openResult(statement.query(), context, /* storesResult= */ false, Set.of());
        DdlStatement.CreateTable create = statement.defineTable(
                Lists.transform(rows.getColumns(), ResultColumn::name),
                Lists.transform(rows.getColumns(), ResultColumn::type));
        TableDefinition staging = TableProperties.createDefinition(create, catalog.featureLevel())
                .withName(StagingTable.createName(UUID.randomUUID(), context.getRemainingTime()));
        try {
            context.callCoordinator(
                    new CreateTable(UUID.randomUUID(), databaseName, staging, /* ifNotExists= */ false));
            StatementResult result = inserts.insertResult(
                    databaseName, staging.name(), staging.schema().getVisibleColumns(), rows, context);
            context.callCoordinator(
                    new RenameTable(UUID.randomUUID(), databaseName, staging.name(), name, /* swaps= */ false));
            return result;
        } catch (RuntimeException failure) {
            dropStagingTable(databaseName, staging.name());
            throw failure;
        }
    }

    /// Also runs for a cancelled statement. If it fails, the coordinators drop the table later.
    private void dropStagingTable(String databaseName, String name) {
        var drop = new DropTable(UUID.randomUUID(), databaseName, name, /* ifExists= */ true, /* force= */ true);
        Futures.callOnEventLoop(
                        node.environment().scheduler(), () -> node.coordinator().call(drop, CLEANUP_TIMEOUT))
                .exceptionally(_ -> Empty.INSTANCE)
                .join();
    }
}

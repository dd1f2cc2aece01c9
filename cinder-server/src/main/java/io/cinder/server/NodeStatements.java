package io.cinder.server;

import io.cinder.load.file.FileSource;
import io.cinder.load.push.PushService;
import io.cinder.load.routine.EventLog;
import io.cinder.protocol.node.NodeContext;
import io.cinder.query.engine.DistributedQueryEngine;
import io.cinder.server.backup.BackupExecutor;
import io.cinder.server.config.NodeOptions;
import io.cinder.server.correction.CorrectionExecutor;
import io.cinder.server.export.ExportExecutor;
import io.cinder.server.fileload.FileLoadExecutor;
import io.cinder.server.history.AuditTable;
import io.cinder.server.history.LoadHistory;
import io.cinder.server.insert.CreateTableAsExecutor;
import io.cinder.server.insert.InsertExecutor;
import io.cinder.server.insert.KeyChanger;
import io.cinder.server.routine.RoutineLoadExecutor;
import io.cinder.server.security.PropertyCipher;
import io.cinder.server.sql.ClusterSessions;
import io.cinder.server.sql.CoordinatorExecutor;
import io.cinder.server.sql.DdlExecutor;
import io.cinder.server.sql.IgnoredHints;
import io.cinder.server.sql.InformationSchema;
import io.cinder.server.sql.NodeExecutor;
import io.cinder.server.sql.QueryExecutor;
import io.cinder.server.sql.RecycleBinExecutor;
import io.cinder.server.sql.SessionExecutor;
import io.cinder.server.sql.ShowExecutor;
import io.cinder.server.sql.SlowQueryLog;
import io.cinder.server.sql.StatementService;
import io.cinder.server.sql.UserExecutor;
import io.cinder.server.sql.ViewExecutor;
import io.cinder.server.standby.StandbyExecutor;
import io.cinder.server.tiering.StorageExecutor;
import io.cinder.server.view.MaterializedViewExecutor;
import io.cinder.sql.statement.BackupStatement;
import io.cinder.sql.statement.CoordinatorStatement;
import io.cinder.sql.statement.CorrectionStatement;
import io.cinder.sql.statement.CreateTableAsStatement;
import io.cinder.sql.statement.DdlParser;
import io.cinder.sql.statement.ExportStatement;
import io.cinder.sql.statement.FileLoadParser;
import io.cinder.sql.statement.IndexStatement;
import io.cinder.sql.statement.InsertParser;
import io.cinder.sql.statement.MaterializedViewStatement;
import io.cinder.sql.statement.NodeStatement;
import io.cinder.sql.statement.QueryStatement;
import io.cinder.sql.statement.RecycleBinStatement;
import io.cinder.sql.statement.RoutineLoadParser;
import io.cinder.sql.statement.SessionParser;
import io.cinder.sql.statement.ShowParser;
import io.cinder.sql.statement.ShowTransactionStatement;
import io.cinder.sql.statement.StandbyStatement;
import io.cinder.sql.statement.StorageStatement;
import io.cinder.sql.statement.UserParser;
import io.cinder.sql.statement.ViewStatement;
import java.time.Duration;

/// Lists the families of SQL statements and the system tables of a node. A new family adds one line here.
record NodeStatements(
        ServerProcess process,
        NodeOptions options,
        NodeServices services,
        FileSource.Factory fileSources,
        PropertyCipher cipher,
        EventLog.Connector eventLogs) {
    StatementService createStatementService() {
        NodeContext node = services.context();
        DistributedQueryEngine engine = services.engine();
        PushService pushes = services.pushes();
        var slowQueries = new SlowQueryLog(Duration.ofMillis(options.slowQueryMillis));
        var queries = new QueryExecutor(engine, process.authenticator);
        var statements = new StatementService(
                node, process.authenticator, process.clientMemory.tokens(), slowQueries, queries, process.registry);
        ClusterSessions sessions = process.createOnEventLoop(
                () -> new ClusterSessions(node, statements.getSessions(), slowQueries, engine::listScanUsage));
        statements.registerFamily(CoordinatorStatement::parseStatement, new CoordinatorExecutor());
        statements.registerFamily(QueryStatement::parseStatement, queries);
        statements.registerFamily(ViewStatement::parseStatement, new ViewExecutor(queries));
        statements.registerFamily(
                MaterializedViewStatement::parseStatement, new MaterializedViewExecutor(queries, node.metadata()));
        statements.registerFamily(SessionParser::parseStatement, new SessionExecutor(sessions, queries));
        statements.registerFamily(
                FileLoadParser::parseStatement,
                new FileLoadExecutor(services.loader().transactions(), fileSources, cipher, process.registry));

        statements.registerFamily(RoutineLoadParser::parseStatement, new RoutineLoadExecutor(eventLogs, cipher));
        statements.registerFamily(RecycleBinStatement::parseStatement, new RecycleBinExecutor());
        statements.registerFamily(ShowParser::parseStatement, new ShowExecutor(node, engine));
        var inserts = new InsertExecutor(pushes, queries, process.clientMemory.tokens());
        statements.registerFamily(
                CreateTableAsStatement::parseStatement, new CreateTableAsExecutor(queries, inserts, node));
        statements.registerFamily(DdlParser::parseStatement, new DdlExecutor());
        statements.registerFamily(IndexStatement::parseStatement, IgnoredHints::executeStatement);
        statements.registerFamily(NodeStatement::parseStatement, new NodeExecutor());
        statements.registerFamily(UserParser::parseStatement, new UserExecutor(process.authenticator));
        statements.registerFamily(
                ExportStatement::parseStatement,
                process.createOnEventLoop(() -> new ExportExecutor(
                        node, engine, queries, fileSources, cipher, options.importDirectory, process.registry)));
        statements.registerFamily(InsertParser::parseStatement, inserts);
        statements.registerFamily(
                CorrectionStatement::parseStatement,
                new CorrectionExecutor(queries, pushes, new KeyChanger(queries, inserts, pushes), node));
        statements.registerFamily(BackupStatement::parseStatement, new BackupExecutor(fileSources, cipher));
        statements.registerFamily(StorageStatement::parseStatement, new StorageExecutor(fileSources, cipher));
        statements.registerFamily(StandbyStatement::parseStatement, new StandbyExecutor(node));
        var history = new LoadHistory(node, process.authenticator);
        statements.registerFamily(ShowTransactionStatement::parseStatement, history);
        engine.registerSystemTable(history.createSystemTable());
        engine.registerSystemTable(new AuditTable(node, process.authenticator).createSystemTable());
        new InformationSchema(engine, node, process.authenticator).registerTables();
        return statements;
    }
}

package io.cinder.server;

import io.cinder.core.batch.VectorSupport;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.system.ThreadPriority;
import io.cinder.format.NativeCodec;
import io.cinder.load.Loader;
import io.cinder.load.file.FileSource;
import io.cinder.load.kafka.AdminPool;
import io.cinder.load.kafka.KafkaEventLog;
import io.cinder.load.kafka.KafkaSettings;
import io.cinder.load.kafka.LargeRecordBudget;
import io.cinder.load.pipeline.RowPathWarmUp;
import io.cinder.load.push.PushService;
import io.cinder.load.routine.EventLog;
import io.cinder.protocol.membership.UpgradeGate;
import io.cinder.protocol.metadata.CachingMetadataClient;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.rpc.CrossLoopRpc;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.rpc.SplitRpc;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.query.engine.DistributedQueryEngine;
import io.cinder.query.engine.QueryLoop;
import io.cinder.server.backup.BackupExecutor;
import io.cinder.server.config.NodeConfig;
import io.cinder.server.config.NodeOptions;
import io.cinder.server.console.ConsoleRoutes;
import io.cinder.server.console.PushStatistics;
import io.cinder.server.correction.CorrectionExecutor;
import io.cinder.server.export.ExportExecutor;
import io.cinder.server.fileload.FileLoadExecutor;
import io.cinder.server.history.AuditTable;
import io.cinder.server.history.LoadHistory;
import io.cinder.server.history.RejectedRowLog;
import io.cinder.server.http.HttpServer;
import io.cinder.server.http.Router;
import io.cinder.server.insert.CreateTableAsExecutor;
import io.cinder.server.insert.InsertExecutor;
import io.cinder.server.insert.KeyChanger;
import io.cinder.server.mysql.MysqlServer;
import io.cinder.server.push.DerivedLabelRoutes;
import io.cinder.server.push.DiscoveryRoutes;
import io.cinder.server.push.DorisTransactionRoutes;
import io.cinder.server.push.HttpPushes;
import io.cinder.server.push.PushRoutes;
import io.cinder.server.push.SlowNodeHeader;
import io.cinder.server.push.StarRocksTransactionRoutes;
import io.cinder.server.push.TransactionGateway;
import io.cinder.server.routine.RoutineLoadExecutor;
import io.cinder.server.security.PropertyCipher;
import io.cinder.server.sql.ClusterSessions;
import io.cinder.server.sql.CoordinatorExecutor;
import io.cinder.server.sql.DdlExecutor;
import io.cinder.server.sql.IgnoredHints;
import io.cinder.server.sql.InformationSchema;
import io.cinder.server.sql.NodeExecutor;
import io.cinder.server.sql.QueryActivityRoutes;
import io.cinder.server.sql.QueryExecutor;
import io.cinder.server.sql.RecycleBinExecutor;
import io.cinder.server.sql.RequestTokens;
import io.cinder.server.sql.SessionExecutor;
import io.cinder.server.sql.ShowExecutor;
import io.cinder.server.sql.SlowQueryLog;
import io.cinder.server.sql.SqlRoutes;
import io.cinder.server.sql.StatementService;
import io.cinder.server.sql.UserExecutor;
import io.cinder.server.sql.ViewExecutor;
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
import io.cinder.sql.statement.StorageStatement;
import io.cinder.sql.statement.UserParser;
import io.cinder.sql.statement.ViewStatement;
import io.cinder.storage.NodeRegistration;
import io.cinder.storage.StorageService;
import io.cinder.storage.store.StorageDevice;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Assembles and runs a node process, on the main thread.
public final class NodeServer {
    private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);

    private static final Set<TrafficClass> QUERY_CLASSES = Set.of(TrafficClass.QUERY);

    private final ServerProcess process;
    private final NodeOptions options;
    private final NodeContext node;

    private final Loader loader;
    private final PropertyCipher cipher;
    private final LargeRecordBudget largeRecordBudget;
    private final AdminPool kafkaAdmins = new AdminPool();
    private final FileSource.Factory fileSources;
    private final PushService pushes;
    private final StorageService storage;
    private final DistributedQueryEngine engine;

    private NodeServer(ServerProcess process, NodeOptions options) throws IOException {
        this.process = process;
        this.options = options;
        largeRecordBudget = new LargeRecordBudget(process.environment.memory().getPool(MemoryShare.LOAD));
        cipher = new PropertyCipher(options.clusterSecret);
        FileSource.Factory plaintextSources = FileSource.createFactory(options.importDirectory);
        fileSources = properties -> plaintextSources.openSource(cipher.decryptValues(properties));
        var config = NodeConfig.forMachine(
                process.environment,
                Runtime.getRuntime().availableProcessors(),
                options.getRepairConfig(),
                options.getRemoteCacheBytes());
        node = process.callOnEventLoop(() -> registerNode(process, options));
        List<StorageDevice> devices = StorageDirectories.openDevices(options, process.environment);
        NodeServices services = process.callOnEventLoop(() -> NodeServices.start(
                node,
                createQueryLoop(process),
                devices,
                config,
                fileSources,
                this::connectToKafka,
                process.registry,
                ServerProcess::haltProcess));
        loader = services.loader();
        pushes = services.pushes();
        engine = services.engine();
        storage = services.storage();
        process.callOnStop(storage::stop);
    }

    /// Blocks until a signal has stopped the process. Running HTTP requests first get time to finish.
    public static void run(NodeOptions options) throws IOException {
        // The JDK keeps five idle connections by default, so most parallel reads of an object store would open one.
        System.setProperty("http.maxConnections", "64");
        var ready = new CompletableFuture<Void>();
        CompletableFuture<?> warmUp = options.warmUp ? startWarmUp(ready) : CompletableFuture.allOf();
        ServerProcess.run(options, QUERY_CLASSES, process -> {
            new NodeServer(process, options).startServices(warmUp);
            ready.complete(null);
        });
    }

    /// Loads classes beside the recovery of the disks, and completes with that. The row path follows `ready`, because
    /// loads have scalar kernels meanwhile.
    private static CompletableFuture<?> startWarmUp(CompletableFuture<?> ready) {
        Executor threads = Thread.ofPlatform().daemon().name("warm-up-", 1)::start;
        CompletableFuture<?> classes = CompletableFuture.allOf(
                CompletableFuture.runAsync(DistributedQueryEngine::warmUp, threads),
                CompletableFuture.runAsync(RequestPathWarmUp::initializeClasses, threads));
        threads.execute(NativeCodec::loadLibraries);
        threads.execute(() -> VectorSupport.runWarmUp(() -> {
            ready.join();
            // Other code is at most a few times slower without that compiler, whereas uncompiled kernels allocate.
            if (RowPathWarmUp.compileKernels()) {
                ThreadPriority.lowerOptimizingCompiler();
            }
        }));
        return classes;
    }

    /// Until the cluster has `Feature.QUERY_ADMISSION`, scans still use the sockets of the main loop.
    private static QueryLoop createQueryLoop(ServerProcess process) {
        process.laneScheduler.execute(ThreadPriority::lowerForQueries);
        Rpc mainRpc = new CrossLoopRpc(process.laneScheduler, process.environment.scheduler(), process.rpc);
        return new QueryLoop(process.laneScheduler, new SplitRpc(QUERY_CLASSES, process.laneRpc, mainRpc));
    }

    private static CompletableFuture<NodeContext> registerNode(ServerProcess process, NodeOptions options) {
        var metadata = new CachingMetadataClient(process.environment.scheduler(), process.coordinator);
        return NodeRegistration.registerNode(
                        process.environment,
                        process.rpc,
                        process.coordinator,
                        metadata,
                        options.name,
                        options.getHttpPort(),
                        options.getRack())
                .thenCompose(UpgradeGate::waitUntilFinalized);
    }

    private void startServices(CompletableFuture<?> warmUp) throws IOException {
        if (options.warmUp) {
            RequestPathWarmUp.exerciseHttpServer(process.authenticator, process.clientMemory);
        }

        StatementService statements = createStatementService();
        registerRoutes(process.router, statements);
        warmUp.join();
        // The client ports open last: every client retries a refused connection, but some drop a batch on HTTP 503.
        MysqlServer mysqlServer = process.closeOnStop(new MysqlServer(
                process.getListenAddress(options.mysqlPort),
                process.getTlsSocketFactory(),
                statements,
                process.authenticator,
                process.clientMemory));
        HttpServer httpServer = process.startHttpServer();
        loader.transactions().getTwoPhaseTransactions().getFence().setRequestDrain(httpServer::pollSockets);
        process.closeOnStop(() -> drainClients(httpServer, mysqlServer));
        LOG.info("{} is ready on httpPort={} and mysqlPort={}", options.name, options.getHttpPort(), options.mysqlPort);
    }

    private void drainClients(HttpServer httpServer, MysqlServer mysqlServer) throws IOException {
        long startNanos = System.nanoTime();
        Duration timeout = Duration.ofSeconds(options.drainTimeoutSeconds);
        mysqlServer.startDraining();
        httpServer.drainRequests(timeout);
        mysqlServer.awaitStatements(timeout.minusNanos(System.nanoTime() - startNanos));
    }

    private StatementService createStatementService() {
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
                new FileLoadExecutor(loader.transactions(), fileSources, cipher, process.registry));

        statements.registerFamily(
                RoutineLoadParser::parseStatement, new RoutineLoadExecutor(this::connectToKafka, cipher));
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
        var history = new LoadHistory(node, process.authenticator);
        statements.registerFamily(ShowTransactionStatement::parseStatement, history);
        engine.registerSystemTable(history.createSystemTable());
        engine.registerSystemTable(new AuditTable(node, process.authenticator).createSystemTable());
        new InformationSchema(engine, node, process.authenticator).registerTables();
        return statements;
    }

    private EventLog connectToKafka(RoutineLoadSpec spec) {
        return new KafkaEventLog(
                KafkaSettings.applyNodeRack(spec, options.getRack()),
                cipher::decryptValues,
                process.environment.scheduler(),
                largeRecordBudget,
                kafkaAdmins);
    }

    private void registerRoutes(Router router, StatementService statements) throws IOException {
        var rejectedRows = new RejectedRowLog(node);
        process.callOnStop(rejectedRows::flushWrites);
        rejectedRows.registerRoutes(router);
        var slowNodes = new SlowNodeHeader(node);
        process.environment.scheduler().execute(() -> storage.addHeartbeatListener(slowNodes::recordHeartbeat));
        router.setAuthenticationListener(slowNodes::addHeader);
        ConsoleRoutes.registerRoutes(router);
        process.createOnEventLoop(() -> new PushStatistics(node, process.registry))
                .registerRoutes(router);
        var httpPushes = new HttpPushes(pushes, rejectedRows);
        var transactions = new TransactionGateway(loader, pushes);
        new PushRoutes(httpPushes).registerRoutes(router);
        new DorisTransactionRoutes(transactions).registerRoutes(router);
        new StarRocksTransactionRoutes(transactions, httpPushes).registerRoutes(router);
        new DiscoveryRoutes(node.metadata()).registerRoutes(router);
        new DerivedLabelRoutes(loader).registerRoutes(router);
        new SqlRoutes(statements, process.createOnEventLoop(() -> new RequestTokens(node, options.name)))
                .registerRoutes(router);
        new StorageRoutes(process.environment.scheduler(), storage).registerRoutes(router);
        process.createOnEventLoop(() -> new QueryActivityRoutes(node, statements.getStatistics()))
                .registerRoutes(router);
        new StatusRoutes(process, this::findUnavailableReason).registerRoutes(router);
    }

    /// A node can serve loads and queries only while it reaches the coordinator leader.
    private CompletableFuture<Optional<String>> findUnavailableReason() {
        return node.metadata()
                .takeSnapshot(List.of(), StatusRoutes.HEALTH_TIMEOUT)
                .handle((_, failure) ->
                        failure == null ? Optional.empty() : Optional.of("No coordinator leader answers"));
    }
}

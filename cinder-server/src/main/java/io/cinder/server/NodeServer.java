package io.cinder.server;

import io.cinder.core.batch.VectorSupport;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.system.ThreadPriority;
import io.cinder.format.NativeCodec;
import io.cinder.load.file.FileSource;
import io.cinder.load.kafka.AdminPool;
import io.cinder.load.kafka.KafkaEventLog;
import io.cinder.load.kafka.KafkaSettings;
import io.cinder.load.kafka.LargeRecordBudget;
import io.cinder.load.pipeline.RowPathWarmUp;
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
import io.cinder.server.config.NodeConfig;
import io.cinder.server.config.NodeOptions;
import io.cinder.server.http.HttpServer;
import io.cinder.server.mysql.MysqlServer;
import io.cinder.server.security.PropertyCipher;
import io.cinder.server.sql.StatementService;
import io.cinder.storage.NodeRegistration;
import io.cinder.storage.store.StorageDevice;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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
    private final PropertyCipher cipher;
    private final LargeRecordBudget largeRecordBudget;
    private final AdminPool kafkaAdmins = new AdminPool();
    private final FileSource.Factory fileSources;
    private final NodeServices services;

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
        NodeContext node = process.callOnEventLoop(() -> registerNode(process, options));
        List<StorageDevice> devices = StorageDirectories.openDevices(options, process.environment);
        services = process.callOnEventLoop(() -> NodeServices.start(
                node,
                createQueryLoop(process),
                devices,
                config,
                fileSources,
                this::connectToKafka,
                process.registry,
                ServerProcess::haltProcess));
        process.callOnStop(services.storage()::stop);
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

        StatementService statements = new NodeStatements(
                        process, options, services, fileSources, cipher, this::connectToKafka)
                .createStatementService();
        new NodeRoutes(process, options.name, services, statements).registerRoutes(process.router);
        warmUp.join();
        // The client ports open last: every client retries a refused connection, but some drop a batch on HTTP 503.
        MysqlServer mysqlServer = process.closeOnStop(new MysqlServer(
                process.getListenAddress(options.mysqlPort),
                process.getTlsSocketFactory(),
                statements,
                process.authenticator,
                process.clientMemory));
        HttpServer httpServer = process.startHttpServer();
        services.loader().transactions().getTwoPhaseTransactions().getFence().setRequestDrain(httpServer::pollSockets);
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

    private EventLog connectToKafka(RoutineLoadSpec spec) {
        return new KafkaEventLog(
                KafkaSettings.applyNodeRack(spec, options.getRack()),
                cipher::decryptValues,
                process.environment.scheduler(),
                largeRecordBudget,
                kafkaAdmins);
    }
}

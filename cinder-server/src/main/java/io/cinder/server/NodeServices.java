package io.cinder.server;

import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Futures;
import io.cinder.load.Loader;
import io.cinder.load.backup.BackupTasks;
import io.cinder.load.backup.VerifiedFiles;
import io.cinder.load.file.FileSource;
import io.cinder.load.file.FileTaskRunner;
import io.cinder.load.push.PushService;
import io.cinder.load.rewrite.RewriteService;
import io.cinder.load.routine.EventLog;
import io.cinder.load.routine.RoutineLoadService;
import io.cinder.load.standby.StandbyService;
import io.cinder.load.tiering.ObjectStores;
import io.cinder.load.tiering.RemoteTaskService;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.NodeProber;
import io.cinder.query.engine.DistributedQueryEngine;
import io.cinder.query.engine.QueryLoop;
import io.cinder.server.config.NodeConfig;
import io.cinder.server.view.ViewDeltaScanner;
import io.cinder.server.view.ViewFlushRunner;
import io.cinder.server.view.ViewRepairRunner;
import io.cinder.storage.StorageService;
import io.cinder.storage.remote.TieredReader;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.storage.store.StorageDevice;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/// The running services of a node, below its client protocols. Servers and the simulation both start them here.
///
/// @param tablets reads replicas and remote files
public record NodeServices(
        NodeContext context,
        StorageService storage,
        Loader loader,
        PushService pushes,
        DistributedQueryEngine engine,
        ReplicaReader tablets) {
    /// Runs on the event loop, and completes once storage has recovered.
    ///
    /// @param onTermination gets the reason why the node cannot continue, which may precede the result
    public static CompletableFuture<NodeServices> start(
            NodeContext context,
            QueryLoop queryLoop,
            List<StorageDevice> devices,
            NodeConfig config,
            FileSource.Factory fileSources,
            EventLog.Connector eventLogs,
            PrometheusRegistry registry,
            Consumer<CinderException> onTermination) {
        var storage = new StorageService(context, devices, config.storage(), registry);
        var loader = new Loader(context, config.load(), registry);
        var pushes = new PushService(loader, registry);
        storage.setPushDelaySource(pushes::getPushDelay);
        var stores = new ObjectStores(context, fileSources, registry);
        var tablets =
                new TieredReader(context, storage.getReplicaReader(), stores, config.remoteCacheBytes(), registry);
        var engine = new DistributedQueryEngine(context, queryLoop, tablets, config.query(), registry);
        storage.servePurges(engine.getRemovedRowFinder(), engine.getResultFileTracker());
        CompletableFuture<CinderException> termination = storage.getTermination()
                .applyToEither(context.coordinator().getPositionTracker().getRefusal(), cause -> cause);
        Futures.addCallback(termination, context.environment().scheduler(), onTermination, onTermination);
        return storage.start().thenApply(_ -> {
            NodeProber.start(context);
            registerSlowdownGauges(context, registry);
            new ViewRepairRunner(loader, engine.getBackgroundScanner(), registry).registerHandlers();
            new ViewDeltaScanner(context, engine.getBackgroundScanner(), registry).registerHandlers();
            new ViewFlushRunner(loader, storage.getReplicaReader(), engine.getBackgroundScanner(), registry)
                    .registerHandlers();
            new RewriteService(loader, storage.getReplicaReader(), registry).registerHandlers();
            new StandbyService(context, loader.transactions(), tablets, registry).registerHandlers();
            new RemoteTaskService(
                            new RemoteTaskService.Context(context, stores, tablets, engine.getRemovedRowFinder()),
                            registry)
                    .registerHandlers();
            var backups = new BackupTasks(
                    context,
                    fileSources,
                    tablets,
                    engine.getRemovedRowFinder(),
                    loader.transactions(),
                    new VerifiedFiles());
            var _ = new FileTaskRunner(
                    context, config.fileTasks(), fileSources, storage.getPartAssembler(), backups::runTask, registry);
            RoutineLoadService routineLoads =
                    new RoutineLoadService(loader, eventLogs, config.routineLoads(), registry).start();
            storage.addHeartbeatListener(routineLoads::recordHeartbeat);
            return new NodeServices(context, storage, loader, pushes, engine, tablets);
        });
    }

    private static void registerSlowdownGauges(NodeContext context, PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name("cinder_task_delay_seconds")
                .help("Mean time that recent tasks of loads have waited for a thread or a processor")
                .callback(callback -> callback.call(
                        context.environment().workers().getTaskDelay().toNanos() / 1e9))
                .register(registry);
        GaugeWithCallback.builder()
                .name("cinder_bulk_processor_limit")
                .help("The processors that file loads, rewrites and large merges may use together beside requests")
                .callback(callback ->
                        callback.call(context.environment().workers().getBulkProcessorLimit()))
                .register(registry);
        GaugeWithCallback.builder()
                .name("cinder_node_slowdown")
                .help(
                        "How many times as long a step or a push takes here as on the median node; 1 unless work avoids this node")
                .callback(callback -> callback.call(context.peerHealth()
                        .getSlowNodes()
                        .getPushSlowdown(context.incarnation().nodeId())))
                .register(registry);
    }
}

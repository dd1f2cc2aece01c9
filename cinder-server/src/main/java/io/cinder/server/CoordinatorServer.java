package io.cinder.server;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.coordinator.Coordinator;
import io.cinder.coordinator.OfflineStateMachine;
import io.cinder.coordinator.consensus.ConsensusConfig;
import io.cinder.coordinator.consensus.GroupRecovery;
import io.cinder.coordinator.consensus.GroupSettings;
import io.cinder.coordinator.consensus.RaftReplicatedLog;
import io.cinder.coordinator.store.RocksDbStore;
import io.cinder.core.runtime.system.LocalDisk;
import io.cinder.protocol.transport.Address;
import io.cinder.server.config.CoordinatorOptions;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/// Assembles and runs a coordinator process.
public final class CoordinatorServer {
    private CoordinatorServer() {}

    /// Blocks until a signal has stopped the process. A leader first transfers its leadership.
    public static void run(CoordinatorOptions options) throws IOException {
        Address listedAddress = options.coordinators.get(options.name);
        checkArgument(
                options.getAdvertisedAddress().equals(listedAddress),
                "The setting coordinators must contain %s=%s, this process's name, advertised-host and internal-port",
                options.name,
                options.getAdvertisedAddress());
        ServerProcess.run(options, process -> startServices(process, options));
    }

    /// Makes this stopped coordinator the only voter of a new cluster epoch.
    public static GroupRecovery.Result recoverGroup(CoordinatorOptions options) throws IOException {
        try (LocalDisk disk = LocalDisk.open(options.dataDirectory);
                var store = new RocksDbStore(options.dataDirectory)) {
            return GroupRecovery.recoverGroup(
                    disk, store, new OfflineStateMachine(store), new GroupSettings(options.name, options.coordinators));
        }
    }

    private static void startServices(ServerProcess process, CoordinatorOptions options) throws IOException {
        // The store is never closed: each start rebuilds it from a checkpoint and the log.
        var store = new RocksDbStore(options.dataDirectory);
        RaftReplicatedLog log = process.createOnEventLoop(() -> startLog(process, options, store));
        process.haltOnCompletion(log.getTermination());
        process.callOnStop(log::stop);
        new StatusRoutes(process, () -> CompletableFuture.completedFuture(log.findUnavailableReason()))
                .registerRoutes(process.router);
        process.startHttpServer();
    }

    private static RaftReplicatedLog startLog(ServerProcess process, CoordinatorOptions options, RocksDbStore store) {
        var coordinator = new Coordinator(
                process.environment,
                process.rpc,
                store,
                options.createCoordinatorConfig(),
                options.name,
                process.registry);
        var log = new RaftReplicatedLog(
                process.environment,
                process.rpc,
                store,
                coordinator.getStateMachine(),
                new GroupSettings(options.name, options.coordinators),
                ConsensusConfig.DEFAULT,
                process.registry);
        coordinator.start(log);
        log.start();
        return log;
    }
}

package io.cinder.server;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.coordinator.Coordinator;
import io.cinder.coordinator.OfflineStateMachine;
import io.cinder.coordinator.consensus.ConsensusConfig;
import io.cinder.coordinator.consensus.GroupRecovery;
import io.cinder.coordinator.consensus.GroupSettings;
import io.cinder.coordinator.consensus.RaftReplicatedLog;
import io.cinder.coordinator.store.RocksDbStore;
import io.cinder.core.error.CinderException;
import io.cinder.core.memory.MemoryBudget;
import io.cinder.core.memory.MemoryPolicy;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.system.LocalDisk;
import io.cinder.protocol.coordinator.JoinWithCurrentDisk;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.TransportRpc;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.NettyScheduler;
import io.cinder.protocol.transport.NettyTransport;
import io.cinder.protocol.transport.TransportConfig;
import io.cinder.server.config.CoordinatorOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Assembles and runs a coordinator process.
public final class CoordinatorServer {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorServer.class);

    /// Covers one round of probes, and the rewrite of the log on a slow disk.
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(30);

    private CoordinatorServer() {}

    /// Blocks until a signal has stopped the process. A leader first transfers its leadership.
    public static void run(CoordinatorOptions options) throws IOException {
        Address listedAddress = options.coordinators.get(options.name);
        checkArgument(
                options.getAdvertisedAddress().equals(listedAddress),
                "The setting coordinators must contain %s=%s, this process's name, advertised-host and internal-port",
                options.name,
                options.getAdvertisedAddress());
        ServerProcess.run(options, ControlLane.TRAFFIC_CLASSES, process -> startServices(process, options));
    }

    /// Makes this stopped coordinator the only voter of a new cluster epoch.
    public static GroupRecovery.Result recoverGroup(CoordinatorOptions options) throws IOException {
        checkFileOwner(options.dataDirectory);
        try (LocalDisk disk = LocalDisk.open(options.dataDirectory);
                var store = new RocksDbStore(options.dataDirectory)) {
            return GroupRecovery.recoverGroup(
                    disk, store, new OfflineStateMachine(store), new GroupSettings(options.name, options.coordinators));
        }
    }

    /// The coordinator could not open the private files that another user, such as root, creates.
    private static void checkFileOwner(Path dataDirectory) throws IOException {
        Path lockFile = dataDirectory.resolve(LocalDisk.LOCK_FILE_NAME);
        if (!Files.exists(lockFile)) {
            return;
        }
        UserPrincipal owner = Files.getOwner(lockFile);
        Path probe = Files.createTempFile(dataDirectory, "owner", null);
        try {
            UserPrincipal user = Files.getOwner(probe);
            checkArgument(
                    user.equals(owner),
                    "The files in %s belong to user %s, not %s: run recover as that user, as with sudo -u",
                    dataDirectory,
                    owner.getName(),
                    user.getName());
        } finally {
            Files.delete(probe);
        }
    }

    /// Tells this running coordinator that its disk is current, and blocks until it has joined its group.
    public static void joinWithCurrentDisk(CoordinatorOptions options) throws IOException {
        Address address = options.getAdvertisedAddress();
        // Port 0 belongs to no member. The answer arrives on the connection of the request.
        var config = new TransportConfig(
                new Address(address.host(), 0),
                options.host,
                options.clusterSecret,
                options.tls.loadContexts(InetAddress.getByName(options.host)));
        var result = new CompletableFuture<Empty>();
        try (var scheduler = new NettyScheduler(result::completeExceptionally);
                var transport = new NettyTransport(scheduler, config, new MemoryBudget(MemoryPolicy.JVM))) {
            scheduler.execute(() -> Futures.addCallback(
                    new TransportRpc(scheduler, transport, new SecureRandom())
                            .call(address, new JoinWithCurrentDisk(), JOIN_TIMEOUT),
                    scheduler,
                    result::complete,
                    result::completeExceptionally));
            result.join();
        } catch (CompletionException failure) {
            CinderException cause = CinderException.from(failure);
            throw new CinderException(
                    cause.getCode(),
                    "Coordinator '%s', which must be running, did not join its group: %s"
                            .formatted(options.name, cause.getMessage()),
                    failure);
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
        if (options.coordinators.size() > 1) {
            warmUpLeader(process);
        }
    }

    private static void warmUpLeader(ServerProcess process) {
        try {
            LeaderWarmUp.runLeader(process.environment);
        } catch (CompletionException failure) {
            // A pause of the process can exceed the timeout of a step.
            LOG.warn("The warm-up failed, so this member's first election takes longer", failure);
        }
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
                ConsensusConfig.forHeap(Runtime.getRuntime().maxMemory()),
                process.registry);
        coordinator.start(log);
        log.start();
        return log;
    }
}

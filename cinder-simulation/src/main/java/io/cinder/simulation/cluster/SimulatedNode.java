package io.cinder.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.load.Loader;
import io.cinder.load.file.FileSource;
import io.cinder.load.file.FileTaskRunner;
import io.cinder.load.push.PushService;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.metadata.CachingMetadataClient;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.transport.Address;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.routing.ScanRouter;
import io.cinder.query.scan.ScanService;
import io.cinder.storage.NodeRegistration;
import io.cinder.storage.StorageService;
import io.cinder.testkit.SimulatedProcess;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// The real storage engine, load path and scan path of one node.
public final class SimulatedNode extends SimulatedServer {
    private static final int HTTP_PORT = 8040;
    private static final long QUERY_MEMORY_BYTES = 256 << 20;

    /// The services of one run of the process.
    public record Services(
            NodeContext context, StorageService storage, Loader loader, PushService pushes, ScanRouter router) {}

    private final ClusterSettings settings;
    private final List<Address> coordinatorAddresses;
    private final String rack;
    private final List<Consumer<Loader>> extraServices = new ArrayList<>();
    private final FileSource fileStore;
    private @Nullable Services services;
    private int clusterEpoch;

    SimulatedNode(
            SimulatedProcess process,
            ClusterSettings settings,
            List<Address> coordinatorAddresses,
            String rack,
            FileSource fileStore) {
        super(process);
        this.settings = settings;
        this.coordinatorAddresses = coordinatorAddresses;
        this.rack = rack;
        this.fileStore = fileStore;
    }

    /// Returns the services if the process runs and has become ready. It may be paused.
    public Optional<Services> findServices() {
        return Optional.ofNullable(services)
                .filter(started -> getProcess().isRunning()
                        && started.context().environment().equals(getProcess().getEnvironment()));
    }

    /// Runs a client's request on the node's event loop. The result never completes if the process ends first.
    public <T> CompletableFuture<T> submitRequest(Function<Services, CompletableFuture<T>> request) {
        return findServices()
                .map(ready ->
                        Futures.callOnEventLoop(ready.context().environment().scheduler(), () -> request.apply(ready)))
                .orElseGet(() -> CompletableFuture.failedFuture(
                        new CinderException(ErrorCode.UNREACHABLE, this + " is not ready")));
    }

    /// Runs `starter` on the event loop each time the process has registered.
    public void addService(Consumer<Loader> starter) {
        extraServices.add(starter);
    }

    /// Lets a run of an earlier cluster epoch exit as fenced, after which its operator restarts it.
    public void expectNewEpoch() {
        clusterEpoch++;
    }

    NodeId getId() {
        return requireNonNull(services, "The node has never been ready")
                .context()
                .incarnation()
                .nodeId();
    }

    @Override
    List<String> getIdentityPaths() {
        return List.of("identity", "identity.mirror");
    }

    @Override
    String getLostIdentityMessage() {
        return "no intact identity file";
    }

    @Override
    void startServices() {
        SimulatedProcess process = getProcess();
        Environment environment = process.getEnvironment();
        var coordinator = new RetryingCoordinatorClient(environment, process.getRpc(), coordinatorAddresses);
        var metadata = new CachingMetadataClient(environment.scheduler(), coordinator);
        Futures.addCallback(
                NodeRegistration.registerNode(
                                environment,
                                process.getRpc(),
                                coordinator,
                                metadata,
                                process.getName(),
                                HTTP_PORT,
                                rack)
                        .thenCompose(this::startRegisteredNode),
                environment.scheduler(),
                started -> services = started,
                this::exitProcess);
    }

    private CompletableFuture<Services> startRegisteredNode(NodeContext context) {
        var registry = new PrometheusRegistry();
        var storage = new StorageService(context, settings.storage(), registry);
        var loader = new Loader(context, settings.load(), registry);
        var pushes = new PushService(loader, registry);
        extraServices.forEach(starter -> starter.accept(loader));
        var _ = new FileTaskRunner(context, settings.fileTasks(), _ -> fileStore, storage.getPieceMerger(), registry);
        var memoryPool = new QueryMemoryPool(QUERY_MEMORY_BYTES, QUERY_MEMORY_BYTES);
        new ScanService(
                        context.environment(),
                        context.clusterEpoch(),
                        storage.getReplicaReader(),
                        settings.scan(),
                        memoryPool,
                        registry)
                .registerHandlers(context.rpc());
        var router = new ScanRouter(
                context.environment(),
                context.clusterEpoch(),
                context.rpc(),
                context.metadata()::findCachedNode,
                settings.routing(),
                registry);
        Futures.addCallback(
                storage.getTermination(),
                context.environment().scheduler(),
                cause -> handleTermination(context, cause),
                this::exitProcess);
        return storage.start().thenApply(_ -> new Services(context, storage, loader, pushes, router));
    }

    private void handleTermination(NodeContext context, CinderException cause) {
        if (context.clusterEpoch() < clusterEpoch && cause.getCode() == ErrorCode.STALE_INCARNATION) {
            restart();
        } else {
            exitProcess(cause);
        }
    }
}

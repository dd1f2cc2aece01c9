package io.cinder.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.load.file.FileSource;
import io.cinder.load.routine.EventLog;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.metadata.CachingMetadataClient;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.transport.Address;
import io.cinder.query.engine.QueryLoop;
import io.cinder.server.NodeServices;
import io.cinder.storage.NodeRegistration;
import io.cinder.storage.store.StorageDevice;
import io.cinder.testkit.SimulatedProcess;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The real storage engine, load path and scan path of one node.
public final class SimulatedNode extends SimulatedServer {
    private static final int HTTP_PORT = 8040;

    private final ClusterSettings settings;
    private final List<Address> coordinatorAddresses;
    private final String rack;

    private final FileSource fileStore;
    private final SimulatedObjectStore objectStore;
    private PrometheusRegistry registry = new PrometheusRegistry();
    private @Nullable Function<Environment, EventLog> eventLogFactory;
    private @Nullable NodeServices services;
    private int clusterEpoch;

    SimulatedNode(
            SimulatedProcess process,
            ClusterSettings settings,
            List<Address> coordinatorAddresses,
            String rack,
            FileSource fileStore,
            SimulatedObjectStore objectStore) {
        super(process);
        this.settings = settings;
        this.coordinatorAddresses = coordinatorAddresses;
        this.rack = rack;
        this.fileStore = fileStore;
        this.objectStore = objectStore;
    }

    /// Returns the services if the process runs and has become ready. It may be paused.
    public Optional<NodeServices> findServices() {
        return Optional.ofNullable(services)
                .filter(started -> getProcess().isRunning()
                        && started.context().environment().equals(getProcess().getEnvironment()));
    }

    /// Runs a client's request on the node's event loop. The result never completes if the process ends first.
    public <T> CompletableFuture<T> submitRequest(Function<NodeServices, CompletableFuture<T>> request) {
        return findServices()
                .map(ready ->
                        Futures.callOnEventLoop(ready.context().environment().scheduler(), () -> request.apply(ready)))
                .orElseGet(() -> CompletableFuture.failedFuture(
                        new CinderException(ErrorCode.UNREACHABLE, this + " is not ready")));
    }

    /// Sets how routine load tasks connect to their topic.
    public void setEventLogFactory(Function<Environment, EventLog> factory) {
        eventLogFactory = factory;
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
        registry = new PrometheusRegistry();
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

    private CompletableFuture<NodeServices> startRegisteredNode(NodeContext context) {
        return NodeServices.start(
                context,
                QueryLoop.shareMainLoop(context),
                List.of(StorageDevice.of(context.environment())),
                settings.node(),
                properties -> "simulated".equals(properties.get("s3.endpoint"))
                        ? objectStore.openClient(context.clusterEpoch())
                        : fileStore,
                _ -> requireNonNull(eventLogFactory).apply(context.environment()),
                registry,
                cause -> handleTermination(context, cause));
    }

    /// Returns the sum of a counter's values with `labelValue` for `labelName`, since the node's last start.
    public long readCounter(String name, String labelName, String labelValue) {
        return sumCounter(name, labels -> labelValue.equals(labels.get(labelName)));
    }

    /// Returns the sum of all values of a counter, since the node's last start.
    public long readCounter(String name) {
        return sumCounter(name, _ -> true);
    }

    private long sumCounter(String name, Predicate<Labels> filter) {
        var counter = (CounterSnapshot)
                registry.scrape(scraped -> scraped.startsWith(name)).get(0);
        return (long) counter.getDataPoints().stream()
                .filter(point -> filter.test(point.getLabels()))
                .mapToDouble(CounterSnapshot.CounterDataPointSnapshot::getValue)
                .sum();
    }

    private void handleTermination(NodeContext context, CinderException cause) {
        if (context.clusterEpoch() < clusterEpoch && cause.getCode() == ErrorCode.STALE_INCARNATION) {
            restart();
        } else {
            exitProcess(cause);
        }
    }
}

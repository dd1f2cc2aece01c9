package io.cinder.simulation.cluster;

import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.transport.Address;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/// The processes of one seed: coordinators, nodes, and an administrator's client that only network faults affect.
public final class SimulatedCluster {
    /// Longer than any run, so that the outcome of every statement becomes known.
    private static final Duration STATEMENT_TIMEOUT = Duration.ofHours(1);

    private final Simulation simulation;
    private final ClusterSettings settings;
    private final List<SimulatedCoordinator> coordinators = new ArrayList<>();
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final SimulatedFileStore fileStore;
    private final SimulatedObjectStore objectStore;
    private final SimulatedProcess clientProcess;
    private final CoordinatorClient coordinatorClient;

    public SimulatedCluster(Simulation simulation) {
        this(simulation, ClusterSettings.drawSettings(simulation.getRandom()));
    }

    public static SimulatedCluster withNodes(Simulation simulation, int nodeCount, int rackCount) {
        ClusterSettings drawn = ClusterSettings.drawSettings(simulation.getRandom());
        return new SimulatedCluster(
                simulation,
                new ClusterSettings(
                        drawn.coordinatorCount(),
                        nodeCount,
                        rackCount,
                        drawn.coordinator(),
                        drawn.consensus(),
                        drawn.node()));
    }

    /// Returns a cluster that rewrites each partition by bucket at every short pause of its loads.
    public static SimulatedCluster withRewrites(Simulation simulation) {
        return new SimulatedCluster(
                simulation, ClusterSettings.drawSettings(simulation.getRandom()).withRewrites());
    }

    /// Returns a cluster in which a few dozen rows make the tablets of a key table split.
    public static SimulatedCluster withSplits(Simulation simulation) {
        return new SimulatedCluster(
                simulation,
                ClusterSettings.drawSettings(simulation.getRandom())
                        .withTabletTarget(/* targetTabletBytes= */ 120, Duration.ZERO));
    }

    /// Returns a cluster whose caches of remote files hold nothing, a few chunks, or everything.
    public static SimulatedCluster forTiering(Simulation simulation) {
        RandomGenerator random = simulation.getRandom();
        ClusterSettings settings =
                ClusterSettings.drawSettings(random).withRemoteCacheBytes(random.nextInt(3) << random.nextInt(8, 24));
        return new SimulatedCluster(simulation, random.nextBoolean() ? settings.withRewrites() : settings);
    }

    /// @param writesRuns whether file loads into shared tablets write all their rows as runs, or stage them all
    public static SimulatedCluster forFileLoads(Simulation simulation, boolean writesRuns) {
        return new SimulatedCluster(
                simulation,
                ClusterSettings.drawSettings(simulation.getRandom()).withMinRunBytes(writesRuns ? 1 : Long.MAX_VALUE));
    }

    /// Returns a further cluster on the network of another, which may rewrite its partitions by bucket.
    public static SimulatedCluster forStandby(Simulation simulation) {
        ClusterSettings settings = ClusterSettings.drawSettings(simulation.getRandom());
        return new SimulatedCluster(
                simulation, simulation.getRandom().nextBoolean() ? settings.withRewrites() : settings, "standby-");
    }

    SimulatedCluster(Simulation simulation, ClusterSettings settings) {
        this(simulation, settings, "");
    }

    private SimulatedCluster(Simulation simulation, ClusterSettings settings, String namePrefix) {
        this.simulation = simulation;
        this.settings = settings;
        this.fileStore = new SimulatedFileStore(simulation.getRandom());

        this.objectStore = new SimulatedObjectStore(simulation.getRandom());
        var addressesByName = new LinkedHashMap<String, Address>();
        for (int number = 1; number <= settings.coordinatorCount(); number++) {
            SimulatedProcess process = simulation.addProcess(namePrefix + "coordinator-" + number);
            addressesByName.put(process.getName(), process.getAddress());
            coordinators.add(new SimulatedCoordinator(process, settings, addressesByName));
        }
        List<Address> addresses = List.copyOf(addressesByName.values());
        for (int number = 1; number <= settings.nodeCount(); number++) {
            nodes.add(new SimulatedNode(
                    simulation.addProcess(namePrefix + "node-" + number),
                    settings,
                    addresses,
                    "rack-" + number % settings.rackCount(),
                    fileStore,
                    objectStore));
        }
        clientProcess = simulation.addProcess(namePrefix + "client");
        coordinatorClient =
                new RetryingCoordinatorClient(clientProcess.getEnvironment(), clientProcess.getRpc(), addresses);
    }

    /// Starts all processes, and runs the simulation until every node is ready.
    public void start() {
        getServers().forEach(SimulatedServer::restart);
        simulation.runUntil(
                () -> nodes.stream().allMatch(node -> node.findServices().isPresent()));
    }

    /// Restarts `process` on an empty disk, as the only coordinator of another cluster.
    public void startForeignCoordinator(SimulatedProcess process) {
        process.kill();
        process.getDisk().wipe();
        new SimulatedCoordinator(process, settings, Map.of(process.getName(), process.getAddress())).restart();
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public SimulatedFileStore getFileStore() {
        return fileStore;
    }

    public SimulatedObjectStore getObjectStore() {
        return objectStore;
    }

    public List<SimulatedCoordinator> getCoordinators() {
        return coordinators;
    }

    public List<SimulatedNode> getNodes() {
        return nodes;
    }

    public List<SimulatedServer> getServers() {
        return Stream.<SimulatedServer>concat(coordinators.stream(), nodes.stream())
                .toList();
    }

    public SimulatedNode getNode(NodeId nodeId) {
        return nodes.stream()
                .filter(node -> node.getId().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    public CoordinatorClient getCoordinatorClient() {
        return coordinatorClient;
    }

    public <R> CompletableFuture<R> callLeader(LeaderRequest<R> request) {
        return coordinatorClient.call(request, STATEMENT_TIMEOUT);
    }

    public UUID createRequestId() {
        return new UUID(
                simulation.getRandom().nextLong(), simulation.getRandom().nextLong());
    }

    /// Returns the event loop of the clients, which never stops or pauses.
    public Scheduler getClientScheduler() {
        return clientProcess.getEnvironment().scheduler();
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(simulation.getRandom().nextInt(elements.size()));
    }

    /// Returns a duration up to `maxMillis`. Short ones are far more likely than under a uniform distribution.
    public Duration drawDuration(int maxMillis) {
        double fraction = simulation.getRandom().nextDouble();
        return Duration.ofNanos((long) (fraction * fraction * TimeUnit.MILLISECONDS.toNanos(maxMillis)));
    }
}

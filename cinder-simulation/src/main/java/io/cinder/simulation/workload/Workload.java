package io.cinder.simulation.workload;

import io.cinder.core.error.CinderException;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/// The concurrent clients of a run: gateways, readers and an administrator. Every answer is checked on arrival.
public final class Workload {
    static final String DATABASE = "retail";

    private static final int READER_COUNT = 2;
    private static final int MAX_ROW_COUNT = 40;
    private static final double REPEAT_PROBABILITY = 0.15;
    private static final double CONFLICT_PROBABILITY = 0.1;

    /// Above the ID of any push.
    private static final long FIRST_TWO_PHASE_PAYLOAD_ID = 7_000_000;

    private record SentPayload(TableModel table, Payload payload) {}

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final TableAdministrator administrator;
    private final List<SentPayload> sentPayloads = new ArrayList<>();
    private boolean stopped;
    private int runningOperationCount;
    private int answeredReadCount;
    private long nextTwoPhasePayloadId = FIRST_TWO_PHASE_PAYLOAD_ID;

    public Workload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.administrator = new TableAdministrator(cluster);
    }

    /// Creates the tables and starts the clients.
    public void start() {
        cluster.getSimulation().await(administrator.createDatabase());
        int gatewayCount = random.nextInt(2, 6);
        for (int index = 0; index < gatewayCount; index++) {
            repeatOperation(800, this::pushRandomPayload);
        }
        for (int index = 0; index < READER_COUNT; index++) {
            repeatOperation(1200, this::readRandomTable);
        }
        if (random.nextInt(3) == 0) {
            repeatOperation(800, this::loadInTwoPhases);
            repeatOperation(800, this::loadInTwoPhases);
        }
        repeatOperation(10_000, administrator::runRandomStatement);
        if (random.nextInt(3) == 0) {
            var fileLoads = new FileLoadClient(cluster);
            repeatOperation(
                    3_000,
                    () -> random.nextInt(5) == 0
                            ? fileLoads.overwriteTable(administrator.getTables().getLast())
                            : fileLoads.loadRandomPayload(cluster.drawElement(administrator.getTables()), null));
        }
    }

    /// Lets the running operations finish, and starts no more.
    public void stop() {
        stopped = true;
    }

    public int getRunningOperationCount() {
        return runningOperationCount;
    }

    public int getLabelCount() {
        return sentPayloads.size();
    }

    public int getAnsweredReadCount() {
        return answeredReadCount;
    }

    /// Pushes a new payload or an old one again, sometimes concurrently with another payload under the same label.
    public CompletableFuture<?> pushRandomPayload() {
        SentPayload sent = !sentPayloads.isEmpty() && random.nextDouble() < REPEAT_PROBABILITY
                ? cluster.drawElement(sentPayloads)
                : createPayload();
        CompletableFuture<Void> push = new RetryingPush(cluster, sent.table(), sent.payload()).start();
        if (random.nextDouble() >= CONFLICT_PROBABILITY) {
            return push;
        }
        var conflicting =
                new Payload(sent.payload().getConflictingId(), sent.payload().rowCount());
        return CompletableFuture.allOf(push, new RetryingPush(cluster, sent.table(), conflicting).start());
    }

    /// Reads every table from every replica whose node is not paused, and returns the first failure if there is one.
    public Optional<String> readAllReplicas() {
        List<SimulatedNode> queryNodes = cluster.getNodes().stream()
                .filter(node -> !node.getProcess().isPaused())
                .toList();
        var reads = new ArrayList<CompletableFuture<Optional<String>>>();
        for (TableAdministrator.Table table : administrator.getTables()) {
            IntStream.range(0, TableAdministrator.REPLICA_COUNT)
                    .forEach(replicaNumber -> reads.add(new TableRead(cluster, table, cluster.drawElement(queryNodes))
                            .readReplicas(tablet -> chooseRunningReplica(tablet, replicaNumber))));
        }
        return reads.stream()
                .map(cluster.getSimulation()::await)
                .flatMap(Optional::stream)
                .findFirst();
    }

    public void dropDatabase() {
        cluster.getSimulation().await(administrator.dropDatabase());
    }

    static void failSimulation(CinderException failure) {
        throw new AssertionError(
                "A client got the unexpected code=%s: %s".formatted(failure.getCode(), failure.getMessage()), failure);
    }

    private NodeId chooseRunningReplica(TabletDescriptor tablet, int replicaNumber) {
        List<NodeId> nodeIds = tablet.replicaNodeIds();
        boolean paused =
                cluster.getNode(nodeIds.get(replicaNumber)).getProcess().isPaused();
        return nodeIds.get(paused ? (replicaNumber + 1) % nodeIds.size() : replicaNumber);
    }

    private CompletableFuture<?> loadInTwoPhases() {
        TableAdministrator.Table table = cluster.drawElement(administrator.getTables());
        var payload = new Payload(nextTwoPhasePayloadId, 1 + random.nextInt(MAX_ROW_COUNT));
        nextTwoPhasePayloadId += 2;
        return new TwoPhaseLoad(
                        cluster,
                        table.model(),
                        table.equals(administrator.getTables().getLast()),
                        payload)
                .start();
    }

    private SentPayload createPayload() {
        var payload =
                new Payload(2L * sentPayloads.size(), 1 + random.nextInt(random.nextBoolean() ? 4 : MAX_ROW_COUNT));
        sentPayloads.add(
                new SentPayload(cluster.drawElement(administrator.getTables()).model(), payload));
        return sentPayloads.getLast();
    }

    private CompletableFuture<?> readRandomTable() {
        var read = new TableRead(
                cluster, cluster.drawElement(administrator.getTables()), cluster.drawElement(cluster.getNodes()));
        CompletableFuture<Optional<String>> result = random.nextBoolean()
                ? read.readThroughRouter()
                : read.readReplicas(tablet -> cluster.drawElement(tablet.replicaNodeIds()));
        return result.thenAccept(failure -> answeredReadCount += failure.isEmpty() ? 1 : 0);
    }

    private void repeatOperation(int maxPauseMillis, Supplier<CompletableFuture<?>> operation) {
        Scheduler scheduler = cluster.getClientScheduler();
        scheduler.schedule(cluster.drawDuration(maxPauseMillis), () -> {
            if (stopped) {
                return;
            }
            runningOperationCount++;
            Futures.addCallback(
                    operation.get(),
                    scheduler,
                    _ -> {
                        runningOperationCount--;
                        repeatOperation(maxPauseMillis, operation);
                    },
                    Workload::failSimulation);
        });
    }
}

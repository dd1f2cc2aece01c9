package io.cinder.simulation.workload;

import com.google.common.collect.Range;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/// The concurrent clients of a run: gateways, readers and an administrator. Every answer is checked on arrival.
public final class Workload {
    static final String DATABASE = "retail";

    /// From this seed on, a run also has every kind of load into several tables.
    public static final long FIRST_MULTI_TABLE_SEED = 1_000_000;

    private static final int READER_COUNT = 2;
    private static final int SEEDS_PER_CATALOG_CLIENT = 3;
    private static final int SEEDS_PER_RECEIPT_CLIENT = 4;
    private static final int SEEDS_PER_VIEW_CLIENT = 4;
    private static final int SEEDS_PER_KEY_TABLE_CLIENT = 4;
    /// These seeds always have key tables, with partial updates, `UPDATE` statements, two-phase loads and splits.
    public static final Range<Long> KEY_CHANGE_SEEDS = Range.closedOpen(18_400_000L, 18_500_000L);

    private static final int MAX_ROW_COUNT = 40;
    private static final int RECENT_PAYLOAD_COUNT = 20;
    private static final double REPEAT_PROBABILITY = 0.15;
    private static final double CONFLICT_PROBABILITY = 0.1;

    /// Above the ID of any push.
    private static final long FIRST_TWO_PHASE_PAYLOAD_ID = 7_000_000;

    private record SentPayload(TableModel table, Payload payload) {}

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final TableAdministrator administrator;
    private final List<SentPayload> sentPayloads = new ArrayList<>();
    private final boolean favorsRewrites;
    private final boolean isExtended;
    private final boolean usesTwoPhases;
    private final boolean loadsSeveralTables;
    private final Optional<FileLoadClient> fileLoads;
    private final Optional<SimulatedTopic> topic;
    private final Optional<ViewClient> views;
    private Optional<RoutineLoadClient> routineLoad = Optional.empty();
    private Optional<CorrectionClient> corrections = Optional.empty();
    private Optional<CatalogClient> catalogChanges = Optional.empty();
    private Optional<ReceiptClient> receipts = Optional.empty();
    private Optional<KeyTableClient> keyChanges = Optional.empty();
    private Optional<KeyCounterClient> keyCounters = Optional.empty();
    private Optional<TieringClient> tiering = Optional.empty();
    private int stopCount;
    private int runningOperationCount;
    private int labelCount;
    private int answeredReadCount;
    private long nextTwoPhasePayloadId = FIRST_TWO_PHASE_PAYLOAD_ID;

    /// Creates the base workload, which has no materialized views, key tables or loads into several tables. Requires
    /// that `cluster` has not started yet.
    public Workload(SimulatedCluster cluster) {
        this(cluster, /* favorsRewrites= */ false, /* isExtended= */ false);
    }

    /// Requires that `cluster` has not started yet.
    ///
    /// @param favorsRewrites gives all tables shared tablets, and always corrects and backs up one of them
    public Workload(SimulatedCluster cluster, boolean favorsRewrites) {
        this(cluster, favorsRewrites, /* isExtended= */ true);
    }

    private Workload(SimulatedCluster cluster, boolean favorsRewrites, boolean isExtended) {
        this.isExtended = isExtended;
        this.favorsRewrites = favorsRewrites;
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.administrator = new TableAdministrator(cluster, favorsRewrites);
        this.views = isExtended
                        && cluster.getSimulation().getSeed() % SEEDS_PER_VIEW_CLIENT == 0
                        && !isKeyChangeSeed(cluster.getSimulation().getSeed())
                ? Optional.of(new ViewClient(cluster))
                : Optional.empty();
        this.usesTwoPhases = random.nextInt(3) == 0;
        this.fileLoads = random.nextInt(3) == 0 ? Optional.of(new FileLoadClient(cluster)) : Optional.empty();
        this.loadsSeveralTables = cluster.getSimulation().getSeed() >= FIRST_MULTI_TABLE_SEED;
        this.topic = random.nextInt(loadsSeveralTables ? 2 : 4) == 0
                ? Optional.of(RoutineLoadClient.connectNodes(cluster, loadsSeveralTables))
                : Optional.empty();
    }

    /// Makes the rows of the tables from [#createTables] move to an object store.
    public void createStoragePolicy() {
        tiering = Optional.of(new TieringClient(cluster));
        administrator.setStoragePolicy(TieringClient.POLICY);
    }

    public void createTables() {
        Simulation simulation = cluster.getSimulation();
        simulation.await(administrator.createDatabase());
        if (random.nextInt(3) == 0 || favorsRewrites) {
            corrections = Optional.of(createCorrectionClient());
        }
        if (simulation.getSeed() % SEEDS_PER_CATALOG_CLIENT == 0) {
            catalogChanges = Optional.of(new CatalogClient(cluster, administrator));
        }
        if (isExtended && (simulation.getSeed() % SEEDS_PER_RECEIPT_CLIENT == 1 || loadsSeveralTables)) {
            receipts = Optional.of(new ReceiptClient(cluster, administrator));
        }
        if (isKeyChangeSeed(simulation.getSeed())) {
            keyCounters = Optional.of(new KeyCounterClient(cluster, administrator));
        }
        if ((isExtended && simulation.getSeed() % SEEDS_PER_KEY_TABLE_CLIENT == 2) || keyCounters.isPresent()) {
            keyChanges = Optional.of(new KeyTableClient(cluster, administrator));
        }
        if (topic.isPresent()) {
            var schema = new TableSchema(1, Payload.COLUMNS, List.of(1), List.of(1), 2, null);
            var client = new RoutineLoadClient(
                    cluster,
                    topic.get(),
                    simulation.await(administrator.createTable(RoutineLoadClient.TABLE, schema)),
                    loadsSeveralTables
                            ? simulation
                                    .await(administrator.createTable(RoutineLoadClient.LINE_TABLE, schema))
                                    .id()
                            : null);
            simulation.await(client.startJob());
            routineLoad = Optional.of(client);
        }
    }

    public void startClients() {
        int gatewayCount = random.nextInt(2, 6);
        for (int index = 0; index < gatewayCount; index++) {
            repeatOperation(800, this::pushRandomPayload);
        }
        for (int index = 0; index < READER_COUNT; index++) {
            repeatOperation(1200, this::readRandomTable);
        }
        if (usesTwoPhases) {
            repeatOperation(800, this::loadInTwoPhases);
            repeatOperation(800, this::loadInTwoPhases);
        }
        repeatOperation(10_000, administrator::runRandomStatement);
        tiering.ifPresent(client -> repeatOperation(3_000, client::changeFaults));
        catalogChanges.ifPresent(client -> repeatOperation(600, client::runRandomStep));
        receipts.ifPresent(client -> {
            repeatOperation(600, client::writeRandomPayload);
            repeatOperation(600, client::writeRandomPayload);
            repeatOperation(600, () -> client.readTables(null));
        });
        if (loadsSeveralTables) {
            receipts.ifPresent(
                    client -> IntStream.range(0, 3).forEach(_ -> repeatOperation(600, client::loadRandomPayload)));
            routineLoad.ifPresent(client -> repeatOperation(600, client::compareLines));
        }
        views.ifPresent(client -> {
            repeatOperation(1_500, client::changeRandomView);
            repeatOperation(400, client::readRandomTable);
            repeatOperation(2_000, client::flushRandomPartition);
        });
        keyChanges.ifPresent(client -> {
            repeatOperation(100, client::runRandomStep);
            repeatOperation(300, client::readRandomSnapshot);
            repeatOperation(300, client::readRandomSnapshot);
        });
        keyCounters.ifPresent(client -> {
            repeatOperation(1_000, client::pushPartialUpdate);
            repeatOperation(200, client::incrementCounter);
            repeatOperation(200, client::incrementCounter);
        });
        corrections.ifPresent(client -> {
            repeatOperation(600, client::runRandomStep);
            repeatOperation(600, client::readRandomSnapshot);
        });
        fileLoads.ifPresent(client -> repeatOperation(
                3_000,
                () -> random.nextInt(5) == 0
                        ? client.overwriteTable(administrator.getTables().getLast())
                        : client.loadRandomPayload(cluster.drawElement(administrator.getTables()), null)));
        routineLoad.ifPresent(client -> {
            repeatOperation(200, client::changeTopic);
            repeatOperation(20_000, client::interruptJob);
            repeatOperation(
                    1_000,
                    () -> countAnswer(client.readTable(cluster.drawElement(cluster.getNodes()), this::readRandomly)));
        });
    }

    /// Lets the running operations finish, and starts no more.
    public void stopClients() {
        stopCount++;
        routineLoad.ifPresent(RoutineLoadClient::endOutage);
        tiering.ifPresent(TieringClient::endFaults);
    }

    /// Continues with what a recovery of the coordinators kept. Gateways then repeat payloads that it may have lost.
    public void adoptRecoveredState() {
        administrator.adoptRecoveredState();
        catalogChanges = catalogChanges.map(_ -> new CatalogClient(cluster, administrator));
        receipts = receipts.map(_ -> new ReceiptClient(cluster, administrator));
        keyChanges = keyChanges.map(_ -> new KeyTableClient(cluster, administrator));
        keyCounters = keyCounters.map(_ -> new KeyCounterClient(cluster, administrator));
        corrections = corrections.map(_ -> createCorrectionClient());
        TableModel kept = administrator.getTables().getFirst().model();
        sentPayloads.removeIf(sent -> !sent.table().getName().equals(kept.getName()));
        sentPayloads
                .subList(0, Math.max(0, sentPayloads.size() - RECENT_PAYLOAD_COUNT))
                .clear();
        sentPayloads.replaceAll(sent -> new SentPayload(kept, sent.payload()));
        routineLoad.ifPresent(client -> cluster.getSimulation().await(client.startJob()));
    }

    public Optional<String> findRoutineLoadBacklog() {
        return routineLoad.flatMap(RoutineLoadClient::findBacklog);
    }

    public Optional<String> findUnerasedRows() {
        return corrections
                .flatMap(CorrectionClient::findUnerasedRows)
                .or(() -> keyChanges.flatMap(KeyTableClient::purgeAndReadAllReplicas));
    }

    public Optional<String> findUnmovedRows() {
        return tiering.flatMap(TieringClient::findLocalVersions);
    }

    public Optional<String> findRemainingObject() {
        return tiering.flatMap(TieringClient::findRemainingObject);
    }

    public Optional<String> findIncompleteView() {
        return views.flatMap(ViewClient::findIncompleteView);
    }

    public Optional<String> readAlteredTables() {
        return catalogChanges
                .flatMap(CatalogClient::readAllReplicas)
                .or(() -> receipts.flatMap(ReceiptClient::readAllReplicas));
    }

    /// Returns by how many buckets the key tables have grown.
    public int countSplitBuckets() {
        return keyCounters.isEmpty()
                ? 0
                : cluster.getSimulation().await(administrator.readCatalog()).tables().stream()
                        .map(TableDescriptor::getSchema)
                        .filter(TableSchema::isKeyTable)
                        .mapToInt(schema -> Math.max(0, schema.bucketCount() - 2))
                        .sum();
    }

    public int getRunningOperationCount() {
        return runningOperationCount;
    }

    public long countInvalidRecords() {
        return routineLoad.map(RoutineLoadClient::countInvalidRecords).orElse(0L);
    }

    public int getLabelCount() {
        return labelCount;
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
        IntStream.range(0, TableAdministrator.REPLICA_COUNT).forEach(replicaNumber -> {
            TableRead.Method method = read -> read.readReplicas(tablet -> chooseRunningReplica(tablet, replicaNumber));
            administrator
                    .getTables()
                    .forEach(table ->
                            reads.add(method.runRead(table.startRead(cluster, cluster.drawElement(queryNodes)))));
            routineLoad.ifPresent(client -> reads.add(client.readTable(cluster.drawElement(queryNodes), method)));
        });
        return reads.stream()
                .map(cluster.getSimulation()::await)
                .flatMap(Optional::stream)
                .findFirst();
    }

    public void dropDatabase() {
        cluster.getSimulation().await(administrator.dropDatabase());
    }

    /// Returns nothing after `timeout` or an expected failure. A late answer is ignored.
    static <T> CompletableFuture<Optional<T>> callRandomNode(
            SimulatedCluster cluster,
            Duration timeout,
            Function<NodeServices, CompletableFuture<T>> request,
            Predicate<CinderException> isExpected) {
        return callRandomNode(cluster, cluster.getNodes(), timeout, request, isExpected);
    }

    /// Like the other overload, for one of `nodes`.
    static <T> CompletableFuture<Optional<T>> callRandomNode(
            SimulatedCluster cluster,
            List<SimulatedNode> nodes,
            Duration timeout,
            Function<NodeServices, CompletableFuture<T>> request,
            Predicate<CinderException> isExpected) {
        var result = new CompletableFuture<Optional<T>>();
        cluster.getClientScheduler().schedule(timeout, () -> result.complete(Optional.empty()));
        Futures.addCallback(
                cluster.drawElement(nodes).submitRequest(request),
                cluster.getClientScheduler(),
                value -> result.complete(Optional.of(value)),
                failure -> {
                    if (!result.isDone() && !isExpected.test(failure)) {
                        failSimulation(failure);
                    }
                    result.complete(Optional.empty());
                });
        return result;
    }

    static boolean isKeyChangeSeed(long seed) {
        return KEY_CHANGE_SEEDS.contains(seed);
    }

    static void failSimulation(CinderException failure) {
        throw new AssertionError(
                "A client got the unexpected code=%s: %s".formatted(failure.getCode(), failure.getMessage()), failure);
    }

    private CorrectionClient createCorrectionClient() {
        return new CorrectionClient(cluster, administrator);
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
        var payload = new Payload(2L * labelCount++, 1 + random.nextInt(random.nextBoolean() ? 4 : MAX_ROW_COUNT));
        sentPayloads.add(
                new SentPayload(cluster.drawElement(administrator.getTables()).model(), payload));
        return sentPayloads.getLast();
    }

    private CompletableFuture<?> readRandomTable() {
        return countAnswer(readRandomly(cluster.drawElement(administrator.getTables())
                .startRead(cluster, cluster.drawElement(cluster.getNodes()))));
    }

    private CompletableFuture<Optional<String>> readRandomly(TableRead read) {
        return random.nextBoolean()
                ? read.readThroughRouter()
                : read.readReplicas(tablet -> cluster.drawElement(tablet.replicaNodeIds()));
    }

    private CompletableFuture<?> countAnswer(CompletableFuture<Optional<String>> result) {
        return result.thenAccept(failure -> answeredReadCount += failure.isEmpty() ? 1 : 0);
    }

    private void repeatOperation(int maxPauseMillis, Supplier<CompletableFuture<?>> operation) {
        Scheduler scheduler = cluster.getClientScheduler();
        int initialStopCount = stopCount;
        scheduler.schedule(cluster.drawDuration(maxPauseMillis), () -> {
            if (stopCount != initialStopCount) {
                return;
            }
            runningOperationCount++;
            Futures.addCallback(
                    operation.get(),
                    scheduler,
                    _ -> {
                        runningOperationCount--;
                        if (stopCount == initialStopCount) {
                            repeatOperation(maxPauseMillis, operation);
                        }
                    },
                    Workload::failSimulation);
        });
    }
}

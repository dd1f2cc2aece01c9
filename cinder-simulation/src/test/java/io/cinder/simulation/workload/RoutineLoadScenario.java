package io.cinder.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.routine.RoutineLoadConfig;
import io.cinder.load.routine.RoutineLoadService;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.routine.CreateRoutineLoad;
import io.cinder.protocol.routine.ListRoutineLoads;
import io.cinder.protocol.routine.ListRoutineLoads.JobStatus;
import io.cinder.protocol.routine.OffsetRequest;
import io.cinder.protocol.routine.RoutineLoadJob.State;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.SetRoutineLoadState;
import io.cinder.protocol.rpc.Empty;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.fault.FaultSchedule;
import io.cinder.testkit.Simulation;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/// One seed's run of a routine load: cluster faults, broker outages, new partitions, and an operator who pauses
/// the job or stops and creates it again. Every read must be a prefix of each partition that agrees with the
/// stored offsets.
final class RoutineLoadScenario {
    private static final Duration FAULT_PHASE_DURATION = Duration.ofSeconds(30);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(60);
    /// Longer than any run, so that the outcome of every statement becomes known.
    private static final Duration STATEMENT_TIMEOUT = Duration.ofHours(1);
    private static final String TABLE = "events";
    private static final RoutineLoadConfig CONFIG =
            new RoutineLoadConfig(Duration.ofMillis(500), Duration.ofSeconds(1), 2_000, 2_000, Duration.ofSeconds(10));
    private static final RoutineLoadSpec SPEC = new RoutineLoadSpec(
            "events", "", List.of(), 3, new RoutineLoadSpec.ErrorTolerance(100, 1, 100), Map.of(), Map.of());

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final SimulatedTopic topic = new SimulatedTopic();
    private TableDescriptor table;
    private boolean stopped;
    private int runningClientCount;

    RoutineLoadScenario(long seed) {
        simulation = new Simulation(seed);
        cluster = new SimulatedCluster(simulation);
        random = simulation.getRandom();
    }

    /// Returns the hash of the run's trace.
    long runPhases() {
        var faults = new FaultSchedule(cluster);
        cluster.getNodes()
                .forEach(node -> node.addService(loader -> new RoutineLoadService(
                                loader,
                                _ -> topic.connect(loader.node().environment()),
                                CONFIG,
                                new PrometheusRegistry())
                        .start()));
        cluster.start();
        createTable();
        simulation.await(createJob());
        repeatOperation(200, this::changeTopic);
        repeatOperation(20_000, this::interruptJob);
        repeatOperation(1_000, this::checkTable);
        faults.start();
        simulation.runFor(FAULT_PHASE_DURATION);
        faults.stop();
        stopped = true;
        topic.setReachable(true);

        faults.getUnreliableNode().getProcess().pause();
        waitUntil(
                "the job catches up while a node stays paused",
                () -> runningClientCount == 0 && simulation.await(readOffsets()).equals(topic.getEndOffsets()));
        faults.getUnreliableNode().getProcess().resume();
        waitUntil("the table can be read", () -> simulation.await(checkTable()));
        assertThat(simulation.await(listJobs()).stream()
                        .mapToLong(job -> job.counters().rejectedRowCount())
                        .sum())
                .isPositive()
                .isEqualTo(topic.getEndOffsets().values().stream()
                        .mapToLong(SimulatedTopic::countInvalidRecords)
                        .sum());
        return simulation.getTraceHash();
    }

    private void createTable() {
        var schema = new TableSchema(1, Payload.COLUMNS, List.of(1), List.of(1), 2, null);
        simulation.await(call(new CreateDatabase(createRequestId(), Workload.DATABASE, false)));
        simulation.await(call(new CreateTable(
                createRequestId(),
                Workload.DATABASE,
                new TableDefinition(TABLE, schema, TableAdministrator.REPLICA_COUNT, Map.of()),
                false)));
        table = simulation
                .await(call(new ReadSnapshot(0, 0, List.of())))
                .catalog()
                .findTable(Workload.DATABASE, TABLE)
                .orElseThrow();
    }

    private CompletableFuture<Empty> createJob() {
        var start = new OffsetRequest(
                SimulatedTopic.TOPIC_ID, topic.getPartitionCount(), topic.getEndOffsets(), Map.of(), false);
        return call(new CreateRoutineLoad(createRequestId(), table.id(), "job", "root", SPEC, start));
    }

    private CompletableFuture<?> changeTopic() {
        if (random.nextInt(200) == 0) {
            topic.addPartition();
        }
        if (random.nextInt(20) == 0) {
            topic.setReachable(random.nextInt(8) > 0);
        }
        topic.appendOffsets(random.nextInt(1 + random.nextInt(topic.getPartitionCount())), random.nextInt(1, 3));
        return CompletableFuture.allOf();
    }

    private CompletableFuture<?> interruptJob() {
        return listJobs()
                .thenApply(jobs -> jobs.getLast().job().getId())
                .thenCompose(jobId -> random.nextBoolean()
                        ? setState(jobId, State.PAUSED).thenCompose(_ -> setState(jobId, State.RUNNING))
                        : setState(jobId, State.STOPPED).thenCompose(_ -> createJob()));
    }

    /// The result says whether the read gave an answer, which is then checked.
    private CompletableFuture<Boolean> checkTable() {
        var answered = new CompletableFuture<Boolean>();
        Scheduler scheduler = cluster.getClientScheduler();
        scheduler.schedule(TableRead.STEP_TIMEOUT.multipliedBy(3), () -> answered.complete(false));
        CompletableFuture<Runnable> assertion = readOffsets()
                .thenCompose(before -> readRows()
                        .thenCompose(
                                rows -> readOffsets().thenApply(after -> () -> assertPrefixes(rows, before, after))));
        Futures.addCallback(
                assertion,
                scheduler,
                check -> {
                    check.run();
                    answered.complete(true);
                },
                failure -> {
                    assertThat(failure.getCode().isRetryable())
                            .as(failure.getMessage())
                            .isTrue();
                    answered.complete(false);
                });
        return answered;
    }

    private static void assertPrefixes(
            List<Payload.Row> rows, Map<Integer, Long> offsetsBefore, Map<Integer, Long> offsetsAfter) {
        offsetsAfter.forEach((partition, offsetAfter) -> {
            List<Payload.Row> actual = rows.stream()
                    .filter(row -> row.payloadId() == partition)
                    .sorted(Comparator.comparingInt(Payload.Row::rowIndex))
                    .toList();
            long minRowCount = SimulatedTopic.streamRows(partition, offsetsBefore.getOrDefault(partition, 0L))
                    .count();
            assertThat(actual)
                    .isEqualTo(SimulatedTopic.streamRows(partition, offsetAfter)
                            .limit(Math.max(actual.size(), minRowCount))
                            .toList());
        });
    }

    private CompletableFuture<List<Payload.Row>> readRows() {
        return cluster.drawElement(cluster.getNodes())
                .submitRequest(
                        node -> node.context().metadata().takeSnapshot(List.of(table.id()), TableRead.STEP_TIMEOUT))
                .thenCompose(snapshot -> {
                    CompletableFuture<List<Payload.Row>> rows = CompletableFuture.completedFuture(List.of());
                    for (PartitionSnapshot partition :
                            snapshot.tables().get(table.id()).partitions().values()) {
                        for (int bucket = 0; bucket < partition.tabletVersions().length; bucket++) {
                            rows = rows.thenCombine(
                                    scanTablet(
                                            partition.descriptor().tablets().get(bucket),
                                            partition.tabletVersions()[bucket]),
                                    (first, second) -> Stream.concat(first.stream(), second.stream())
                                            .toList());
                        }
                    }
                    return rows;
                });
    }

    private CompletableFuture<List<Payload.Row>> scanTablet(TabletDescriptor tablet, long version) {
        return cluster.getNode(cluster.drawElement(tablet.replicaNodeIds()))
                .submitRequest(node -> ReplicaScan.scanReplica(node, tablet.id(), version, Duration.ZERO));
    }

    private CompletableFuture<Map<Integer, Long>> readOffsets() {
        return listJobs().thenApply(jobs -> jobs.getLast().offsets().getOffsets());
    }

    private CompletableFuture<List<JobStatus>> listJobs() {
        return call(new ListRoutineLoads(table.databaseId())).thenApply(ListRoutineLoads.Response::jobs);
    }

    private CompletableFuture<Empty> setState(long jobId, State state) {
        return call(new SetRoutineLoadState(createRequestId(), jobId, state, "root"));
    }

    private void repeatOperation(int maxPauseMillis, Supplier<CompletableFuture<?>> operation) {
        cluster.getClientScheduler().schedule(cluster.drawDuration(maxPauseMillis), () -> {
            if (!stopped) {
                runningClientCount++;
                Futures.addCallback(
                        operation.get(),
                        cluster.getClientScheduler(),
                        _ -> {
                            runningClientCount--;
                            repeatOperation(maxPauseMillis, operation);
                        },
                        Workload::failSimulation);
            }
        });
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNanos = simulation.getNanoTime() + CATCH_UP_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(simulation.getNanoTime()).as(description).isLessThan(deadlineNanos);
            simulation.runFor(Duration.ofMillis(500));
        }
    }

    private <R> CompletableFuture<R> call(LeaderRequest<R> request) {
        return Futures.callOnEventLoop(
                cluster.getClientScheduler(),
                () -> cluster.getCoordinatorClient().call(request, STATEMENT_TIMEOUT));
    }

    private UUID createRequestId() {
        return new UUID(random.nextLong(), random.nextLong());
    }
}

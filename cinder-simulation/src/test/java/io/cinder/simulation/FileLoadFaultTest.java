package io.cinder.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cinder.core.id.Label;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputDialect;
import io.cinder.load.file.FileLoadPlan;
import io.cinder.load.file.SourceOutageException;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushRequest;
import io.cinder.load.push.PushService;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.ddl.TruncateTable;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.FileLoadStatus;
import io.cinder.protocol.fileload.ListFileLoads;
import io.cinder.protocol.fileload.SubmitFileLoad;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.PartitionTtl;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.ReadTableSizes;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedCoordinator;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.storage.StorageService;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/// Injects faults at chosen points of a file load, which random fault schedules reach only rarely.
@ParameterizedClass
@CsvSource({"true, 4, true", "true, 4, false", "false, 4, false", "true, 3, false", "false, 3, false"})
class FileLoadFaultTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final int ROW_COUNT = 5_000;
    private static final int SPLIT_COUNT = 200;
    private static final List<Long> FIRST_DAY = List.of(0L);

    private final Simulation simulation = new Simulation(4);
    private SimulatedCluster cluster;
    private TableDescriptor table;

    @Parameter(0)
    boolean hasSharedTablets;

    /// The level at which the jobs are submitted.
    @Parameter(1)
    int featureLevel;

    @Parameter(2)
    boolean writesRuns;

    @BeforeEach
    void createTable() {
        cluster = SimulatedCluster.forFileLoads(simulation, writesRuns);
        cluster.start();
        var schema = new TableSchema(
                1,
                List.of(
                        new Column(0, "id", DataType.BIGINT, false),
                        new Column(1, "day", DataType.DATE, false),
                        new Column(2, "note", DataType.STRING, true)),
                List.of(0),
                List.of(0),
                3,
                new Partitioning(1, PartitionUnit.DAY));
        call(new CreateDatabase(cluster.createRequestId(), "retail", false));
        call(new CreateTable(
                cluster.createRequestId(),
                "retail",
                new TableDefinition(
                        "sales",
                        schema,
                        3,
                        Map.of(
                                PartitionTtl.PROPERTY,
                                "30 DAY",
                                TableDefinition.SHARED_TABLETS_PROPERTY,
                                String.valueOf(hasSharedTablets))),
                false));
        table = call(new ReadSnapshot(0, 0, List.of())).catalog().tables().getFirst();
    }

    @Test
    void repeatsNoCompletedSplitWhenNodeAndLeaderFailAtNinetyPercent() {
        submitJob("nightly", formatRows(ROW_COUNT), SPLIT_COUNT, null);
        runUntilCompleted(SPLIT_COUNT * 9 / 10);
        cluster.getNodes().getFirst().getProcess().failPower();
        cluster.getCoordinators().stream()
                .filter(SimulatedCoordinator::isLeader)
                .forEach(leader -> leader.getProcess().kill());

        assertThat(awaitCommit().progress().repeatedSplitCount()).isZero();
    }

    @Test
    void repeatsSplitsWhoseCopiesAreAllLost() {
        submitJob("nightly", formatRows(ROW_COUNT), SPLIT_COUNT, null);
        runUntilCompleted(SPLIT_COUNT);
        // A run has three copies.
        cluster.getNodes().subList(0, writesRuns ? 3 : 2).forEach(SimulatedNode::restart);

        FileLoadStatus.Progress progress = awaitCommit().progress();
        assertThat(progress.repeatedSplitCount()).isBetween(1L, writesRuns ? SPLIT_COUNT : SPLIT_COUNT / 2L);
        assertThat(progress.counters().loadedRowCount()).isEqualTo(ROW_COUNT);
    }

    @Test
    void repeatsNoSplitWhoseRunsHaveOneCopyLeft() {
        assumeTrue(writesRuns);
        submitJob("nightly", formatRows(ROW_COUNT), SPLIT_COUNT, null);
        runUntilCompleted(SPLIT_COUNT);
        cluster.getNodes().subList(0, 2).forEach(SimulatedNode::restart);

        assertThat(awaitCommit().progress().repeatedSplitCount()).isZero();
    }

    @Test
    void copiesMissedRunsWhileSplitsStillRun() {
        assumeTrue(writesRuns);
        SimulatedNode slowNode = cluster.getNodes().getFirst();
        submitJob("nightly", formatRows(ROW_COUNT), SPLIT_COUNT, null);
        runUntilCompleted(1);
        simulation
                .getNetwork()
                .setFrameFilter(frame -> frame.trafficClass() != TrafficClass.BULK
                        || !frame.destination().equals(slowNode.getProcess().getAddress()));
        runUntilCompleted(SPLIT_COUNT / 2);
        simulation.getNetwork().setFrameFilter(_ -> true);
        cluster.getFileStore().setReadFault(_ -> getRunningProcess().blockCurrentThread(Duration.ofSeconds(1)));

        assertThat(awaitCommit().progress().counters().loadedRowCount()).isEqualTo(ROW_COUNT);
        assertThat(slowNode.readCounter("cinder_storage_copied_run_bytes", "step", "splits"))
                .isPositive();
        assertThat(slowNode.readCounter("cinder_storage_copied_run_bytes", "step", "assembly"))
                .isZero();
    }

    @Test
    void keepsRunningTasksWhenLeaderFails() {
        assumeTrue(featureLevel >= FeatureLevel.LEVEL_4);
        var readCount = new AtomicInteger();
        cluster.getFileStore().setReadFault(_ -> {
            readCount.incrementAndGet();
            getRunningProcess().blockCurrentThread(Duration.ofSeconds(20));
        });
        submitJob("nightly", formatRows(1), 1, null);
        simulation.runFor(Duration.ofSeconds(3));
        cluster.getCoordinators().stream()
                .filter(SimulatedCoordinator::isLeader)
                .forEach(leader -> leader.getProcess().kill());

        awaitCommit();
        assertThat(readCount).hasValue(1);
    }

    @Test
    void repeatsSlowestTaskWithoutDoublingItsRows() {
        assumeTrue(featureLevel >= FeatureLevel.LEVEL_4);
        SimulatedProcess slowProcess = cluster.getNodes().getFirst().getProcess();
        cluster.getFileStore().setReadFault(_ -> {
            if (getRunningProcess().equals(slowProcess)) {
                slowProcess.blockCurrentThread(Duration.ofSeconds(10));
            }
        });
        submitJob("nightly", formatRows(ROW_COUNT), SPLIT_COUNT, null);

        FileLoadStatus status = awaitCommit();
        assertThat(Duration.ofMillis(status.elapsedMillis())).isLessThan(Duration.ofSeconds(20));
        assertThat(status.progress().counters().loadedRowCount()).isEqualTo(ROW_COUNT);
    }

    /// The restarted node has lost its runs, and some tablet needs it for a majority.
    @Test
    void commitsWhenOneNodeRestartsAndAnotherDies() {
        assumeTrue(hasSharedTablets && featureLevel >= FeatureLevel.LEVEL_4);
        submitJob("nightly", formatRows(ROW_COUNT), SPLIT_COUNT, null);
        runUntilCompleted(SPLIT_COUNT / 2);
        cluster.getNodes().getFirst().restart();
        runUntilCompleted(SPLIT_COUNT * 9 / 10);
        cluster.getNodes().getLast().getProcess().kill();

        assertThat(awaitCommit().progress().counters().loadedRowCount()).isEqualTo(ROW_COUNT);
    }

    @Test
    void takesSlotsFromJobWithSlowTasks() {
        assumeTrue(featureLevel >= FeatureLevel.LEVEL_4);
        cluster.getFileStore().setReadFault(file -> {
            if (file.uri().equals("slow.csv")) {
                getRunningProcess().blockCurrentThread(Duration.ofMillis(300));
            }
        });
        submitJob("slow", formatRows(100_000), 20, null);
        simulation.runFor(Duration.ofSeconds(3));
        submitJob("small", formatRows(1), 1, null);

        assertThat(Duration.ofMillis(awaitCommit().elapsedMillis())).isLessThan(Duration.ofSeconds(20));
        assertThat(call(new ListFileLoads(table.databaseId()))
                        .jobs()
                        .getFirst()
                        .progress()
                        .completedSplitCount())
                .isZero();
    }

    @Test
    void loadsAllRowsIntoPartitionThatIsTruncatedDuringTheJob() {
        submitJob("first", formatRows(7), 1, null);
        awaitCommit();
        submitJob("nightly", formatRows(ROW_COUNT), SPLIT_COUNT, null);
        runUntilCompleted(SPLIT_COUNT / 2);
        call(new TruncateTable(cluster.createRequestId(), "retail", "sales", List.of(), false, null));

        awaitCommit();
        assertThat(call(new ReadTableSizes()).sizes().get(table.id()).rowCount())
                .isEqualTo(ROW_COUNT);
    }

    @Test
    void reportsWhyJobMakesNoProgress() {
        cluster.getFileStore().setReadFault(_ -> {
            throw new SourceOutageException(new IOException("Service unavailable"));
        });
        submitJob("nightly", formatRows(100), 10, null);
        simulation.runFor(Duration.ofSeconds(10));

        FileLoadStatus.Activity activity = pollNewestJob(_ -> true).activity();
        assertThat(activity.idleMillis()).isGreaterThan(9_000);
        assertThat(activity.delayReason()).contains("A task failed on node", "Service unavailable");
    }

    /// Over 16 groups of 128 staged segments need a second merge pass.
    @Test
    void mergesThousandsOfStagedSegmentsPerTablet() {
        assumeTrue(!writesRuns);
        submitJob("nightly", formatRows(30_000), 2_400, null);
        assertThat(awaitCommit().progress().counters().loadedRowCount()).isEqualTo(30_000);
        // The gauge is sampled once a second.
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getCoordinators().getFirst().readGauge("cinder_coordinator_replicas"))
                .isEqualTo(hasSharedTablets && featureLevel == FeatureLevel.LEVEL_3 ? 90 : 9);
    }

    /// A split counts toward the stripes of a partition only by its share, so each of these shared tablets gets 800
    /// staged segments.
    @Test
    void mergesHundredsOfStagedSegmentsPerSharedTabletOfSeveralDays() {
        assumeTrue(hasSharedTablets && !writesRuns);
        String rows = IntStream.range(0, 30_000)
                .mapToObj(id -> "%05d,1970-01-%02d,note\n".formatted(id, 1 + id % 10))
                .collect(Collectors.joining());
        submitJob("nightly", rows, 2_400, null);
        assertThat(awaitCommit().progress().counters().loadedRowCount()).isEqualTo(30_000);
        // The gauge is sampled once a second.
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getCoordinators().getFirst().readGauge("cinder_coordinator_replicas"))
                .isEqualTo(10 * 3 * 3);
    }

    @Test
    void namesAbsoluteLineOfFirstInvalidRowDespiteWrongGuessesAndFreesLabelAndDisk() {
        String rows = "1,1970-01-01,\"quoted\nline,that,is,no,record\"\n".repeat(500);
        submitJob("nightly", rows + "2,1970-02-30,first\n" + rows + "second,,\n", 70, null);
        assertThat(awaitCancellation()).startsWith("File 'nightly.csv', line 1001, column day, value '1970-02-30'");
        simulation.runUntil(() -> cluster.getNodes().stream()
                .flatMap(node -> node.getProcess().getDisk().listFiles().stream())
                .noneMatch(path -> path.endsWith(".segments")));

        submitJob("nightly", rows, 70, null);
        FileLoadStatus.Progress progress = awaitCommit().progress();
        assertThat(progress.counters().loadedRowCount()).isEqualTo(500);
        assertThat(progress.repeatedSplitCount()).isPositive();
    }

    @Test
    void failsWhileDisksStillHaveRoomForPushes() throws IOException {
        for (SimulatedNode node : cluster.getNodes()) {
            SimulatedDisk disk = node.getProcess().getDisk();
            disk.mount().createFile("other-data").writeFully(0, ByteBuffer.allocate(4 << 20));
            // Pushes need 5% of the capacity, and file loads 10%.
            disk.setCapacityBytes(disk.getUsedBytes() * 100 / 92);
        }
        simulation.runFor(Duration.ofSeconds(2));
        submitJob("nightly", formatRows(10), 1, null);
        assertThat(awaitCancellation()).contains("too full for file loads");

        PushService pushes =
                cluster.getNodes().getFirst().findServices().orElseThrow().pushes();
        InputQueue body = pushes.createBody(OptionalLong.empty(), () -> {});
        body.addBytes(UTF_8.encode(formatRows(10)), () -> {});
        body.endInput();
        var push = new PushRequest(
                "retail", "sales", new Label("nightly"), "root", PushOptions.parse(Map.of(), InputDialect.NATIVE));
        assertThat(simulation.await(pushes.startPush(push, body)).outcome()).isInstanceOf(PushOutcome.Loaded.class);
    }

    @Test
    void dropsPartitionOfJobThatIsCancelledWhileMerging() {
        cluster.getNodes().forEach(node -> node.getProcess().stallWorkers(EnumSet.of(WorkClass.BACKGROUND)));
        submitJob("nightly", formatRows(500), 5, null);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(countPartitions()).isOne();

        call(new AbortTransaction(pollNewestJob(_ -> true).transaction().id(), "cancelled"));
        cluster.getNodes().forEach(node -> node.getProcess().resumeWorkers());
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(countPartitions()).isZero();

        submitJob("nightly", formatRows(500), 5, null);
        assertThat(awaitCommit().progress().counters().loadedRowCount()).isEqualTo(500);
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(countPartitions()).isOne();
    }

    /// The holders delete the staged segments while the merges still have their leases.
    @Test
    void reportsNoCorruptionForJobThatIsCancelledWhileMerging() {
        assumeTrue(!hasSharedTablets && featureLevel == FeatureLevel.LEVEL_3);
        submitJob("nightly", formatRows(ROW_COUNT), SPLIT_COUNT, null);
        runUntilCompleted(SPLIT_COUNT);
        cluster.getNodes().forEach(node -> node.getProcess().stallWorkers(EnumSet.of(WorkClass.BULK_IO)));
        simulation.runFor(Duration.ofSeconds(1));

        call(new AbortTransaction(pollNewestJob(_ -> true).transaction().id(), "cancelled"));
        simulation.runFor(Duration.ofMillis(2_500));
        cluster.getNodes().forEach(node -> node.getProcess().resumeWorkers());
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(countTasks("CORRUPT_DATA")).isZero();
        assertThat(countTasks("TRANSACTION_ABORTED")).isPositive();
    }

    @Test
    void avoidsNodeWhoseDiskHangs() {
        cluster.getNodes().getLast().getProcess().stallWorkers(EnumSet.allOf(WorkClass.class));
        submitJob("first", formatRows(500), 50, null);
        awaitCommit();

        long startNanos = simulation.getNanoTime();
        for (int index = 0; index < 10; index++) {
            submitJob("later_" + index, formatRows(10), 1, null);
            awaitCommit();
        }
        assertThat(Duration.ofNanos(simulation.getNanoTime() - startNanos)).isLessThan(Duration.ofSeconds(10));
    }

    @Test
    void doesNotCountReplicaThatHasLostItsMergedParts() throws IOException {
        // Without checkpoints, a node confirms no merge.
        cluster.getNodes().forEach(other -> other.getProcess().stallWorkers(EnumSet.of(WorkClass.BACKGROUND)));
        submitJob("nightly", formatRows(500), 5, null);
        simulation.runFor(Duration.ofSeconds(5));
        SimulatedNode node = cluster.getNodes().stream()
                .filter(other -> other.findServices()
                                .orElseThrow()
                                .storage()
                                .getStatistics()
                                .pendingPartCount()
                        > 0)
                .findFirst()
                .orElseThrow();
        StorageService storage = node.findServices().orElseThrow().storage();
        node.getProcess().resumeWorkers();
        simulation.runFor(Duration.ofSeconds(40));
        long mergedBytes = storage.getStatistics().storedBytes();
        assertThat(mergedBytes).isPositive();

        SimulatedDisk disk = node.getProcess().getDisk();
        for (String path : disk.listFiles()) {
            if (path.endsWith(".segments")) {
                disk.mount().delete(path);
            }
        }
        simulation.runUntil(() -> storage.getStatistics().totals().missingFileCount() > 0);
        simulation.runFor(Duration.ofSeconds(5));
        cluster.getNodes().forEach(other -> other.getProcess().resumeWorkers());
        awaitCommit();
        simulation.runFor(Duration.ofSeconds(10));

        // Compaction shrinks runs that are this small.
        assertThat(storage.getStatistics().storedBytes()).isGreaterThanOrEqualTo(writesRuns ? 1 : mergedBytes);
        assertThat(storage.getStatistics().totals().repairedBytes()).isZero();
    }

    @Test
    void repeatsSplitWhoseReadHangs() {
        SimulatedProcess hungProcess = cluster.getNodes().getFirst().getProcess();
        cluster.getFileStore().setReadFault(_ -> {
            if (getRunningProcess().equals(hungProcess)) {
                hungProcess.blockCurrentThread(TIMEOUT.multipliedBy(2));
            }
        });
        submitJob("nightly", formatRows(200), 20, null);

        assertThat(awaitCommit().progress().counters().loadedRowCount()).isEqualTo(200);
    }

    @Test
    void finishesSlowSplitBesideNodeWithoutAccess() {
        SimulatedProcess refusedProcess = cluster.getNodes().getFirst().getProcess();
        cluster.getFileStore().setReadFault(_ -> {
            if (getRunningProcess().equals(refusedProcess)) {
                throw new IOException("Access denied");
            }
            getRunningProcess().blockCurrentThread(Duration.ofSeconds(12));
        });
        submitJob("nightly", formatRows(100), 6, null);

        awaitCommit();
    }

    @Test
    void finishesSplitWhoseReadExceedsTheStallTimeoutOnAllNodes() {
        cluster.getFileStore().setReadFault(_ -> getRunningProcess().blockCurrentThread(Duration.ofSeconds(70)));
        submitJob("nightly", formatRows(1), 1, null);

        awaitCommit();
    }

    @Test
    void waitsForOutageOfTheStoreButNotForUnreadableFile() {
        long endNanos = simulation.getNanoTime() + Duration.ofMinutes(2).toNanos();
        cluster.getFileStore().setReadFault(file -> {
            if (simulation.getNanoTime() < endNanos) {
                throw new SourceOutageException(new IOException("Service unavailable"));
            }
            if (file.uri().equals("refused.csv")) {
                throw new IOException("Access denied");
            }
        });
        submitJob("nightly", formatRows(100), 10, null);
        awaitCommit();

        submitJob("refused", formatRows(100), 10, null);
        assertThat(awaitCancellation()).contains("Access denied");
    }

    @Test
    void cancelsOverwriteAfterConcurrentCommitUnlessForcedAndCountsRemovedRowsAcrossRestart() {
        submitJob("reload", formatRows(ROW_COUNT), 1_000, new FileLoadSpec.Overwrite(FIRST_DAY, 0));
        submitJob("late", formatRows(7), 1, null);
        awaitCommit();
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(call(new ListFileLoads(table.databaseId()))
                        .jobs()
                        .getFirst()
                        .transaction()
                        .status()
                        .toString())
                .contains("overwrite_force");
        submitJob("later", formatRows(5), 1, null);
        awaitCommit();
        cluster.getCoordinators().forEach(SimulatedCoordinator::restart);

        submitJob("reload", formatRows(3), 1, new FileLoadSpec.Overwrite(FIRST_DAY, Long.MAX_VALUE));
        assertThat(awaitCommit().removedRowCount()).isEqualTo(12);
    }

    @Test
    void expiresPartitionsOnlyWhenBothClockAndNewerDataAreBeyondTheirTtl() {
        submitJob("nightly", "1,1970-01-01,\n2,1970-01-02,\n3,1970-01-31,\n", 1, null);
        awaitCommit();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(call(new ReadSnapshot(0, 0, List.of(new ReadSnapshot.KnownTable(table.id(), 0))))
                        .tables()
                        .getFirst()
                        .changedPartitions())
                .map(partition -> TimeUnit.MICROSECONDS.toDays(partition.key()))
                .containsExactlyInAnyOrder(1L, 30L);
    }

    private SimulatedProcess getRunningProcess() {
        String name = simulation.findRunningProcessName().orElseThrow();
        return cluster.getNodes().stream()
                .map(SimulatedNode::getProcess)
                .filter(process -> process.getName().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private long countTasks(String outcome) {
        return cluster.getNodes().stream()
                .mapToLong(node -> node.readCounter("cinder_file_load_tasks", "outcome", outcome))
                .sum();
    }

    private int countPartitions() {
        MetadataClient metadata = cluster.getNodes()
                .getFirst()
                .findServices()
                .orElseThrow()
                .loader()
                .node()
                .metadata();
        return simulation
                .await(metadata.takeSnapshot(List.of(table.id()), TIMEOUT))
                .tables()
                .get(table.id())
                .partitions()
                .size();
    }

    private static String formatRows(int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(id -> id + ",1970-01-01,note\n")
                .collect(Collectors.joining());
    }

    private void submitJob(String label, String contents, int splitCount, FileLoadSpec.Overwrite overwrite) {
        cluster.getFileStore().addFile(label + ".csv", contents);
        var plan = FileLoadPlan.create(
                cluster.getFileStore(),
                List.of(new FileLoadPlan.DataDescription(List.of(label + ".csv"), Map.of())),
                table.definition(),
                "");
        var request =
                new TransactionRequest("retail", "sales", new Label(label), "root", TIMEOUT, LoadSource.FILE_LOAD);
        BeginTransaction begin = cluster.getNodes()
                .getFirst()
                .findServices()
                .orElseThrow()
                .loader()
                .transactions()
                .createBegin(request, table.id());
        var spec = new FileLoadSpec(
                plan.inputOptions(), Map.of(), 0, Math.ceilDiv(contents.length(), splitCount), overwrite);
        new SubmitFileLoad(cluster.createRequestId(), begin, spec, plan.files(), plan.fingerprint())
                .createCommands(featureLevel, /* keepsFileOrder= */ false)
                .forEach(this::call);
    }

    private void runUntilCompleted(int splitCount) {
        FileLoadStatus status = pollNewestJob(job -> job.progress().completedSplitCount() >= splitCount);
        assertThat(status.transaction().status()).isInstanceOf(TransactionRecord.Running.class);
    }

    private FileLoadStatus awaitCommit() {
        FileLoadStatus status = pollNewestJob(_ -> false);
        assertThat(status.transaction().status()).isInstanceOf(TransactionRecord.Committed.class);
        return status;
    }

    private String awaitCancellation() {
        return ((TransactionRecord.Aborted)
                        pollNewestJob(_ -> false).transaction().status())
                .reason();
    }

    /// Returns when the job satisfies `condition` or has ended.
    private FileLoadStatus pollNewestJob(Predicate<FileLoadStatus> condition) {
        while (true) {
            FileLoadStatus status =
                    call(new ListFileLoads(table.databaseId())).jobs().getLast();
            if (condition.test(status) || !(status.transaction().status() instanceof TransactionRecord.Running)) {
                return status;
            }
            simulation.runFor(Duration.ofMillis(5));
        }
    }

    private <R> R call(LeaderRequest<R> request) {
        return simulation.await(cluster.getCoordinatorClient().call(request, TIMEOUT));
    }
}

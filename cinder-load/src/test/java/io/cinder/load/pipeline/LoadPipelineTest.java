package io.cinder.load.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.common.reflect.Reflection;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryBudget;
import io.cinder.core.memory.MemoryPolicy;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.load.SimulatedUpload;
import io.cinder.load.TestRows;
import io.cinder.load.admission.FlowKey;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.rpc.Empty;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jpountz.lz4.LZ4FrameOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadPipelineTest {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int BUDGET_BYTES = 4 << 20;
    private static final FlowKey FLOW = new FlowKey("root", "test", "events", FlowKey.SizeClass.UNKNOWN);
    private static final Map<String, String> GZIP = Map.of("compress_type", "gzip");

    private final Simulation simulation = new Simulation(7);
    private final SimulatedProcess process = simulation.addProcess("node");
    private final List<Load> loads = new ArrayList<>();
    private FlowKey flowKey = FLOW;
    private OptionalLong declaredBytes = OptionalLong.empty();
    private TableDefinition table = TestRows.TABLE;
    private PipelineFactory pipelines = createFactory(CHUNK_BYTES, Long.MAX_VALUE);
    private CompletableFuture<Empty> sinkReadiness = CompletableFuture.completedFuture(Empty.INSTANCE);

    /// A pipeline whose sink keeps its segments.
    private final class Load {
        final SimulatedUpload upload;
        final RowCounters counters;
        final LoadPipeline pipeline;
        final List<EncodedSegment> segments = new ArrayList<>();
        final List<Boolean> lastFlags = new ArrayList<>();
        final CompletableFuture<InputSummary> result;

        Load(byte[] body) {
            this(body, Map.of(), 0);
        }

        Load(byte[] body, Map<String, String> options, double maxFilterRatio) {
            upload = new SimulatedUpload(simulation, process.getEnvironment().scheduler(), body, declaredBytes);
            counters = new RowCounters(maxFilterRatio);
            pipeline = pipelines.createPipeline(
                    flowKey, upload.getQueue(), InputOptions.parse(options, InputDialect.NATIVE));
            result = pipeline.start(() -> pipeline.startParsing(
                    List.of(table), List.of(List.of()), Instant.EPOCH, 0, counters, (written, isLast) -> {
                        segments.addAll(written);
                        lastFlags.add(isLast);
                        return sinkReadiness;
                    }));
            loads.add(this);
        }

        void assertLoadsAllRows(int rowCount) {
            simulation.await(result);
            assertThat(TestRows.readSortedIds(segments))
                    .isEqualTo(LongStream.range(0, rowCount).toArray());
            assertThat(lastFlags).containsOnlyOnce(true).endsWith(true);
        }

        void cancel() {
            pipeline.cancel(new CinderException(ErrorCode.TIMEOUT, "The client has disconnected"));
        }

        CinderException awaitFailure() {
            simulation.runUntil(result::isDone);
            assertThat(lastFlags).doesNotContain(true);
            return CinderException.from(result.exceptionNow());
        }
    }

    /// Makes each task overrun at its first check, by a clock that advances with each read within a task.
    private final class OverrunningWorkers implements Workers {
        final Environment simulated = process.getEnvironment();
        boolean isInTask;
        long taskNanos;
        int preemptionCount;

        Environment createEnvironment() {
            Scheduler scheduler = Reflection.newProxy(Scheduler.class, (_, method, arguments) -> {
                if (isInTask && method.getName().equals("getNanoTime")) {
                    taskNanos += 1_000_000_000;
                    return taskNanos;
                }
                return method.invoke(simulated.scheduler(), arguments);
            });
            return new Environment(
                    scheduler, this, simulated.disk(), simulated.wallClock(), simulated.random(), simulated.memory());
        }

        @Override
        public <T extends @Nullable Object> CompletableFuture<T> submit(WorkClass workClass, Callable<T> task) {
            // The delays let a task overrun while another has started, but has not yet reached its first check.
            return waitRandomDelay()
                    .thenCompose(_ -> runTask(workClass, task))
                    .thenCompose(value -> waitRandomDelay().thenApply(_ -> value));
        }

        private CompletableFuture<?> waitRandomDelay() {
            return Futures.completeAfter(
                    simulated.scheduler(),
                    Duration.ofMillis(simulation.getRandom().nextInt(10)));
        }

        private <T extends @Nullable Object> CompletableFuture<T> runTask(WorkClass workClass, Callable<T> task) {
            return simulated.workers().submit(workClass, () -> {
                isInTask = true;
                try {
                    return task.call();
                } catch (TaskQueue.PreemptionException preemption) {
                    preemptionCount++;
                    throw preemption;
                } finally {
                    isInTask = false;
                }
            });
        }

        @Override
        public int getParallelism(WorkClass workClass) {
            return simulated.workers().getParallelism(workClass);
        }
    }

    @AfterEach
    void checkThatAllMemoryIsReleased() {
        simulation.runFor(Duration.ofSeconds(1));
        process.getEnvironment().memory().checkNoLeaks();
        assertThat(loads).allMatch(load -> load.upload.getUnreleasedFragmentCount() == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 100})
    void writesSmallInputInOneCall(int rowCount) {
        var load = new Load(TestRows.createCsv(rowCount));
        load.assertLoadsAllRows(rowCount);
        assertThat(load.lastFlags).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 250})
    void stopsReadingWhileSinkIsBlockedAndLoadsInputLargerThanBudget(int bucketCount) {
        TableSchema schema = table.schema();
        table = new TableDefinition(
                table.name(),
                new TableSchema(1, schema.columns(), List.of(0), List.of(0), bucketCount, schema.partitioning()),
                3,
                Map.of());
        sinkReadiness = new CompletableFuture<>();
        var load = new Load(TestRows.createCsv(200_000));
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(load.upload.getSentBytes()).isLessThan(BUDGET_BYTES);
        assertThat(pipelines.getUsedMemoryBytes()).isLessThan(BUDGET_BYTES / 2);

        sinkReadiness.complete(Empty.INSTANCE);
        load.assertLoadsAllRows(200_000);
        assertThat(load.upload.getSentBytes()).isGreaterThan(BUDGET_BYTES);
    }

    /// The Parquet file has the IDs from 0 to 2,999 in four row groups.
    @ParameterizedTest
    @ValueSource(strings = {"csv", "parquet"})
    void loadsEachRowOnceWhenTasksArePreempted(String format) throws IOException {
        var workers = new OverrunningWorkers();
        pipelines = createFactory(workers.createEnvironment(), CHUNK_BYTES / 8, Long.MAX_VALUE);
        byte[] body = format.equals("csv")
                ? TestRows.createCsv(3_000)
                : Resources.toByteArray(Resources.getResource("events.parquet"));
        for (int index = 0; index < 12; index++) {
            flowKey = new FlowKey("root", "test", "events" + index, FlowKey.SizeClass.UNKNOWN);
            var _ = new Load(body, Map.of("format", format, "where", "id > " + (-1 - index % 3)), 0);
        }

        loads.forEach(load -> load.assertLoadsAllRows(3_000));
        assertThat(workers.preemptionCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesChunkWhileClientPausesUnlessItHasManyTablets(boolean hasSharedTablets) {
        table = new TableDefinition(
                table.name(), table.schema().withBucketCount(32).withSharedTablets(hasSharedTablets), 3, Map.of());
        var load = new Load(TestRows.createCsv(3_000));
        load.upload.stallAt(CHUNK_BYTES + 1_000);

        simulation.runFor(Duration.ofMillis(50));

        assertThat(load.lastFlags).hasSize(hasSharedTablets ? 1 : 0);
        load.upload.sendRest();
        load.assertLoadsAllRows(3_000);
    }

    @Test
    void shortensLastChunkOfLoadThatWaitsForItsClient() {
        table = new TableDefinition(table.name(), table.schema().withSharedTablets(true), 3, Map.of());
        byte[] body = TestRows.createCsv(10_000);
        declaredBytes = OptionalLong.of(body.length);
        var load = new Load(body);
        load.upload.stallAt(CHUNK_BYTES + 1_000);
        simulation.runFor(Duration.ofMillis(50));

        load.upload.sendRest();

        load.assertLoadsAllRows(10_000);
        List<Integer> rowCounts = load.segments.stream()
                .filter(segment ->
                        segment.partitionKey() == load.segments.getFirst().partitionKey())
                .map(EncodedSegment::rowCount)
                .toList();
        assertThat(rowCounts.getLast() + rowCounts.get(rowCounts.size() - 2)).isLessThan(rowCounts.getFirst() / 2);
    }

    @Test
    void mergesTinySegmentsOfLongLoad() {
        pipelines = createFactory(4 << 10, Long.MAX_VALUE);
        var load = new Load(TestRows.createCsv(100_000));
        load.assertLoadsAllRows(100_000);
        // Each chunk has about 20 rows for each tablet.
        assertThat(load.segments.getFirst().rowCount()).isGreaterThan(500);
    }

    @Test
    void computesSameFingerprintWhenCompressedOrOnlyHashed() {
        byte[] body = TestRows.createCsv(60_000);
        InputSummary expected = simulation.await(new Load(body).result);
        var compressed = new Load(TestRows.compressBytes(body), GZIP, 0.5);
        compressed.assertLoadsAllRows(60_000);
        assertThat(compressed.result).isCompletedWithValue(expected);

        var upload = new SimulatedUpload(simulation, process.getEnvironment().scheduler(), body);
        LoadPipeline hashOnly =
                pipelines.createPipeline(FLOW, upload.getQueue(), InputOptions.parse(Map.of(), InputDialect.NATIVE));
        assertThat(simulation.await(hashOnly.start(hashOnly::skipParsing))).isEqualTo(expected);
        assertThat(simulation.await(new Load(body, Map.of("trim_space", "true"), 0).result))
                .isNotEqualTo(expected);
    }

    @Test
    void reportsFirstInvalidRowWithAbsoluteLineWhenTasksFinishOutOfOrder() {
        process.setMaxWorkerDelay(Duration.ofMillis(50));
        String rows = TestRows.formatCsv(10_000);
        CinderException failure = new Load(
                        (rows + "first,2027-01-01,a\n" + TestRows.formatCsv(2_000) + "second,2027-01-01,a\n")
                                .getBytes(UTF_8))
                .awaitFailure();
        assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_ROW);
        assertThat(failure.getMessage()).contains("20001", "id", "first");
    }

    @Test
    void appliesFilterRatioToWholeInput() {
        byte[] body = ("invalid,2027-01-01,a\n".repeat(5_000) + TestRows.formatCsv(15_000)).getBytes(UTF_8);
        var tolerant = new Load(body, Map.of(), 0.25);
        tolerant.assertLoadsAllRows(15_000);
        assertThat(tolerant.counters.getCounters(0).rejectedRowCount()).isEqualTo(5_000);
        assertThat(new Load(body, Map.of(), 0.249).awaitFailure().getCode()).isEqualTo(ErrorCode.INVALID_ROW);
    }

    @Test
    void failsWhenBodyIsTruncatedAfterCompleteRowsOrCompleteGzipStream() {
        byte[] plain = TestRows.createCsv(5_000);
        byte[] compressed = TestRows.compressBytes(plain);
        var plainLoad = new Load(plain);
        var compressedLoad = new Load(compressed, GZIP, 0);
        plainLoad.upload.stallAt(plain.length);
        compressedLoad.upload.stallAt(compressed.length);
        simulation.runFor(Duration.ofSeconds(5));
        for (Load load : loads) {
            load.upload.truncateBody();
            assertThat(load.awaitFailure()).hasMessageContaining("truncated");
        }
    }

    @Test
    void limitsSizeAfterDecompression() {
        pipelines = createFactory(CHUNK_BYTES, 1 << 20);
        byte[] body = TestRows.compressBytes("1,2027-01-01,a\n".repeat(200_000).getBytes(UTF_8));
        assertThat(new Load(body, GZIP, 0).awaitFailure().getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    }

    @Test
    void admitsLoadWhileStalledUploadsReserveMoreThanBudget() {
        pipelines = createFactory(BUDGET_BYTES / 4, Long.MAX_VALUE);
        byte[] body = TestRows.createCsv(5_000);
        for (int index = 0; index < 20; index++) {
            new Load(body).upload.stallAt(body.length / 2);
        }
        simulation.runFor(Duration.ofMillis(10));

        new Load(body).assertLoadsAllRows(5_000);
        loads.forEach(load -> load.upload.sendRest());
        loads.forEach(load -> load.assertLoadsAllRows(5_000));
    }

    @Test
    void evictsLongestStalledUploadWhenStreamBudgetIsFull() {
        byte[] body = TestRows.createCsv(100);
        do {
            new Load(body).upload.stallAt(10);
            simulation.runFor(Duration.ofMillis(30));
        } while (!loads.getLast().result.isDone());
        assertThat(loads.getLast().awaitFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
        simulation.runFor(Duration.ofSeconds(2));

        new Load(body).assertLoadsAllRows(100);
        assertThat(loads.getFirst().awaitFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
        loads.forEach(load -> load.upload.sendRest());
        loads.get(1).assertLoadsAllRows(100);
    }

    @Test
    void refusesNewLoadAndFinishesStartedOnesWhenSinkStaysBlocked() {
        sinkReadiness = new CompletableFuture<>();
        byte[] body = TestRows.createCsv(20_000);
        byte[] compressed = TestRows.compressBytes(body);
        List<Load> offered = IntStream.range(0, 22)
                .mapToObj(index -> index == 0 ? new Load(compressed, GZIP, 0) : new Load(body))
                .toList();
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(pipelines.getUsedMemoryBytes()).isLessThan(BUDGET_BYTES + 4 * CHUNK_BYTES);

        var refused = new Load(body);
        assertThat(refused.awaitFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(refused.upload.getSentBytes()).isZero();
        sinkReadiness.complete(Empty.INSTANCE);
        Map<Boolean, List<Load>> loadsByStart =
                offered.stream().collect(Collectors.partitioningBy(load -> load.upload.getSentBytes() > 0));
        assertThat(loadsByStart.get(true))
                .contains(offered.getFirst())
                .hasSizeGreaterThan(1)
                .allSatisfy(load -> load.assertLoadsAllRows(20_000));
        assertThat(loadsByStart.get(false)).allMatch(load -> load.awaitFailure().getCode() == ErrorCode.OVERLOADED);
        List<Load> retries =
                loadsByStart.get(false).stream().map(_ -> new Load(body)).toList();
        retries.forEach(load -> load.assertLoadsAllRows(20_000));
    }

    @Test
    void chargesDecompressorsAndLoadsManySmallCompressedBodiesInTurn() throws IOException {
        pipelines = new PipelineFactory(
                process.getEnvironment(), PipelineConfig.forMachine(512 << 20, 8), new PrometheusRegistry());
        var compressed = new ByteArrayOutputStream();
        try (var output = new LZ4FrameOutputStream(compressed)) {
            output.write(TestRows.createCsv(100));
        }
        sinkReadiness = new CompletableFuture<>();
        simulation.schedule(Duration.ofSeconds(1), () -> sinkReadiness.complete(Empty.INSTANCE));
        for (int index = 0; index < 128; index++) {
            new Load(compressed.toByteArray(), Map.of("compress_type", "lz4"), 0);
        }

        assertThat(measurePeakMemory()).isBetween(8L << 20, 64L << 20);
        loads.forEach(load -> load.assertLoadsAllRows(100));
    }

    @Test
    void boundsSegmentsOfShortRowsForWideTableWithManyPartitions() {
        Load load = startSparseLoad();

        assertThat(measurePeakMemory()).isLessThan(48L << 20);
        load.assertLoadsAllRows(100_000);
        // Without merges, nearly every row would be a segment.
        assertThat(load.segments).hasSizeLessThan(10_000);
    }

    @Test
    void finishesAdmittedLoadWhileOthersHoldAllMemory() {
        Load load = startSparseLoad();
        MemoryPool pool = process.getEnvironment().memory().getPool(MemoryShare.LOAD);

        try (MemoryReservation others = pool.openReservation("other loads")) {
            others.forceAddBytes(pool.getLimitBytes());
            load.assertLoadsAllRows(100_000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadsTextWhileSpoolFilesHang(boolean cancelsSpooledLoads) {
        Environment environment = process.getEnvironment();
        Disk hangingDisk = Reflection.newProxy(Disk.class, (_, method, arguments) -> {
            process.blockCurrentThread(Duration.ofSeconds(20));
            return method.invoke(environment.disk(), arguments);
        });
        pipelines =
                createFactory(environment.withDisk(hangingDisk, environment.workers()), CHUNK_BYTES, Long.MAX_VALUE);
        for (int index = 0; index < 20; index++) {
            var spooled = new Load(new byte[2 * CHUNK_BYTES], Map.of("format", "parquet"), 0);
            simulation.runFor(Duration.ofMillis(100));
            if (cancelsSpooledLoads) {
                spooled.cancel();
            }
        }

        var text = new Load(TestRows.createCsv(20_000));
        simulation.runUntil(text.result::isDone, Duration.ofMillis(900));

        text.assertLoadsAllRows(20_000);
        loads.forEach(Load::cancel);
        assertThat(loads).allMatch(load -> load.upload.getUnreleasedFragmentCount() == 0);
        simulation.runFor(Duration.ofMinutes(2));
    }

    private Load startSparseLoad() {
        pipelines = new PipelineFactory(
                process.getEnvironment(), PipelineConfig.forMachine(512 << 20, 8), new PrometheusRegistry());
        List<Column> columns = new ArrayList<>(table.schema().columns());
        IntStream.range(3, 102).forEach(index -> columns.add(new Column(index, "c" + index, DataType.BIGINT, true)));
        table = new TableDefinition(
                table.name(),
                new TableSchema(
                        1, columns, List.of(0), List.of(0), 1, table.schema().partitioning()),
                3,
                Map.of());
        String rows = IntStream.range(0, 100_000)
                .mapToObj(id -> id + "," + LocalDate.ofEpochDay(id % 1_500) + "\n")
                .collect(Collectors.joining());
        return new Load(
                rows.getBytes(UTF_8), Map.of("columns", "id," + columns.get(1).name()), 0);
    }

    private long measurePeakMemory() {
        var usedBytes = new LongSummaryStatistics();
        simulation.runUntil(() -> {
            usedBytes.accept(pipelines.getUsedMemoryBytes());
            return loads.stream().allMatch(load -> load.result.isDone());
        });
        return usedBytes.getMax();
    }

    @Test
    void refusesPermanentlyOnlyWhatFailsWithoutReadAhead() {
        Environment simulated = process.getEnvironment();
        pipelines = createFactory(
                new Environment(
                        simulated.scheduler(),
                        simulated.workers(),
                        simulated.disk(),
                        simulated.wallClock(),
                        simulated.random(),
                        new MemoryBudget(new MemoryPolicy(64 << 20))),
                CHUNK_BYTES,
                Long.MAX_VALUE);
        Set<List<String>> outcomes = new HashSet<>();
        for (int length = 100_000; length < 1_000_000; length += 20_000) {
            String longRows = IntStream.range(0, 8)
                    .mapToObj(("%d," + length + "\n")::formatted)
                    .collect(Collectors.joining());
            outcomes.add(List.of(loadPaddedRows(longRows, 100), loadPaddedRows(longRows, 2_000)));
        }

        assertThat(outcomes)
                .contains(List.of("OK", "OK"), List.of("LIMIT_EXCEEDED", "LIMIT_EXCEEDED"))
                .doesNotContain(List.of("OK", "LIMIT_EXCEEDED"));
    }

    /// Appends rows of 1 KB, which the pipeline reads ahead before its first task. Returns the error code, or `OK`.
    private String loadPaddedRows(String firstRows, int appendedRowCount) {
        process.stallWorkers(EnumSet.allOf(WorkClass.class));
        var load = new Load(
                (firstRows + ("9," + "0".repeat(1_000) + "1\n").repeat(appendedRowCount))
                        .getBytes(StandardCharsets.UTF_8),
                Map.of("columns", "id, size, day = DATE '2027-01-08', note = lpad(id, CAST(size AS INT), 'x')"),
                0);
        simulation.runFor(Duration.ofSeconds(1));
        process.resumeWorkers();
        simulation.runUntil(load.result::isDone);
        simulation.runFor(Duration.ofSeconds(1));
        return load.result.isCompletedExceptionally()
                ? load.awaitFailure().getCode().name()
                : "OK";
    }

    private PipelineFactory createFactory(int chunkBytes, long maxInputBytes) {
        return createFactory(process.getEnvironment(), chunkBytes, maxInputBytes);
    }

    private static PipelineFactory createFactory(Environment environment, int chunkBytes, long maxInputBytes) {
        var config = new PipelineConfig(
                chunkBytes,
                BUDGET_BYTES / 8,
                BUDGET_BYTES,
                BUDGET_BYTES / 3,
                Duration.ofSeconds(3),
                Duration.ofMillis(100),
                maxInputBytes);
        return new PipelineFactory(environment, config, new PrometheusRegistry());
    }
}

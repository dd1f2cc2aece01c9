package io.cinder.load.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Stopwatch;
import com.sun.management.ThreadMXBean;
import io.cinder.core.batch.VectorSupport;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.segment.SegmentMerger;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Hashes, parses, encodes and merges synthetic rows until the JIT has compiled the vector kernels. One thread uses it
/// once.
///
/// Until then, each vector operation allocates objects. Under load, the kernels would wait behind thousands of other
/// methods in the compiler's queue, while their own cost takes the compiler's CPU time.
public final class RowPathWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(RowPathWarmUp.class);

    /// An idle machine needs a few seconds.
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /// Enough for the scalar loops of the sorter, the encoder and the merger to be compiled too.
    private static final int MIN_BATCH_COUNT = 400;

    private static final int ROW_COUNT = 2_000;
    private static final int SHORT_ROW_COUNT = 200;
    private static final int CHUNK_BYTES = 1 << 20;
    private static final TableSchema SCHEMA = new TableSchema(
            0,
            List.of(
                    new Column(0, "id", DataType.BIGINT, false),
                    new Column(1, "number", DataType.INT, false),
                    new Column(2, "code", DataType.STRING, false),
                    new Column(3, "time", DataType.ofDateTime(3), false),
                    new Column(4, "day", DataType.DATE, false),
                    new Column(5, "amount", DataType.ofDecimal(12, 2), false),
                    new Column(6, "reference", DataType.BIGINT, true),
                    new Column(7, "kind", DataType.STRING, true),
                    new Column(8, "method", DataType.STRING, false),
                    new Column(9, "opened", DataType.DATE, true)),
            List.of(1, 2, 3),
            List.of(0),
            8,
            new Partitioning(4, PartitionUnit.DAY),
            /* hasSharedTablets= */ true);

    private final TaskWorkspace workspace = new TaskWorkspace(CHUNK_BYTES);
    private final SegmentMerger merger = new SegmentMerger();
    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final List<Input> inputs = List.of(
            Input.of(Map.of("format", "csv"), ROW_COUNT, fields -> String.join(",", fields)),
            Input.of(Map.of("format", "json"), SHORT_ROW_COUNT, RowPathWarmUp::formatJson),
            // Another NULL marker needs the kernels for single columns.
            Input.of(
                    Map.of("format", "csv", "null_value", "NULL"),
                    SHORT_ROW_COUNT,
                    fields -> String.join(",", fields).replace("\\N", "NULL")));

    private record Input(RowEncoder encoder, byte[] bytes) {
        static Input of(Map<String, String> optionValues, int rowCount, Function<List<String>, String> formatRow) {
            InputOptions options = InputOptions.parse(optionValues, InputDialect.NATIVE);
            var random = new SplittableRandom(0);
            return new Input(
                    new RowEncoder(
                            options, new TableDefinition("warm_up", SCHEMA, 1, Map.of()), Map.of(), Instant.EPOCH),
                    Stream.generate(() -> formatRow.apply(generateFields(random)) + "\n")
                            .limit(rowCount)
                            .collect(joining())
                            .getBytes(UTF_8));
        }
    }

    private RowPathWarmUp() {}

    /// Blocks until the kernels are compiled, or until the timeout, after which it returns false.
    public static boolean compileKernels() {
        if (!VectorSupport.IS_ENABLED) {
            return true;
        }
        Stopwatch stopwatch = Stopwatch.createStarted();
        var warmUp = new RowPathWarmUp();
        int inputBytes =
                warmUp.inputs.stream().mapToInt(input -> input.bytes().length).sum();
        boolean compiled = false;
        for (int batchCount = 0;
                (!compiled || batchCount < MIN_BATCH_COUNT)
                        && stopwatch.elapsed().compareTo(TIMEOUT) < 0;
                batchCount++) {
            // Compiled kernels allocate little besides the segments, which are smaller than the input.
            compiled = warmUp.processBatch() < inputBytes;
        }
        LOG.info("Warmed up the row path in {}: compiled={}", stopwatch, compiled);
        return compiled;
    }

    /// Returns the bytes that parsing and encoding allocated.
    private long processBatch() {
        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        List<ByteBuffer> segments = encodeInput(inputs.getFirst());
        inputs.stream().skip(1).forEach(this::encodeInput);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;
        merger.mergeInMemory(SCHEMA, segments);
        return allocatedBytes;
    }

    private List<ByteBuffer> encodeInput(Input input) {
        new FingerprintHasher("").addPayload(input.bytes(), 0, input.bytes().length);
        RowEncoder encoder = input.encoder();
        try (var reader = new ChunkReader(encoder.getPlan().getOptions())) {
            ChunkReader.Step step = reader.readChunk(
                    List.of(ByteBuffer.wrap(input.bytes())),
                    /* isLastInput= */ true,
                    encoder.getPlan().createSplitter(),
                    workspace);
            return encoder.encodeChunk(requireNonNull(step.chunk()), workspace).segments().stream()
                    .map(EncodedSegment::bytes)
                    .toList();
        }
    }

    private static List<String> generateFields(SplittableRandom random) {
        String day = "2025-01-" + random.nextInt(10, 12);
        return List.of(
                Long.toString(random.nextLong(1L << 40)),
                Integer.toString(random.nextInt(-10, 1_000)),
                "code-" + random.nextInt(10_000, 15_000),
                day + " 12:30:" + random.nextInt(10, 60) + "." + random.nextInt(100, 1_000),
                day,
                random.nextInt(1_000) + "." + random.nextInt(10, 100),
                random.nextBoolean() ? "\\N" : Integer.toString(random.nextInt(1 << 24)),
                random.nextBoolean() ? "\\N" : "k".repeat(random.nextInt(1, 20)),
                random.nextBoolean() ? "card" : "cash",
                "2020-02-02");
    }

    private static String formatJson(List<String> fields) {
        return """
                {"id":%s,"number":%s,"code":"%s","time":"%s","day":"%s","amount":%s,"reference":"%s","kind":"%s","method":"%s","opened":"%s"}""".formatted(fields.toArray()).replace("\"\\N\"", "null");
    }
}

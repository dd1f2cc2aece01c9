package io.cinder.load.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.runtime.Disk;
import io.cinder.format.InputChunk;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.format.parquet.RandomAccessInput;
import io.cinder.load.TestRows;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.testkit.Simulation;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// Inputs whose rows are far larger than their bytes.
class RepeatedStringsTest {
    private static final int CHUNK_BYTES = 1 << 20;

    /// The field `id` from 0 to 1,999, written by pyarrow.
    private static final byte[] PARQUET_FILE = Base64.getDecoder()
            .decode(
                    "UEFSMRUAFVwVPiwVoB8VChUGFQYcAAAAH4sIAAAAAAACA2tgYrnAz8DEAAREEABq+IC0LgAAABUEGSw1ABgGc2NoZW1hFQIAFQQl"
                            + "ABgCaWQAFqAfGRwZHCYAHBUEGSUGChkYAmlkFQQWoB8WhAEWZiYISRwVABUKFQIAAAAWhAEWoB8mCBZmACggcGFycXVldC1jcHAt"
                            + "YXJyb3cgdmVyc2lvbiAyNS4wLjAZHBwAAAB5AAAAUEFSMQ==");

    private static final String NOTE =
            new Random(1).ints(16_000, 'a', 'z').mapToObj(Character::toString).collect(Collectors.joining());
    private static final String SPREAD_COLUMNS =
            "id, day = date_add('2025-01-01', INTERVAL id % 1999 DAY), note = '" + NOTE + "'";

    private final TaskWorkspace workspace = new TaskWorkspace(CHUNK_BYTES);

    @Test
    void assignsALongStringWithoutACopyForEachRow() {
        RowEncoder encoder = createEncoder("csv", "id, day = DATE '2027-01-08', note = '" + NOTE + "'");
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        assertThat(TestRows.readSortedIds(encodeIds(encoder, 20_000).segments()))
                .hasSize(20_000);
        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(20_000L * NOTE.length() / 4);
    }

    @Test
    void computesMoreStringsThanOneSliceMayHave() {
        RowEncoder encoder =
                createEncoder("csv", "id, day = DATE '2027-01-08', note = substr(lpad(id, 100000, 'x'), 1, 1)");

        assertThat(TestRows.readSortedIds(encodeIds(encoder, 1_000).segments())).hasSize(1_000);
    }

    @Test
    void chargesComputedStringsAndRejectsNoRowIfTheyAreRefused() {
        workspace.setOutputMemory(_ -> {
            throw new CinderException(ErrorCode.OVERLOADED, "The pool is full");
        });
        RowEncoder encoder =
                createEncoder("csv", "id, day = DATE '2027-01-08', note = substr(lpad(id, 900000, 'x'), 1, 1)");

        assertThatThrownBy(() -> encodeIds(encoder, 3)).hasMessageContaining("The pool is full");
    }

    @Test
    void reservesTheCopiesOfAllTabletsBeforeTheFirstBatch() {
        workspace.setOutputMemory(sizeBytes -> {
            throw new IllegalStateException("The chunk's segments need sizeBytes=" + sizeBytes);
        });
        RowEncoder encoder = createEncoder("csv", SPREAD_COLUMNS);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        assertThatThrownBy(() -> encodeIds(encoder, 10_000)).hasMessageContaining("segments need");
        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(2_000L * NOTE.length());
    }

    @Test
    void encodesAParquetBatchInChunksOfBoundedSize() throws IOException {
        Disk disk = new Simulation(1).addProcess("node").getEnvironment().disk();
        MemoryPool pool = MemoryPool.createRoot("test", 1 << 30);
        List<EncodedSegment> segments = new ArrayList<>();
        long lineCount = 0;
        try (var scratch = new ParquetScratch(pool, 0, disk, "spill")) {
            var chunks = new ParquetChunks(
                    createEncoder("parquet", SPREAD_COLUMNS), new ParquetInput(), scratch, 0, PARQUET_FILE.length);
            while (chunks.hasRemaining()) {
                EncodedChunk chunk = chunks.readChunk(workspace);
                assertThat(chunk.segments().stream()
                                .mapToLong(SegmentBuffer::getMemoryBytes)
                                .sum())
                        .isLessThan(3L * CHUNK_BYTES);
                segments.addAll(chunk.segments());
                lineCount += chunk.parseResult().lineCount();
            }
        }

        assertThat(TestRows.readSortedIds(segments))
                .isEqualTo(LongStream.range(0, 2_000).toArray());
        assertThat(lineCount).isEqualTo(2_000);
        assertThat(pool.getUsedBytes()).isZero();
    }

    private record ParquetInput() implements RandomAccessInput {
        @Override
        public long getSizeBytes() {
            return PARQUET_FILE.length;
        }

        @Override
        public void readFully(long position, ByteBuffer target) {
            target.put(PARQUET_FILE, (int) position, target.remaining());
        }
    }

    private static RowEncoder createEncoder(String format, String columns) {
        return new RowEncoder(
                InputOptions.parse(Map.of("format", format, "columns", columns), InputDialect.NATIVE),
                TestRows.TABLE,
                Map.of(),
                Instant.EPOCH);
    }

    private EncodedChunk encodeIds(RowEncoder encoder, int rowCount) {
        String rows = IntStream.range(0, rowCount).mapToObj(id -> id + "\n").collect(Collectors.joining());
        try (var reader = new ChunkReader(encoder.getPlan().getOptions())) {
            InputChunk chunk = reader.readChunk(
                            List.of(UTF_8.encode(rows)), true, encoder.getPlan().createSplitter(), workspace)
                    .chunk();
            return encoder.encodeChunk(requireNonNull(chunk), workspace);
        }
    }
}

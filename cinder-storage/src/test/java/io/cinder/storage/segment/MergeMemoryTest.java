package io.cinder.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MergeMemoryTest {
    private static final TableSchema SCHEMA = new TableSchema(
            1,
            List.of(new Column(0, "id", DataType.BIGINT, false), new Column(1, "text", DataType.STRING, true)),
            List.of(0),
            List.of(),
            1,
            null,
            true);
    private static final int INPUT_COUNT = 8;
    private static final int ROW_COUNT = 1_000;

    @Test
    void holdsFewRowGroupsOfRepeatedLongStrings() throws IOException {
        List<Segment> inputs = encodeInterleavedLoads().stream()
                .map(MergeMemoryTest::openSegment)
                .toList();
        var outputBytes = new AtomicLong();
        long initialBytes = getAllocatedBytes();

        new SegmentMerger().mergeLoadSegments(SCHEMA, inputs, bytes -> outputBytes.addAndGet(bytes.remaining()));

        assertThat(outputBytes.get()).isGreaterThan(150_000_000);
        assertThat(getAllocatedBytes() - initialBytes).isLessThan(100_000_000);
    }

    @Test
    void splitsMergeThatWouldMultiplyItsStrings() {
        List<ByteBuffer> outputs = new SegmentMerger().mergeInMemory(SCHEMA, encodeInterleavedLoads());

        assertThat(outputs.stream().mapToLong(ByteBuffer::remaining).sum()).isLessThan(10_000_000);
        assertThat(outputs.stream()
                        .mapToLong(bytes -> openSegment(bytes).getRowCount())
                        .sum())
                .isEqualTo((long) INPUT_COUNT * ROW_COUNT);
    }

    /// Each load repeats its own 40 strings of 20 KB.
    private static List<ByteBuffer> encodeInterleavedLoads() {
        var random = new Random(1);
        List<ByteBuffer> loads = new ArrayList<>();
        for (int loadIndex = 0; loadIndex < INPUT_COUNT; loadIndex++) {
            List<String> texts = Stream.generate(
                            () -> new String(random.ints(20_000, '!', '~').toArray(), 0, 20_000))
                    .limit(40)
                    .toList();
            ColumnBatch batch = ColumnBatch.create(SCHEMA.getColumnTypes(), ROW_COUNT);
            for (int row = 0; row < ROW_COUNT; row++) {
                batch.addRow(List.of((long) row, texts.get(row % texts.size())));
            }
            loads.add(new BatchEncoder().encodeBatch(SCHEMA, batch).getFirst().bytes());
        }
        return loads;
    }

    private static Segment openSegment(ByteBuffer bytes) {
        return Segment.open(SegmentSource.of(bytes));
    }

    private static long getAllocatedBytes() {
        return ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getCurrentThreadAllocatedBytes();
    }
}

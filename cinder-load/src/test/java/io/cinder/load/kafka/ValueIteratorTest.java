package io.cinder.load.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.sun.management.ThreadMXBean;
import io.cinder.core.memory.MemoryPool;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueIteratorTest {
    @ParameterizedTest
    @CsvSource({
        "0,none,CREATE_TIME",
        "0,gzip,CREATE_TIME",
        "0,lz4,CREATE_TIME",
        "1,none,CREATE_TIME",
        "1,snappy,CREATE_TIME",
        "1,lz4,CREATE_TIME",
        "1,gzip,LOG_APPEND_TIME",
        "2,snappy,CREATE_TIME"
    })
    void decodesLikeTheClient(byte magic, String codec, TimestampType timestampType) {
        MemoryRecordsBuilder builder = createBuilder(magic, codec, timestampType);
        builder.appendWithOffset(100, 5, new byte[1_000], new byte[] {1, 2});
        builder.appendWithOffset(103, 9, new byte[] {3}, null);
        builder.appendWithOffset(107, 7, null, new byte[50_000]);
        MemoryRecords records = builder.build();

        assertThat(decodeRecords(records).map(ValueIteratorTest::listFields))
                .containsExactlyElementsOf(Streams.stream(records.records())
                        .map(ValueIteratorTest::listFields)
                        .toList());
    }

    @Test
    void allocatesOneMessageOfLegacyBatchAtATime() {
        int messageCount = 64;
        byte[] value = new byte[1 << 20];
        MemoryRecordsBuilder builder = createBuilder((byte) 1, "gzip", TimestampType.CREATE_TIME);
        for (int index = 0; index < messageCount; index++) {
            builder.append(0, null, value);
        }
        MemoryRecords records = builder.build();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        assertThat(decodeRecords(records).findFirst().orElseThrow().offset()).isEqualTo(100);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .isLessThan((long) messageCount * value.length / 2);
    }

    @Test
    void marksRecordsOfOversizedSnappyBlockWithoutDecompressingIt() {
        MemoryRecordsBuilder builder = createBuilder((byte) 2, "snappy", TimestampType.CREATE_TIME);
        builder.append(0, null, new byte[1]);
        builder.append(0, null, new byte[1]);
        MemoryRecords records = builder.build();
        ByteUtils.writeUnsignedVarint(1 << 30, records.buffer().position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD));

        assertThat(decodeRecords(records))
                .hasSize(2)
                .allMatch(record -> record.headers().length == 1 && !record.hasValue());
    }

    private static MemoryRecordsBuilder createBuilder(byte magic, String codec, TimestampType timestampType) {
        return MemoryRecords.builder(
                ByteBuffer.allocate(1_024), magic, Compression.of(codec).build(), timestampType, 100);
    }

    private static Stream<Record> decodeRecords(MemoryRecords records) {
        var memory = new ConsumerMemory(new LargeRecordBudget(MemoryPool.createRoot("test", 0)), () -> false);
        return Streams.stream(ValueIterator.wrapRecords(records, memory).batches())
                .flatMap(batch -> Streams.stream(batch.streamingIterator(BufferSupplier.NO_CACHING)));
    }

    private static List<Object> listFields(Record record) {
        return List.of(record.offset(), record.timestamp(), record.hasKey(), Optional.ofNullable(record.value()));
    }
}

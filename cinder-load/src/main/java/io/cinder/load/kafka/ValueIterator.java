package io.cinder.load.kafka;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import io.cinder.core.memory.MemoryPolicy;
import io.cinder.protocol.routine.RecordChecksum;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.AbstractLegacyRecordBatch;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/// Decodes a batch, but allocates only the values up to [#MAX_VALUE_BYTES]. The client's own decoder allocates each
/// record whole, and compression hides that size from the broker's limit. [LegacyBatch] describes the message formats
/// before 2. Not thread-safe.
///
///     Record := length:varint attributes:int8 timestampDelta:varlong offsetDelta:varint
///               keyLength:varint key:byte* valueLength:varint value:byte* headers
final class ValueIterator implements CloseableIterator<Record> {
    private static final int LOWEST_LIMIT_BYTES = 16 << 20;

    /// A task holds several copies of a value.
    static final int MAX_VALUE_BYTES = Math.clamp(MemoryPolicy.JVM.heapBytes() / 32, LOWEST_LIMIT_BYTES, 256 << 20);

    private static final int MAX_SNAPPY_BLOCK_BYTES = 2 * MAX_VALUE_BYTES;

    /// The only header that a consumer sees. It marks a record whose value was omitted.
    private static final String OVERSIZED_HEADER = "cinder.oversized";

    private static final int KEY_BUFFER_BYTES = 256;

    private final RecordBatch batch;
    private final ConsumerMemory memory;
    private final @Nullable LegacyBatch legacyBatch;
    private final CountingInputStream input;
    private final CRC32C keyChecksum = new CRC32C();
    private final byte[] keyBuffer = new byte[KEY_BUFFER_BYTES];
    private int remainingCount;

    /// The fields before a record's key.
    ///
    /// @param endPosition of the record in the decompressed batch
    record RecordStart(long offset, long createTimeMillis, int sizeBytes, long endPosition) {}

    private ValueIterator(RecordBatch batch, BufferSupplier buffers, ConsumerMemory memory) throws IOException {
        this.batch = batch;
        this.memory = memory;
        if (batch instanceof AbstractLegacyRecordBatch messages) {
            legacyBatch = LegacyBatch.scanMessages(messages, buffers);
            input = new CountingInputStream(LegacyBatch.openMessages(messages, buffers));
            remainingCount = legacyBatch.messageCount();
        } else {
            legacyBatch = null;
            input = new CountingInputStream(((DefaultRecordBatch) batch).recordInputStream(buffers));
            remainingCount = batch.countOrNull();
        }
    }

    /// Returns a view of `records` that a consumer decodes with this class.
    static Records wrapRecords(Records records, ConsumerMemory memory) {
        return ClientInternals.interceptMethod(
                Records.class,
                records,
                "batches",
                (_, _, _) -> Iterables.transform(records.batches(), batch -> wrapBatch(batch, memory)));
    }

    /// Returns the record at `offset` if the first batch has it, and no node omits its value.
    static Optional<RecordChecksum> findInFirstBatch(Records records, long offset, ConsumerMemory memory) {
        RecordBatch first = Iterables.getFirst(records.batches(), null);
        if (first == null) {
            return Optional.empty();
        }
        first.ensureValid();
        try (CloseableIterator<Record> iterator = openBatch(first, BufferSupplier.NO_CACHING, memory)) {
            return Streams.stream(iterator)
                    .takeWhile(record -> record.offset() <= offset)
                    .filter(record -> record.offset() == offset && record.valueSize() <= LOWEST_LIMIT_BYTES)
                    .findFirst()
                    .map(record -> RecordChecksum.of(
                            offset, record.timestamp(), record.hasValue() ? record.value() : ByteBuffer.allocate(0)));
        }
    }

    /// Returns the CRC32C of the key, or 0 if there is none.
    static int getKeyChecksum(ConsumerRecord<ByteBuffer, ?> record) {
        return record.key() == null ? 0 : record.key().getInt(0);
    }

    static boolean isOversized(ConsumerRecord<?, ?> record) {
        return record.headers().lastHeader(OVERSIZED_HEADER) != null;
    }

    /// Like [#isOversized], for a node with any heap.
    static boolean mayBeOversized(ConsumerRecord<?, ?> record) {
        return isOversized(record) || record.serializedValueSize() > LOWEST_LIMIT_BYTES;
    }

    @Override
    public boolean hasNext() {
        return remainingCount > 0;
    }

    @Override
    public Record next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        try {
            Record record = readRecord();
            if (--remainingCount == 0 && input.read() >= 0) {
                throw createFormatError();
            }
            return record;
        } catch (IOException | IllegalArgumentException failure) {
            throw createDecodingError(batch, failure);
        }
    }

    @Override
    public void close() {
        try {
            input.close();
        } catch (IOException failure) {
            throw new KafkaException(failure);
        }
    }

    private static RecordBatch wrapBatch(RecordBatch batch, ConsumerMemory memory) {
        return ClientInternals.interceptMethod(
                RecordBatch.class,
                batch,
                "streamingIterator",
                (_, _, arguments) -> openBatch(batch, (BufferSupplier) arguments[0], memory));
    }

    private static CloseableIterator<Record> openBatch(
            RecordBatch batch, BufferSupplier buffers, ConsumerMemory memory) {
        try {
            if (batch.compressionType() == CompressionType.SNAPPY) {
                int blockBytes = readSnappyBlockBytes(batch);
                if (blockBytes > MAX_SNAPPY_BLOCK_BYTES) {
                    return CloseableIterator.wrap(LongStream.rangeClosed(
                                    batch instanceof DefaultRecordBatch ? batch.baseOffset() : batch.lastOffset(),
                                    batch.lastOffset())
                            .<Record>mapToObj(
                                    offset -> new ValueRecord(offset, batch.maxTimestamp(), 0, null, blockBytes, null))
                            .iterator());
                }
                memory.reserveBlock(blockBytes);
            }
            return new ValueIterator(batch, buffers, memory);
        } catch (IOException | IllegalArgumentException failure) {
            throw createDecodingError(batch, failure);
        }
    }

    /// librdkafka compresses a batch as one block, which starts with its size and is decompressed whole. The Java
    /// client writes small blocks, after a magic number that reads as a small size.
    private static int readSnappyBlockBytes(RecordBatch batch) {
        return ByteUtils.readUnsignedVarint(
                batch instanceof AbstractLegacyRecordBatch messages
                        ? messages.value()
                        : ((ByteBuffer) ClientInternals.readField(batch, "buffer"))
                                .duplicate()
                                .position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD));
    }

    /// Names the last offset, because the client decompresses a [LegacyBatch] to find its first.
    private static KafkaException createDecodingError(RecordBatch batch, Exception cause) {
        return new KafkaException("Cannot decode the batch with lastOffset=" + batch.lastOffset(), cause);
    }

    private RecordStart readStart() throws IOException {
        int sizeBytes = ByteUtils.readVarint(input);
        long endPosition = input.getCount() + sizeBytes;
        ByteStreams.skipFully(input, 1);
        long createTimeMillis = ((DefaultRecordBatch) batch).baseTimestamp() + ByteUtils.readVarlong(input);
        return new RecordStart(
                batch.baseOffset() + ByteUtils.readVarint(input), createTimeMillis, sizeBytes, endPosition);
    }

    private int readLength() throws IOException {
        return legacyBatch == null ? ByteUtils.readVarint(input) : new DataInputStream(input).readInt();
    }

    private Record readRecord() throws IOException {
        RecordStart start = legacyBatch == null ? readStart() : legacyBatch.readStart(input);
        long endPosition = start.endPosition();
        ByteBuffer key = hashKey(readLength());
        int valueBytes = readLength();
        if (input.getCount() + Math.max(valueBytes, 0) > endPosition) {
            throw createFormatError();
        }
        ByteBuffer value = null;
        if (valueBytes >= 0 && valueBytes <= MAX_VALUE_BYTES) {
            memory.reserveValue(valueBytes);
            value = ByteBuffer.allocate(valueBytes);
            ByteStreams.readFully(input, value.array());
        }
        ByteStreams.skipFully(input, endPosition - input.getCount());
        return new ValueRecord(
                start.offset(),
                batch.timestampType() == TimestampType.LOG_APPEND_TIME
                        ? batch.maxTimestamp()
                        : start.createTimeMillis(),
                start.sizeBytes(),
                key,
                valueBytes,
                value);
    }

    /// Returns the key's checksum, which the consumer gets as the key.
    private @Nullable ByteBuffer hashKey(int keyBytes) throws IOException {
        if (keyBytes < 0) {
            return null;
        }
        keyChecksum.reset();
        for (int remainingBytes = keyBytes; remainingBytes > 0; remainingBytes -= keyBuffer.length) {
            int length = Math.min(remainingBytes, keyBuffer.length);
            ByteStreams.readFully(input, keyBuffer, 0, length);
            keyChecksum.update(keyBuffer, 0, length);
        }
        return ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) keyChecksum.getValue());
    }

    private InvalidRecordException createFormatError() {
        return new InvalidRecordException(
                "The batch with lastOffset=%d has wrong lengths".formatted(batch.lastOffset()));
    }

    private record ValueRecord(
            long offset,
            long timestamp,
            int sizeInBytes,
            @Nullable ByteBuffer key,
            int valueSize,
            @Nullable ByteBuffer value)
            implements Record {
        @Override
        public Header[] headers() {
            return valueSize > MAX_VALUE_BYTES
                    ? new Header[] {new RecordHeader(OVERSIZED_HEADER, new byte[0])}
                    : EMPTY_HEADERS;
        }

        @Override
        public boolean hasValue() {
            return value != null;
        }

        @Override
        public boolean hasKey() {
            return key != null;
        }

        @Override
        public int keySize() {
            return key == null ? -1 : key.remaining();
        }

        @Override
        public int sequence() {
            return RecordBatch.NO_SEQUENCE;
        }

        /// The checksum belongs to the batch.
        @Override
        public void ensureValid() {}

        @Override
        public boolean hasMagic(byte magic) {
            return magic >= RecordBatch.MAGIC_VALUE_V2;
        }

        @Override
        public boolean isCompressed() {
            return false;
        }

        @Override
        public boolean hasTimestampType(TimestampType timestampType) {
            return false;
        }
    }
}

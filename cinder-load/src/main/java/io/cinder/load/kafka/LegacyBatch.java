package io.cinder.load.kafka;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.AbstractLegacyRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferInputStream;

/// The framing of a batch in message format 0 or 1, which brokers before Kafka 0.11 wrote. Such a batch is one message.
/// If it is compressed, its value holds further messages, all of which the client's decoder allocates at once.
///
///     Message := offset:int64 length:int32 crc:int32 magic:int8 attributes:int8 timestamp:int64 (from format 1)
///                keyLength:int32 key:byte* valueLength:int32 value:byte*
///
/// @param baseOffset what each message's offset is relative to
record LegacyBatch(long baseOffset, int messageCount) {
    private static final int COMPRESSION_MASK = 0x07;

    /// Reads the batch once, because format 1 states only the absolute offset of the last message.
    static LegacyBatch scanMessages(AbstractLegacyRecordBatch batch, BufferSupplier buffers) throws IOException {
        batch.ensureValid();
        int messageCount = 0;
        long lastOffset = 0;
        try (var input = new DataInputStream(openMessages(batch, buffers))) {
            for (byte[] offset = input.readNBytes(Long.BYTES);
                    offset.length > 0;
                    offset = input.readNBytes(Long.BYTES)) {
                ByteStreams.skipFully(input, Integer.toUnsignedLong(input.readInt()));
                lastOffset = Longs.fromByteArray(offset);
                messageCount++;
            }
        }
        long baseOffset = batch.magic() == RecordBatch.MAGIC_VALUE_V0 ? 0 : batch.lastOffset() - lastOffset;
        if (messageCount == 0 || baseOffset < 0) {
            throw new IOException(
                    "Invalid batch with messageCount=%d and baseOffset=%d".formatted(messageCount, baseOffset));
        }
        return new LegacyBatch(baseOffset, messageCount);
    }

    static InputStream openMessages(AbstractLegacyRecordBatch batch, BufferSupplier buffers) throws IOException {
        if (!batch.isCompressed()) {
            ByteBuffer message = batch.outerRecord().buffer().duplicate();
            return new SequenceInputStream(
                    new ByteArrayInputStream(
                            Bytes.concat(Longs.toByteArray(batch.offset()), Ints.toByteArray(message.remaining()))),
                    new ByteBufferInputStream(message));
        }
        if (!batch.hasValue()) {
            throw new IOException("A compressed message has no value");
        }
        return Compression.of(batch.compressionType()).build().wrapForInput(batch.value(), batch.magic(), buffers);
    }

    /// Reads a message up to its key.
    ValueIterator.RecordStart readStart(CountingInputStream input) throws IOException {
        var fields = new DataInputStream(input);
        long offset = baseOffset + fields.readLong();
        int sizeBytes = fields.readInt();
        long endPosition = input.getCount() + sizeBytes;
        // The checksum of the batch covers this message.
        ByteStreams.skipFully(input, Integer.BYTES);
        byte magic = fields.readByte();
        if ((fields.readByte() & COMPRESSION_MASK) != 0) {
            throw new IOException("The message at offset=%d is compressed twice".formatted(offset));
        }
        return new ValueIterator.RecordStart(
                offset,
                magic == RecordBatch.MAGIC_VALUE_V0 ? RecordBatch.NO_TIMESTAMP : fields.readLong(),
                sizeBytes,
                endPosition);
    }
}

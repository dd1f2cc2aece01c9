package io.cinder.format.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.common.primitives.Bytes;
import dev.hardwood.internal.DecodeExecutor;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.batch.BinaryBatchValues;
import dev.hardwood.internal.reader.decode.DataPage;
import dev.hardwood.internal.reader.decode.PageDecoder;
import dev.hardwood.internal.reader.memory.WorkingSet;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PageType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Queue;

/// The values of one column as small PLAIN pages, in the file of a [ScratchSpace]. Not thread-safe.
final class SpilledPages {
    private static final int MAX_PAGE_BYTES = 256 << 10;

    /// The length of the levels, and the header of their one run.
    private static final int MAX_LEVEL_HEADER_BYTES = 9;

    /// The numbers of PLAIN and RLE in `parquet.thrift`.
    private static final int PLAIN_NUMBER = 0;

    private static final int RLE_NUMBER = 3;

    private record Location(long offset, int length, int valueCount) {}

    private final ColumnSchema schema;
    private final ColumnMetaData metadata;
    private final int pageBytes;
    private final ScratchSpace scratch;
    private final Queue<Location> locations = new ArrayDeque<>();
    private long chargedBytes;

    /// @param windowBytes the memory for a decoded page, unless it has only one value
    SpilledPages(ColumnSchema schema, ColumnMetaData metadata, int windowBytes, ScratchSpace scratch) {
        this.schema = schema;
        this.metadata = metadata;
        this.pageBytes = Math.clamp(windowBytes / 4, Long.BYTES, MAX_PAGE_BYTES);
        this.scratch = scratch;
    }

    Writer createWriter() {
        return new Writer();
    }

    PageDecoder.DecodedPage readPage() {
        Location location = locations.remove();
        // The bytes, the decoder's copy of them, and the levels and offsets.
        long sizeBytes = 2L * location.length()
                + (schema.maxRepetitionLevel() > 0 ? 4L : 2L) * Integer.BYTES * location.valueCount();
        scratch.addBytes(sizeBytes - chargedBytes);
        chargedBytes = sizeBytes;
        var dataHeader = new DataPageHeader(
                location.valueCount(),
                Encoding.PLAIN,
                PLAIN_NUMBER,
                Encoding.RLE,
                RLE_NUMBER,
                Encoding.RLE,
                RLE_NUMBER,
                null);
        var page = new DataPage(
                new PageHeader(PageType.DATA_PAGE, location.length(), location.length(), dataHeader, null, null, null),
                0,
                scratch.readBytes(location.offset(), location.length()));
        var decoder = new PageDecoder(
                metadata,
                schema,
                PageStream.NO_DECOMPRESSION,
                /* fixedListFastPathEnabled= */ false,
                WorkingSet.standalone(schema));
        return new DecodeExecutor(null, 1)
                .decodeInPlace(buffers ->
                        decoder.decode(page, null, new PageDecoder.LevelScratch(), buffers, /* outlivesTask= */ true));
    }

    /// Appends values to the pages.
    final class Writer {
        private final PhysicalValues source = new PhysicalValues(schema);
        private final Levels repetitionLevels = new Levels(schema.maxRepetitionLevel());
        private final Levels definitionLevels = new Levels(schema.maxDefinitionLevel());
        private final BitSet booleans = new BitSet();
        private ByteBuffer values = allocateBuffer(pageBytes);
        private int rowCount;
        private int booleanCount;

        void addPage(PageDecoder.DecodedPage page) {
            int[] repetitions = page.repetitionLevels();
            int[] definitions = page.definitionLevels();
            int start = 0;
            while (start < page.size()) {
                int count = Math.min(page.size() - start, PhysicalValues.MAX_VALUE_COUNT);
                while (count > 1 && page.bytes(start, start + count) > MAX_PAGE_BYTES) {
                    count /= 2;
                }
                // A long value is copied to `source`, to `values` and to its page.
                long copyBytes = count == 1 ? 3L * source.getMaxStringBytes(page, start, 1) : 0;
                scratch.addBytes(copyBytes);
                source.decodeRows(page, start, count);
                for (int index = 0; index < count; index++) {
                    addRow(
                            index,
                            repetitions == null ? 0 : repetitions[start + index],
                            definitions == null ? schema.maxDefinitionLevel() : definitions[start + index]);
                }
                scratch.addBytes(-copyBytes);
                start += count;
            }
        }

        void flushPage() {
            if (rowCount == 0) {
                return;
            }
            byte[] packedBooleans = packBits(booleans, booleanCount);
            byte[] levels = Bytes.concat(repetitionLevels.takeRun(rowCount), definitionLevels.takeRun(rowCount));
            ByteBuffer body = allocateBuffer(levels.length + packedBooleans.length + values.position());
            body.put(levels).put(packedBooleans).put(values.flip()).flip();
            int length = body.remaining();
            locations.add(new Location(scratch.writeBytes(body), length, rowCount));
            values = values.capacity() == pageBytes ? values.clear() : allocateBuffer(pageBytes);
            booleans.clear();
            rowCount = 0;
            booleanCount = 0;
        }

        private void addRow(int index, int repetitionLevel, int definitionLevel) {
            boolean isPresent = definitionLevel == schema.maxDefinitionLevel();
            int length = isPresent && source.getArray() instanceof BinaryBatchValues binary
                    ? Integer.BYTES + binary.end(index) - binary.start(index)
                    : Long.BYTES;
            // The limit for the rows covers NULLs and booleans.
            if (length > values.remaining() || rowCount == pageBytes / Integer.BYTES) {
                flushPage();
                values = length > pageBytes ? allocateBuffer(length) : values;
            }
            repetitionLevels.setLevel(rowCount, repetitionLevel);
            definitionLevels.setLevel(rowCount++, definitionLevel);
            if (isPresent) {
                putValue(index);
            }
        }

        private void putValue(int index) {
            switch (source.getArray()) {
                case boolean[] array -> booleans.set(booleanCount++, array[index]);
                case int[] array -> values.putInt(array[index]);
                case long[] array -> values.putLong(array[index]);
                case float[] array -> values.putFloat(array[index]);
                case double[] array -> values.putDouble(array[index]);
                case Object array -> {
                    var binary = (BinaryBatchValues) array;
                    int length = binary.end(index) - binary.start(index);
                    if (schema.type() == PhysicalType.BYTE_ARRAY) {
                        values.putInt(length);
                    }
                    values.put(binary.buffer(index), binary.start(index), length);
                }
            }
        }
    }

    /// The repetition or definition levels of one page.
    private static final class Levels {
        private final BitSet bits = new BitSet();
        private final int bitWidth;

        Levels(int maxLevel) {
            bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel);
        }

        void setLevel(int index, int level) {
            for (int bit = 0; bit < bitWidth; bit++) {
                bits.set(index * bitWidth + bit, (level >>> bit & 1) != 0);
            }
        }

        /// Removes the levels, and returns them as one bit-packed run, whose header is a varint of its groups of eight,
        /// after the length of both. A column whose only level is 0 stores none.
        byte[] takeRun(int count) {
            if (bitWidth == 0) {
                return new byte[0];
            }
            int groupCount = Math.ceilDiv(count, Byte.SIZE);
            ByteBuffer run = allocateBuffer(MAX_LEVEL_HEADER_BYTES + groupCount * bitWidth)
                    .position(Integer.BYTES);
            int header = (groupCount << 1) | 1;
            for (; header >= 0x80; header >>>= 7) {
                run.put((byte) (header | 0x80));
            }
            run.put((byte) header).put(packBits(bits, groupCount * bitWidth * Byte.SIZE));
            bits.clear();
            byte[] bytes = new byte[run.position()];
            run.putInt(0, bytes.length - Integer.BYTES).get(0, bytes);
            return bytes;
        }
    }

    private static byte[] packBits(BitSet bits, int count) {
        return Arrays.copyOf(bits.toByteArray(), Math.ceilDiv(count, Byte.SIZE));
    }

    private static ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocate(capacity).order(LITTLE_ENDIAN);
    }
}

package io.cinder.storage.view;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.batch.Words;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.TableSchema;
import java.util.Arrays;

/// Encodes the keys of some rows, one column at a time; see [DeltaLayout]. Holds scratch memory; one thread at a time
/// may use it.
final class KeyWriter {
    /// A flag and two varints, or one with the 16 bytes that the copy of a short string writes.
    private static final int MAX_FIXED_VALUE_BYTES = 24;

    /// A larger buffer is not kept between batches.
    private static final int MAX_RETAINED_BYTES = 4 << 20;

    private byte[] bytes = new byte[0];
    private int[] starts = new int[0];
    private int[] ends = new int[0];
    private long[] firstWords = new long[0];
    private long[] secondWords = new long[0];
    private boolean hasLongKeys;

    /// Encodes the keys of the first `count` of `rows`.
    void encodeKeys(TableSchema schema, ColumnBatch batch, int[] columns, int[] rows, int count) {
        allocateKeys(batch, columns, rows, count);
        for (int column : columns) {
            ColumnVector vector = batch.getVector(column);
            if (schema.columns().get(column).nullable()) {
                for (int index = 0; index < count; index++) {
                    bytes[ends[index]++] = (byte) (vector.isNull(rows[index]) ? 1 : 0);
                }
            }
            switch (vector) {
                case LongVector longs -> appendNumbers(longs.getValues(), vector.getNulls(), rows, count);
                case StringVector strings -> appendStrings(strings, rows, count);
                case Int128Vector wide -> {
                    appendNumbers(wide.getHighWords(), vector.getNulls(), rows, count);
                    appendNumbers(wide.getLowWords(), vector.getNulls(), rows, count);
                }
            }
        }
        readWords(count);
    }

    /// Returns a bound on what [#writeLongKeys] and [#writeLanes] write.
    int getMaxSizeBytes(int startIndex, int endIndex) {
        return ends[endIndex - 1]
                - starts[startIndex]
                + Slice.KEY_WORD_COUNT * BitLane.getMaxSizeBytes(endIndex - startIndex);
    }

    /// Writes the long keys from `startIndex` to before `endIndex` to the block at `blockOffset`, and returns the
    /// next offset.
    int writeLongKeys(int startIndex, int endIndex, byte[] output, int blockOffset, int startOffset) {
        int offset = startOffset;
        for (int index = startIndex; hasLongKeys && index < endIndex; index++) {
            int length = ends[index] - starts[index];
            if (length > Slice.MAX_INLINE_KEY_BYTES) {
                System.arraycopy(bytes, starts[index], output, offset, length);
                firstWords[index] = (long) length << Integer.SIZE | (offset - blockOffset);
                secondWords[index] = Slice.LONG_KEY_TAG;
                offset += length;
            }
        }
        return offset;
    }

    /// Follows [#writeLongKeys], and returns the next offset.
    int writeLanes(int startIndex, int endIndex, byte[] output, int startOffset) {
        int offset = BitLane.writeLane(firstWords, startIndex, endIndex, output, startOffset);
        return BitLane.writeLane(secondWords, startIndex, endIndex, output, offset);
    }

    void trimBuffer() {
        if (bytes.length > MAX_RETAINED_BYTES) {
            bytes = new byte[0];
        }
    }

    private void allocateKeys(ColumnBatch batch, int[] columns, int[] rows, int count) {
        if (starts.length < count) {
            starts = new int[count];
            ends = new int[count];
            firstWords = new long[count];
            secondWords = new long[count];
        }
        Arrays.fill(ends, 0, count, MAX_FIXED_VALUE_BYTES * columns.length);
        for (int column : columns) {
            if (batch.getVector(column) instanceof StringVector strings) {
                int[] offsets = strings.getDictionary().getOffsets();
                int[] codes = strings.getCodes();
                boolean[] nulls = strings.getNulls();
                for (int index = 0; index < count; index++) {
                    int code = nulls[rows[index]] ? -1 : codes[rows[index]];
                    ends[index] += code < 0 ? 0 : offsets[code + 1] - offsets[code];
                }
            }
        }
        long sizeBytes = 0;
        for (int index = 0; index < count; index++) {
            starts[index] = (int) sizeBytes;
            sizeBytes += ends[index];
        }
        if (sizeBytes > DeltaEncoder.MAX_BATCH_BYTES) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The keys of one batch of a view exceed maxBytes=%d".formatted(DeltaEncoder.MAX_BATCH_BYTES));
        }
        System.arraycopy(starts, 0, ends, 0, count);
        if (bytes.length < sizeBytes + DeltaLayout.PADDING_BYTES) {
            bytes = new byte[(int) (sizeBytes + sizeBytes / 4) + DeltaLayout.PADDING_BYTES];
        }
    }

    /// Gives each short key the form of [Slice].
    private void readWords(int count) {
        byte[] keys = bytes;
        int lengthBits = 0;
        for (int index = 0; index < count; index++) {
            int start = starts[index];
            int length = ends[index] - start;
            long mask = ~(-1L << (Byte.SIZE * length));
            long isTwoWords = (Long.BYTES - 1L - length) >> 63;
            firstWords[index] = Words.readWord(keys, start) & (mask | isTwoWords);
            secondWords[index] =
                    (Words.readWord(keys, start + Long.BYTES) & mask & isTwoWords) | (length + 1L) << Slice.TAG_SHIFT;
            lengthBits |= length;
        }
        hasLongKeys = lengthBits > Slice.MAX_INLINE_KEY_BYTES;
    }

    private void appendNumbers(long[] values, boolean[] nulls, int[] rows, int count) {
        for (int index = 0; index < count; index++) {
            if (!nulls[rows[index]]) {
                ends[index] = writeVarint(bytes, ends[index], values[rows[index]]);
            }
        }
    }

    private void appendStrings(StringVector strings, int[] rows, int count) {
        byte[] source = strings.getDictionary().getBytes();
        int[] offsets = strings.getDictionary().getOffsets();
        int[] codes = strings.getCodes();
        boolean[] nulls = strings.getNulls();
        for (int index = 0; index < count; index++) {
            if (!nulls[rows[index]]) {
                int code = codes[rows[index]];
                int length = offsets[code + 1] - offsets[code];
                int offset = ends[index];
                // Servers inline neither call of the general case.
                if (length <= 2 * Long.BYTES) {
                    bytes[offset++] = (byte) (length << 1);
                    Words.writeWord(bytes, offset, Words.readWord(source, offsets[code]));
                    Words.writeWord(bytes, offset + Long.BYTES, Words.readWord(source, offsets[code] + Long.BYTES));
                } else {
                    offset = writeVarint(bytes, offset, length);
                    System.arraycopy(source, offsets[code], bytes, offset, length);
                }
                ends[index] = offset + length;
            }
        }
    }

    private static int writeVarint(byte[] output, int offset, long value) {
        long remaining = (value << 1) ^ (value >> 63);
        int next = offset;
        for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
            output[next++] = (byte) (remaining | 0x80);
        }
        output[next] = (byte) remaining;
        return next + 1;
    }
}

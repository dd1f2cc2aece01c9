package io.cinder.storage.segment;

import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.Words;
import org.jspecify.annotations.Nullable;

/// The keys of up to 128 consecutive rows, with the values that rank them. Immutable and thread-safe.
///
///     Page     := SortedKeys hasNulls:byte nullBitmap:byte{16}? sequences:Integers versions:Integers
///                 positions:Integers checksum:int32
///     Integers := min:svarint width:byte (offsetFromMin:byte{width}){count}
///
/// The bitmap marks NULL sequences. A table without a sequence column has only zeros for it, and so does a load
/// segment for its versions.
public final class KeyPage {
    public static final int ROW_COUNT = 128;

    private final byte[] bytes;
    private final SortedKeys keys;

    /// -1 without NULL sequences.
    private final int nullBitmapPosition;

    private final Integers sequences;
    private final Integers versions;
    private final Integers positions;

    private record Integers(long min, int width, long mask, int position) {
        static Integers read(ByteReader input, int count) {
            long min = input.readSignedVarint();
            int width = input.readByte();
            return new Integers(min, width, Words.maskLowBytes(width), input.skipBytes(count * width));
        }

        long getValue(byte[] bytes, int index) {
            return min + (Words.readWord(bytes, position + index * width) & mask);
        }
    }

    /// @param versionOffset the version of a load segment, or 0
    KeyPage(ByteReader input, long versionOffset) {
        bytes = input.getBytes();
        keys = new SortedKeys(input);
        nullBitmapPosition = input.readByte() == 0 ? -1 : input.skipBytes(ROW_COUNT / Byte.SIZE);
        sequences = Integers.read(input, keys.getCount());
        Integers stored = Integers.read(input, keys.getCount());
        versions = new Integers(stored.min() + versionOffset, stored.width(), stored.mask(), stored.position());
        positions = Integers.read(input, keys.getCount());
    }

    /// Writes the rows of the vectors from `firstRow` on, one for each of `keys`.
    static void write(
            StringDictionary keys,
            @Nullable LongVector sequences,
            @Nullable LongVector versions,
            LongVector positions,
            int firstRow,
            ByteWriter output) {
        int start = output.getPosition();
        int count = keys.getEntryCount();
        SortedKeys.write(keys, output);
        long[] nullBits = new long[ROW_COUNT / Long.SIZE];
        for (int index = 0; sequences != null && sequences.mayHaveNulls() && index < count; index++) {
            nullBits[index / Long.SIZE] |= sequences.isNull(firstRow + index) ? 1L << index : 0;
        }
        boolean hasNulls = (nullBits[0] | nullBits[1]) != 0;
        output.writeByte(hasNulls ? 1 : 0);
        if (hasNulls) {
            output.writeLong(nullBits[0]);
            output.writeLong(nullBits[1]);
        }
        writeIntegers(sequences, firstRow, count, output);
        writeIntegers(versions, firstRow, count, output);
        writeIntegers(positions, firstRow, count, output);
        output.writeChecksum(start);
    }

    public SortedKeys getKeys() {
        return keys;
    }

    public boolean hasSequence(int index) {
        return nullBitmapPosition < 0 || (bytes[nullBitmapPosition + index / Byte.SIZE] >> index % Byte.SIZE & 1) == 0;
    }

    /// Requires [#hasSequence].
    public long getSequence(int index) {
        return sequences.getValue(bytes, index);
    }

    public long getVersion(int index) {
        return versions.getValue(bytes, index);
    }

    public long getPosition(int index) {
        return positions.getValue(bytes, index);
    }

    private static void writeIntegers(@Nullable LongVector vector, int firstRow, int count, ByteWriter output) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int row = firstRow; vector != null && row < firstRow + count; row++) {
            if (!vector.isNull(row)) {
                min = Math.min(min, vector.getValues()[row]);
                max = Math.max(max, vector.getValues()[row]);
            }
        }
        int width = min >= max ? 0 : Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(max - min), Byte.SIZE);
        output.writeSignedVarint(min > max ? 0 : min);
        output.writeByte(width);
        if (vector == null || width == 0) {
            return;
        }
        byte[] target = output.reserveBytes(count * width);
        int position = output.getPosition();
        for (int index = 0; index < count; index++) {
            // The value of a NULL row is arbitrary, but replicas must write the same bytes.
            long offset = vector.isNull(firstRow + index) ? 0 : vector.getValues()[firstRow + index] - min;
            Words.writeWord(target, position + index * width, offset);
        }
        output.setPosition(position + count * width);
    }
}

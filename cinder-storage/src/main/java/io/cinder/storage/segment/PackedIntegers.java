package io.cinder.storage.segment;

import io.cinder.core.batch.VectorSupport;
import java.math.BigInteger;
import java.util.Arrays;

/// Up to one block of integers, encoded relative to their minimum.
///
///     PackedIntegers := (min:svarint range:varint (flags:byte bitWidth:byte bits)?)?
///
/// Nothing is stored for no values, and no bits for equal ones. With [#DELTA], each stored number is the difference
/// from the preceding value. With [#MILLIONS], it is in units of 1,000,000, which suits timestamps in whole seconds.
///
/// @param bitsPosition where the bits start in the array that [#read] was given
record PackedIntegers(int count, long min, long max, int flags, int bitWidth, int bitsPosition) {
    private static final int DELTA = 1;
    private static final int MILLIONS = 2;

    static final long MILLION = 1_000_000;
    /// 1,000,000 is 2^6 * 15,625, and this is the inverse of 15,625 modulo 2^64.
    private static final long ODD_FACTOR_INVERSE =
            BigInteger.valueOf(15_625).modInverse(BigInteger.TWO.pow(Long.SIZE)).longValue();

    /// Returns an array that [#write] can take with a full block in it.
    static long[] allocateBlock() {
        return new long[Segment.BLOCK_ROW_COUNT + BitPacking.PADDING_COUNT];
    }

    static PackedIntegers ofConstant(int count, long value) {
        return new PackedIntegers(count, value, value, 0, 0, 0);
    }

    /// Encodes the first `count` of `values`, and overwrites the array.
    static void write(long[] values, int count, ByteWriter output) {
        if (count == 0) {
            return;
        }
        ValueRange range = ValueRange.of(values, count);
        output.writeSignedVarint(range.min());
        output.writeVarint(range.getSpan());
        if (range.getSpan() != 0) {
            writeBits(values, count, range.min(), range.getSpan(), output);
        }
    }

    static void writeConstant(long value, int count, ByteWriter output) {
        if (count > 0) {
            output.writeSignedVarint(value);
            output.writeVarint(0);
        }
    }

    /// Like [#write], for the values `base + offsets[i]` from `start` on. No offset is negative. The array has
    /// [BitPacking#PADDING_COUNT] more elements.
    ///
    /// @param block scratch memory from [#allocateBlock]
    static void writeOffsets(int[] offsets, int start, int count, long base, long[] block, ByteWriter output) {
        writeOffsets(offsets, start, count, base, 1, block, output);
    }

    /// Like the other overload, for the values `base + unit * offsets[i]`.
    ///
    /// @param unit 1 or [#MILLION]
    static void writeOffsets(
            int[] offsets, int start, int count, long base, long unit, long[] block, ByteWriter output) {
        if (VectorSupport.isPreferred() && count >= NarrowingKernels.INTEGER_COUNT) {
            ValueRange range = NarrowingKernels.computeRange(offsets, start, count);
            int bitWidth = range.getBitWidth();
            if (bitWidth == 0) {
                writeConstant(base + unit * range.min(), count, output);
                return;
            }
            if (VectorBitPacker.supportsWidth(bitWidth)
                    && (unit == MILLION || range.getSpan() % MILLION != 0)
                    && !areAscending(offsets, start, count)) {
                output.writeSignedVarint(base + unit * range.min());
                output.writeVarint(unit * range.getSpan());
                output.writeByte(unit == MILLION ? MILLIONS : 0);
                output.writeByte(bitWidth);
                BitPacking.packOffsets(offsets, start, count, (int) range.min(), bitWidth, output);
                return;
            }
        }
        for (int index = 0; index < count; index++) {
            block[index] = base + unit * offsets[start + index];
        }
        write(block, count, output);
    }

    static PackedIntegers read(ByteReader input, int count) {
        if (count == 0) {
            return ofConstant(0, 0);
        }
        long min = input.readSignedVarint();
        long max = min + input.readVarint();
        if (min == max) {
            return ofConstant(count, min);
        }
        int flags = input.readByte();
        int bitWidth = input.readByte();
        return new PackedIntegers(
                count, min, max, flags, bitWidth, input.skipBytes(BitPacking.getSizeBytes(count, bitWidth)));
    }

    /// Returns whether a value can be decoded without those before it.
    boolean isRandomAccess() {
        return (flags & DELTA) == 0;
    }

    /// Returns the values from `start` to `end`. `start` is a multiple of 8, and 0 unless [#isRandomAccess].
    PackedIntegers sliceValues(int start, int end) {
        return new PackedIntegers(end - start, min, max, flags, bitWidth, bitsPosition + start / Byte.SIZE * bitWidth);
    }

    /// Returns whether all values differ by multiples of [#MILLION].
    boolean hasMillionSteps() {
        return bitWidth == 0 || (flags & MILLIONS) != 0;
    }

    /// Stores the values from `start` to `end` as `(value - base) / unit`, which must be exact and below 2^31.
    ///
    /// @param target has [OffsetKernels#PADDING_COUNT] more elements
    void decodeOffsets(byte[] bytes, int start, int end, long base, long unit, int[] target, int targetOffset) {
        int targetEnd = targetOffset + end - start;
        int first = (int) (unit == 1 ? min - base : (min - base) / MILLION);
        if (bitWidth == 0) {
            Arrays.fill(target, targetOffset, targetEnd, first);
            return;
        }
        int factor = (flags & MILLIONS) != 0 && unit == 1 ? (int) MILLION : 1;
        boolean isPlain = factor == 1 && isRandomAccess();
        if (!isRandomAccess()) {
            // The target serves as scratch memory, in pieces that stay within its padding.
            int pieceLength = Math.max(end - start, OffsetKernels.PADDING_COUNT / 2);
            for (int skipped = 0; skipped < start; skipped += pieceLength) {
                int length = Math.min(pieceLength, start - skipped);
                OffsetKernels.unpackOffsets(bytes, bitsPosition, skipped, length, bitWidth, 0, target, targetOffset);
                for (int index = targetOffset; index < targetOffset + length; index++) {
                    first += factor * target[index];
                }
            }
        }
        OffsetKernels.unpackOffsets(
                bytes, bitsPosition, start, end - start, bitWidth, isPlain ? first : 0, target, targetOffset);
        if (!isRandomAccess()) {
            for (int index = targetOffset; index < targetEnd; index++) {
                first += factor * target[index];
                target[index] = first;
            }
        } else if (!isPlain) {
            for (int index = targetOffset; index < targetEnd; index++) {
                target[index] = first + factor * target[index];
            }
        }
    }

    void decodeValues(byte[] bytes, long[] target, int targetOffset) {
        int targetEnd = targetOffset + count;
        if (bitWidth == 0) {
            Arrays.fill(target, targetOffset, targetEnd, min);
            return;
        }
        BitPacking.unpackValues(bytes, bitsPosition, count, flags == 0 ? min : 0, bitWidth, target, targetOffset);
        long unit = (flags & MILLIONS) == 0 ? 1 : MILLION;
        if ((flags & DELTA) != 0) {
            long value = min;
            for (int index = targetOffset; index < targetEnd; index++) {
                value += target[index] * unit;
                target[index] = value;
            }
        } else if (flags != 0) {
            for (int index = targetOffset; index < targetEnd; index++) {
                target[index] = min + target[index] * unit;
            }
        }
    }

    private static void writeBits(long[] values, int count, long min, long range, ByteWriter output) {
        int flags = 0;
        long base = min;
        long maxStored = range;
        if (range > 0 && range % MILLION == 0 && areMillions(values, count, min)) {
            for (int index = 0; index < count; index++) {
                values[index] = divideByMillion(values[index] - min);
            }
            flags |= MILLIONS;
            base = 0;
            maxStored = range / MILLION;
        }
        if (areAscending(values, count)) {
            maxStored = replaceWithDeltas(values, count);
            flags |= DELTA;
            base = 0;
        }
        int bitWidth = BitPacking.getBitWidth(maxStored);
        output.writeByte(flags);
        output.writeByte(bitWidth);
        BitPacking.packValues(values, count, base, bitWidth, output);
    }

    /// Returns the quotient for a multiple of 1,000,000, and a number above 2^64 / 1,000,000 for any other value.
    private static long divideByMillion(long unsignedValue) {
        return Long.rotateRight(unsignedValue * ODD_FACTOR_INVERSE, 6);
    }

    private static boolean areMillions(long[] values, int count, long base) {
        long quotientBits = 0;
        for (int index = 0; index < count; index++) {
            quotientBits |= divideByMillion(values[index] - base);
        }
        // 2^44 is just below 2^64 / 1,000,000.
        return quotientBits >>> 44 == 0;
    }

    private static boolean areAscending(long[] values, int count) {
        for (int index = 1; index < count; index++) {
            if (values[index] < values[index - 1]) {
                return false;
            }
        }
        return true;
    }

    private static boolean areAscending(int[] values, int start, int count) {
        for (int index = start + 1; index < start + count; index++) {
            if (values[index] < values[index - 1]) {
                return false;
            }
        }
        return true;
    }

    /// Returns the bitwise OR of the deltas.
    private static long replaceWithDeltas(long[] values, int count) {
        long deltaBits = 0;
        long previous = values[0];
        for (int index = 0; index < count; index++) {
            long delta = values[index] - previous;
            previous = values[index];
            values[index] = delta;
            deltaBits |= delta;
        }
        return deltaBits;
    }
}

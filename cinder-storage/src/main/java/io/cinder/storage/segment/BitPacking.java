package io.cinder.storage.segment;

import io.cinder.core.batch.VectorSupport;
import io.cinder.core.batch.Words;
import java.util.Arrays;

/// Stores integers in a fixed number of bits each, least significant bit first.
///
/// Every load or store moves one unaligned word, which holds 56 bits at any bit offset: four narrow values or one
/// wide one. That avoids a branch per value.
final class BitPacking {
    /// The elements that [#packValues] needs after its values, to fill a vector.
    static final int PADDING_COUNT = 16;

    private static final int WORD_CAPACITY_BITS = 56;

    private BitPacking() {}

    /// Returns the width for values from 0 to `maxUnsignedValue`.
    static int getBitWidth(long maxUnsignedValue) {
        int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(maxUnsignedValue);
        return bitWidth > WORD_CAPACITY_BITS ? Long.SIZE : bitWidth;
    }

    static int getSizeBytes(int count, int bitWidth) {
        return (count * bitWidth + 7) >>> 3;
    }

    /// Writes `values[i] - base`. It overwrites the values and their padding.
    static void packValues(long[] values, int count, long base, int bitWidth, ByteWriter output) {
        int sizeBytes = getSizeBytes(count, bitWidth);
        byte[] bytes = output.reserveBytes(sizeBytes);
        int position = output.getPosition();
        Arrays.fill(values, count, count + PADDING_COUNT, base);
        if (VectorSupport.isPreferred() && VectorBitPacker.supportsWidth(bitWidth)) {
            int[] offsets = output.reserveIntegers(count + PADDING_COUNT);
            for (int index = 0; index < count + PADDING_COUNT; index++) {
                offsets[index] = (int) values[index];
            }
            packIntegers(offsets, 0, count, (int) base, bitWidth, bytes, position);
        } else if (4 * bitWidth <= WORD_CAPACITY_BITS) {
            packNarrowValues(values, count, base, bitWidth, bytes, position);
        } else if (bitWidth <= WORD_CAPACITY_BITS) {
            packWideValues(values, count, base, bitWidth, bytes, position);
        } else {
            for (int index = 0; index < count; index++) {
                Words.writeWord(bytes, position + index * Long.BYTES, values[index] - base);
            }
        }
        output.setPosition(position + sizeBytes);
    }

    /// Like [#packValues], for a width that the [VectorBitPacker] supports. It leaves the array as it was.
    static void packOffsets(int[] values, int start, int count, int base, int bitWidth, ByteWriter output) {
        int sizeBytes = getSizeBytes(count, bitWidth);
        int end = start + count;
        int paddedEnd = end + (-count & (PADDING_COUNT - 1));
        int[] following = paddedEnd > end ? Arrays.copyOfRange(values, end, paddedEnd) : values;
        Arrays.fill(values, end, paddedEnd, base);
        packIntegers(values, start, count, base, bitWidth, output.reserveBytes(sizeBytes), output.getPosition());
        System.arraycopy(following, 0, values, end, paddedEnd - end);
        output.setPosition(output.getPosition() + sizeBytes);
    }

    /// The inverse of [#packValues].
    static void unpackValues(
            byte[] bytes, int position, int count, long base, int bitWidth, long[] target, int targetOffset) {
        long mask = -1L >>> -bitWidth;
        int index = VectorSupport.isPreferred()
                ? VectorBitUnpacker.unpackValues(bytes, position, count, base, bitWidth, target, targetOffset)
                : 0;
        int bitOffset = index * bitWidth;
        if (4 * bitWidth <= WORD_CAPACITY_BITS) {
            for (; index < count - 3; index += 4, bitOffset += 4 * bitWidth) {
                long word = loadBits(bytes, position, bitOffset);
                target[targetOffset + index] = base + (word & mask);
                target[targetOffset + index + 1] = base + ((word >>> bitWidth) & mask);
                target[targetOffset + index + 2] = base + ((word >>> (2 * bitWidth)) & mask);
                target[targetOffset + index + 3] = base + ((word >>> (3 * bitWidth)) & mask);
            }
        }
        for (; index < count; index++, bitOffset += bitWidth) {
            target[targetOffset + index] = base + (loadBits(bytes, position, bitOffset) & mask);
        }
    }

    private static void packIntegers(
            int[] values, int start, int count, int base, int bitWidth, byte[] bytes, int position) {
        if (VectorSupport.HAS_BYTE_PERMUTATION && bitWidth <= PermutingKernels.MAX_PACKED_BIT_WIDTH) {
            PermutingKernels.packValues(values, start, count, base, bitWidth, bytes, position);
        } else {
            VectorBitPacker.packValues(values, start, count, base, bitWidth, bytes, position);
        }
    }

    private static long loadBits(byte[] bytes, int position, int bitOffset) {
        return Words.readWord(bytes, position + (bitOffset >>> 3)) >>> (bitOffset & 7);
    }

    private static void packNarrowValues(
            long[] values, int count, long base, int bitWidth, byte[] bytes, int startPosition) {
        long multiplier = 1L << bitWidth;
        long packedBase = ((base * multiplier + base) * multiplier + base) * multiplier + base;
        for (int index = 0; index < count; index += 4) {
            long upperPair = (values[index + 3] << bitWidth) + values[index + 2];
            values[index >> 2] = (upperPair << (2 * bitWidth)) + (values[index + 1] << bitWidth) + values[index];
        }
        packWideValues(values, (count + 3) >> 2, packedBase, 4 * bitWidth, bytes, startPosition);
    }

    private static void packWideValues(
            long[] values, int count, long base, int bitWidth, byte[] bytes, int startPosition) {
        int position = startPosition;
        long pending = 0;
        int pendingBits = 0;
        for (int index = 0; index < count; index++) {
            pending |= (values[index] - base) << pendingBits;
            pendingBits += bitWidth;
            Words.writeWord(bytes, position, pending);
            position += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }
    }
}

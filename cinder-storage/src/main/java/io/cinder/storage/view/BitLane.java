package io.cinder.storage.view;

import io.cinder.core.batch.Words;

/// Stores a sequence of words as only those bits in which they differ, so each value has the same width.
///
///     Lane := mask:int64 first:int64 bits                    (little-endian, padded to a byte)
///
/// That removes the common parts of strings and the high bits of numbers alike, and decoding needs no branch.
final class BitLane {
    private static final int HEADER_BYTES = 2 * Long.BYTES;

    /// A wider value could span nine bytes, so such a lane stores whole words.
    private static final int MAX_PACKED_WIDTH = Long.SIZE - Byte.SIZE;

    private BitLane() {}

    static int getMaxSizeBytes(int count) {
        return HEADER_BYTES + Long.BYTES * count;
    }

    /// Writes the values from `startIndex` to before `endIndex` to a padded array, and returns the next offset.
    static int writeLane(long[] values, int startIndex, int endIndex, byte[] output, int startOffset) {
        long first = values[startIndex];
        long mask = 0;
        for (int index = startIndex; index < endIndex; index++) {
            mask |= values[index] ^ first;
        }
        mask = Long.bitCount(mask) > MAX_PACKED_WIDTH ? -1 : mask;
        Words.writeWord(output, startOffset, mask);
        Words.writeWord(output, startOffset + Long.BYTES, first);
        int width = Long.bitCount(mask);
        int offset = startOffset + HEADER_BYTES;
        long bits = 0;
        int bitCount = 0;
        for (int index = width == 0 ? endIndex : startIndex; index < endIndex; index++) {
            bits |= Long.compress(values[index], mask) << bitCount;
            Words.writeWord(output, offset, bits);
            bitCount += width;
            offset += bitCount >>> 3;
            // Two shifts, because one by 64 would do nothing.
            int halfShift = (bitCount >>> 3) << 2;
            bits = bits >>> halfShift >>> halfShift;
            bitCount &= 7;
        }
        return offset + (bitCount > 0 ? 1 : 0);
    }

    /// Returns the offset after a lane of `count` values.
    static int skipLane(byte[] bytes, int offset, int count) {
        return offset + HEADER_BYTES + ((Long.bitCount(Words.readWord(bytes, offset)) * count + 7) >>> 3);
    }

    /// Decodes `count` values from `startIndex` on, from a padded array.
    static void readValues(byte[] bytes, int offset, int startIndex, int count, long[] target, int targetIndex) {
        long mask = Words.readWord(bytes, offset);
        long common = Words.readWord(bytes, offset + Long.BYTES) & ~mask;
        int width = Long.bitCount(mask);
        int bitsOffset = offset + HEADER_BYTES;
        int bit = startIndex * width;
        for (int index = targetIndex; index < targetIndex + count; index++) {
            target[index] = Long.expand(Words.readWord(bytes, bitsOffset + (bit >>> 3)) >>> (bit & 7), mask) | common;
            bit += width;
        }
    }
}

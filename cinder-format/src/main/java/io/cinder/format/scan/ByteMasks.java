package io.cinder.format.scan;

import io.cinder.core.batch.VectorSupport;
import io.cinder.core.batch.Words;

/// Masks with one bit for each byte of a 64-byte block. Bit 0 is the first byte.
public final class ByteMasks {
    public static final int BLOCK_BYTES = Long.SIZE;

    private static final int POSITION_GROUP_SIZE = 12;

    /// Multiplication by this value moves the high bit of each byte into the top byte.
    private static final long GATHER_HIGH_BITS = 0x0002_0408_1020_4081L;

    private ByteMasks() {}

    /// Marks the bytes that equal `value` in the block at `offset`.
    public static long matchByte(byte[] buffer, int offset, byte value) {
        return VectorSupport.isPreferred()
                ? VectorMatcher.matchByte(buffer, offset, value)
                : matchByWords(buffer, offset, value);
    }

    /// Requires [VectorSupport#HAS_BYTE_PERMUTATION].
    public static long matchControlBytes(byte[] buffer, int offset) {
        return VectorMatcher.matchRange(buffer, offset, (byte) 0, (byte) ' ');
    }

    /// Requires [VectorSupport#HAS_BYTE_PERMUTATION].
    public static long matchDigits(byte[] buffer, int offset) {
        return VectorMatcher.matchRange(buffer, offset, (byte) '0', (byte) 10);
    }

    /// Counts the marks among the first `lengthBytes` of consecutive blocks.
    public static int countMarks(long[] masks, int lengthBytes) {
        int fullCount = lengthBytes / BLOCK_BYTES;
        int total = lengthBytes % BLOCK_BYTES == 0 ? 0 : Long.bitCount(masks[fullCount] << -lengthBytes);
        for (int index = 0; index < fullCount; index++) {
            total += Long.bitCount(masks[index]);
        }
        return total;
    }

    /// Marks each byte that follows a marked one. `precedingMask` is that of the preceding block.
    public static long markSuccessors(long mask, long precedingMask) {
        return (mask << 1) + (precedingMask >>> 63);
    }

    static long matchByWords(byte[] buffer, int offset, byte value) {
        long pattern = Words.broadcastByte(value);
        long mask = 0;
        for (int index = 0; index < BLOCK_BYTES; index += Long.BYTES) {
            long difference = Words.readWord(buffer, offset + index) ^ pattern;
            long nonZero = ((difference & ~Words.HIGH_BITS) + ~Words.HIGH_BITS) | difference;
            mask |= (((~nonZero & Words.HIGH_BITS) * GATHER_HIGH_BITS) >>> 56) << index;
        }
        return mask;
    }

    /// Marks the bytes before `end` in the block at `offset`.
    public static long maskRange(int offset, int end) {
        return end - offset >= BLOCK_BYTES ? -1L : (1L << (end - offset)) - 1;
    }

    /// Appends the buffer offsets of the marked bytes to the first `count` elements of `positions`, and returns the new
    /// count. It writes up to 16 elements beyond that count, because a loop per bit would mispredict its exit.
    public static int appendPositions(long mask, int offset, int[] positions, int count) {
        int newCount = count + Long.bitCount(mask);
        if (VectorSupport.isPreferred() && VectorMatcher.IS_COMPRESS_FAST) {
            VectorMatcher.writePositions(mask, offset, positions, count);
            return newCount;
        }
        int index = count;
        while (mask != 0) {
            for (int step = 0; step < POSITION_GROUP_SIZE; step++) {
                positions[index + step] = offset + Long.numberOfTrailingZeros(mask);
                mask &= mask - 1;
            }
            index += POSITION_GROUP_SIZE;
        }
        return newCount;
    }

    /// Sets each bit to the parity of the bits up to and including it. For a mask of quotes, the result marks each
    /// opening quote and the bytes between it and its closing quote.
    public static long computePrefixParity(long mask) {
        mask ^= mask << 1;
        mask ^= mask << 2;
        mask ^= mask << 4;
        mask ^= mask << 8;
        mask ^= mask << 16;
        return mask ^ (mask << 32);
    }
}

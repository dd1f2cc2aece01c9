package io.cinder.core.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/// Operations on 8 bytes in a little-endian `long` (SWAR). A match sets the high bit of the matching byte.
public final class Words {
    public static final long LOW_BITS = 0x0101_0101_0101_0101L;
    public static final long HIGH_BITS = 0x8080_8080_8080_8080L;
    public static final long ZERO_DIGITS = '0' * LOW_BITS;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Words() {}

    public static long readWord(byte[] buffer, int offset) {
        return (long) LONGS.get(buffer, offset);
    }

    public static void writeWord(byte[] buffer, int offset, long word) {
        LONGS.set(buffer, offset, word);
    }

    public static int readInt(byte[] buffer, int offset) {
        return (int) INTS.get(buffer, offset);
    }

    /// Returns up to 8 of `length` bytes, padded with zeros, as a word that compares unsigned like the bytes.
    public static long readSortableWord(byte[] bytes, int offset, int length) {
        if (length <= 0) {
            return 0;
        }
        long word = Long.reverseBytes(readWord(bytes, offset));
        return word & (-1L << (Byte.SIZE * Math.max(0, Long.BYTES - length)));
    }

    /// Copies like `System.arraycopy`, which costs more than the copy for a short string, but touches up to 16 bytes
    /// of both arrays.
    public static void copyPadded(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        if (length <= 2 * Long.BYTES) {
            writeWord(target, targetOffset, readWord(source, sourceOffset));
            writeWord(target, targetOffset + Long.BYTES, readWord(source, sourceOffset + Long.BYTES));
        } else {
            System.arraycopy(source, sourceOffset, target, targetOffset, length);
        }
    }

    public static long broadcastByte(int value) {
        return (value & 0xFF) * LOW_BITS;
    }

    /// Returns a mask of the lowest `count` bytes. `count` may be outside the range 0 to 8.
    public static long maskLowBytes(int count) {
        return count >= Long.BYTES ? -1L : (1L << (8 * Math.max(count, 0))) - 1;
    }

    /// Matches the bytes that equal those of `pattern`. Only the lowest match is exact.
    public static long matchFirst(long word, long pattern) {
        return matchFirstBelow(word ^ pattern, 1);
    }

    /// Matches exactly the bytes that equal those of `pattern`.
    public static long matchAll(long word, long pattern) {
        long difference = word ^ pattern;
        return ~(((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS;
    }

    /// Matches the bytes below `bound`, which is at most 128. Only the lowest match is exact.
    public static long matchFirstBelow(long word, int bound) {
        return (word - bound * LOW_BITS) & ~word & HIGH_BITS;
    }

    /// Matches the bytes above 9 in a word of text XOR [#ZERO_DIGITS]. Only the lowest match is exact.
    public static long matchNonDigits(long digits) {
        return ((digits + 0x76 * LOW_BITS) | digits) & HIGH_BITS;
    }

    /// Returns the byte index of the lowest match, or 8 if there is none.
    public static int getFirstIndex(long matches) {
        return Long.numberOfTrailingZeros(matches) >>> 3;
    }
}

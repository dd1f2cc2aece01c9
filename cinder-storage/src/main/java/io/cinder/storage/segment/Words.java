package io.cinder.storage.segment;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/// Unaligned word access to byte arrays.
final class Words {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Words() {}

    static int getInt(byte[] bytes, int offset) {
        return (int) INT.get(bytes, offset);
    }

    static long getLong(byte[] bytes, int offset) {
        return (long) LONG.get(bytes, offset);
    }

    static void setLong(byte[] bytes, int offset, long value) {
        LONG.set(bytes, offset, value);
    }

    /// Returns up to 8 of `length` bytes, padded with zeros, as a word that compares unsigned like the bytes.
    static long getSortableWord(byte[] bytes, int offset, int length) {
        if (length <= 0) {
            return 0;
        }
        long word = Long.reverseBytes(getLong(bytes, offset));
        return word & (-1L << (Byte.SIZE * Math.max(0, Long.BYTES - length)));
    }

    /// Copies like `System.arraycopy`, which costs more than the copy for a short string, but touches up to 16 bytes
    /// of both arrays.
    static void copyPadded(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        if (length <= 2 * Long.BYTES) {
            setLong(target, targetOffset, getLong(source, sourceOffset));
            setLong(target, targetOffset + Long.BYTES, getLong(source, sourceOffset + Long.BYTES));
        } else {
            System.arraycopy(source, sourceOffset, target, targetOffset, length);
        }
    }
}

package io.cinder.server.sql;

import io.cinder.core.batch.StringDictionary;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/// A growing array of bytes for result rows. Unlike a `ByteBuf`, it has no reference count to check for each byte, and
/// it copies short values as words. Not thread-safe.
public final class TextBuffer {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int PADDING_BYTES = StringDictionary.PADDING_BYTES;
    private static final long ASCII_ZEROS = 0x3030_3030_3030_3030L;

    /// The lowest number with more digits than a word holds.
    private static final int WORD_DIGITS_LIMIT = 100_000_000;

    private byte[] bytes = new byte[PADDING_BYTES];
    private int length;

    /// At least [StringDictionary#PADDING_BYTES] follow the contents.
    public byte[] getBytes() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    public void clear() {
        length = 0;
    }

    public void appendByte(int value) {
        ensureRoom(1);
        bytes[length++] = (byte) value;
    }

    /// At least [StringDictionary#PADDING_BYTES] must follow the range in `source`.
    void appendPadded(byte[] source, int offset, int byteCount) {
        ensureRoom(byteCount);
        if (byteCount <= PADDING_BYTES) {
            WORDS.set(bytes, length, (long) WORDS.get(source, offset));
            WORDS.set(bytes, length + Long.BYTES, (long) WORDS.get(source, offset + Long.BYTES));
        } else {
            System.arraycopy(source, offset, bytes, length, byteCount);
        }
        length += byteCount;
    }

    public void appendBytes(byte[] source) {
        ensureRoom(source.length);
        System.arraycopy(source, 0, bytes, length, source.length);
        length += source.length;
    }

    /// Appends a number that is not negative, with leading zeros up to the positive `minDigitCount`.
    void appendDigits(long value, int minDigitCount) {
        if (value < WORD_DIGITS_LIMIT && minDigitCount <= Long.BYTES) {
            appendDigitWord(value, minDigitCount);
        } else {
            appendDigits(value / WORD_DIGITS_LIMIT, Math.max(1, minDigitCount - Long.BYTES));
            appendDigitWord(value % WORD_DIGITS_LIMIT, Long.BYTES);
        }
    }

    /// Splits eight digits into two, four and eight lanes of one word. Each step divides all lanes by one
    /// multiplication.
    private void appendDigitWord(long value, int minDigitCount) {
        long quads = (value / 10_000) | ((value % 10_000) << 32);
        long hundreds = ((quads * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
        long pairs = hundreds | ((quads - 100 * hundreds) << 16);
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        long digits = tens | ((pairs - 10 * tens) << 8);
        int skippedCount = Math.min(Long.numberOfTrailingZeros(digits) / Byte.SIZE, Long.BYTES - minDigitCount);
        ensureRoom(Long.BYTES);
        WORDS.set(bytes, length, (digits | ASCII_ZEROS) >>> (Byte.SIZE * skippedCount));
        length += Long.BYTES - skippedCount;
    }

    private void ensureRoom(int byteCount) {
        if (length + byteCount + PADDING_BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(length + byteCount + PADDING_BYTES, 2 * length));
        }
    }
}

package io.cinder.server.sql;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.Words;
import java.util.Arrays;

/// A growing array of bytes for result rows. Unlike a `ByteBuf`, it has no reference count to check for each byte, and
/// it copies short values as words. Not thread-safe.
public final class TextBuffer {
    private static final int PADDING_BYTES = StringDictionary.PADDING_BYTES;

    private byte[] bytes = new byte[PADDING_BYTES];
    private int length;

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
            Words.writeWord(bytes, length, Words.readWord(source, offset));
            Words.writeWord(bytes, length + Long.BYTES, Words.readWord(source, offset + Long.BYTES));
        } else {
            System.arraycopy(source, offset, bytes, length, byteCount);
        }
        length += byteCount;
    }

    void appendBytes(byte[] source) {
        ensureRoom(source.length);
        System.arraycopy(source, 0, bytes, length, source.length);
        length += source.length;
    }

    private void ensureRoom(int byteCount) {
        if (length + byteCount + PADDING_BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(length + byteCount + PADDING_BYTES, 2 * length));
        }
    }
}

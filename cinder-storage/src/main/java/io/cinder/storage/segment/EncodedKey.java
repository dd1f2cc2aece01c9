package io.cinder.storage.segment;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.batch.Words;
import java.util.Arrays;

/// The key of one row of a key table, as bytes whose unsigned order is that of the rows. Mutable; not thread-safe.
///
/// It is the concatenation of its values, without trailing zero bytes:
///
/// - NULL: `00`.
/// - A stored integer: `80 + n` and its `n` significant bytes, big-endian. If it is negative, `7F - n` and the `n`
///   bytes that are not leading `FF`.
/// - A wide decimal: its high word, then its low word with the sign bit flipped, each as an integer.
/// - A string: `01`, its bytes with `FF` after each zero, then `00 00`.
///
/// No concatenation is a prefix of another, so keys also compare correctly when they are padded with zeros.
public final class EncodedKey implements Comparable<EncodedKey> {
    private static final Hasher64 HASHER = Hashing.xxh3_64();
    private static final int MAX_INTEGER_BYTES = 1 + Long.BYTES;

    private byte[] bytes = new byte[64];
    private int length;

    /// The first eight bytes, which decide most comparisons.
    private long head;

    private long hash;
    private boolean hasHash;

    public void copyFrom(EncodedKey source) {
        length = 0;
        appendBytes(source.bytes, 0, source.length);
        finishKey();
    }

    @Override
    public int compareTo(EncodedKey other) {
        if (head != other.head || (length <= Long.BYTES && other.length <= Long.BYTES)) {
            return Long.compareUnsigned(head, other.head);
        }
        return Arrays.compareUnsigned(bytes, 0, length, other.bytes, 0, other.length);
    }

    /// Encodes one row of the key columns.
    void encodeRow(ColumnVector[] vectors, int row) {
        length = 0;
        for (ColumnVector vector : vectors) {
            if (vector.isNull(row)) {
                reserveBytes(1)[length++] = 0;
                continue;
            }
            switch (vector) {
                case LongVector longs -> appendInteger(longs.getValues()[row]);
                case Int128Vector decimals -> {
                    appendInteger(decimals.getHighWords()[row]);
                    appendInteger(decimals.getLowWords()[row] ^ Long.MIN_VALUE);
                }
                case StringVector strings -> appendString(strings.getDictionary(), strings.getCodes()[row]);
            }
        }
        finishKey();
    }

    /// Joins two ranges of `source`, which has 16 further bytes after each.
    void joinBytes(byte[] source, int prefixOffset, int prefixLength, int suffixOffset, int suffixLength) {
        length = 0;
        appendBytes(source, prefixOffset, prefixLength);
        appendBytes(source, suffixOffset, suffixLength);
        finishKey();
    }

    /// Returns an array with at least 16 arbitrary bytes after the key.
    byte[] getBytes() {
        return bytes;
    }

    int getLength() {
        return length;
    }

    long getHead() {
        return head;
    }

    /// Returns the hash of the [KeyFilter], which never changes.
    long getHash() {
        if (!hasHash) {
            hash = HASHER.hashBytesToLong(bytes, 0, length);
            hasHash = true;
        }
        return hash;
    }

    private void appendInteger(long value) {
        int byteCount = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63)), Byte.SIZE);
        reserveBytes(MAX_INTEGER_BYTES)[length] = (byte) (value < 0 ? 0x7F - byteCount : 0x80 + byteCount);
        Words.writeWord(bytes, length + 1, Long.reverseBytes(value << (Long.SIZE - Byte.SIZE * byteCount)));
        length += 1 + byteCount;
    }

    private void appendString(StringDictionary dictionary, int code) {
        byte[] source = dictionary.getBytes();
        int end = dictionary.getOffsets()[code + 1];
        byte[] target = reserveBytes(2 * dictionary.getLength(code) + 3);
        int position = length;
        target[position++] = 1;
        for (int offset = dictionary.getOffsets()[code]; offset < end; offset++) {
            target[position++] = source[offset];
            if (source[offset] == 0) {
                target[position++] = -1;
            }
        }
        target[position++] = 0;
        target[position++] = 0;
        length = position;
    }

    private void appendBytes(byte[] source, int offset, int count) {
        Words.copyPadded(source, offset, reserveBytes(count), length, count);
        length += count;
    }

    private byte[] reserveBytes(int count) {
        int requiredLength = length + count + StringDictionary.PADDING_BYTES;
        if (requiredLength > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * requiredLength);
        }
        return bytes;
    }

    private void finishKey() {
        while (length > 0 && bytes[length - 1] == 0) {
            length--;
        }
        head = Words.readSortableWord(bytes, 0, length);
        hasHash = false;
    }
}

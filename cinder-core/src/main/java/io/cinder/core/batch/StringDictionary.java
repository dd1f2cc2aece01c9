package io.cinder.core.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// A list of UTF-8 strings in one byte array. Not thread-safe.
///
/// Entries may repeat and may be unused: a producer deduplicates only where that pays. At least [#PADDING_BYTES] of
/// arbitrary content follow the last entry, so a kernel can load whole words without a tail loop.
public final class StringDictionary {
    public static final int PADDING_BYTES = 16;

    private byte[] bytes = new byte[PADDING_BYTES];
    private int[] offsets = new int[1];
    private int entryCount;
    private @Nullable DigitPattern pattern;

    /// Returns the meaning of negative codes. Only a consumer that has asked its producer for them meets any.
    public @Nullable DigitPattern getPattern() {
        return pattern;
    }

    /// Sets the pattern until [#clear].
    public void setPattern(DigitPattern pattern) {
        this.pattern = pattern;
    }

    public int getEntryCount() {
        return entryCount;
    }

    public byte[] getBytes() {
        return bytes;
    }

    /// Entry `code` spans `offsets[code]` to `offsets[code + 1]` of [#getBytes].
    public int[] getOffsets() {
        return offsets;
    }

    public int getLength(int code) {
        return offsets[code + 1] - offsets[code];
    }

    public int getSizeBytes() {
        return offsets[entryCount];
    }

    public String getString(int code) {
        return new String(bytes, offsets[code], getLength(code), UTF_8);
    }

    /// Appends an entry and returns its code.
    public int addEntry(byte[] source, int offset, int length) {
        int start = offsets[entryCount];
        ensureCapacity(entryCount + 1, start + length);
        System.arraycopy(source, offset, bytes, start, length);
        offsets[entryCount + 1] = start + length;
        return entryCount++;
    }

    /// Appends an entry of `source`. Two word moves cost less than the call that copies a short string.
    public void copyEntry(StringDictionary source, int sourceCode) {
        int length = source.getLength(sourceCode);
        int offset = source.offsets[sourceCode];
        if (length > PADDING_BYTES) {
            addEntry(source.bytes, offset, length);
            return;
        }
        int start = offsets[entryCount];
        ensureCapacity(entryCount + 1, start + length);
        Words.writeWord(bytes, start, source.getWord(offset));
        Words.writeWord(bytes, start + Long.BYTES, source.getWord(offset + Long.BYTES));
        offsets[++entryCount] = start + length;
    }

    /// Grows the arrays for `totalEntryCount` entries of `totalSizeBytes` in all, keeping their contents.
    public void ensureCapacity(int totalEntryCount, int totalSizeBytes) {
        if (totalEntryCount >= offsets.length) {
            offsets = Arrays.copyOf(offsets, Math.max(totalEntryCount + 1, 2 * offsets.length));
        }
        if (totalSizeBytes > bytes.length - PADDING_BYTES) {
            bytes = Arrays.copyOf(bytes, Math.max(totalSizeBytes + PADDING_BYTES, 2 * bytes.length));
        }
    }

    /// Sets the count after a kernel has written entries directly into the arrays.
    public void setEntryCount(int entryCount) {
        this.entryCount = entryCount;
    }

    public int compareEntry(int code, StringDictionary other, int otherCode) {
        return Arrays.compareUnsigned(
                bytes,
                offsets[code],
                offsets[code + 1],
                other.bytes,
                other.offsets[otherCode],
                other.offsets[otherCode + 1]);
    }

    /// Faster than [#compareEntry] for short strings.
    public boolean isEntryEqual(int code, StringDictionary other, int otherCode) {
        int length = getLength(code);
        if (length != other.getLength(otherCode)) {
            return false;
        }
        if (length > 2 * Long.BYTES) {
            return compareEntry(code, other, otherCode) == 0;
        }
        int offset = offsets[code];
        int otherOffset = other.offsets[otherCode];
        long difference = getWord(offset) ^ other.getWord(otherOffset);
        int tailOffset = length - Long.BYTES;
        return tailOffset < 0
                ? Long.numberOfTrailingZeros(difference) >= Byte.SIZE * length
                : difference == 0 && getWord(offset + tailOffset) == other.getWord(otherOffset + tailOffset);
    }

    public void clear() {
        entryCount = 0;
        pattern = null;
    }

    /// Returns eight bytes from `offset` on, little-endian.
    public long getWord(int offset) {
        return Words.readWord(bytes, offset);
    }
}

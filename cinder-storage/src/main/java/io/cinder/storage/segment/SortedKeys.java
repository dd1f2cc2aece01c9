package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.Words;
import java.util.Arrays;

/// Ascending [EncodedKey]s, which a search reads without decoding them. Immutable and thread-safe.
///
///     SortedKeys := count:varint prefixLength:varint prefix:byte{prefixLength} width:byte
///                   (suffix:byte{width}){count} | offset:int32{count + 1} suffixes:byte*
///
/// Suffixes of at most eight bytes are padded with zeros to one `width`. Otherwise `width` is 255, and they have
/// offsets.
public final class SortedKeys {
    private static final int VARIABLE_WIDTH = 255;

    private final byte[] bytes;
    private final int count;
    private final int prefixOffset;
    private final int prefixLength;
    private final long prefixHead;
    private final int width;
    private final int offsetsPosition;
    private final int suffixesPosition;

    /// @param input has 16 further bytes after the keys
    SortedKeys(ByteReader input) {
        bytes = input.getBytes();
        count = input.readCount();
        prefixLength = input.readCount();
        prefixOffset = input.skipBytes(prefixLength);
        prefixHead = Words.readSortableWord(bytes, prefixOffset, prefixLength);
        width = input.readByte();
        offsetsPosition = input.skipBytes(width == VARIABLE_WIDTH ? Integer.BYTES * (count + 1) : 0);
        suffixesPosition = input.skipBytes(getSuffixOffset(count));
    }

    static void write(StringDictionary keys, ByteWriter output) {
        int count = keys.getEntryCount();
        byte[] source = keys.getBytes();
        int[] offsets = keys.getOffsets();
        int prefixLength =
                count == 0 ? 0 : Arrays.mismatch(source, 0, offsets[1], source, offsets[count - 1], offsets[count]);
        prefixLength = prefixLength < 0 ? keys.getLength(0) : prefixLength;
        int width = 0;
        for (int index = 0; index < count; index++) {
            width = Math.max(width, keys.getLength(index) - prefixLength);
        }
        output.writeVarint(count);
        output.writeVarint(prefixLength);
        output.writeBytes(source, 0, prefixLength);
        if (width <= Long.BYTES) {
            output.writeByte(width);
            byte[] target = output.reserveBytes(count * width);
            int position = output.getPosition();
            for (int index = 0; index < count; index++) {
                long suffix = Words.readWord(source, offsets[index] + prefixLength);
                Words.writeWord(
                        target,
                        position + index * width,
                        suffix & Words.maskLowBytes(keys.getLength(index) - prefixLength));
            }
            output.setPosition(position + count * width);
            return;
        }
        output.writeByte(VARIABLE_WIDTH);
        for (int index = 0; index <= count; index++) {
            output.writeInt(offsets[index] - index * prefixLength);
        }
        for (int index = 0; index < count; index++) {
            output.writeBytes(source, offsets[index] + prefixLength, keys.getLength(index) - prefixLength);
        }
    }

    public int getCount() {
        return count;
    }

    public void copyKey(int index, EncodedKey target) {
        int offset = getSuffixOffset(index);
        target.joinBytes(
                bytes, prefixOffset, prefixLength, suffixesPosition + offset, getSuffixOffset(index + 1) - offset);
    }

    /// Returns the index of the first key that is not below `key`, or the count.
    public int findLowerBound(EncodedKey key) {
        int prefixOrder = comparePrefix(key);
        if (prefixOrder != 0) {
            return prefixOrder > 0 ? 0 : count;
        }
        int low = 0;
        int high = count;
        if (width == VARIABLE_WIDTH) {
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (compareVariableSuffix(middle, key) < 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
        // A stored suffix has only zeros after its width, so it is below a longer key that starts like it.
        long mask = Long.reverseBytes(Words.maskLowBytes(width));
        long bound = readSuffixWord(key) & mask;
        boolean isLonger = key.getLength() > prefixLength + width;
        while (low < high) {
            int middle = (low + high) >>> 1;
            long suffix = Long.reverseBytes(Words.readWord(bytes, suffixesPosition + middle * width)) & mask;
            boolean isBelow = Long.compareUnsigned(suffix, bound) < (isLonger ? 1 : 0);
            low = isBelow ? middle + 1 : low;
            high = isBelow ? high : middle;
        }
        return low;
    }

    public boolean isKeyAt(int index, EncodedKey key) {
        if (width == VARIABLE_WIDTH) {
            return comparePrefix(key) == 0 && compareVariableSuffix(index, key) == 0;
        }
        return key.getLength() <= prefixLength + width
                && readSuffixWord(key) == Words.readSortableWord(bytes, suffixesPosition + index * width, width)
                && comparePrefix(key) == 0;
    }

    private int getSuffixOffset(int index) {
        return width == VARIABLE_WIDTH ? Words.readInt(bytes, offsetsPosition + Integer.BYTES * index) : index * width;
    }

    /// Compares the common prefix with as many bytes of `key`.
    private int comparePrefix(EncodedKey key) {
        if (prefixLength <= Long.BYTES && prefixLength <= key.getLength()) {
            return Long.compareUnsigned(
                    prefixHead, key.getHead() & Long.reverseBytes(Words.maskLowBytes(prefixLength)));
        }
        return Arrays.compareUnsigned(
                bytes,
                prefixOffset,
                prefixOffset + prefixLength,
                key.getBytes(),
                0,
                Math.min(prefixLength, key.getLength()));
    }

    private long readSuffixWord(EncodedKey key) {
        return Words.readSortableWord(key.getBytes(), prefixLength, key.getLength() - prefixLength);
    }

    private int compareVariableSuffix(int index, EncodedKey key) {
        return Arrays.compareUnsigned(
                bytes,
                suffixesPosition + getSuffixOffset(index),
                suffixesPosition + getSuffixOffset(index + 1),
                key.getBytes(),
                prefixLength,
                key.getLength());
    }
}

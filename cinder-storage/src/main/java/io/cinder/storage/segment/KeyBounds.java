package io.cinder.storage.segment;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The lowest and highest values of the leading sort columns in each row group of a segment. Immutable.
///
///     KeyBounds := lengthBytes:varint (count:varint (columnId:varint min:Value max:Value){count}){rowGroupCount}
///     Value     := length:varint byte{length}
///
/// A row group has bounds up to the first column in which its first and last rows differ. A value is a prefix of the
/// form of [SortKey], which keeps the order, and NULL is empty. They stay encoded, because footers are cached.
///
/// That form is the first 32 bytes of a string, or the big-endian stored integer with its sign bit flipped.
record KeyBounds(byte[] encoded) {
    static final KeyBounds NONE = new KeyBounds(new byte[0]);

    private static final int MAX_VALUE_BYTES = 32;

    static void writeRowGroup(List<Integer> sortColumnIds, SortKey first, SortKey last, ByteWriter output) {
        int count = Math.min(first.countEqualValues(last) + 1, sortColumnIds.size());
        output.writeVarint(count);
        for (int index = 0; index < count; index++) {
            output.writeVarint(sortColumnIds.get(index));
            writeValue(first.getValue(index), output);
            writeValue(last.getValue(index), output);
        }
    }

    static KeyBounds read(ByteReader footer) {
        int start = footer.skipBytes(footer.readCount());
        return new KeyBounds(Arrays.copyOfRange(footer.getBytes(), start, footer.getPosition()));
    }

    /// Clears the bits of the row groups that have no value in `range`.
    void excludeRowGroups(KeyRange range, BitSet rowGroups) {
        var input = new ByteReader(encoded, 0);
        for (int rowGroupIndex = 0; input.getPosition() < encoded.length; rowGroupIndex++) {
            for (int remaining = input.readCount(); remaining > 0; remaining--) {
                boolean isRangeColumn = input.readCount() == range.columnId();
                boolean isAbove = compareNextValue(input, isRangeColumn ? range.upper() : null) > 0;
                boolean isBelow = compareNextValue(input, isRangeColumn ? range.lower() : null) < 0;
                if (isAbove || isBelow) {
                    rowGroups.clear(rowGroupIndex);
                }
            }
        }
    }

    /// Returns 0 without a `bound`.
    private int compareNextValue(ByteReader input, byte @Nullable [] bound) {
        int start = input.skipBytes(input.readCount());
        return bound == null
                ? 0
                : Arrays.compareUnsigned(
                        encoded, start, input.getPosition(), bound, 0, Math.min(bound.length, MAX_VALUE_BYTES));
    }

    private static void writeValue(byte @Nullable [] value, ByteWriter output) {
        int length = value == null ? 0 : Math.min(value.length, MAX_VALUE_BYTES);
        output.writeVarint(length);
        if (value != null) {
            output.writeBytes(value, 0, length);
        }
    }
}

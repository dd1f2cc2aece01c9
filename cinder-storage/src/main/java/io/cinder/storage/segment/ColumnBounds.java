package io.cinder.storage.segment;

import org.jspecify.annotations.Nullable;
/// The lowest and the highest stored integer of one column in a segment. Strings and wide decimals have no bounds.
///
///     Header := (flags:byte (min:svarint span:varint)?){columnCount}
///
/// `flags` has 1 if the column has a value, which `min` and `span` then follow, and 2 if it has a NULL. It is 0 for a
/// column without bounds. A segment of up to 1,024 rows has no such section, because its one block has the bounds.
///
/// @param min exceeds `max` if all rows are NULL

public record ColumnBounds(long min, long max, boolean hasNull) {
    private static final int HAS_VALUE = 1;
    private static final int HAS_NULL = 2;

    static final ColumnBounds EMPTY = new ColumnBounds(Long.MAX_VALUE, Long.MIN_VALUE, false);

    /// Returns the bounds of a chunk of longs.
    public static ColumnBounds of(ColumnChunk chunk) {
        ColumnBounds bounds = EMPTY;
        for (int block = 0; block < chunk.getBlockCount(); block++) {
            bounds = bounds.union(ofBlock(chunk, block));
        }
        return bounds;
    }

    public static ColumnBounds ofBlock(ColumnChunk chunk, int blockIndex) {
        int nullCount = chunk.getNullCount(blockIndex);
        return nullCount == chunk.getRowCount(blockIndex)
                ? new ColumnBounds(EMPTY.min, EMPTY.max, /* hasNull= */ true)
                : new ColumnBounds(chunk.getMin(blockIndex), chunk.getMax(blockIndex), nullCount > 0);
    }

    /// Returns the entry at `columnIndex` of a section's `header`, or null if that column has no bounds.
    static @Nullable ColumnBounds find(byte[] header, int columnIndex) {
        var input = new ByteReader(header, 0);
        for (int index = 0; index < columnIndex; index++) {
            var _ = read(input);
        }
        return read(input);
    }

    static @Nullable ColumnBounds read(ByteReader input) {
        int flags = input.readByte();
        long min = (flags & HAS_VALUE) == 0 ? EMPTY.min : input.readSignedVarint();
        long max = (flags & HAS_VALUE) == 0 ? EMPTY.max : min + input.readVarint();
        return flags == 0 ? null : new ColumnBounds(min, max, (flags & HAS_NULL) != 0);
    }

    public boolean hasValue() {
        return min <= max;
    }

    /// Returns whether a value may be from `lower` to `upper`, inclusive.
    public boolean overlapsRange(long lower, long upper) {
        return hasValue() && lower <= max && min <= upper;
    }

    ColumnBounds union(ColumnBounds other) {
        return new ColumnBounds(Math.min(min, other.min), Math.max(max, other.max), hasNull || other.hasNull);
    }

    void write(ByteWriter header) {
        header.writeByte((hasValue() ? HAS_VALUE : 0) | (hasNull ? HAS_NULL : 0));
        if (hasValue()) {
            header.writeSignedVarint(min);
            header.writeVarint(max - min);
        }
    }
}

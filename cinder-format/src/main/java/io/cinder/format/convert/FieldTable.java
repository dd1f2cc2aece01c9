package io.cinder.format.convert;

import com.google.common.primitives.Ints;
import io.cinder.format.scan.ByteMasks;
import java.util.Arrays;

/// The byte ranges of the fields of a block of rows. Reused from block to block; not thread-safe.
///
/// A field is two adjacent elements of `bounds`: the offset before its first byte, and its end. In the *paired* layout
/// each field has its own two. In the *indexed* layout `bounds` lists the delimiters, so that the end of one field is
/// the offset before the next, and a delimiter index serves as the table without a copy.
///
/// A negative end marks a field that the fast loops must not read: [#NULL], [#MISSING], or the negated end of a field
/// with escape sequences. Buffers are padded, so no real end is 1 or 2.
public final class FieldTable {
    public static final int NULL = -1;
    public static final int MISSING = -2;
    /// Equals no byte.
    public static final int NO_QUOTE = 256;

    /// An index of a block that holds only delimiters fits, with the slack that unrolled writes need.
    static final int BLOCK_BOUND_COUNT = Tokenizer.BLOCK_BYTES + 2 * ByteMasks.BLOCK_BYTES;
    private static final int MAX_PAIRED_ROW_COUNT = 256;

    private int[] bounds;
    private final int[] rowOffsets = new int[MAX_PAIRED_ROW_COUNT];
    private int[] unquotedBounds = new int[0];
    private boolean indexed;
    private int quote;
    private int fieldCount;
    private int rowStride;
    private int rowCount;

    public FieldTable(int boundCount) {
        bounds = new int[boundCount];
    }

    /// Returns whether a field is `\N`.
    public static boolean isNullMarker(byte[] buffer, int start, int end) {
        return end - start == 2 && buffer[start] == '\\' && buffer[start + 1] == 'N';
    }

    /// Empties the table and selects the paired layout.
    public void clear(int fieldCount) {
        this.fieldCount = fieldCount;
        indexed = false;
        quote = NO_QUOTE;
        rowStride = 2 * fieldCount;
        rowCount = 0;
        if (bounds.length < rowStride) {
            bounds = new int[rowStride];
        }
    }

    /// Selects the indexed layout, after the caller has written `rowStride` delimiters per row into [#getBounds].
    ///
    /// @param quote a field that starts with this byte also ends with it, and has no other
    public void setIndexedRows(int rowCount, int fieldCount, int rowStride, int quote) {
        this.quote = quote;
        this.rowCount = rowCount;
        this.fieldCount = fieldCount;
        this.rowStride = rowStride;
        indexed = true;
    }

    public boolean isFull() {
        return indexed || rowCount == MAX_PAIRED_ROW_COUNT || (rowCount + 1) * rowStride > bounds.length;
    }

    /// Marks the fields of the next row as missing, from `firstField` on.
    public void clearFields(int firstField) {
        Arrays.fill(bounds, rowCount * rowStride + 2 * firstField, (rowCount + 1) * rowStride, MISSING);
    }

    /// Sets a field of the next row. `end` may be negative, as the class comment describes.
    public void setField(int field, int start, int end) {
        int index = rowCount * rowStride + 2 * field;
        bounds[index] = start - 1;
        bounds[index + 1] = end;
    }

    /// Returns the index in [#getBounds] of the next row's first field, for loops that write there directly.
    public int getNextRowIndex() {
        return rowCount * rowStride;
    }

    public boolean isFieldSet(int field) {
        return bounds[rowCount * rowStride + 2 * field + 1] != MISSING;
    }

    /// Completes the next row, whose record starts at `offset`.
    public void addRow(int offset) {
        rowOffsets[rowCount++] = offset;
    }

    public int[] getBounds() {
        return bounds;
    }

    public int getRowCount() {
        return rowCount;
    }

    int getFieldCount() {
        return fieldCount;
    }

    /// Returns one field of all rows. The result is valid until the next call.
    FieldBlock selectField(int field, byte[] buffer, int firstRow, int[] deferredRows) {
        if (quote == NO_QUOTE) {
            return new FieldBlock(
                    buffer, bounds, indexed ? field : 2 * field, rowStride, rowCount, firstRow, deferredRows);
        }
        unquotedBounds = Ints.ensureCapacity(unquotedBounds, 2 * rowCount, rowCount);
        for (int row = 0, index = field; row < rowCount; row++, index += rowStride) {
            int quoteLength = buffer[bounds[index] + 1] == quote ? 1 : 0;
            int start = bounds[index] + 1 + quoteLength;
            int end = bounds[index + 1] - quoteLength;
            // A quoted \N is text. As an escaped field, which keeps its opening quote, it bypasses the NULL test.
            boolean escaped = isNullMarker(buffer, start, end) && quoteLength == 1;
            unquotedBounds[2 * row] = escaped ? start - 2 : start - 1;
            unquotedBounds[2 * row + 1] = escaped ? -end : end;
        }
        return new FieldBlock(buffer, unquotedBounds, 0, 2, rowCount, firstRow, deferredRows);
    }

    int getRowOffset(int row) {
        return indexed ? bounds[row * rowStride] + 1 : rowOffsets[row];
    }
}

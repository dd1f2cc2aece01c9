package io.cinder.format.convert;

import com.google.common.primitives.Ints;
import io.cinder.core.batch.VectorSupport;
import io.cinder.core.batch.Words;
import io.cinder.format.scan.ByteMasks;
import io.cinder.format.scan.IndexScratch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The byte ranges of the fields of a block of rows. Reused from block to block; not thread-safe.
///
/// A field is two adjacent elements of `bounds`: the offset before its first byte, and its end. In the *paired* layout
/// each field has its own two. In the *indexed* layout `bounds` lists the delimiters, so that the end of one field is
/// the offset before the next, and a delimiter index serves as the table without a copy. In the *mapped*
/// layout a row has two elements for each value of its record, and each field is one of those values. In the *sparse*
/// layout `bounds` holds only the next row, as the first paired one, and [SparseFields] lists the fields of the others.
///
/// A negative end marks a field that the fast loops must not read: [#NULL], [#MISSING], or the negated end of a field
/// with escape sequences. Buffers are padded, so no real end is 1 or 2.
public final class FieldTable {
    public static final int NULL = -1;
    public static final int MISSING = -2;
    /// The differences between the end and the start of those two. No other field has them.
    static final int NULL_LENGTH = -2;
    static final int MISSING_LENGTH = -1;
    /// The start of every [#NULL] field.
    public static final int NULL_START = NULL - NULL_LENGTH;
    /// Equals no byte.
    public static final int NO_QUOTE = 256;

    /// Limits the paired rows of a wide table.
    static final int BLOCK_BOUND_COUNT = 32 << 10;
    public static final int MAX_PAIRED_ROW_COUNT = 256;

    /// The arrays of one kernel then stay in the L1 cache.
    public static final int MAX_ROW_COUNT = 1_024;

    /// Converting one field by itself costs about as much as this many in a vector kernel.
    static final int SPARSE_RATIO = 16;

    private static final int[] NO_ROWS = {};
    private static final int[] MISSING_BOUNDS = {MISSING, MISSING};

    private final IndexScratch scratch = new IndexScratch();
    private int[] bounds;
    private final int[] rowOffsets = new int[MAX_PAIRED_ROW_COUNT];
    private int[] pairedBounds = new int[0];
    private int[] translatedBounds = new int[0];
    private final SparseFields sparseFields = new SparseFields();
    private boolean indexed;
    private boolean sparse;
    private int maxSparseRowCount = MAX_PAIRED_ROW_COUNT;
    private int @Nullable [] firstIndexByField;
    private int firstMappedIndex;
    private int quote;
    private int fieldCount;
    private int rowStride;
    private int rowCount;
    private int plainRowCount;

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
        sparse = false;
        firstIndexByField = null;
        quote = NO_QUOTE;
        rowStride = 2 * fieldCount;
        rowCount = 0;
        plainRowCount = 0;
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

    /// Selects the mapped layout, after the caller has written the bounds and offsets of the rows.
    ///
    /// @param firstIndexByField the index in [#getBounds] of each field of the first row, or [#MISSING]
    public void setMappedRows(int rowCount, int[] firstIndexByField, int rowStride) {
        firstMappedIndex = getNextRowIndex();
        this.rowCount = rowCount;
        this.firstIndexByField = firstIndexByField;
        this.rowStride = rowStride;
    }

    /// Selects the sparse layout if the only row has few fields: the first `count` of `fields`.
    public void selectSparseLayout(int[] fields, int count) {
        if (!sparse && rowCount == 1 && SPARSE_RATIO * count < fieldCount) {
            sparse = true;
            rowStride = 0;
            sparseFields.clear(fieldCount);
            sparseFields.addRow(0, fields, count, bounds);
        }
    }

    /// Sparse rows take little memory here, but each takes a value of every column in the batch. The limit is
    /// rounded up to whole bytes of the NULL bitmaps, which are most of a sparse segment.
    void limitSparseRowCount(int maxRowCount) {
        maxSparseRowCount = Math.ceilDiv(Math.min(maxRowCount, MAX_PAIRED_ROW_COUNT), Byte.SIZE) * Byte.SIZE;
    }

    public void setRowOffset(int row, int offset) {
        rowOffsets[row] = offset;
    }

    /// Returns [#getBounds], with room for `count` elements and the slack that vector stores need.
    public int[] reserveBounds(int count) {
        bounds = Ints.ensureCapacity(bounds, count + ByteMasks.BLOCK_BYTES, count / 4);
        return bounds;
    }

    public IndexScratch getScratch() {
        return scratch;
    }

    public boolean isFull() {
        return indexed
                || firstIndexByField != null
                || rowCount == MAX_PAIRED_ROW_COUNT
                || (sparse ? isSparseBlockFull() : (rowCount + 1) * rowStride > Math.max(rowStride, BLOCK_BOUND_COUNT));
    }

    /// The block also ends once its rows have become dense.
    private boolean isSparseBlockFull() {
        return rowCount >= maxSparseRowCount || SPARSE_RATIO * sparseFields.getEntryCount() > 2 * rowCount * fieldCount;
    }

    /// Marks all fields of the next row as missing. The last record set only the first `count` of `fields`.
    public void clearRow(int[] fields, int count) {
        if (!sparse) {
            clearFields(0);
            return;
        }
        for (int index = 0; index < count; index++) {
            bounds[2 * fields[index]] = MISSING;
            bounds[2 * fields[index] + 1] = MISSING;
        }
    }

    /// Marks the fields of the next row as missing, from `firstField` on.
    public void clearFields(int firstField) {
        Arrays.fill(bounds, rowCount * rowStride + 2 * firstField, (rowCount + 1) * rowStride, MISSING);
    }

    /// Sets a field of the next row. `end` may be negative, as the class comment describes.
    public void setField(int field, int start, int end) {
        int index = rowCount * rowStride + 2 * field;
        bounds[index] = (end == NULL ? NULL_START : start) - 1;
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

    /// Like [#addRow(int)], for a row whose bounds all ascend.
    public void addPlainRow(int offset) {
        plainRowCount++;
        addRow(offset);
    }

    /// Like [#addRow(int)] in any layout, for a record that set the first `count` of `fields`.
    public void addRow(int offset, int[] fields, int count) {
        if (sparse) {
            sparseFields.addRow(rowCount, fields, count, bounds);
        }
        addRow(offset);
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

    /// Returns whether few or no rows have `field`. [#getFirstEntry] then lists them.
    boolean isRareField(int field) {
        return sparse
                ? SPARSE_RATIO * sparseFields.getEntryCount(field) < rowCount
                : firstIndexByField != null && firstIndexByField[field] == MISSING;
    }

    /// Returns the first entry of a rare field in [#getSparseFields].
    int getFirstEntry(int field) {
        return sparse ? sparseFields.getFirstEntry(field) : SparseFields.NO_ENTRY;
    }

    SparseFields getSparseFields() {
        return sparseFields;
    }

    /// Returns the first bound of all rows, or null if a [RowConverter] cannot read them.
    @Nullable
    FieldBlock selectRegularRows(byte[] buffer, int firstRow) {
        if (firstIndexByField != null) {
            return new FieldBlock(buffer, bounds, firstMappedIndex, rowStride, rowCount, firstRow, NO_ROWS);
        }
        if (indexed && quote != NO_QUOTE) {
            return pairUnquotedBounds(buffer)
                    ? new FieldBlock(buffer, pairedBounds, 0, 2 * rowStride, rowCount, firstRow, NO_ROWS)
                    : null;
        }
        reserveBounds(rowCount * rowStride);
        // The bounds of other paired rows need not follow the order of the text.
        return indexed || plainRowCount == rowCount || !(sparse || VectorSupport.HAS_BYTE_PERMUTATION)
                ? new FieldBlock(buffer, bounds, 0, rowStride, rowCount, firstRow, NO_ROWS)
                : null;
    }

    /// Gives each field two bounds inside its quotes. Returns false if a field is a quoted `\N`.
    private boolean pairUnquotedBounds(byte[] buffer) {
        int count = rowCount * rowStride;
        pairedBounds = Ints.ensureCapacity(pairedBounds, 2 * count + ByteMasks.BLOCK_BYTES, count / 2);
        int[] source = bounds;
        int[] target = pairedBounds;
        int quoteByte = quote & 0xFF;
        int quotedNullMarker = getQuotedNullMarker();
        for (int index = 0; index < count; index++) {
            int head = Words.readInt(buffer, source[index] + 1);
            if (head == quotedNullMarker) {
                return false;
            }
            int quoteLength = (((head & 0xFF) ^ quoteByte) - 1) >>> 31;
            target[2 * index] = source[index] + quoteLength;
            target[2 * index + 1] = source[index + 1] - quoteLength;
        }
        return true;
    }

    private int getQuotedNullMarker() {
        return (quote & 0xFF) | ('\\' << 8) | ('N' << 16) | (quote << 24);
    }

    /// Returns the index of the bound before `field` within a row of [#selectRegularRows], or a negative number.
    int getRegularBound(int field) {
        if (firstIndexByField != null) {
            return firstIndexByField[field] - firstMappedIndex;
        }
        return indexed && quote == NO_QUOTE ? field : 2 * field;
    }

    /// Returns one field of all rows. The result is valid until the next call.
    FieldBlock selectField(int field, byte[] buffer, int firstRow, int[] deferredRows) {
        if (sparse) {
            sparseFields.expandField(field, rowCount, reserveTranslatedBounds());
            return new FieldBlock(buffer, translatedBounds, 0, 2, rowCount, firstRow, deferredRows);
        }
        if (firstIndexByField != null) {
            return firstIndexByField[field] == MISSING
                    ? new FieldBlock(buffer, MISSING_BOUNDS, 0, 0, rowCount, firstRow, deferredRows)
                    : new FieldBlock(
                            buffer, bounds, firstIndexByField[field], rowStride, rowCount, firstRow, deferredRows);
        }
        if (quote == NO_QUOTE) {
            return new FieldBlock(
                    buffer, bounds, indexed ? field : 2 * field, rowStride, rowCount, firstRow, deferredRows);
        }
        int[] unquotedBounds = reserveTranslatedBounds();
        removeQuotes(field, buffer, unquotedBounds);
        return new FieldBlock(buffer, unquotedBounds, 0, 2, rowCount, firstRow, deferredRows);
    }

    /// Quoted values and unquoted NULLs alternate unpredictably, so only a quoted `\N` takes a branch.
    private void removeQuotes(int field, byte[] buffer, int[] target) {
        int quoteByte = quote & 0xFF;
        int quotedNullMarker = getQuotedNullMarker();
        for (int row = 0, index = field; row < rowCount; row++, index += rowStride) {
            int delimiter = bounds[index];
            int end = bounds[index + 1];
            int head = Words.readInt(buffer, delimiter + 1);
            int quoteLength = (((head & 0xFF) ^ quoteByte) - 1) >>> 31;
            target[2 * row] = delimiter + quoteLength;
            target[2 * row + 1] = end - quoteLength;
            if (head == quotedNullMarker) {
                // That is text. As an escaped field, which keeps its opening quote, it bypasses the NULL test.
                target[2 * row] = delimiter;
                target[2 * row + 1] = 1 - end;
            }
        }
    }

    /// Returns room for one field of all rows. It may hold the last selected field, at the same indexes.
    int[] reserveTranslatedBounds() {
        translatedBounds = Ints.ensureCapacity(translatedBounds, 2 * rowCount, rowCount);
        return translatedBounds;
    }

    /// Returns whether each row is one line, and no text lies between them.
    boolean hasOneLinePerRow() {
        return indexed && quote == NO_QUOTE;
    }

    /// Writes the offset of each row's record, from `targetIndex` on.
    void copyRowOffsets(int[] target, int targetIndex) {
        if (!indexed) {
            System.arraycopy(rowOffsets, 0, target, targetIndex, rowCount);
            return;
        }
        for (int row = 0, index = 0; row < rowCount; row++, index += rowStride) {
            target[targetIndex + row] = bounds[index] + 1;
        }
    }

    int getRowOffset(int row) {
        return indexed ? bounds[row * rowStride] + 1 : rowOffsets[row];
    }
}

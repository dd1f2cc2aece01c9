package io.cinder.core.batch;

import io.cinder.core.schema.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The values of one column. Not thread-safe.
///
/// A vector exposes its arrays, so that kernels run without a call per value, and is reused from batch to batch. Its
/// [ColumnBatch] holds the row count. [#ensureCapacity] may replace the arrays. The value in a NULL row is undefined.
public abstract sealed class ColumnVector permits LongVector, Int128Vector, StringVector {
    private final DataType type;
    private boolean[] nulls;
    private boolean mayHaveNulls;

    ColumnVector(DataType type, int capacity) {
        this.type = type;
        this.nulls = new boolean[capacity];
    }

    public static ColumnVector create(DataType type, int capacity) {
        return switch (type.getPhysicalType()) {
            case LONG -> new LongVector(type, capacity);
            case INT128 -> new Int128Vector(type, capacity);
            case STRING -> new StringVector(type, capacity);
        };
    }

    public final DataType getType() {
        return type;
    }

    public final int getCapacity() {
        return nulls.length;
    }

    /// Returns false only if no row is NULL, which lets a kernel skip the flags.
    public final boolean mayHaveNulls() {
        return mayHaveNulls;
    }

    public final boolean isNull(int rowIndex) {
        return nulls[rowIndex];
    }

    public final void setNull(int rowIndex) {
        getNullsForWrite()[rowIndex] = true;
    }

    /// Returns the NULL flags, for reading only.
    public final boolean[] getNulls() {
        return nulls;
    }

    public final boolean[] getNullsForWrite() {
        mayHaveNulls = true;
        return nulls;
    }

    /// Grows the arrays to at least `rowCount` elements, keeping their contents.
    public final void ensureCapacity(int rowCount) {
        if (rowCount > nulls.length) {
            int capacity = Math.max(rowCount, nulls.length + nulls.length / 2);
            nulls = Arrays.copyOf(nulls, capacity);
            resizeValues(capacity);
        }
    }

    /// Prepares the vector for new values: no row is NULL afterwards.
    public void clear() {
        if (mayHaveNulls) {
            Arrays.fill(nulls, false);
            mayHaveNulls = false;
        }
    }

    /// Like [#clear], but a [StringVector] keeps its dictionary. No row from `rowCount` on may be NULL.
    public final void clearRows(int rowCount) {
        clearNulls(0, rowCount);
        mayHaveNulls = false;
    }

    /// Returns the length in bytes of a string, and 0 for NULL or another type.
    public int getStringLength(int rowIndex) {
        return 0;
    }

    /// Returns the bits of a value that is not NULL, or their XXH3 hash if they can exceed 64. Stored fingerprints
    /// depend on it.
    public abstract long getValueDigest(int rowIndex);

    /// Returns the value as one of the objects that [io.cinder.core.schema.Values] lists. It allocates.
    public final @Nullable Object getObject(int rowIndex) {
        return nulls[rowIndex] ? null : decodeValue(rowIndex);
    }

    /// The inverse of [#getObject]. The caller has checked that `value` fits the type.
    public final void setObject(int rowIndex, @Nullable Object value) {
        if (value == null) {
            setNull(rowIndex);
        } else {
            nulls[rowIndex] = false;
            encodeValue(rowIndex, value);
        }
    }

    /// Moves the rows at the first `count` of the ascending `rowIndexes` to the start, and discards the others.
    public final void retainRows(int[] rowIndexes, int count) {
        if (mayHaveNulls) {
            for (int index = 0; index < count; index++) {
                nulls[index] = nulls[rowIndexes[index]];
            }
            Arrays.fill(nulls, count, nulls.length, false);
        }
        retainValues(rowIndexes, count);
    }

    /// Moves `count` rows from `startRow` on to the start, and discards the others.
    public final void retainRange(int startRow, int count) {
        moveRows(startRow, 0, count);
        clearNulls(count, nulls.length);
    }

    /// Copies `count` rows within this vector. The ranges may overlap.
    public final void moveRows(int startRow, int targetRow, int count) {
        if (mayHaveNulls) {
            System.arraycopy(nulls, startRow, nulls, targetRow, count);
        }
        moveValues(startRow, targetRow, count);
    }

    public final void clearNulls(int startRow, int endRow) {
        if (mayHaveNulls) {
            Arrays.fill(nulls, startRow, endRow, false);
        }
    }

    abstract void resizeValues(int capacity);

    abstract void moveValues(int startRow, int targetRow, int count);

    abstract void retainValues(int[] rowIndexes, int count);

    abstract Object decodeValue(int rowIndex);

    abstract void encodeValue(int rowIndex, Object value);
}

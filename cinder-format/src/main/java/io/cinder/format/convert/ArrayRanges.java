package io.cinder.format.convert;

import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;

/// The pseudo columns that locate the arrays of a record's child tables. They follow the other columns of a batch, and
/// each value packs the offsets of an array or object in the input buffer.
public final class ArrayRanges {
    /// The range of an array that is `null` or missing.
    public static final long NONE = 0;

    private static final int COLUMN_ID = Integer.MIN_VALUE;

    private ArrayRanges() {}

    public static Column createColumn(String pathText) {
        return new Column(COLUMN_ID, pathText, DataType.BIGINT, true);
    }

    public static int getStart(long range) {
        return (int) (range >>> Integer.SIZE);
    }

    public static int getEnd(long range) {
        return (int) range;
    }

    static boolean isRangeColumn(Column column) {
        return column.id() == COLUMN_ID;
    }

    static void writeRanges(
            FieldBlock values, Column column, LongVector vector, ColumnWriter.RejectionHandler onInvalid) {
        long[] ranges = vector.getValues();
        byte[] buffer = values.buffer();
        for (int row = 0; row < values.rowCount(); row++) {
            int start = values.getStart(row);
            int end = values.getEnd(row);
            ranges[values.firstRow() + row] = NONE;
            if (end == FieldTable.NULL || end == FieldTable.MISSING) {
                continue;
            }
            if (buffer[start - 1] != '"' && (buffer[start] == '[' || buffer[start] == '{')) {
                ranges[values.firstRow() + row] = ((long) start << Integer.SIZE) | end;
            } else {
                onInvalid.rejectField(
                        values, row, column.name(), "expected an array, an object or null for a child table");
            }
        }
    }
}

package io.cinder.core.batch;

import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import java.util.Arrays;

/// A vector of values that fit one `long` each.
public final class LongVector extends ColumnVector {
    private long[] values;

    public LongVector(DataType type, int capacity) {
        super(type, capacity);
        values = new long[capacity];
    }

    public long[] getValues() {
        return values;
    }

    @Override
    public long getValueDigest(int rowIndex) {
        return values[rowIndex];
    }

    @Override
    void resizeValues(int capacity) {
        values = Arrays.copyOf(values, capacity);
    }

    @Override
    void retainValues(int[] rowIndexes, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = values[rowIndexes[index]];
        }
    }

    @Override
    void moveValues(int startRow, int targetRow, int count) {
        System.arraycopy(values, startRow, values, targetRow, count);
    }

    @Override
    Object decodeValue(int rowIndex) {
        return Values.decodeLong(getType(), values[rowIndex]);
    }

    @Override
    void encodeValue(int rowIndex, Object value) {
        values[rowIndex] = Values.encodeLong(getType(), value);
    }
}

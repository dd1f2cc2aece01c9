package io.cinder.core.batch;

import com.dynatrace.hash4j.hashing.Hashing;
import io.cinder.core.schema.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;

/// A vector of wide decimals. The unscaled value is `high * 2^64 + low`, with `low` unsigned.
public final class Int128Vector extends ColumnVector {
    private long[] highWords;
    private long[] lowWords;

    public Int128Vector(DataType type, int capacity) {
        super(type, capacity);
        highWords = new long[capacity];
        lowWords = new long[capacity];
    }

    public static BigInteger toBigInteger(long high, long low) {
        if (high == low >> 63) {
            return BigInteger.valueOf(low);
        }
        return new BigInteger(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
    }

    public long[] getHighWords() {
        return highWords;
    }

    public long[] getLowWords() {
        return lowWords;
    }

    @Override
    public long getValueDigest(int rowIndex) {
        return Hashing.xxh3_64().hashLongLongToLong(highWords[rowIndex], lowWords[rowIndex]);
    }

    @Override
    void resizeValues(int capacity) {
        highWords = Arrays.copyOf(highWords, capacity);
        lowWords = Arrays.copyOf(lowWords, capacity);
    }

    @Override
    void retainValues(int[] rowIndexes, int count) {
        for (int index = 0; index < count; index++) {
            highWords[index] = highWords[rowIndexes[index]];
            lowWords[index] = lowWords[rowIndexes[index]];
        }
    }

    @Override
    void moveValues(int startRow, int targetRow, int count) {
        System.arraycopy(highWords, startRow, highWords, targetRow, count);
        System.arraycopy(lowWords, startRow, lowWords, targetRow, count);
    }

    @Override
    Object decodeValue(int rowIndex) {
        return new BigDecimal(
                toBigInteger(highWords[rowIndex], lowWords[rowIndex]), getType().scale());
    }

    @Override
    void encodeValue(int rowIndex, Object value) {
        BigInteger unscaled =
                ((BigDecimal) value).movePointRight(getType().scale()).toBigIntegerExact();
        highWords[rowIndex] = unscaled.shiftRight(Long.SIZE).longValueExact();
        lowWords[rowIndex] = unscaled.longValue();
    }
}

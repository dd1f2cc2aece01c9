package io.cinder.cli.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Formats the fields of sales rows, in column order, into a buffer. It allocates nothing per row, because the
/// generator shares its processors with the servers that it measures.
final class SalesRowWriter {
    static final int MAX_ROW_BYTES = 512;

    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ASCII_ZEROS = 0x3030_3030_3030_3030L;
    private static final int WORD_DIGIT_COUNT = 8;
    private static final int WORD_LIMIT = 100_000_000;
    private static final int HALF_WORD_LIMIT = 10_000;

    /// The four decimal digits of each index, one per byte, with the first in the lowest byte.
    private static final int[] DIGITS = IntStream.range(0, HALF_WORD_LIMIT)
            .map(value -> (value / 1000) | ((value / 100 % 10) << 8) | ((value / 10 % 10) << 16) | ((value % 10) << 24))
            .toArray();

    private static final byte[][] JSON_KEYS = Stream.of(SalesColumn.values())
            .map(column ->
                    encodeText((column == SalesColumn.STORE_ID ? "{\"" : ",\"") + column.getColumnName() + "\":"))
            .toArray(byte[][]::new);
    private static final byte[] JSON_NULL = encodeText("null");
    private static final byte[] CSV_NULL = encodeText("\\N");

    private final ByteBuffer output;
    private final boolean json;
    private final byte[] row = new byte[MAX_ROW_BYTES];
    private int rowBytes;
    private int columnIndex;

    SalesRowWriter(ByteBuffer output, BodyFormat format) {
        this.output = output;
        json = format == BodyFormat.JSON;
    }

    static byte[] encodeText(String text) {
        return text.getBytes(UTF_8);
    }

    SalesRowWriter startField() {
        if (json) {
            putBytes(JSON_KEYS[columnIndex]);
        } else if (columnIndex > 0) {
            putCharacter(',');
        }
        columnIndex++;
        return this;
    }

    void endRow() {
        if (json) {
            putCharacter('}');
        }
        putCharacter('\n');
        output.put(row, 0, rowBytes);
        rowBytes = 0;
        columnIndex = 0;
    }

    /// Opens or closes a string. The generated strings need no quotes in CSV.
    SalesRowWriter putQuote() {
        return json ? putCharacter('"') : this;
    }

    void putNull() {
        putBytes(json ? JSON_NULL : CSV_NULL);
    }

    void putString(byte[] text) {
        putQuote().putBytes(text).putQuote();
    }

    void putCents(int cents) {
        putNumber(cents / 100).putCharacter('.').putDigits(cents % 100, 2);
    }

    /// Writes a value from 0 to 10^16 - 1.
    SalesRowWriter putNumber(long value) {
        if (value >= WORD_LIMIT) {
            return putNumber(value / WORD_LIMIT).putDigits((int) (value % WORD_LIMIT), WORD_DIGIT_COUNT);
        }
        long digits = packDigits((int) value);
        return putLastDigits(digits, Math.max(1, WORD_DIGIT_COUNT - Long.numberOfTrailingZeros(digits) / Byte.SIZE));
    }

    /// Writes `value` with leading zeros, as at most 8 digits.
    SalesRowWriter putDigits(int value, int digitCount) {
        return putLastDigits(packDigits(value), digitCount);
    }

    SalesRowWriter putCharacter(char character) {
        row[rowBytes++] = (byte) character;
        return this;
    }

    SalesRowWriter putBytes(byte[] bytes) {
        System.arraycopy(bytes, 0, row, rowBytes, bytes.length);
        rowBytes += bytes.length;
        return this;
    }

    private SalesRowWriter putLastDigits(long digits, int digitCount) {
        LONG_VIEW.set(row, rowBytes, (digits | ASCII_ZEROS) >>> (Byte.SIZE * (WORD_DIGIT_COUNT - digitCount)));
        rowBytes += digitCount;
        return this;
    }

    private static long packDigits(int value) {
        return DIGITS[value / HALF_WORD_LIMIT] | ((long) DIGITS[value % HALF_WORD_LIMIT] << Integer.SIZE);
    }
}

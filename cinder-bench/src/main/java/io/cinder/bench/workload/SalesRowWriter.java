package io.cinder.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.batch.Words;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Formats the fields of sales rows, in column order, into a buffer. It allocates nothing per row, because the
/// generator shares its processors with the servers that it measures.
final class SalesRowWriter {
    static final int MAX_ROW_BYTES = 512;

    private static final int BUFFER_BYTES = 8 << 10;
    private static final int WORD_DIGIT_COUNT = 8;
    private static final int WORD_LIMIT = 100_000_000;
    private static final int HALF_WORD_LIMIT = 10_000;

    /// The four decimal digits of each index, one per byte, with the first in the lowest byte.
    private static final int[] DIGITS = IntStream.range(0, HALF_WORD_LIMIT)
            .map(value -> (value / 1000) | ((value / 100 % 10) << 8) | ((value / 10 % 10) << 16) | ((value % 10) << 24))
            .toArray();

    private static final ShortText[] JSON_KEYS = Stream.of(SalesColumn.values())
            .map(column ->
                    encodeText((column == SalesColumn.STORE_ID ? "{\"" : ",\"") + column.getColumnName() + "\":"))
            .toArray(ShortText[]::new);
    private static final ShortText JSON_NULL = encodeText("null");
    private static final ShortText CSV_NULL = encodeText("\\N");

    private final ByteBuffer output;
    private final boolean json;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private int bufferedBytes;
    private int columnIndex;

    /// At most 16 bytes, which two stores copy.
    record ShortText(long firstWord, long secondWord, int lengthBytes) {}

    SalesRowWriter(ByteBuffer output, BodyFormat format) {
        this.output = output;
        json = format == BodyFormat.JSON;
    }

    static ShortText encodeText(String text) {
        ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(text.getBytes(UTF_8));
        return new ShortText(bytes.getLong(0), bytes.getLong(Long.BYTES), bytes.position());
    }

    /// Returns the position that the output has after the next [#flush].
    int getPosition() {
        return output.position() + bufferedBytes;
    }

    void flush() {
        output.put(buffer, 0, bufferedBytes);
        bufferedBytes = 0;
    }

    SalesRowWriter startField() {
        if (json) {
            putText(JSON_KEYS[columnIndex]);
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
        if (bufferedBytes > BUFFER_BYTES - MAX_ROW_BYTES) {
            flush();
        }
        columnIndex = 0;
    }

    /// Opens or closes a string. The generated strings need no quotes in CSV.
    SalesRowWriter putQuote() {
        return json ? putCharacter('"') : this;
    }

    void putNull() {
        putText(json ? JSON_NULL : CSV_NULL);
    }

    void putString(ShortText text) {
        putQuote().putText(text).putQuote();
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
        buffer[bufferedBytes++] = (byte) character;
        return this;
    }

    SalesRowWriter putText(ShortText text) {
        Words.writeWord(buffer, bufferedBytes, text.firstWord());
        Words.writeWord(buffer, bufferedBytes + Long.BYTES, text.secondWord());
        bufferedBytes += text.lengthBytes();
        return this;
    }

    private SalesRowWriter putLastDigits(long digits, int digitCount) {
        Words.writeWord(
                buffer, bufferedBytes, (digits | Words.ZERO_DIGITS) >>> (Byte.SIZE * (WORD_DIGIT_COUNT - digitCount)));
        bufferedBytes += digitCount;
        return this;
    }

    private static long packDigits(int value) {
        return DIGITS[value / HALF_WORD_LIMIT] | ((long) DIGITS[value % HALF_WORD_LIMIT] << Integer.SIZE);
    }
}

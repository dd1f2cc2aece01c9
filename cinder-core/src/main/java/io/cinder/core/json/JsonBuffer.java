package io.cinder.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.batch.Words;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/// A growing array of canonical text, followed by [#PADDING_BYTES] of arbitrary content. Not thread-safe.
public final class JsonBuffer {
    /// Enough for a kernel that loads the widest vector at the last byte.
    public static final int PADDING_BYTES = 64;

    private static final byte[] NULL = "null".getBytes(UTF_8);
    private static final String SHORT_ESCAPED = "\"\\\b\f\n\r\t";
    private static final String SHORT_ESCAPES = "\"\\bfnrt";

    private byte[] bytes = new byte[2 * PADDING_BYTES];
    private int length;

    public byte[] getBytes() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    /// Discards the bytes from `newLength` on.
    public void truncate(int newLength) {
        length = newLength;
    }

    public void appendByte(int value) {
        reserveBytes(1);
        bytes[length++] = (byte) value;
    }

    public void appendBytes(byte[] source) {
        appendBytes(source, 0, source.length);
    }

    public void appendBytes(byte[] source, int start, int end) {
        reserveBytes(end - start);
        if (source.length - start >= 2 * Long.BYTES) {
            Words.copyPadded(source, start, bytes, length, end - start);
        } else {
            System.arraycopy(source, start, bytes, length, end - start);
        }
        length += end - start;
    }

    public void appendNull() {
        appendBytes(NULL);
    }

    /// Appends a comma, unless an array or object has just been opened.
    public void appendSeparator() {
        if (bytes[length - 1] != '[' && bytes[length - 1] != '{') {
            appendByte(',');
        }
    }

    public void appendString(String text) {
        byte[] encoded = text.getBytes(UTF_8);
        appendString(encoded, 0, encoded.length);
    }

    /// Appends UTF-8 text as a JSON string.
    public void appendString(byte[] source, int start, int end) {
        appendByte('"');
        int plainStart = start;
        for (int position = start; position < end; position++) {
            if (needsEscape(source[position])) {
                appendBytes(source, plainStart, position);
                appendCodePoint(source[position]);
                plainStart = position + 1;
            }
        }
        appendBytes(source, plainStart, end);
        appendByte('"');
    }

    /// Appends one of the objects that [Values] lists, for a type that is not nested.
    public void appendScalar(Object value) {
        boolean isBare = value instanceof Boolean
                || value instanceof BigDecimal
                || (value instanceof Number number && Double.isFinite(number.doubleValue()));
        if (isBare) {
            appendBytes(Values.formatValue(value).getBytes(UTF_8));
        } else {
            appendString(Values.formatValue(value));
        }
    }

    /// Appends a value of `type`, in the form of [io.cinder.core.batch.ColumnVector#getObject].
    public void appendValue(DataType type, @Nullable Object value) {
        if (value == null) {
            appendNull();
        } else if (type.isNested()) {
            appendBytes(((String) value).getBytes(UTF_8));
        } else {
            appendScalar(value);
        }
    }

    /// Appends one character of a string.
    void appendCodePoint(int codePoint) {
        int escapeIndex = SHORT_ESCAPED.indexOf(codePoint);
        if (escapeIndex >= 0) {
            appendByte('\\');
            appendByte(SHORT_ESCAPES.charAt(escapeIndex));
        } else if (codePoint < ' ') {
            appendBytes(("\\u00" + HexFormat.of().toHexDigits((byte) codePoint)).getBytes(UTF_8));
        } else {
            appendBytes(Character.toString(codePoint).getBytes(UTF_8));
        }
    }

    /// Returns the character that a backslash and `letter` stand for, or -1.
    static int decodeShortEscape(byte letter) {
        int escapeIndex = SHORT_ESCAPES.indexOf(letter);
        return escapeIndex >= 0 ? SHORT_ESCAPED.charAt(escapeIndex) : letter == '/' ? '/' : -1;
    }

    static boolean needsEscape(byte value) {
        return value == '"' || value == '\\' || (value & 0xE0) == 0;
    }

    @Override
    public String toString() {
        return new String(bytes, 0, length, UTF_8);
    }

    private void reserveBytes(int count) {
        if (count > bytes.length - PADDING_BYTES - length) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length + PADDING_BYTES, count), 2 * bytes.length));
        }
    }
}

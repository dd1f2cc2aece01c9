package io.cinder.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.batch.Words;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/// Reads canonical text in place. A value is identified by the offset of its first byte.
///
/// Eight readable bytes must follow the text, as they do in a string dictionary and in a [JsonBuffer].
public final class JsonText {
    public static final int NOT_FOUND = -1;

    private static final long QUOTES = Words.broadcastByte('"');
    private static final long BACKSLASHES = Words.broadcastByte('\\');
    private static final long COMMAS = Words.broadcastByte(',');
    private static final long OPENING_BRACES = Words.broadcastByte('{');
    private static final long CLOSING_BRACES = Words.broadcastByte('}');

    /// The bit in which a square bracket differs from a brace.
    private static final long CASE_BITS = Words.broadcastByte(0x20);

    private JsonText() {}

    /// Returns the canonical key of a field, and its colon.
    public static byte[] encodePrefix(DataType.Field field) {
        var prefix = new JsonBuffer();
        prefix.appendString(field.name());
        prefix.appendByte(':');
        return Arrays.copyOf(prefix.getBytes(), prefix.getLength());
    }

    /// Returns the bytes of canonical `text` with the padding that this class needs. The padding is zero.
    public static byte[] encodePadded(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return Arrays.copyOf(bytes, bytes.length + Long.BYTES);
    }

    public static boolean isNull(byte[] text, int start) {
        return text[start] == 'n';
    }

    /// Returns the end of the element, key or member value at `start`. A number must be inside an array or object.
    public static int skipValue(byte[] text, int start) {
        byte first = text[start];
        if (first == '"') {
            return skipString(text, start);
        }
        return isOpeningBracket(first) ? skipCollection(text, start) : skipBareValue(text, start);
    }

    private static int skipBareValue(byte[] text, int start) {
        for (int position = start; ; position += Long.BYTES) {
            long word = Words.readWord(text, position);
            long ends = Words.matchFirst(word, COMMAS) | Words.matchFirst(word | CASE_BITS, CLOSING_BRACES);
            if (ends != 0) {
                return position + Words.getFirstIndex(ends);
            }
        }
    }

    /// Stops only at brackets and backslashes. The number of quotes before one tells whether it is in a string.
    private static int skipCollection(byte[] text, int start) {
        int position = start + 1;
        int quoteCount = 0;
        for (int depth = 1; depth > 0; ) {
            long word = Words.readWord(text, position);
            long quotes = Words.matchAll(word, QUOTES);
            long stops = Words.matchFirst(word | CASE_BITS, OPENING_BRACES)
                    | Words.matchFirst(word | CASE_BITS, CLOSING_BRACES)
                    | Words.matchFirst(word, BACKSLASHES);
            if (stops == 0) {
                quoteCount += Long.bitCount(quotes);
                position += Long.BYTES;
                continue;
            }
            quoteCount += Long.bitCount(quotes & (Long.lowestOneBit(stops) - 1));
            position += Words.getFirstIndex(stops);
            byte stop = text[position++];
            if (stop == '\\') {
                position++;
            } else if (quoteCount % 2 == 0) {
                depth += isOpeningBracket(stop) ? 1 : -1;
            }
        }
        return position;
    }

    /// Returns the first element or key of the array or object at `start`, or [#NOT_FOUND] if it is empty.
    public static int findFirstItem(byte[] text, int start) {
        return isClosingBracket(text[start + 1]) ? NOT_FOUND : start + 1;
    }

    /// Returns the element or key after the value that ends at `end`, or [#NOT_FOUND].
    public static int findNextItem(byte[] text, int end) {
        return text[end] == ',' ? end + 1 : NOT_FOUND;
    }

    /// Returns the value of the member whose key is at `keyStart`.
    public static int skipKey(byte[] text, int keyStart) {
        return skipString(text, keyStart) + 1;
    }

    /// Returns the number of elements or members of the array or object at `start`.
    public static int countItems(byte[] text, int start) {
        int count = 0;
        for (int item = findFirstItem(text, start); item != NOT_FOUND; count++) {
            item = findNextItem(text, skipValue(text, text[start] == '{' ? skipKey(text, item) : item));
        }
        return count;
    }

    /// Returns the element or the member value at `index`, from 0, of the array or object at `start`, or [#NOT_FOUND].
    public static int findItem(byte[] text, int start, long index) {
        int item = findFirstItem(text, start);
        for (long current = 0; item != NOT_FOUND && current <= index; current++) {
            int value = text[start] == '{' ? skipKey(text, item) : item;
            if (current == index) {
                return value;
            }
            item = findNextItem(text, skipValue(text, value));
        }
        return NOT_FOUND;
    }

    /// Returns the value of a member of the object at `start`, or [#NOT_FOUND].
    ///
    /// @param key starts with the `keyLength` bytes of a canonical string, including its quotes
    public static int findMember(byte[] text, int start, byte[] key, int keyLength) {
        for (int item = findFirstItem(text, start); item != NOT_FOUND; ) {
            int keyEnd = skipString(text, item);
            if (keyEnd - item == keyLength && Arrays.equals(text, item, keyEnd, key, 0, keyLength)) {
                return keyEnd + 1;
            }
            item = findNextItem(text, skipValue(text, keyEnd + 1));
        }
        return NOT_FOUND;
    }

    /// Returns whether the string from `start` to `end` has an escape sequence.
    public static boolean hasEscapes(byte[] text, int start, int end) {
        return findQuoteOrBackslash(text, start + 1) < end - 1;
    }

    /// Returns the characters of a string, and the text of any other value.
    public static String decodeText(byte[] text, int start, int end) {
        if (text[start] != '"') {
            return new String(text, start, end - start, UTF_8);
        }
        if (!hasEscapes(text, start, end)) {
            return new String(text, start + 1, end - start - 2, UTF_8);
        }
        byte[] decoded = new byte[end - start];
        int length = 0;
        for (int position = start + 1; position < end - 1; position++) {
            int value = text[position];
            if (value == '\\' && text[++position] == 'u') {
                value = 16 * HexFormat.fromHexDigit(text[position + 3]) + HexFormat.fromHexDigit(text[position + 4]);
                position += 4;
            } else if (value == '\\') {
                value = JsonBuffer.decodeShortEscape(text[position]);
            }
            decoded[length++] = (byte) value;
        }
        return new String(decoded, 0, length, UTF_8);
    }

    /// Returns an element, key or field of `type` in the form of [io.cinder.core.batch.ColumnVector#getObject].
    public static @Nullable Object decodeValue(DataType type, byte[] text, int start, int end) {
        if (isNull(text, start)) {
            return null;
        }
        return type.isNested()
                ? new String(text, start, end - start, UTF_8)
                : Values.parseValue(type, decodeText(text, start, end));
    }

    private static int skipString(byte[] text, int start) {
        int position = findQuoteOrBackslash(text, start + 1);
        while (text[position] == '\\') {
            position = findQuoteOrBackslash(text, position + 2);
        }
        return position + 1;
    }

    private static int findQuoteOrBackslash(byte[] text, int start) {
        for (int position = start; ; position += Long.BYTES) {
            long matches = matchQuoteOrBackslash(Words.readWord(text, position));
            if (matches != 0) {
                return position + Words.getFirstIndex(matches);
            }
        }
    }

    static long matchQuoteOrBackslash(long word) {
        return Words.matchFirst(word, QUOTES) | Words.matchFirst(word, BACKSLASHES);
    }

    private static boolean isOpeningBracket(byte value) {
        return (value | 0x20) == '{';
    }

    private static boolean isClosingBracket(byte value) {
        return (value | 0x20) == '}';
    }
}

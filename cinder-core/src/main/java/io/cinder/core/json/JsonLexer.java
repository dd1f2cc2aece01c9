package io.cinder.core.json;

import com.google.common.base.Utf8;
import io.cinder.core.batch.Words;
import java.util.Arrays;
import java.util.HexFormat;

/// Validates the tokens of JSON text, and copies them in canonical form. Not thread-safe.
final class JsonLexer {
    private static final int UNICODE_ESCAPE_LENGTH = 6;

    private final JsonBuffer output;
    private byte[] input = new byte[0];
    private int start;
    private int position;
    private int end;

    JsonLexer(JsonBuffer output) {
        this.output = output;
    }

    void setInput(byte[] newInput, int newStart, int newEnd) {
        input = newInput;
        start = newStart;
        position = newStart;
        end = newEnd;
    }

    /// Skips whitespace, and returns the next byte, or 0 at the end.
    byte peekToken() {
        return position < end && input[position] > ' ' ? input[position] : skipWhitespace();
    }

    private byte skipWhitespace() {
        for (; position < end; position++) {
            byte next = input[position];
            if (next > ' ' || (next != ' ' && next != '\n' && next != '\r' && next != '\t')) {
                return next;
            }
        }
        return 0;
    }

    boolean acceptToken(char token) {
        boolean isNext = peekToken() == token;
        position += isNext ? 1 : 0;
        return isNext;
    }

    /// Consumes and copies `expected` if exactly these bytes come next.
    boolean copyIfNext(byte[] expected) {
        peekToken();
        if (end - position < expected.length
                || !Arrays.equals(input, position, position + expected.length, expected, 0, expected.length)) {
            return false;
        }
        output.appendBytes(input, position, position + expected.length);
        position += expected.length;
        return true;
    }

    void expectToken(char token) throws InvalidJsonException {
        if (!acceptToken(token)) {
            throw createError("'" + token + "'");
        }
    }

    /// Returns whether the array or object has another item after `itemCount` items. Consumes the comma or the bracket.
    boolean hasNextItem(int itemCount, char closingBracket) throws InvalidJsonException {
        if (acceptToken(closingBracket)) {
            return false;
        }
        if (itemCount > 0 && !acceptToken(',')) {
            throw createError("',' or '" + closingBracket + "'");
        }
        return true;
    }

    void expectEnd() throws InvalidJsonException {
        peekToken();
        if (position < end) {
            throw createError("the end of the value");
        }
    }

    /// Copies a string, number or literal.
    void copyScalar() throws InvalidJsonException {
        switch (peekToken()) {
            case '"' -> copyString();
            case 't' -> copyLiteral("true");
            case 'f' -> copyLiteral("false");
            case 'n' -> copyLiteral("null");
            default -> copyNumber();
        }
    }

    void copyKey() throws InvalidJsonException {
        if (peekToken() != '"') {
            throw createError("a key in double quotes");
        }
        copyString();
    }

    private void copyLiteral(String literal) throws InvalidJsonException {
        for (int index = 0; index < literal.length(); index++) {
            if (position + index == end || input[position + index] != literal.charAt(index)) {
                throw createError("a value");
            }
        }
        output.appendBytes(input, position, position + literal.length());
        position += literal.length();
    }

    private void copyNumber() throws InvalidJsonException {
        int numberStart = position;
        acceptByte('-');
        if (!acceptByte('0')) {
            skipDigits(position == numberStart ? "a value" : "a digit");
        }
        if (acceptByte('.')) {
            skipDigits("a digit");
        }
        if (acceptByte('e') || acceptByte('E')) {
            var _ = acceptByte('+') || acceptByte('-');
            skipDigits("a digit");
        }
        output.appendBytes(input, numberStart, position);
    }

    private boolean acceptByte(char expected) {
        boolean isNext = position < end && input[position] == expected;
        position += isNext ? 1 : 0;
        return isNext;
    }

    private void skipDigits(String expected) throws InvalidJsonException {
        int next = position;
        while (next < end && input[next] >= '0' && input[next] <= '9') {
            next++;
        }
        if (next == position) {
            throw createError(expected);
        }
        position = next;
    }

    private void copyString() throws InvalidJsonException {
        int plainStart = position++;
        while (true) {
            int highBits = 0;
            int next = skipAsciiWords();
            for (; next < end && !JsonBuffer.needsEscape(input[next]); next++) {
                highBits |= input[next];
            }
            if (highBits < 0 && !Utf8.isWellFormed(input, position, next - position)) {
                throw new InvalidJsonException("not valid UTF-8");
            }
            position = next;
            if (acceptByte('"')) {
                output.appendBytes(input, plainStart, position);
                return;
            }
            if (position == end || input[position] != '\\') {
                throw createError("the closing quote of a string, in which control characters are escaped");
            }
            output.appendBytes(input, plainStart, position);
            output.appendCodePoint(readCodePoint());
            plainStart = position;
        }
    }

    /// Returns an offset from `position` on, before which the string has only ASCII characters without an escape.
    private int skipAsciiWords() {
        int next = position;
        for (int plainCount = Long.BYTES; plainCount == Long.BYTES && end - next >= Long.BYTES; next += plainCount) {
            long word = Words.readWord(input, next);
            plainCount = Words.getFirstIndex(
                    JsonText.matchQuoteOrBackslash(word) | Words.matchFirstBelow(word, ' ') | (word & Words.HIGH_BITS));
        }
        return next;
    }

    private int readCodePoint() throws InvalidJsonException {
        char first = readEscape();
        if (!Character.isSurrogate(first)) {
            return first;
        }
        char second = position < end && input[position] == '\\' ? readEscape() : 0;
        if (!Character.isSurrogatePair(first, second)) {
            throw new InvalidJsonException("a string has an unpaired surrogate, which UTF-8 cannot represent");
        }
        return Character.toCodePoint(first, second);
    }

    private char readEscape() throws InvalidJsonException {
        int decoded = position + 1 < end ? JsonBuffer.decodeShortEscape(input[position + 1]) : -1;
        if (decoded >= 0) {
            position += 2;
            return (char) decoded;
        }
        boolean isValid = end - position >= UNICODE_ESCAPE_LENGTH && input[position + 1] == 'u';
        decoded = 0;
        for (int offset = 2; isValid && offset < UNICODE_ESCAPE_LENGTH; offset++) {
            isValid = HexFormat.isHexDigit(input[position + offset]);
            decoded = 16 * decoded + Character.digit(input[position + offset], 16);
        }
        if (!isValid) {
            throw createError("a valid escape sequence");
        }
        position += UNICODE_ESCAPE_LENGTH;
        return (char) decoded;
    }

    InvalidJsonException createError(String expected) {
        return new InvalidJsonException(
                "malformed JSON: expected " + expected
                        + (position < end
                                ? " at byte " + (position - start + 1) + " of the value"
                                : ", but the value ends"),
                /* isMalformed= */ true);
    }
}

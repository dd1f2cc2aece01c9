package io.cinder.format.json;

import io.cinder.core.batch.VectorClasses;
import io.cinder.core.batch.VectorSupport;
import io.cinder.core.batch.Words;
import io.cinder.format.convert.MalformedRecordException;
import io.cinder.format.value.InvalidValueException;
import java.util.HexFormat;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// Finds the end of JSON strings, and decodes their escape sequences.
final class JsonStrings {
    private static final long QUOTES = Words.broadcastByte('"');
    private static final long BACKSLASHES = Words.broadcastByte('\\');
    private static final int UNICODE_ESCAPE_LENGTH = 6;
    private static final int INVALID_ESCAPE = -1;

    private JsonStrings() {}

    /// Returns the offset of the closing quote of the string whose text begins at `start`, negated if the string has
    /// escape sequences.
    static int findEnd(byte[] buffer, int start, int limit) throws MalformedRecordException {
        int position = findSpecialByte(buffer, start, limit);
        return position < limit && buffer[position] == '"' ? position : -findEscapedEnd(buffer, start, position, limit);
    }

    /// Decodes the text of a string that [#findEnd] accepted into `target`, which has 8 bytes of padding.
    static int unescapeText(byte[] buffer, int start, int end, byte[] target) throws InvalidValueException {
        int length = 0;
        int position = start;
        while (position < end) {
            long word = Words.readWord(buffer, position);
            int plainCount = Math.min(Words.getFirstIndex(Words.matchFirst(word, BACKSLASHES)), end - position);
            if (plainCount > 0) {
                Words.writeWord(target, length, word);
                length += plainCount;
                position += plainCount;
            } else if (buffer[position + 1] != 'u') {
                target[length++] = (byte) decodeEscape(buffer, position);
                position += 2;
            } else {
                int codePoint = decodeCodePoint(buffer, position, end);
                length = appendUtf8(codePoint, target, length);
                position += UNICODE_ESCAPE_LENGTH * Character.charCount(codePoint);
            }
        }
        return length;
    }

    /// Returns the offset of the next quote, backslash or control character, or an offset from `limit` on.
    static int findSpecialByte(byte[] buffer, int start, int limit) {
        boolean usesVectors = VectorSupport.isPreferred();
        int stepBytes = usesVectors ? VectorStep.SPECIES.length() : Long.BYTES;
        for (int position = start; position < limit; position += stepBytes) {
            int plainCount = countPlainBytes(buffer, position, usesVectors);
            if (plainCount < stepBytes) {
                return position + plainCount;
            }
        }
        return limit;
    }

    /// One step of [#findSpecialByte]: counts the bytes before the first special one in a vector or a word.
    static int countPlainBytes(byte[] buffer, int start) {
        return countPlainBytes(buffer, start, VectorSupport.isPreferred());
    }

    private static int countPlainBytes(byte[] buffer, int start, boolean usesVectors) {
        return usesVectors ? VectorStep.countPlainBytes(buffer, start) : countPlainBytes(Words.readWord(buffer, start));
    }

    private static int countPlainBytes(long word) {
        return Words.getFirstIndex(Words.matchFirst(word, QUOTES)
                | Words.matchFirst(word, BACKSLASHES)
                | Words.matchFirstBelow(word, ' '));
    }

    private static int findEscapedEnd(byte[] buffer, int start, int firstSpecial, int limit)
            throws MalformedRecordException {
        int position = firstSpecial;
        while (position < limit && buffer[position] == '\\') {
            int next = position + (buffer[position + 1] == 'u' ? UNICODE_ESCAPE_LENGTH : 2);
            if (next > limit || decodeEscape(buffer, position) == INVALID_ESCAPE) {
                throw new MalformedRecordException(position, "malformed JSON: invalid escape sequence");
            }
            position = findSpecialByte(buffer, next, limit);
        }
        if (position >= limit || buffer[position] != '"') {
            throw new MalformedRecordException(
                    start - 1,
                    "malformed JSON: a string has no closing quote, or contains an unescaped control character");
        }
        return position;
    }

    /// Returns the UTF-16 code unit of the escape sequence at `position`.
    private static int decodeEscape(byte[] buffer, int position) {
        return switch (buffer[position + 1]) {
            case '"', '\\', '/' -> buffer[position + 1];
            case 'b' -> '\b';
            case 'f' -> '\f';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'u' -> parseHexDigits(buffer, position + 2);
            default -> INVALID_ESCAPE;
        };
    }

    private static int parseHexDigits(byte[] buffer, int start) {
        int codeUnit = 0;
        for (int position = start; position < start + 4; position++) {
            if (!HexFormat.isHexDigit(buffer[position])) {
                return INVALID_ESCAPE;
            }
            codeUnit = 16 * codeUnit + HexFormat.fromHexDigit(buffer[position]);
        }
        return codeUnit;
    }

    private static int decodeCodePoint(byte[] buffer, int position, int end) throws InvalidValueException {
        char first = (char) decodeEscape(buffer, position);
        if (!Character.isSurrogate(first)) {
            return first;
        }
        int next = position + UNICODE_ESCAPE_LENGTH;
        char second = next < end && buffer[next] == '\\' ? (char) decodeEscape(buffer, next) : 0;
        if (!Character.isSurrogatePair(first, second)) {
            throw new InvalidValueException("the string has an unpaired surrogate, which UTF-8 cannot represent");
        }
        return Character.toCodePoint(first, second);
    }

    private static int appendUtf8(int codePoint, byte[] target, int length) {
        if (codePoint < 0x80) {
            target[length] = (byte) codePoint;
            return length + 1;
        }
        int continuationCount = codePoint < 0x800 ? 1 : Character.charCount(codePoint) + 1;
        target[length++] = (byte) ((0xFF80 >> continuationCount) | (codePoint >> (6 * continuationCount)));
        for (int shift = 6 * (continuationCount - 1); shift >= 0; shift -= 6) {
            target[length++] = (byte) (0x80 | ((codePoint >> shift) & 0x3F));
        }
        return length;
    }

    /// In its own class so that it is not loaded when the Vector API is absent.
    private static final class VectorStep {
        /// Most strings are short, and a wider load would always cross a cache line.
        static final VectorSpecies<Byte> SPECIES =
                ByteVector.SPECIES_PREFERRED.length() > ByteVector.SPECIES_256.length()
                        ? ByteVector.SPECIES_256
                        : ByteVector.SPECIES_PREFERRED;
        private static final Class<? extends ByteVector> BYTE_CLASS = VectorClasses.getByteClass(SPECIES);

        static int countPlainBytes(byte[] buffer, int start) {
            // Flipping bit 1 maps the quote to 32 and keeps the control characters below it.
            ByteVector bytes = BYTE_CLASS.cast(ByteVector.fromArray(SPECIES, buffer, start));
            return bytes.lanewise(VectorOperators.XOR, (byte) 2)
                    .compare(VectorOperators.ULE, (byte) ' ')
                    .or(bytes.eq((byte) '\\'))
                    .firstTrue();
        }
    }
}

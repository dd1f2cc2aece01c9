package io.cinder.format.scan;

import io.cinder.core.batch.Words;
/// Searches in the range from `start` to `end` (exclusive) of a padded buffer.

public final class ByteSearch {
    public static final int NOT_FOUND = -1;

    private ByteSearch() {}

    public static int findFirst(byte[] buffer, int start, int end, byte value) {
        for (int offset = start; offset < end; offset += ByteMasks.BLOCK_BYTES) {
            long matches = ByteMasks.matchByte(buffer, offset, value);
            if (matches != 0) {
                int position = offset + Long.numberOfTrailingZeros(matches);
                return position < end ? position : NOT_FOUND;
            }
        }
        return NOT_FOUND;
    }

    public static int findFirst(byte[] buffer, int start, int end, byte[] sequence) {
        int position = findFirst(buffer, start, end, sequence[0]);
        while (position != NOT_FOUND && !startsWith(buffer, position, end, sequence)) {
            position = findFirst(buffer, position + 1, end, sequence[0]);
        }
        return position;
    }

    public static int findLast(byte[] buffer, int start, int end, byte value) {
        for (int position = end - 1; position >= start; position--) {
            if (buffer[position] == value) {
                return position;
            }
        }
        return NOT_FOUND;
    }

    public static boolean startsWith(byte[] buffer, int start, int end, byte[] prefix) {
        if (end - start < prefix.length) {
            return false;
        }
        for (int index = 0; index < prefix.length; index++) {
            if (buffer[start + index] != prefix[index]) {
                return false;
            }
        }
        return true;
    }

    public static boolean isWhitespace(byte value) {
        return value <= ' ' && (value == ' ' || value == '\n' || value == '\r' || value == '\t');
    }

    /// Returns the offset of the first byte that is not JSON whitespace, or `end`.
    public static int skipWhitespace(byte[] buffer, int start, int end) {
        int position = start;
        while (isWhitespace(buffer[position]) && position < end) {
            position++;
        }
        return position;
    }

    /// Returns the offset of the first byte that is not a digit, or `end`.
    public static int skipDigits(byte[] buffer, int start, int end) {
        int position = start;
        long nonDigits;
        do {
            nonDigits = Words.matchNonDigits(Words.readWord(buffer, position) ^ Words.ZERO_DIGITS);
            position += Words.getFirstIndex(nonDigits);
        } while (nonDigits == 0 && position < end);
        return Math.min(position, end);
    }

    /// Returns the end of the number in JSON syntax at `start`, or [#NOT_FOUND] if there is none.
    public static int skipNumber(byte[] buffer, int start, int end) {
        int digitStart = buffer[start] == '-' ? start + 1 : start;
        int position = skipDigits(buffer, digitStart, end);
        if (position <= digitStart || (buffer[digitStart] == '0' && position > digitStart + 1)) {
            return NOT_FOUND;
        }
        if (buffer[position] == '.' && position < end) {
            digitStart = position + 1;
            position = skipDigits(buffer, digitStart, end);
        }
        if ((buffer[position] | 0x20) == 'e' && position < end && position > digitStart) {
            digitStart = position + (buffer[position + 1] == '-' || buffer[position + 1] == '+' ? 2 : 1);
            position = skipDigits(buffer, digitStart, end);
        }
        return position > digitStart ? position : NOT_FOUND;
    }

    /// Counts the occurrences of `sequence` that do not overlap.
    public static int countOccurrences(byte[] buffer, int start, int end, byte[] sequence) {
        if (sequence.length == 1) {
            return countBytes(buffer, start, end, sequence[0]);
        }
        int count = 0;
        int position = findFirst(buffer, start, end, sequence);
        while (position != NOT_FOUND) {
            count++;
            position = findFirst(buffer, position + sequence.length, end, sequence);
        }
        return count;
    }

    private static int countBytes(byte[] buffer, int start, int end, byte value) {
        int count = 0;
        for (int offset = start; offset < end; offset += ByteMasks.BLOCK_BYTES) {
            count += Long.bitCount(ByteMasks.matchByte(buffer, offset, value) & ByteMasks.maskRange(offset, end));
        }
        return count;
    }
}

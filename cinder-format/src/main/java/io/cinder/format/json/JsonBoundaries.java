package io.cinder.format.json;

import io.cinder.format.scan.ByteMasks;
import io.cinder.format.scan.ByteSearch;
import java.util.stream.IntStream;

/// Finds the boundaries between JSON records without parsing them.
public final class JsonBoundaries {
    private static final String CONTINUATION_BYTES = "\",}]";

    /// @param inArray whether `offset` follows an element of an array of records
    public record Boundary(int offset, boolean inArray) {}

    private JsonBoundaries() {}

    /// Returns the last boundary up to `end`, or `start` if no record ends in the range.
    public static Boundary findLastBoundary(byte[] buffer, Boundary start, int end) {
        int first = ByteSearch.skipWhitespace(buffer, start.offset(), end);
        if (!start.inArray() && buffer[first] != '[') {
            int lineEnd = ByteSearch.findLast(buffer, first, end, (byte) '\n');
            while (lineEnd != ByteSearch.NOT_FOUND) {
                // A line feed is never inside a string, and only at the top level does no comma separate two objects.
                int previous = findLastToken(buffer, first, lineEnd);
                if (isBetweenObjects(buffer, previous, end)) {
                    return new Boundary(lineEnd + 1, false);
                }
                lineEnd = ByteSearch.findLast(buffer, first, previous, (byte) '\n');
            }
        }
        return scanBrackets(buffer, start, end);
    }

    /// Returns the start of the first line that lies between two top-level objects, or [ByteSearch#NOT_FOUND].
    /// `start` may be anywhere in the input.
    public static int findFirstBoundary(byte[] buffer, int start, int end) {
        int lineEnd = ByteSearch.findFirst(buffer, start, end, (byte) '\n');
        while (lineEnd != ByteSearch.NOT_FOUND) {
            int previous = findLastToken(buffer, start, lineEnd);
            if (previous >= start && isBetweenObjects(buffer, previous, end)) {
                return lineEnd + 1;
            }
            lineEnd = ByteSearch.findFirst(buffer, ByteSearch.skipWhitespace(buffer, lineEnd, end), end, (byte) '\n');
        }
        return ByteSearch.NOT_FOUND;
    }

    /// Returns the end of the line of the malformed record at `start` if that line appears to hold the whole record and
    /// no other, so that it can be rejected by itself. Otherwise returns [ByteSearch#NOT_FOUND].
    static int findSingleRecordLineEnd(byte[] buffer, int inputStart, int start, int limit) {
        int lineFeed = ByteSearch.findFirst(buffer, start, limit, (byte) '\n');
        int lineEnd = lineFeed == ByteSearch.NOT_FOUND ? limit : lineFeed;
        int previous = findLastToken(buffer, inputStart, start);
        int next = ByteSearch.skipWhitespace(buffer, lineEnd, limit);
        boolean startsLine = previous < inputStart
                || ByteSearch.findLast(buffer, previous, start, (byte) '\n') != ByteSearch.NOT_FOUND;
        boolean continues = next < limit
                && (CONTINUATION_BYTES.indexOf(buffer[next]) >= 0
                        || buffer[findLastToken(buffer, start, lineEnd)] == '[');
        boolean hasSeveralRecords =
                IntStream.range(start, lineEnd).anyMatch(position -> isBetweenObjects(buffer, position, lineEnd));
        return startsLine && !continues && !hasSeveralRecords && buffer[start] != ',' ? lineEnd : ByteSearch.NOT_FOUND;
    }

    private static boolean isBetweenObjects(byte[] buffer, int position, int end) {
        if (buffer[position] != '}') {
            return false;
        }
        int next = ByteSearch.skipWhitespace(buffer, position + 1, end);
        return next < end && buffer[next] == '{';
    }

    /// Returns the offset of the last byte in the range that is not whitespace, or `start - 1`.
    private static int findLastToken(byte[] buffer, int start, int end) {
        int position = end - 1;
        while (position >= start && ByteSearch.isWhitespace(buffer[position])) {
            position--;
        }
        return position;
    }

    /// Follows the nesting depth through the brackets outside strings.
    private static Boundary scanBrackets(byte[] buffer, Boundary start, int end) {
        BracketMatcher matcher = new BracketMatcher();
        int boundary = start.offset();
        boolean boundaryInArray = start.inArray();
        boolean inArray = start.inArray();
        int recordDepth = 0;
        for (int offset = start.offset(); offset < end; offset += ByteMasks.BLOCK_BYTES) {
            long brackets = matcher.matchBrackets(buffer, offset) & ByteMasks.maskRange(offset, end);
            for (; brackets != 0; brackets &= brackets - 1) {
                int position = offset + Long.numberOfTrailingZeros(brackets);
                byte bracket = buffer[position];
                if (bracket == '[' && recordDepth == 0 && !inArray) {
                    inArray = true;
                } else if (bracket == '[' || bracket == '{') {
                    recordDepth++;
                } else if (recordDepth > 1) {
                    recordDepth--;
                } else {
                    inArray &= recordDepth == 1;
                    recordDepth = 0;
                    boundary = position + 1;
                    boundaryInArray = inArray;
                }
            }
        }
        return new Boundary(boundary, boundaryInArray);
    }

    /// Carries the string and escape state from one 64-byte block to the next.
    private static final class BracketMatcher {
        private long inStringCarry;
        private long escapedCarry;

        long matchBrackets(byte[] buffer, int offset) {
            long escaped = escapedCarry;
            long backslashes = ByteMasks.matchByte(buffer, offset, (byte) '\\') & ~escaped;
            escapedCarry = 0;
            while (backslashes != 0) {
                long backslash = Long.lowestOneBit(backslashes);
                escaped |= backslash << 1;
                escapedCarry = backslash >>> 63;
                backslashes &= ~(backslash | escaped);
            }
            long quotes = ByteMasks.matchByte(buffer, offset, (byte) '"') & ~escaped;
            long inString = ByteMasks.computePrefixParity(quotes) ^ inStringCarry;
            inStringCarry = inString >> 63;
            long braces =
                    ByteMasks.matchByte(buffer, offset, (byte) '{') | ByteMasks.matchByte(buffer, offset, (byte) '}');
            long squareBrackets =
                    ByteMasks.matchByte(buffer, offset, (byte) '[') | ByteMasks.matchByte(buffer, offset, (byte) ']');
            return (braces | squareBrackets) & ~inString;
        }
    }
}

package io.cinder.format.csv;

import io.cinder.format.scan.ByteMasks;
import io.cinder.format.scan.ByteSearch;

/// Finds record boundaries without locating fields.
public final class CsvBoundaries {
    private CsvBoundaries() {}

    /// Returns the offset after the last line delimiter that ends a record, or `start`, which begins a record.
    public static int findLastBoundary(CsvSyntax syntax, byte[] buffer, int start, int end) {
        if (syntax.lineDelimiter().length > 1 || syntax.containsEscape(buffer, start, end)) {
            return scanFields(syntax, buffer, start, end);
        }
        if (syntax.quoting() != CsvSyntax.Quoting.ENCLOSED
                || ByteSearch.findFirst(buffer, start, end, syntax.quote()) == ByteSearch.NOT_FOUND) {
            return Math.max(start, ByteSearch.findLast(buffer, start, end, syntax.lineDelimiter()[0]) + 1);
        }
        return syntax.isMaskable() ? scanMasks(syntax, buffer, start, end) : scanFields(syntax, buffer, start, end);
    }

    private static int scanFields(CsvSyntax syntax, byte[] buffer, int start, int end) {
        CsvCursor cursor = new CsvCursor(syntax);
        cursor.setInput(buffer, start, end);
        int boundary = start;
        while (cursor.skipRecord() == CsvCursor.Terminator.LINE_DELIMITER) {
            boundary = cursor.getPosition();
        }
        return boundary;
    }

    private static int scanMasks(CsvSyntax syntax, byte[] buffer, int start, int end) {
        QuoteTracker tracker = new QuoteTracker();
        int boundary = start;
        for (int offset = start; offset < end; offset += ByteMasks.BLOCK_BYTES) {
            long lineEnds = ByteMasks.matchByte(buffer, offset, syntax.lineDelimiter()[0]);
            long separators = ByteMasks.matchByte(buffer, offset, syntax.separator()[0]);
            long quoted =
                    tracker.markQuotedBytes(ByteMasks.matchByte(buffer, offset, syntax.quote()), lineEnds | separators);
            long recordEnds = lineEnds & ~quoted & ByteMasks.maskRange(offset, end);
            if (recordEnds != 0) {
                boundary = offset + Long.SIZE - Long.numberOfLeadingZeros(recordEnds);
            }
        }
        return boundary;
    }
}

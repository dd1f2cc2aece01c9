package io.cinder.format.csv;

import io.cinder.format.scan.BoundaryScanner;
import io.cinder.format.scan.ByteMasks;
import io.cinder.format.scan.ByteSearch;
import java.util.List;
import java.util.stream.IntStream;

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

    /// Returns a scanner for each state in which a byte range might begin, or none if the syntax has more state than
    /// they follow.
    public static List<BoundaryScanner> createScanners(CsvSyntax syntax) {
        boolean enclosed = syntax.quoting() == CsvSyntax.Quoting.ENCLOSED;
        if (syntax.escape() != CsvSyntax.NO_ESCAPE
                || syntax.lineDelimiter().length > 1
                || (enclosed && !syntax.isMaskable())) {
            return List.of();
        }
        if (enclosed) {
            return IntStream.range(0, QuoteTracker.STATE_COUNT)
                    .<BoundaryScanner>mapToObj(state -> new QuoteTracker(syntax, state))
                    .toList();
        }
        return List.of((buffer, start, end) -> {
            int lineEnd = ByteSearch.findFirst(buffer, start, end, syntax.lineDelimiter());
            return lineEnd == ByteSearch.NOT_FOUND ? lineEnd : lineEnd + 1;
        });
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
        QuoteTracker tracker = new QuoteTracker(syntax, QuoteTracker.MAY_OPEN);
        int boundary = start;
        for (int offset = start; offset < end; offset += ByteMasks.BLOCK_BYTES) {
            long recordEnds = tracker.matchRecordEnds(buffer, offset, end);
            if (recordEnds != 0) {
                boundary = offset + Long.SIZE - Long.numberOfLeadingZeros(recordEnds);
            }
        }
        return boundary;
    }
}

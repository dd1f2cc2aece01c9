package io.cinder.format.csv;

import io.cinder.format.convert.FieldTable;
import io.cinder.format.scan.ByteMasks;

/// Indexes the delimiters of a regular block: one without quotes and escapes, whose lines all have the expected field
/// count and the same line ending. Not thread-safe.
final class DelimiterIndexer {
    private final CsvSyntax syntax;
    private final byte separator;
    private final byte lineDelimiter;
    /// All ones if a quote, or a carriage return, has a meaning under the syntax; otherwise 0.
    private final long quoteFilter;
    private final long carriageReturnFilter;
    private int lineEndByteCount;

    DelimiterIndexer(CsvSyntax syntax) {
        this.syntax = syntax;
        separator = syntax.separator()[0];
        lineDelimiter = syntax.lineDelimiter()[0];
        quoteFilter = syntax.quoting() == CsvSyntax.Quoting.NONE ? 0 : -1;
        carriageReturnFilter = syntax.hasDefaultLineDelimiter() ? -1 : 0;
    }

    /// Fills the empty `table` with the lines of a block that ends with a line delimiter. Returns false, and leaves the
    /// table empty, if the block is not regular.
    boolean indexBlock(byte[] buffer, int start, int end, CsvLayout layout, FieldTable table) {
        if (syntax.containsEscape(buffer, start, end)) {
            return false;
        }
        int[] bounds = table.getBounds();
        int delimiterCount = indexDelimiters(buffer, start, end, bounds);
        // CR and LF are both indexed, so that a CRLF row has one more, empty, field that nothing reads.
        boolean crlf = carriageReturnFilter != 0 && end - start >= 2 && buffer[end - 2] == '\r';
        int lineEndLength = crlf ? 2 : 1;
        if (delimiterCount == 0 || lineEndByteCount % lineEndLength != 0) {
            return false;
        }
        int rowCount = lineEndByteCount / lineEndLength;
        int rowStride = delimiterCount / rowCount;
        int fieldCount = rowStride - lineEndLength + 1;
        if (delimiterCount % rowCount != 0 || !layout.acceptsFieldCount(fieldCount)) {
            return false;
        }
        for (int index = rowStride; index <= delimiterCount; index += rowStride) {
            int lineEnd = bounds[index];
            if (buffer[lineEnd] != lineDelimiter || (crlf && buffer[lineEnd - 1] != '\r')) {
                return false;
            }
        }
        table.setIndexedRows(rowCount, fieldCount, rowStride);
        return true;
    }

    /// Returns the number of delimiters, or 0 if there is a quote.
    private int indexDelimiters(byte[] buffer, int start, int end, int[] bounds) {
        bounds[0] = start - 1;
        int boundCount = 1;
        int lineEndCount = 0;
        for (int offset = start; offset < end; offset += ByteMasks.BLOCK_BYTES) {
            long range = ByteMasks.maskRange(offset, end);
            if ((ByteMasks.matchByte(buffer, offset, syntax.quote()) & quoteFilter & range) != 0) {
                return 0;
            }
            long carriageReturns = ByteMasks.matchByte(buffer, offset, (byte) '\r') & carriageReturnFilter;
            long lineEnds = (ByteMasks.matchByte(buffer, offset, lineDelimiter) | carriageReturns) & range;
            long delimiters = (ByteMasks.matchByte(buffer, offset, separator) & range) | lineEnds;
            lineEndCount += Long.bitCount(lineEnds);
            boundCount = ByteMasks.appendPositions(delimiters, offset, bounds, boundCount);
        }
        lineEndByteCount = lineEndCount;
        return boundCount - 1;
    }
}

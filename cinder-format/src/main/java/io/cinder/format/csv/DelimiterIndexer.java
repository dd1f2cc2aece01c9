package io.cinder.format.csv;

import io.cinder.format.convert.FieldTable;
import io.cinder.format.scan.ByteMasks;
import io.cinder.format.scan.ByteOrderMarks;

/// Indexes the delimiters of a regular block: one whose lines all have the expected field count and the same line
/// ending, without escapes, empty rows or byte order marks, and with quotes only around whole fields.
/// Not thread-safe.
final class DelimiterIndexer {
    private final CsvSyntax syntax;
    private final byte separator;
    private final byte lineDelimiter;
    /// All ones if a quote, or a carriage return, has a meaning under the syntax; otherwise 0.
    private final long quoteFilter;
    private final long carriageReturnFilter;
    private int lineEndByteCount;
    private boolean hasQuotes;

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
            int previousLineEnd = bounds[index - rowStride];
            boolean hasOnlyDelimiters = lineEnd - previousLineEnd == rowStride;
            if ((hasOnlyDelimiters && fieldCount > 1)
                    || ByteOrderMarks.isMarkAt(buffer, previousLineEnd + 1)
                    || buffer[lineEnd] != lineDelimiter
                    || (crlf && buffer[lineEnd - 1] != '\r')) {
                return false;
            }
        }
        table.setIndexedRows(rowCount, fieldCount, rowStride, hasQuotes ? syntax.quote() : FieldTable.NO_QUOTE);
        return true;
    }

    /// Returns the number of delimiters, or 0 if a quote is undeclared, doubled, unclosed or inside a field.
    private int indexDelimiters(byte[] buffer, int start, int end, int[] bounds) {
        bounds[0] = start - 1;
        int boundCount = 1;
        int lineEndCount = 0;
        long quotedCarry = 0;
        hasQuotes = false;
        for (int offset = start; offset < end; offset += ByteMasks.BLOCK_BYTES) {
            long range = ByteMasks.maskRange(offset, end);
            long quotes = ByteMasks.matchByte(buffer, offset, syntax.quote()) & quoteFilter & range;
            long carriageReturns = ByteMasks.matchByte(buffer, offset, (byte) '\r') & carriageReturnFilter;
            long lineEnds = ByteMasks.matchByte(buffer, offset, lineDelimiter) | carriageReturns;
            long delimiters = (ByteMasks.matchByte(buffer, offset, separator) | lineEnds) & range;
            if ((quotes | quotedCarry) != 0) {
                long quoted = ByteMasks.computePrefixParity(quotes) ^ quotedCarry;
                long fieldStarts = (delimiters << 1) | (bounds[boundCount - 1] == offset - 1 ? 1 : 0);
                long fieldEnds =
                        (delimiters >>> 1) | (isDelimiter(buffer[offset + ByteMasks.BLOCK_BYTES]) ? Long.MIN_VALUE : 0);
                long strayQuotes = quotes & ((quoted & ~fieldStarts) | (~quoted & ~fieldEnds));
                if (strayQuotes != 0 || syntax.quoting() != CsvSyntax.Quoting.ENCLOSED) {
                    return 0;
                }
                delimiters &= ~quoted;
                quotedCarry = quoted >> 63;
                hasQuotes = true;
            }
            lineEndCount += Long.bitCount(lineEnds & delimiters);
            boundCount = ByteMasks.appendPositions(delimiters, offset, bounds, boundCount);
        }
        lineEndByteCount = lineEndCount;
        return quotedCarry == 0 ? boundCount - 1 : 0;
    }

    private boolean isDelimiter(byte value) {
        return value == separator || value == lineDelimiter || (value == '\r' && carriageReturnFilter != 0);
    }
}

package io.cinder.format.csv;

import io.cinder.core.batch.VectorSupport;
import io.cinder.format.convert.FieldTable;
import io.cinder.format.scan.ByteCompression;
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
    private final ByteCompression.Stops specialBytes;

    /// No block so far had a quote or a carriage return.
    private boolean expectsPlainText = VectorSupport.HAS_BYTE_PERMUTATION;

    private int lineEndByteCount;
    private boolean hasQuotes;

    DelimiterIndexer(CsvSyntax syntax) {
        this.syntax = syntax;
        separator = syntax.separator()[0];
        lineDelimiter = syntax.lineDelimiter()[0];
        quoteFilter = syntax.quoting() == CsvSyntax.Quoting.NONE ? 0 : -1;
        carriageReturnFilter = syntax.hasDefaultLineDelimiter() ? -1 : 0;
        specialBytes = new ByteCompression.Stops(syntax.quote(), (byte) '\r');
    }

    /// Fills the empty `table` with the first lines of a block that ends with a line delimiter, and returns their end.
    /// Returns `start`, and leaves the table empty, if the block is not regular.
    int indexBlock(byte[] buffer, int start, int end, CsvLayout layout, FieldTable table) {
        if (syntax.containsEscape(buffer, start, end)) {
            return start;
        }
        // A first line with a special byte spares the plain attempt.
        expectsPlainText &= buffer[start] != syntax.quote() && buffer[end - 2] != '\r';
        int delimiterCount = indexDelimiters(buffer, start, end, table);
        int[] bounds = table.getBounds();
        // CR and LF are both indexed, so that a CRLF row has one more, empty, field that nothing reads.
        boolean crlf = carriageReturnFilter != 0 && end - start >= 2 && buffer[end - 2] == '\r';
        int lineEndLength = crlf ? 2 : 1;
        if (delimiterCount == 0 || lineEndByteCount % lineEndLength != 0) {
            return start;
        }
        int rowCount = lineEndByteCount / lineEndLength;
        int rowStride = delimiterCount / rowCount;
        int fieldCount = rowStride - lineEndLength + 1;
        if (delimiterCount % rowCount != 0 || !layout.acceptsFieldCount(fieldCount)) {
            return start;
        }
        for (int index = rowStride; index <= delimiterCount; index += rowStride) {
            int lineEnd = bounds[index];
            int previousLineEnd = bounds[index - rowStride];
            boolean hasOnlyDelimiters = lineEnd - previousLineEnd == rowStride;
            if ((hasOnlyDelimiters && fieldCount > 1)
                    || ByteOrderMarks.isMarkAt(buffer, previousLineEnd + 1)
                    || buffer[lineEnd] != lineDelimiter
                    || (crlf && buffer[lineEnd - 1] != '\r')) {
                return start;
            }
        }
        rowCount = Math.min(rowCount, FieldTable.MAX_ROW_COUNT);
        table.setIndexedRows(rowCount, fieldCount, rowStride, hasQuotes ? syntax.quote() : FieldTable.NO_QUOTE);
        return bounds[rowCount * rowStride] + 1;
    }

    /// Adds the line at `start` to the paired rows of `table` if it is regular and has no quote or carriage return.
    /// Returns the start of the next line, or `start`.
    int addPlainLine(byte[] buffer, int start, int limit, CsvLayout layout, FieldTable table) {
        int[] bounds = table.getBounds();
        int index = table.getNextRowIndex();
        int lastIndex = index + 2 * (layout.mapping().fieldCount() - 1);
        bounds[index] = start - 1;
        int end = start;
        long stops;
        do {
            stops = ByteMasks.matchByte(buffer, end, lineDelimiter)
                    | (ByteMasks.matchByte(buffer, end, syntax.quote()) & quoteFilter)
                    | (ByteMasks.matchByte(buffer, end, (byte) '\r') & carriageReturnFilter)
                    | ~ByteMasks.maskRange(end, limit);
            long separators = ByteMasks.matchByte(buffer, end, separator) & (stops - 1) & ~stops;
            if (index + 2 * Long.bitCount(separators) > lastIndex) {
                return start;
            }
            for (; separators != 0; separators &= separators - 1) {
                int position = end + Long.numberOfTrailingZeros(separators);
                bounds[++index] = position;
                bounds[++index] = position;
            }
            end += Long.numberOfTrailingZeros(stops);
        } while (stops == 0);
        boolean hasOnlySeparators = end - start < layout.mapping().fieldCount();
        if (index != lastIndex
                || hasOnlySeparators
                || (end < limit && buffer[end] != lineDelimiter)
                || syntax.containsEscape(buffer, start, end)) {
            return start;
        }
        bounds[index + 1] = end;
        table.addPlainRow(start);
        return Math.min(end + 1, limit);
    }

    /// Returns the number of delimiters, or 0 if a quote is undeclared, doubled, unclosed or inside a field.
    private int indexDelimiters(byte[] buffer, int start, int end, FieldTable table) {
        if (expectsPlainText && VectorSupport.isPreferred()) {
            int[] bounds = table.reserveBounds(1 + end - start);
            ByteCompression.MatchCounts counts =
                    ByteCompression.listMatches(buffer, start, end, separator, lineDelimiter, specialBytes, bounds);
            if (counts != null) {
                bounds[0] = start - 1;
                lineEndByteCount = counts.secondCount();
                hasQuotes = false;
                return counts.totalCount();
            }
            expectsPlainText = false;
        }
        int maskCount = Math.ceilDiv(end - start, ByteMasks.BLOCK_BYTES);
        long[] delimiterMasks = table.getScratch().reserveMasks(1, maskCount)[0];
        if (!markDelimiters(buffer, start, end, delimiterMasks, maskCount)) {
            return 0;
        }
        int[] bounds = table.reserveBounds(1 + ByteMasks.countMarks(delimiterMasks, end - start));
        bounds[0] = start - 1;
        return ByteCompression.listPositions(start, delimiterMasks, maskCount, bounds, 1) - 1;
    }

    /// Makes no call, so that the compared bytes stay in vector registers.
    private boolean markDelimiters(byte[] buffer, int start, int end, long[] delimiterMasks, int maskCount) {
        int lineEndCount = 0;
        long quotedCarry = 0;
        hasQuotes = false;
        for (int index = 0; index < maskCount; index++) {
            int offset = start + index * ByteMasks.BLOCK_BYTES;
            long range = ByteMasks.maskRange(offset, end);
            long quotes = ByteMasks.matchByte(buffer, offset, syntax.quote()) & quoteFilter & range;
            long carriageReturns = ByteMasks.matchByte(buffer, offset, (byte) '\r') & carriageReturnFilter;
            long lineEnds = ByteMasks.matchByte(buffer, offset, lineDelimiter) | carriageReturns;
            long delimiters = (ByteMasks.matchByte(buffer, offset, separator) | lineEnds) & range;
            if ((quotes | quotedCarry) != 0) {
                long quoted = ByteMasks.computePrefixParity(quotes) ^ quotedCarry;
                long fieldStarts = (delimiters << 1) | (index == 0 ? 1 : delimiterMasks[index - 1] >>> 63);
                long fieldEnds =
                        (delimiters >>> 1) | (isDelimiter(buffer[offset + ByteMasks.BLOCK_BYTES]) ? Long.MIN_VALUE : 0);
                long strayQuotes = quotes & ((quoted & ~fieldStarts) | (~quoted & ~fieldEnds));
                if (strayQuotes != 0 || syntax.quoting() != CsvSyntax.Quoting.ENCLOSED) {
                    return false;
                }
                delimiters &= ~quoted;
                quotedCarry = quoted >> 63;
                hasQuotes = true;
            }
            lineEndCount += Long.bitCount(lineEnds & delimiters);
            delimiterMasks[index] = delimiters;
        }
        lineEndByteCount = lineEndCount;
        return quotedCarry == 0;
    }

    private boolean isDelimiter(byte value) {
        return value == separator || value == lineDelimiter || (value == '\r' && carriageReturnFilter != 0);
    }
}

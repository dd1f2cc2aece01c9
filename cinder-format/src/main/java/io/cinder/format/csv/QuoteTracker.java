package io.cinder.format.csv;

import io.cinder.format.scan.BoundaryScanner;
import io.cinder.format.scan.ByteMasks;
import io.cinder.format.scan.ByteSearch;

/// Follows the quote state through consecutive bytes, 64 at a time, under a maskable syntax. Not thread-safe.
final class QuoteTracker implements BoundaryScanner {
    /// After a delimiter or a closing quote, where a quote opens a field or, being doubled, continues it.
    static final int MAY_OPEN = 0;
    /// Inside an unquoted field, where a quote is text, as in `5" disk`.
    private static final int UNQUOTED = 1;
    private static final int QUOTED = 2;
    static final int STATE_COUNT = 3;

    private final CsvSyntax syntax;
    private int state;

    QuoteTracker(CsvSyntax syntax, int state) {
        this.syntax = syntax;
        this.state = state;
    }

    @Override
    public int findFirstBoundary(byte[] buffer, int start, int end) {
        int boundary = ByteSearch.NOT_FOUND;
        for (int offset = start; offset < end; offset += ByteMasks.BLOCK_BYTES) {
            if (boundary != ByteSearch.NOT_FOUND || state == QUOTED) {
                // In a run without quotes, only the last byte affects the state.
                int nextQuote = ByteSearch.findFirst(buffer, offset, end, syntax.quote());
                offset = Math.max(offset, (nextQuote == ByteSearch.NOT_FOUND ? end : nextQuote) - 1);
            }
            long recordEnds = matchRecordEnds(buffer, offset, end);
            if (boundary == ByteSearch.NOT_FOUND && recordEnds != 0) {
                boundary = offset + Long.numberOfTrailingZeros(recordEnds) + 1;
            }
        }
        return boundary;
    }

    @Override
    public int getState() {
        return state;
    }

    /// Consumes the block at `offset`, up to `end`, and marks its line delimiters outside quotes.
    long matchRecordEnds(byte[] buffer, int offset, int end) {
        long range = ByteMasks.maskRange(offset, end);
        long lineEnds = ByteMasks.matchByte(buffer, offset, syntax.lineDelimiter()[0]) & range;
        long delimiters = ByteMasks.matchByte(buffer, offset, syntax.separator()[0]) | lineEnds;
        long quotes = ByteMasks.matchByte(buffer, offset, syntax.quote()) & range;
        long quoted;
        long literalQuotes;
        // Parity is right up to the first quote that would open where none may. Remove it, and compute parity again.
        do {
            quoted = ByteMasks.computePrefixParity(quotes) ^ (state == QUOTED ? -1 : 0);
            literalQuotes = quotes & quoted & ~(((delimiters | quotes) << 1) | (state == MAY_OPEN ? 1 : 0));
            quotes ^= Long.lowestOneBit(literalQuotes);
        } while (literalQuotes != 0);
        int lastBit = Long.bitCount(range) - 1;
        long unquoted = ~(quoted | delimiters | quotes);
        state = (int) (QUOTED * ((quoted >>> lastBit) & 1) + UNQUOTED * ((unquoted >>> lastBit) & 1));
        return lineEnds & ~quoted;
    }
}

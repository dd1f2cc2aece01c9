package io.cinder.format.csv;

import io.cinder.format.scan.ByteMasks;

/// Follows the quote state through consecutive 64-byte blocks, from the start of a record. Not thread-safe.
final class QuoteTracker {
    /// All ones if the last block ended inside a quoted field.
    private long quotedCarry;
    /// 1 if a quote in the first byte of the next block is not text.
    private long mayOpenCarry = 1;

    /// Returns the mask of the opening quotes and the bytes that they enclose.
    long markQuotedBytes(long quotes, long delimiters) {
        while (true) {
            long quoted = ByteMasks.computePrefixParity(quotes) ^ quotedCarry;
            // A quote opens only after a delimiter or, when doubled, after a closing quote. Elsewhere it is text, as
            // in 5" disk, and parity is computed again without it.
            long literalQuotes = quotes & quoted & ~(((delimiters | quotes) << 1) | mayOpenCarry);
            if (literalQuotes == 0) {
                quotedCarry = quoted >> 63;
                mayOpenCarry = (delimiters | quotes) >>> 63;
                return quoted;
            }
            quotes ^= Long.lowestOneBit(literalQuotes);
        }
    }
}

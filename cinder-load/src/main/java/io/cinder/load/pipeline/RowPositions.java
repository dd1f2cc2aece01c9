package io.cinder.load.pipeline;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;

/// Divides the positions of a key table's rows among the parts of one load.
///
/// A *part* is a request of a two-phase transaction, a statement of a SQL transaction, or a split of a file load. Its
/// rows take increasing positions from its first one, which depend only on its input, so a retried part repeats them.
public final class RowPositions {
    /// Within a part, a position is at most the number of input bytes or rows before its row.
    private static final int PART_BITS = 40;

    private static final long MAX_PART_COUNT = 1L << (Long.SIZE - 1 - PART_BITS);

    private RowPositions() {}

    public static long getFirstPosition(long partIndex) {
        if (partIndex >= MAX_PART_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The transaction has more than maxWriteCount=%d statements or requests".formatted(MAX_PART_COUNT));
        }
        return partIndex << PART_BITS;
    }
}

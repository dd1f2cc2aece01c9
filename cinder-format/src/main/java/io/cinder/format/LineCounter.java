package io.cinder.format;

import io.cinder.format.scan.ByteSearch;

/// Maps offsets in a chunk to lines, so that the tokenizers need not count. Ascending offsets cost one pass in all. Not
/// thread-safe.
final class LineCounter {
    private final InputChunk chunk;
    private final byte[] lineDelimiter;
    private int countedEnd;
    private long line = 1;

    LineCounter(InputChunk chunk) {
        this.chunk = chunk;
        lineDelimiter = chunk.plan().getOptions().csvSyntax().lineDelimiter();
        countedEnd = chunk.start();
    }

    /// Counts up to `start`, and takes the count for the range from there to `end` as given.
    void addLines(int start, int end, int lineCount) {
        // A longer delimiter could straddle the end of the counted range.
        if (lineDelimiter.length == 1) {
            line = findLine(start) + lineCount;
            countedEnd = end;
        }
    }

    long findLine(int offset) {
        if (offset < countedEnd) {
            countedEnd = chunk.start();
            line = 1;
        }
        line += ByteSearch.countOccurrences(chunk.buffer(), countedEnd, offset, lineDelimiter);
        countedEnd = offset;
        return line;
    }
}

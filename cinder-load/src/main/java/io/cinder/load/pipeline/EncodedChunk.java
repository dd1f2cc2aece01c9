package io.cinder.load.pipeline;

import io.cinder.format.ParseResult;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.storage.segment.EncodedSegment;
import java.util.List;

/// The loaded rows of one chunk as segments, and the report on its other rows.
public record EncodedChunk(ParseResult parseResult, List<EncodedSegment> segments, long unselectedRowCount) {
    public static final EncodedChunk EMPTY = new EncodedChunk(ParseResult.EMPTY, List.of(), 0);

    /// Returns the row counts. The input size is 0.
    public LoadCounters countRows() {
        long rowCount = 0;
        long childRowCount = 0;
        for (EncodedSegment segment : segments) {
            rowCount += segment.rowCount();
            childRowCount += segment.tableIndex() > 0 ? segment.rowCount() : 0;
        }
        return new LoadCounters(rowCount, parseResult.rejectedRowCount(), unselectedRowCount, 0, childRowCount);
    }
}

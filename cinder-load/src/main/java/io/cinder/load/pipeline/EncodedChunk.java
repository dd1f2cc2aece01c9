package io.cinder.load.pipeline;

import io.cinder.format.ParseResult;
import io.cinder.storage.segment.EncodedSegment;
import java.util.List;

/// The valid rows of one chunk as segments, and the report on its other rows.
record EncodedChunk(ParseResult parseResult, List<EncodedSegment> segments) {
    int countRows() {
        return segments.stream().mapToInt(EncodedSegment::rowCount).sum();
    }
}

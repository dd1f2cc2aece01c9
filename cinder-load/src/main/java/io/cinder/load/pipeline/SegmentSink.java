package io.cinder.load.pipeline;

import io.cinder.storage.segment.EncodedSegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// The destination of a pipeline's segments. Calls and completions are on the event loop.
@FunctionalInterface
public interface SegmentSink {
    /// Completes when `segments` no longer occupy memory. Writes may overlap.
    ///
    /// @param isLast true for exactly one call, the final one, whose list may be empty
    CompletableFuture<?> writeSegments(List<EncodedSegment> segments, boolean isLast);
}

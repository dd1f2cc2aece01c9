package io.cinder.load.pipeline;

import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.storage.segment.EncodedSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/// Collects a pipeline's segments into writes, and accounts for them until they are written. It belongs to the event
/// loop.
final class SegmentBuffer {
    /// The approximate heap size of the objects that describe and route a segment.
    private static final int SEGMENT_OVERHEAD_BYTES = 256;

    private final Scheduler scheduler;
    private final MemoryBudget.Account account;
    private final SegmentSink sink;
    private final Runnable onWritten;
    private final Consumer<CinderException> onFailure;
    private List<EncodedSegment> segments = new ArrayList<>();
    private long bufferedBytes;
    private long heldBytes;
    private int runningWriteCount;

    SegmentBuffer(
            Scheduler scheduler,
            MemoryBudget.Account account,
            SegmentSink sink,
            Runnable onWritten,
            Consumer<CinderException> onFailure) {
        this.scheduler = scheduler;
        this.account = account;
        this.sink = sink;
        this.onWritten = onWritten;
        this.onFailure = onFailure;
    }

    /// Returns the size of the segments that no write has taken yet.
    long getBufferedBytes() {
        return bufferedBytes;
    }

    /// Returns the size of the buffered segments and of those in running writes.
    long getHeldBytes() {
        return heldBytes;
    }

    boolean isWriting() {
        return runningWriteCount > 0;
    }

    void addSegments(List<EncodedSegment> newSegments) {
        long sizeBytes = 0;
        for (EncodedSegment segment : newSegments) {
            sizeBytes += SEGMENT_OVERHEAD_BYTES + segment.bytes().remaining();
        }
        segments.addAll(newSegments);
        bufferedBytes += sizeBytes;
        heldBytes += sizeBytes;
        account.addBytes(sizeBytes);
    }

    void flushSegments(boolean isLast) {
        List<EncodedSegment> flushed = segments;
        long sizeBytes = bufferedBytes;
        segments = new ArrayList<>();
        bufferedBytes = 0;
        runningWriteCount++;
        Futures.addCallback(
                sink.writeSegments(flushed, isLast),
                scheduler,
                _ -> {
                    runningWriteCount--;
                    heldBytes -= sizeBytes;
                    account.addBytes(-sizeBytes);
                    onWritten.run();
                },
                onFailure);
    }
}

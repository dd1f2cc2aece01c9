package io.cinder.load.pipeline;

import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.admission.LoadAdmission;
import io.cinder.load.admission.LoadMemory;
import io.cinder.storage.segment.EncodedSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/// Collects a pipeline's segments into writes, and accounts for them until they are written. It belongs to the
/// event loop.
///
/// With hundreds of tablets, a chunk has only a few rows for each. Replicas need heap for every segment, so a long
/// load of that kind collects more segments while memory is free, and merges them before each write.
final class SegmentBuffer {
    /// The approximate heap size of the objects that describe and route a segment.
    private static final int SEGMENT_OVERHEAD_BYTES = 256;

    /// Below this mean, the fixed cost of a segment on three replicas exceeds that of merging its rows once.
    private static final int MIN_UNMERGED_ROW_COUNT = 256;

    /// A chunk of CSV usually gives a segment of a seventh of its size.
    private static final int CHUNK_BYTES_PER_EARLY_SEGMENT = 16;

    private final PipelineContext context;
    private final List<TableSchema> schemas;
    private final LoadAdmission.Ticket ticket;
    private final LoadMemory.Account account;
    private final SegmentSink sink;
    private final Runnable onWritten;
    private final Consumer<CinderException> onFailure;
    private List<EncodedSegment> segments = new ArrayList<>();
    /// Completes when the sink has been called for all flushes so far, which keeps those calls in order.
    private CompletableFuture<?> sinkCalls = CompletableFuture.allOf();
    private long bufferedBytes;
    private long bufferedRowCount;

    private int runningWriteCount;

    SegmentBuffer(
            PipelineContext context,
            List<TableSchema> schemas,
            LoadAdmission.Ticket ticket,
            LoadMemory.Account account,
            SegmentSink sink,
            Runnable onWritten,
            Consumer<CinderException> onFailure) {
        this.context = context;
        this.schemas = schemas;
        this.ticket = ticket;
        this.account = account;
        this.sink = sink;
        this.onWritten = onWritten;
        this.onFailure = onFailure;
    }

    boolean isEmpty() {
        return segments.isEmpty();
    }

    boolean isWriting() {
        return runningWriteCount > 0;
    }

    boolean isFull() {
        PipelineConfig config = context.config();
        return context.memory().isExhausted()
                || bufferedBytes >= Math.max(config.chunkBytes(), hasTinySegments() ? config.mergeBytes() : 0);
    }

    /// Returns whether to write now, while the load waits for its client, so that less is left after the last byte.
    /// That pays only for a few large segments: a write has a fixed cost for each tablet.
    boolean isWorthEarlyWrite() {
        long minSegmentBytes = context.config().chunkBytes() / CHUNK_BYTES_PER_EARLY_SEGMENT;
        return !segments.isEmpty() && bufferedBytes >= minSegmentBytes * segments.size();
    }

    void addSegments(List<EncodedSegment> newSegments) {
        long sizeBytes = 0;
        for (EncodedSegment segment : newSegments) {
            sizeBytes += getMemoryBytes(segment);
            bufferedRowCount += segment.rowCount();
        }
        segments.addAll(newSegments);
        bufferedBytes += sizeBytes;
        account.addBytes(sizeBytes);
    }

    void discardSegments() {
        account.addBytes(-bufferedBytes);
        clearBuffer();
    }

    /// The last write is never merged, because the client waits for it.
    void flushSegments(boolean isLast) {
        List<EncodedSegment> flushed = segments;
        long sizeBytes = bufferedBytes;
        CompletableFuture<List<EncodedSegment>> prepared = !isLast && hasTinySegments()
                ? context.tasks()
                        .submitTask(
                                ticket.isBacklog(),
                                /* expressionKey= */ null,
                                workspace -> workspace.mergeByTablet(schemas, flushed))
                : CompletableFuture.completedFuture(flushed);
        clearBuffer();
        // While memory is free, a large write counts as one chunk, so that it does not stop other flows.
        long costBytes = Math.clamp(
                sizeBytes, 1, account.isWithinShare() ? context.config().chunkBytes() : Long.MAX_VALUE);
        ticket.addBytes(costBytes);
        runningWriteCount++;
        sinkCalls = prepared.thenAcceptBoth(sinkCalls, (written, _) -> {
            long startNanos = context.scheduler().getNanoTime();
            Futures.addCallback(
                    sink.writeSegments(written, isLast),
                    context.scheduler(),
                    _ -> endWrite(sizeBytes, costBytes, startNanos),
                    onFailure);
        });
        Futures.addCallback(sinkCalls, context.scheduler(), _ -> {}, onFailure);
    }

    private void clearBuffer() {
        segments = new ArrayList<>();
        bufferedBytes = 0;
        bufferedRowCount = 0;
    }

    private void endWrite(long sizeBytes, long costBytes, long startNanos) {
        runningWriteCount--;
        ticket.recordWrite(costBytes, context.scheduler().getNanoTime() - startNanos);
        ticket.addBytes(-costBytes);
        account.addBytes(-sizeBytes);
        onWritten.run();
    }

    private boolean hasTinySegments() {
        return bufferedRowCount < (long) MIN_UNMERGED_ROW_COUNT * segments.size();
    }

    static long getMemoryBytes(EncodedSegment segment) {
        long sizeBytes = SEGMENT_OVERHEAD_BYTES + (long) segment.bytes().remaining();
        for (EncodedSegment.ViewDelta delta : segment.viewDeltas()) {
            sizeBytes += delta.segments().stream()
                    .mapToLong(SegmentBuffer::getMemoryBytes)
                    .sum();
        }
        return sizeBytes;
    }
}

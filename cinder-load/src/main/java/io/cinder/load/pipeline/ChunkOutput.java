package io.cinder.load.pipeline;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.view.ViewAggregator;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.sql.expression.StringLimit;
import io.cinder.storage.segment.EncodedSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Collects the segments of one chunk's batches, for a table and its materialized views. One thread uses it.
///
/// A segment takes some bytes for each column, however few its rows. So short rows for a wide table with many
/// partitions give far more output than input, unless the segments of each tablet are merged as they accumulate.
public final class ChunkOutput {
    /// See [#limitExpansion].
    static final class ExpansionException extends RuntimeException {
        ExpansionException() {
            super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        }
    }

    /// The part of a workspace that packed rows and their sort may take.
    private static final int MAX_APPENDED_CHUNK_COUNT = 2;

    private final TableSchema schema;
    private final List<ViewAggregator> views;
    private final Set<Integer> viewColumns;
    private final TaskWorkspace workspace;
    private List<EncodedSegment> segments = new ArrayList<>();
    private long nextPosition;
    /// The last batch of the packed rows, which has their dictionaries; null if there are none.
    private @Nullable ColumnBatch appendedBatch;

    private long sizeBytes;
    private long lastBatchBytes;
    private long mergedBytes;
    private long otherBytes;
    private boolean limitsExpansion;

    /// @param firstPosition in a key table, that of the first row; the others follow in the order of their arrival
    public ChunkOutput(TableSchema schema, List<ViewAggregator> views, long firstPosition, TaskWorkspace workspace) {
        this.nextPosition = firstPosition;
        this.views = views;
        this.viewColumns = views.isEmpty()
                ? Set.of()
                : views.stream()
                        .flatMap(view -> view.getSourceIndexes().stream())
                        .collect(Collectors.toSet());
        this.schema = schema;
        this.workspace = workspace;
    }

    /// Makes [#encodeBatch] throw [ExpansionException] if the segments would exceed their rows by two chunks.
    void limitExpansion() {
        limitsExpansion = true;
    }

    /// Throws if there is no memory for the segments, whose size it estimates by their strings and by the segments of
    /// the previous batch.
    public void encodeBatch(ColumnBatch batch) {
        if (batch.getRowCount() == 0) {
            return;
        }
        if (schema.isKeyTable()) {
            writePositions(batch);
        }
        List<EncodedSegment> added =
                workspace.encoder.encodeBatch(schema, batch, stringBytes -> reserveMemory(batch, stringBytes));
        addSegments(views.isEmpty() ? added : attachDeltas(added, batch));
    }

    /// Packs `batch` for a later [#encodeAppendedRows], or encodes the packed rows now if they fill the workspace.
    /// Returns whether packed rows remain, whose dictionaries the next batch must then continue.
    boolean appendBatch(ColumnBatch batch) {
        if (batch.getRowCount() > 0) {
            if (appendedBatch == null) {
                workspace.encoder.startRows();
            }
            appendedBatch = batch;
            workspace.encoder.appendBatch(schema, batch);
            if (workspace.encoder.getAppendedBytes() > (long) MAX_APPENDED_CHUNK_COUNT * workspace.getChunkBytes()
                    || (!views.isEmpty()
                            && workspace.encoder.getAppendedRowCount()
                                    >= workspace.getMaxRowCount(viewColumns.size() + 1))) {
                encodeAppendedRows();
            }
        }
        return appendedBatch != null;
    }

    void encodeAppendedRows() {
        ColumnBatch batch = appendedBatch;
        if (batch != null) {
            appendedBatch = null;
            List<EncodedSegment> added =
                    workspace.encoder.encodeAppendedRows(schema, stringBytes -> reserveMemory(batch, stringBytes));
            addSegments(
                    views.isEmpty() ? added : attachDeltas(added, workspace.encoder.unpackRows(schema, viewColumns)));
        }
    }

    private List<EncodedSegment> attachDeltas(List<EncodedSegment> added, ColumnBatch rows) {
        List<EncodedSegment> result = new ArrayList<>(added);
        result.set(0, added.getFirst().withViewDeltas(encodeDeltas(rows)));
        return result;
    }

    private void addSegments(List<EncodedSegment> added) {
        segments.addAll(added);
        lastBatchBytes = sumSizeBytes(added);
        sizeBytes += lastBatchBytes;
        // Doubling keeps the work linear if merges do not shrink the output.
        if (sizeBytes > 2 * Math.max(mergedBytes, workspace.getChunkBytes())) {
            workspace.reserveOutput(otherBytes + 2 * sizeBytes);
            segments = workspace.mergeByTablet(schema, segments);
            mergedBytes = sumSizeBytes(segments);
            sizeBytes = mergedBytes;
        }
    }

    /// Throws `LIMIT_EXCEEDED` if the segments outgrow what a task can always get, also while it merges them. A
    /// retryable error would make every retry compute them again.
    void checkComputedSize() {
        long maxSizeBytes = StringLimit.MAX_SIZE_BYTES / 2;
        if (sizeBytes > maxSizeBytes) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The strings that expressions compute for one chunk of the input take more than maxSizeBytes=%d; send fewer rows per load"
                            .formatted(maxSizeBytes));
        }
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /// Sets the size of the task's segments for other tables, which each reservation must include.
    void setOtherBytes(long newOtherBytes) {
        otherBytes = newOtherBytes;
    }

    public List<EncodedSegment> getSegments() {
        return segments;
    }

    private void writePositions(ColumnBatch batch) {
        int columnIndex = schema.getColumnIndex(schema.getReplaceColumns().positionColumnId());
        long[] positions = ((LongVector) batch.getVector(columnIndex)).getValues();
        for (int row = 0; row < batch.getRowCount(); row++) {
            // The rows of a DELETE or UPDATE have negative positions, and keep them.
            positions[row] = positions[row] < 0 ? positions[row] : nextPosition++;
        }
    }

    /// A view whose expressions fail for these rows gets no delta, and so a gap instead of failing the load.
    private List<EncodedSegment.ViewDelta> encodeDeltas(ColumnBatch batch) {
        List<EncodedSegment.ViewDelta> deltas = new ArrayList<>();
        for (ViewAggregator aggregator : views) {
            MaterializedView view = aggregator.getView();
            try {
                ColumnBatch rows = aggregator.aggregateBatch(batch, workspace.grouper, workspace::checkNotCancelled);
                deltas.add(new EncodedSegment.ViewDelta(
                        view.id(), batch.getRowCount(), workspace.deltaEncoder.encodeBatch(view.schema(), rows)));
            } catch (CinderException failure) {
                if (failure.getCode().isRetryable()) {
                    throw failure;
                }
            }
        }
        return deltas;
    }

    private void reserveMemory(ColumnBatch batch, long stringBytes) {
        long copiedBytes = stringBytes - TaskWorkspace.sumDictionaryBytes(batch, StringDictionary::getSizeBytes);
        if (limitsExpansion && sizeBytes + Math.max(0, copiedBytes) > 2L * workspace.getChunkBytes()) {
            throw new ExpansionException();
        }
        // The encoder's buffer doubles, and the workspace covers it for one chunk.
        long bufferBytes = 2 * Math.max(0, stringBytes - workspace.getChunkBytes());
        workspace.reserveOutput(otherBytes + sizeBytes + Math.max(lastBatchBytes, stringBytes) + bufferBytes);
        if (copiedBytes > 2L * workspace.getChunkBytes()) {
            workspace.preventReuse();
        }
    }

    private static long sumSizeBytes(List<EncodedSegment> segments) {
        long sizeBytes = 0;
        for (EncodedSegment segment : segments) {
            sizeBytes += SegmentBuffer.getMemoryBytes(segment);
        }
        return sizeBytes;
    }
}

package io.cinder.load.pipeline;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.format.ChunkParser;
import io.cinder.format.InputChunk;
import io.cinder.format.ParseResult;
import io.cinder.format.convert.RowSink;
import io.cinder.load.transform.RowMapping;

/// Encodes one chunk whose text arrives as consecutive windows. Text, fields and vectors stay in the L2 cache, and only
/// packed rows reach the memory. One task uses it, with its workspace.
public final class WindowEncoder implements RowSink {
    /// The vectors of this many values, 256 KiB, are packed at a time.
    private static final int BATCH_VALUE_COUNT = 32 << 10;

    /// Packing has a fixed cost for each column.
    private static final int MIN_BATCH_ROW_COUNT = 256;

    private static final int MAX_BATCH_ROW_COUNT = 1_024;

    /// Beyond this, even the smallest batches exceed the cache, and most values are usually NULL.
    private static final int MAX_COLUMN_COUNT = 512;

    private final RowMapping mapping;
    private final TaskWorkspace workspace;
    private final ChunkOutput output;
    private final ChunkParser.Windows windows;
    private ParseResult result = ParseResult.EMPTY;

    /// @param mapping passes [#acceptsMapping]
    /// @param expectedBytes the size of the chunk, approximately
    public WindowEncoder(RowMapping mapping, ChunkOutput output, int expectedBytes, TaskWorkspace workspace) {
        this.mapping = mapping;
        this.workspace = workspace;
        this.output = output;
        ColumnBatch batch = workspace.getBatch(mapping.getInputPlan());
        int rowCount =
                Math.clamp(BATCH_VALUE_COUNT / batch.getVectors().size(), MIN_BATCH_ROW_COUNT, MAX_BATCH_ROW_COUNT);
        windows = workspace.parser.openWindows(batch, expectedBytes, rowCount, this);
    }

    /// Expressions need the whole chunk, to run again after a preemption.
    public static boolean acceptsMapping(RowMapping mapping) {
        return mapping.isProjection()
                && !mapping.getSchema().isKeyTable()
                && mapping.getSchema().columns().size() <= MAX_COLUMN_COUNT;
    }

    /// Encodes the messages of [ChunkParser#parseMessages] as the whole chunk.
    public EncodedChunk encodeMessages(byte[] buffer, int[] offsets, int messageCount) {
        result = windows.parseMessages(mapping.getInputPlan(), buffer, offsets, messageCount);
        return finishChunk();
    }

    @Override
    public boolean addRows(ColumnBatch rows) {
        workspace.checkNotCancelled();
        return output.appendBatch(mapping.projectRows(rows));
    }

    /// The hash of a string needs its bytes.
    @Override
    public boolean acceptsPattern(int columnIndex) {
        return !mapping.isHashColumn(columnIndex);
    }

    void addWindow(InputChunk window) {
        // After a fatal error, windows may be cut wrongly.
        if (result.fatalError() == null) {
            result = result.append(windows.parseWindow(window));
        }
    }

    EncodedChunk finishChunk() {
        windows.finishRows();
        output.encodeAppendedRows();
        return new EncodedChunk(result, output.getSegments(), 0);
    }
}

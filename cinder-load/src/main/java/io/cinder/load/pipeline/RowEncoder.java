package io.cinder.load.pipeline;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.format.BatchFrameReader;
import io.cinder.format.InputChunk;
import io.cinder.format.InputOptions;
import io.cinder.format.InputPlan;
import io.cinder.format.ParseResult;
import io.cinder.format.parquet.RowGroupReader;
import io.cinder.format.parquet.ScratchSpace;
import io.cinder.load.transform.RowMapping;
import io.cinder.load.transform.RowTransformer;
import io.cinder.load.view.ViewAggregator;
import io.cinder.protocol.metadata.TableDefinition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// Turns the records of one input into segments of a table. Immutable, and shared by the tasks of a load.
public final class RowEncoder {
    private final RowMapping mapping;
    private final List<List<ViewAggregator>> viewsByTable;
    private final IntPredicate isEncodedTable;
    private final long firstPosition;

    /// Throws if `options` do not fit `table`. See [RowMapping#create] for its cost.
    ///
    /// @param pathColumns values by name that a file's path supplies for all its rows
    public RowEncoder(
            InputOptions options,
            TableDefinition table,
            Map<String, @Nullable String> pathColumns,
            Instant currentTime) {
        this(options, List.of(table), pathColumns, currentTime);
    }

    /// @param tables that of the load, and then its child tables
    public RowEncoder(
            InputOptions options,
            List<TableDefinition> tables,
            Map<String, @Nullable String> pathColumns,
            Instant currentTime) {
        List<Column> extraColumns = new ArrayList<>();
        pathColumns.forEach(
                (name, value) -> extraColumns.add(new Column(0, name, DataType.STRING, value == null, value)));
        mapping = RowMapping.create(options, tables, extraColumns, currentTime).checkRounding();
        viewsByTable = Collections.nCopies(tables.size(), List.of());
        isEncodedTable = _ -> true;
        firstPosition = 0;
    }

    private RowEncoder(
            RowMapping mapping,
            List<List<ViewAggregator>> viewsByTable,
            IntPredicate isEncodedTable,
            long firstPosition) {
        this.isEncodedTable = isEncodedTable;
        this.firstPosition = firstPosition;
        this.mapping = mapping;
        this.viewsByTable = viewsByTable;
    }

    /// Returns an encoder whose segments carry the deltas of `newViews`, which has a list for each table.
    RowEncoder withViews(List<List<ViewAggregator>> newViews) {
        return new RowEncoder(mapping, newViews, isEncodedTable, firstPosition);
    }

    /// Returns an encoder that checks the rows of all tables, and has segments only for the one with `tableIndex`.
    public RowEncoder selectTable(int tableIndex) {
        return new RowEncoder(mapping, viewsByTable, index -> index == tableIndex, firstPosition);
    }

    /// Returns an encoder for the rows that follow at most `rowCount` others. In a key table, the rows of a chunk take
    /// consecutive positions from that of its encoder.
    public RowEncoder advancePosition(long rowCount) {
        return new RowEncoder(mapping, viewsByTable, isEncodedTable, firstPosition + rowCount);
    }

    ChunkOutput openOutput(TaskWorkspace workspace) {
        return new ChunkOutput(mapping.getSchema(), viewsByTable.getFirst(), firstPosition, workspace);
    }

    public InputPlan getPlan() {
        return mapping.getInputPlan();
    }

    boolean readsCurrentTime() {
        return mapping.readsCurrentTime();
    }

    /// Returns whether [#openWindows] applies.
    boolean acceptsWindows() {
        return WindowEncoder.acceptsMapping(mapping);
    }

    WindowEncoder openWindows(int expectedBytes, TaskWorkspace workspace) {
        return new WindowEncoder(mapping, openOutput(workspace), expectedBytes, workspace);
    }

    public EncodedChunk encodeChunk(InputChunk chunk, TaskWorkspace workspace) {
        if (!mapping.getChildren().isEmpty()) {
            return new NestedEncoder(mapping, viewsByTable, isEncodedTable, firstPosition, workspace)
                    .encodeRecords(
                            (batch, maxRowCount, onBatchFull) ->
                                    workspace.parser.parseChunk(chunk, batch, maxRowCount, onBatchFull),
                            mapping::createTransformer);
        }
        if (acceptsWindows()) {
            WindowEncoder windows = openWindows(chunk.end() - chunk.start(), workspace);
            windows.addWindow(chunk);
            return windows.finishChunk();
        }
        ColumnBatch batch = workspace.getBatch(getPlan());
        RowTransformer transformer = mapping.createTransformer();
        workspace.attachTransformer(transformer);
        ChunkOutput output = openOutput(workspace);
        Runnable addSegments = () -> transformer.transformBatch(batch, workspace.parser::getRowLine, rows -> {
            output.encodeBatch(rows);
            if (transformer.hasExceededStringLimit()) {
                output.checkComputedSize();
            }
        });
        workspace.parser.setNextExclusion(transformer::excludeRow);
        ParseResult result = workspace.parser.parseChunk(
                chunk,
                batch,
                workspace.getMaxRowCount(mapping.getSchema().columns().size()),
                addSegments);
        addSegments.run();
        return new EncodedChunk(
                transformer.mergeResult(result), output.getSegments(), transformer.getUnselectedRowCount());
    }

    /// Reads the next rows of `rowGroup`.
    ParquetBatch readBatch(RowGroupReader rowGroup, ScratchSpace scratch, TaskWorkspace workspace) throws IOException {
        return new ParquetBatch(mapping, rowGroup, scratch, workspace);
    }

    EncodedChunk encodeFrames(List<ByteBuffer> frames, TaskWorkspace workspace) {
        ColumnBatch batch = workspace.getBatch(getPlan());
        var reader = new BatchFrameReader(getPlan(), frames);
        RowTransformer transformer = mapping.createTransformer();
        ChunkOutput output = openOutput(workspace);
        while (reader.hasRemaining()) {
            reader.readBatch(batch, workspace.getMaxRowCount(batch.getVectors().size()));
            transformer.transformBatch(batch, reader::getRowLine, output::encodeBatch);
        }
        return new EncodedChunk(transformer.mergeResult(reader.getResult()), output.getSegments(), 0);
    }
}

package io.cinder.load.pipeline;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputChunk;
import io.cinder.format.InputOptions;
import io.cinder.format.InputPlan;
import io.cinder.format.ParseResult;
import io.cinder.format.parquet.RowGroupReader;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.storage.segment.EncodedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/// Turns the records of one input into segments of a table. Immutable, and shared by the tasks of a load.
public final class RowEncoder {
    private final InputPlan plan;
    private final TableSchema schema;

    /// Throws if `options` do not fit `table`.
    ///
    /// @param pathColumns values by name that a file's path supplies for all its rows
    public RowEncoder(InputOptions options, TableDefinition table, Map<String, String> pathColumns) {
        if (!options.assignments().isEmpty() || options.where() != null || !pathColumns.isEmpty()) {
            throw new CinderException(ErrorCode.UNSUPPORTED, "Loads do not support SET, WHERE or COLUMNS FROM PATH");
        }
        this.schema = table.schema();
        this.plan = InputPlan.create(options, schema.columns(), table.getTimeZone());
    }

    public InputPlan getPlan() {
        return plan;
    }

    public EncodedChunk encodeChunk(InputChunk chunk, TaskWorkspace workspace) {
        ColumnBatch batch = workspace.getBatch(plan);
        List<EncodedSegment> segments = new ArrayList<>();
        Runnable addSegments = () -> segments.addAll(encodeRows(batch, workspace));
        ParseResult result = workspace.parser.parseChunk(
                chunk, batch, workspace.getMaxRowCount(schema.columns().size()), addSegments);
        addSegments.run();
        return new EncodedChunk(result, segments, 0);
    }

    /// Encodes the next rows of `rowGroup`.
    EncodedChunk encodeBatch(RowGroupReader rowGroup, TaskWorkspace workspace) throws IOException {
        ColumnBatch batch = workspace.getBatch(plan);
        return new EncodedChunk(rowGroup.readBatch(batch), encodeRows(batch, workspace), 0);
    }

    private List<EncodedSegment> encodeRows(ColumnBatch batch, TaskWorkspace workspace) {
        return batch.getRowCount() == 0 ? List.of() : workspace.encoder.encodeBatch(schema, batch);
    }
}

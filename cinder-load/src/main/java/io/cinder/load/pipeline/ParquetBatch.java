package io.cinder.load.pipeline;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.format.ParseResult;
import io.cinder.format.parquet.RowGroupReader;
import io.cinder.format.parquet.ScratchSpace;
import io.cinder.load.transform.RowMapping;
import io.cinder.load.transform.RowTransformer;
import io.cinder.sql.expression.Vectors;
import java.io.IOException;
import java.util.List;

/// One batch of a row group, encoded in as many chunks as its segments need. One thread uses it at a time.
///
/// A batch holds a repeated string once, but each tablet gets a copy. So its segments can be far larger.
final class ParquetBatch {
    private final RowMapping mapping;
    private final RowGroupReader rowGroup;
    private final ScratchSpace scratch;
    private final ColumnBatch rows;
    private final ParseResult parseResult;
    private final long excludedRowCount;
    private int startRow;
    private int sliceRowCount;
    private long retainedBytes;

    /// Reads the next rows of `rowGroup`. The first call of [#encodeChunk] must have the same `workspace`.
    ParquetBatch(RowMapping mapping, RowGroupReader rowGroup, ScratchSpace scratch, TaskWorkspace workspace)
            throws IOException {
        this.mapping = mapping;
        this.rowGroup = rowGroup;
        this.scratch = scratch;
        rows = workspace.getBatch(mapping.getInputPlan());
        RowTransformer transformer = createTransformer(mapping, workspace);
        transformer.setActivityCheck(() -> {
            try {
                workspace.checkNotCancelled();
            } catch (TaskQueue.PreemptionException _) {
                // The reader cannot repeat these rows, so the preemption takes effect at the next check.
            }
        });
        parseResult = rowGroup.readBatch(rows, transformer::excludeRow);
        excludedRowCount = transformer.getUnselectedRowCount();
        sliceRowCount = rows.getRowCount();
    }

    boolean hasRemaining() {
        return startRow < rows.getRowCount();
    }

    EncodedChunk encodeChunk(RowEncoder encoder, TaskWorkspace workspace) {
        boolean isFirst = startRow == 0;
        while (true) {
            int rowCount = Math.min(sliceRowCount, rows.getRowCount() - startRow);
            RowTransformer transformer = createTransformer(mapping, workspace);
            ChunkOutput output = encoder.openOutput(workspace);
            if (rowCount > 1) {
                output.limitExpansion();
            }
            try {
                transformer.transformBatch(
                        rowCount == rows.getRowCount()
                                ? rows
                                : Vectors.gatherRows(rows, Vectors.createRange(startRow, startRow + rowCount)),
                        row -> rowGroup.getRowLine(startRow + row),
                        output::encodeBatch);
            } catch (ChunkOutput.ExpansionException _) {
                sliceRowCount = rowCount / 2;
                continue;
            } catch (TaskQueue.PreemptionException preemption) {
                updateRetention(workspace);
                throw preemption;
            }
            startRow += rowCount;
            updateRetention(workspace);
            // All chunks number their lines from the start of the batch.
            long lineCount = hasRemaining() ? 0 : parseResult.lineCount();
            ParseResult result = isFirst
                    ? new ParseResult(
                            lineCount,
                            parseResult.rejectedRowCount(),
                            parseResult.rejectedRows(),
                            parseResult.fatalError())
                    : new ParseResult(lineCount, 0, List.of(), null);
            return new EncodedChunk(
                    transformer.mergeResult(result),
                    output.getSegments(),
                    transformer.getUnselectedRowCount() + (isFirst ? excludedRowCount : 0));
        }
    }

    private void updateRetention(TaskWorkspace workspace) {
        if (!hasRemaining()) {
            scratch.addBytes(-retainedBytes);
        } else if (retainedBytes == 0) {
            workspace.discardBatch();
            retainedBytes = TaskWorkspace.sumDictionaryBytes(rows, dictionary -> dictionary.getBytes().length)
                    + (long) Long.BYTES * rows.getRowCount() * rows.getVectors().size();
            scratch.addBytes(retainedBytes);
        }
    }

    private static RowTransformer createTransformer(RowMapping mapping, TaskWorkspace workspace) {
        RowTransformer transformer = mapping.createTransformer();
        workspace.attachTransformer(transformer);
        return transformer;
    }
}

package io.cinder.storage.segment;

import io.cinder.core.schema.Column;
import java.util.List;
/// Supplies the chunks of a segment whose values partly derive from other segments. Thread-safe.

public interface ComputedChunks {
    /// Returns false if the stored chunks and bounds of the column hold.
    boolean changesColumn(int columnId);

    /// Returns the row groups that its readers see.
    RowGroupSlices getSlices();

    /// It blocks.
    List<ColumnChunk> readChunks(int sliceIndex, List<Column> columns);

    /// Returns the highest of the segments from which the values derive.
    int getNextColumnId();

    /// Estimates the memory of the largest row group.
    long estimateMaxRowGroupBytes();
}

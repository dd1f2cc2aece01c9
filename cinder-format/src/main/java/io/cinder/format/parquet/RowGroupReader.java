package io.cinder.format.parquet;

import com.google.common.base.Suppliers;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;
import io.cinder.format.ParseResult;
import io.cinder.format.convert.DefaultWriter;
import io.cinder.format.convert.InvalidRows;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.convert.RowExclusion;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/// Reads one row group as a series of batches. One thread at a time may use it.
public final class RowGroupReader {
    /// About the values in a 2 MB chunk of CSV, a size that sorts and encodes within the CPU caches.
    private static final int BATCH_VALUE_COUNT = 256 << 10;
    /// Ends a batch of long strings early.
    private static final int BATCH_STRING_BYTES = 4 << 20;

    private final List<Column> columns;
    /// Has no entry for a column that the file lacks.
    private final Map<Integer, FieldReader> readersByColumnIndex;
    private final ScratchSpace scratch;
    private final BitSet rejectedRows = new BitSet();
    private final InvalidRows invalidRows = new InvalidRows();
    private RejectionLog rejections = new RejectionLog();
    private int[] retainedRows = new int[0];
    private long remainingRowCount;
    /// The memory for the strings of the longest row beyond those of a usual batch.
    private long longRowBytes;

    RowGroupReader(
            List<Column> columns, Map<Integer, FieldReader> readersByColumnIndex, long rowCount, ScratchSpace scratch) {
        this.scratch = scratch;
        this.columns = columns;
        this.readersByColumnIndex = readersByColumnIndex;
        this.remainingRowCount = rowCount;
    }

    public boolean hasRemaining() {
        return remainingRowCount > 0;
    }

    /// Replaces the contents of `batch` with the next valid rows. In the result, each source row is one line.
    ///
    /// @throws IOException only if the [RandomAccessInput] fails
    public ParseResult readBatch(ColumnBatch batch) throws IOException {
        return readBatch(batch, RowExclusion.NONE);
    }

    public ParseResult readBatch(ColumnBatch batch, RowExclusion exclusion) throws IOException {
        batch.clear();
        rejectedRows.clear();
        rejections = new RejectionLog();
        int rowCount = CheckedInput.translateFailures(() -> fillVectors(batch, exclusion));
        remainingRowCount -= rowCount;
        batch.setRowCount(rowCount);
        if (!rejectedRows.isEmpty()) {
            retainedRows = IntStream.range(0, rowCount)
                    .filter(row -> !rejectedRows.get(row))
                    .toArray();
            batch.retainRows(retainedRows, retainedRows.length);
        }
        return ParseResult.of(rowCount, rejections, row -> row + 1L, null);
    }

    /// Returns the line of a row of the last batch.
    public long getRowLine(int rowIndex) {
        return (rejectedRows.isEmpty() ? rowIndex : retainedRows[rowIndex]) + 1L;
    }

    private int fillVectors(ColumnBatch batch, RowExclusion exclusion) throws IOException {
        int maxRowCount = (int) Math.min(remainingRowCount, Math.ceilDiv(BATCH_VALUE_COUNT, columns.size()));
        batch.ensureCapacity(maxRowCount);
        readersByColumnIndex.forEach((index, reader) -> reader.startBatch(batch.getVector(index), maxRowCount));
        List<DefaultWriter> defaultWriters = IntStream.range(0, columns.size())
                .filter(index -> !readersByColumnIndex.containsKey(index))
                .mapToObj(index -> new DefaultWriter(columns.get(index), batch.getVector(index)))
                .toList();
        int rowCount = 0;
        while (rowCount < maxRowCount && sumStringBytes(batch) < BATCH_STRING_BYTES) {
            int endRow = rowCount + prepareStep(Math.min(PhysicalValues.MAX_VALUE_COUNT, maxRowCount - rowCount));
            for (Map.Entry<Integer, FieldReader> entry : readersByColumnIndex.entrySet()) {
                entry.getValue()
                        .readRows(
                                batch.getVector(entry.getKey()),
                                rowCount,
                                endRow,
                                (row, column, value, cause) -> invalidRows.addValue(
                                        row,
                                        entry.getKey(),
                                        cause,
                                        Suppliers.ofInstance(RejectionLog.Detail.ofValue(column, value, cause))));
            }
            for (DefaultWriter writer : defaultWriters) {
                writer.fillRows(rowCount, endRow);
            }
            invalidRows.flushRows(batch, exclusion, row -> row, rejectedRows, rejections);
            rowCount = endRow;
        }
        return rowCount;
    }

    /// Returns how many rows all columns have in their current pages, with at most half the strings of a batch.
    private int prepareStep(int maxRowCount) throws IOException {
        int rowCount = maxRowCount;
        for (FieldReader reader : readersByColumnIndex.values()) {
            rowCount = Math.min(rowCount, reader.prepareRows());
        }
        long sizeBytes = sumMaxStringBytes(rowCount);
        while (rowCount > 1 && sizeBytes > BATCH_STRING_BYTES / 2) {
            rowCount /= 2;
            sizeBytes = sumMaxStringBytes(rowCount);
        }
        // The decoded values, and a dictionary that doubles.
        long addedBytes = 3 * (sizeBytes - BATCH_STRING_BYTES / 2) - longRowBytes;
        if (addedBytes > 0) {
            scratch.addBytes(addedBytes);
            longRowBytes += addedBytes;
        }
        return rowCount;
    }

    private long sumMaxStringBytes(int rowCount) {
        long sizeBytes = 0;
        for (FieldReader reader : readersByColumnIndex.values()) {
            sizeBytes += reader.getMaxStringBytes(rowCount);
        }
        return sizeBytes;
    }

    private static long sumStringBytes(ColumnBatch batch) {
        long sizeBytes = 0;
        for (ColumnVector vector : batch.getVectors()) {
            sizeBytes += vector instanceof StringVector strings
                    ? strings.getDictionary().getSizeBytes()
                    : 0;
        }
        return sizeBytes;
    }
}

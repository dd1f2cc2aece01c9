package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;
import java.util.List;

/// Writes the sections of one segment after another into a buffer. Reusable; not thread-safe.
///
/// The caller may empty the buffer between calls.
final class SegmentWriter {
    /// One `long` column of a row group then fits a 1 MB L2 cache beside the row order, while it is gathered.
    private static final int MAX_ROW_GROUP_ROWS = 64 * Segment.BLOCK_ROW_COUNT;

    /// Bounds the memory of a merge or scan of wide rows: once for fixed-width values, and once for string bytes.
    static final int MAX_ROW_GROUP_BYTES = 8 << 20;

    private final ByteWriter output;
    private final ChunkWriter chunkWriter;
    private final ByteWriter rowGroupIndex = new ByteWriter();
    private int rowGroupCount;

    SegmentWriter(ByteWriter output) {
        this.output = output;
        this.chunkWriter = new ChunkWriter(output);
    }

    static int getMaxRowGroupRows(int columnCount) {
        return Math.clamp(
                MAX_ROW_GROUP_BYTES / (Long.BYTES * columnCount), Segment.BLOCK_ROW_COUNT, MAX_ROW_GROUP_ROWS);
    }

    static long getStringBytes(ColumnBatch batch) {
        long sizeBytes = 0;
        for (ColumnVector vector : batch.getVectors()) {
            if (vector instanceof StringVector strings) {
                sizeBytes += strings.getDictionary().getSizeBytes();
            }
        }
        return sizeBytes;
    }

    void startSegment() {
        output.setPosition(0);
        rowGroupIndex.setPosition(0);
        rowGroupCount = 0;
    }

    /// Writes the rows at positions `from` to `to` of the sort order, as row groups of equal size.
    void writeRows(SortedBatch sorted, int from, int to) {
        if (from == to) {
            return;
        }
        ColumnBatch batch = sorted.batch();
        long stringBytes = getStringBytes(batch) * (to - from) / batch.getRowCount();
        int groupCount = Math.max(
                Math.ceilDiv(to - from, getMaxRowGroupRows(batch.getVectors().size())),
                (int) (stringBytes / MAX_ROW_GROUP_BYTES));
        int groupRows = Math.ceilDiv(to - from, groupCount);
        for (int start = from; start < to; start += groupRows) {
            writeRowGroup(sorted, start, Math.min(to, start + groupRows));
        }
    }

    /// Ends the segment. `versions` is empty for a load segment.
    void finishSegment(List<Column> columns, int nextColumnId, List<SegmentVersion> versions) {
        int versionTableStart = output.getPosition();
        if (!versions.isEmpty()) {
            VersionTable.write(versions, output);
        }
        int footerStart = output.getPosition();
        output.writeVarint(columns.size());
        for (Column column : columns) {
            output.writeSignedVarint(column.id());
        }
        output.writeVarint(rowGroupCount);
        output.writeBytes(rowGroupIndex.reserveBytes(0), 0, rowGroupIndex.getPosition());
        output.writeVarint((long) footerStart - versionTableStart);
        output.writeVarint(versions.isEmpty() ? 0 : versions.getFirst().version());
        output.writeVarint(versions.isEmpty() ? 0 : versions.getLast().version());
        output.writeVarint(nextColumnId);
        output.writeChecksum(footerStart);

        int trailerStart = output.getPosition();
        output.writeInt(trailerStart - footerStart);
        output.writeInt(SegmentFormat.VERSION);
        output.writeInt(SegmentFormat.MAGIC);
        output.writeChecksum(trailerStart);
    }

    private void writeRowGroup(SortedBatch sorted, int from, int to) {
        rowGroupIndex.writeVarint((long) to - from);
        for (int columnIndex = 0; columnIndex < sorted.batch().getVectors().size(); columnIndex++) {
            int chunkStart = output.getPosition();
            chunkWriter.writeChunk(sorted, columnIndex, from, to);
            rowGroupIndex.writeVarint((long) output.getPosition() - chunkStart);
        }
        rowGroupCount++;
    }
}

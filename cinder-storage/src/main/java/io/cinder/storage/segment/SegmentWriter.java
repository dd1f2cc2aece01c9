package io.cinder.storage.segment;

import io.cinder.core.schema.Column;
import java.util.List;
import java.util.function.IntConsumer;

/// Writes the sections of one segment after another into a buffer. Reusable; not thread-safe.
///
/// The caller may empty the buffer between calls.
final class SegmentWriter {
    private final ByteWriter output;
    private final ByteWriter chunks = new ByteWriter();
    private final ChunkWriter chunkWriter = new ChunkWriter(chunks);
    private final ByteWriter rowGroupIndex = new ByteWriter();
    private int rowGroupCount;
    private long maxRowGroupBytes;

    SegmentWriter(ByteWriter output) {
        this.output = output;
    }

    /// Encodes the row groups of one or more segments, and keeps them for [#writeRowGroup] until the next call.
    ///
    /// Each row group gathers from all over a column, so one column is finished while it is in the CPU cache.
    ///
    /// @param columnLoader receives the index of each column before its vector is read
    void encodeRowGroups(SortedBatch sorted, List<RowGroup> rowGroups, IntConsumer columnLoader) {
        chunks.setPosition(0);
        for (int columnIndex = 0; columnIndex < sorted.batch().getVectors().size(); columnIndex++) {
            columnLoader.accept(columnIndex);
            for (RowGroup rowGroup : rowGroups) {
                int offset = chunks.getPosition();
                rowGroup.stringSizes()[columnIndex] =
                        chunkWriter.writeChunk(sorted, columnIndex, rowGroup.from(), rowGroup.to());
                rowGroup.chunkOffsets()[columnIndex] = offset;
                rowGroup.chunkLengths()[columnIndex] = chunks.getPosition() - offset;
            }
        }
    }

    void startSegment() {
        output.setPosition(0);
        rowGroupIndex.setPosition(0);
        rowGroupCount = 0;
        maxRowGroupBytes = 0;
    }

    void writeRowGroup(RowGroup rowGroup) {
        rowGroupIndex.writeVarint((long) rowGroup.to() - rowGroup.from());
        long sizeBytes = 0;
        for (int columnIndex = 0; columnIndex < rowGroup.chunkOffsets().length; columnIndex++) {
            int length = rowGroup.chunkLengths()[columnIndex];
            output.writeBytes(chunks.getBytes(), rowGroup.chunkOffsets()[columnIndex], length);
            rowGroupIndex.writeVarint(length);
            sizeBytes += (long) length + rowGroup.stringSizes()[columnIndex];
        }
        maxRowGroupBytes = Math.max(maxRowGroupBytes, sizeBytes);
        rowGroupCount++;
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
        output.writeBytes(rowGroupIndex.getBytes(), 0, rowGroupIndex.getPosition());
        output.writeVarint((long) footerStart - versionTableStart);
        output.writeVarint(versions.isEmpty() ? 0 : versions.getFirst().version());
        output.writeVarint(versions.isEmpty() ? 0 : versions.getLast().version());
        output.writeVarint(nextColumnId);
        output.writeVarint(maxRowGroupBytes);
        output.writeChecksum(footerStart);

        int trailerStart = output.getPosition();
        output.writeInt(trailerStart - footerStart);
        output.writeInt(SegmentFormat.VERSION);
        output.writeInt(SegmentFormat.MAGIC);
        output.writeChecksum(trailerStart);
    }
}

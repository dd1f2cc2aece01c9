package io.cinder.storage.segment;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/// Writes the sections of one segment after another into a buffer. Reusable; not thread-safe.
///
/// The caller may empty the buffer between calls.
final class SegmentWriter {
    private final ByteWriter output;
    private final RowGroupEncoder encoder;
    private final ByteWriter rowGroupIndex = new ByteWriter();
    private final ByteWriter keyBounds = new ByteWriter();
    private final List<long[]> hashFilters = new ArrayList<>();
    /// By column index.
    private final List<ColumnBounds> columnBounds = new ArrayList<>();
    private final List<SegmentSection> sections = new ArrayList<>();
    private final ByteWriter sectionPages = new ByteWriter();
    private @Nullable KeyIndexWriter keyIndex;

    private long rowCount;
    private int rowGroupCount;
    private long maxRowGroupBytes;
    private long stringBytes;

    SegmentWriter(ByteWriter output) {
        this(output, new RowGroupEncoder());
    }

    /// @param encoder may be shared by the writers of several segments that grow at the same time
    SegmentWriter(ByteWriter output, RowGroupEncoder encoder) {
        this.output = output;
        this.encoder = encoder;
    }

    /// Calls [RowGroupEncoder#encodeRowGroups].
    void encodeRowGroups(
            TableSchema schema,
            SortedBatch sorted,
            List<RowGroup> rowGroups,
            IntFunction<@Nullable ColumnCursor> columnLoader) {
        encoder.encodeRowGroups(schema, sorted, rowGroups, columnLoader);
    }

    void startSegment() {
        output.setPosition(0);
        rowGroupIndex.setPosition(0);
        keyBounds.setPosition(0);
        hashFilters.clear();
        columnBounds.clear();
        if (keyIndex != null) {
            keyIndex.startSegment();
        }
        sections.clear();
        sectionPages.setPosition(0);
        rowCount = 0;
        rowGroupCount = 0;
        maxRowGroupBytes = 0;
        stringBytes = 0;
    }

    /// Returns the size of the decoded strings of all row groups of the current segment.
    long getStringBytes() {
        return stringBytes;
    }

    void writeRowGroup(TableSchema schema, SortedRows sorted, RowGroup rowGroup) {
        rowGroupIndex.writeVarint((long) rowGroup.to() - rowGroup.from());
        long sizeBytes = 0;
        for (int columnIndex = 0; columnIndex < rowGroup.chunkOffsets().length; columnIndex++) {
            int length = rowGroup.chunkLengths()[columnIndex];
            output.writeBytes(encoder.getChunkBytes(), rowGroup.chunkOffsets()[columnIndex], length);
            rowGroupIndex.writeVarint(length);
            addBounds(sorted.getType(columnIndex), columnIndex, rowGroup);
            sizeBytes += (long) length + rowGroup.stringSizes()[columnIndex];
            stringBytes += rowGroup.stringSizes()[columnIndex];
        }
        if (schema.isKeyTable()) {
            writeKeyIndex(schema, rowGroup);
        }
        maxRowGroupBytes = Math.max(maxRowGroupBytes, sizeBytes);
        rowGroupCount++;
        rowCount += rowGroup.to() - rowGroup.from();
        if (!SegmentFormat.usesFirstVersion(schema)) {
            KeyBounds.writeRowGroup(
                    schema.sortColumnIds(),
                    new SortKey(schema, index -> sorted.encodeSortValue(index, rowGroup.from())),
                    new SortKey(schema, index -> sorted.encodeSortValue(index, rowGroup.to() - 1)),
                    keyBounds);
        }
        if (needsHashIndex(schema)) {
            hashFilters.add(encoder.createHashFilter(schema, sorted, rowGroup));
        }
    }

    /// Adds a section to the current segment.
    void addSection(int type, byte[] header, List<byte[]> pages) {
        int[] pageLengths = new int[pages.size()];
        for (int index = 0; index < pageLengths.length; index++) {
            int start = sectionPages.getPosition();
            sectionPages.writeBytes(pages.get(index), 0, pages.get(index).length);
            sectionPages.writeChecksum(start);
            pageLengths[index] = sectionPages.getPosition() - start;
        }
        sections.add(new SegmentSection(type, pageLengths, header));
    }

    /// Ends the segment. `versions` is empty for a load segment.
    void finishSegment(TableSchema schema, List<Column> columns, List<SegmentVersion> versions, long minSnapshot) {
        int versionTableStart = output.getPosition();
        if (!versions.isEmpty()) {
            VersionTable.write(versions, output);
        }
        int versionTableLength = output.getPosition() - versionTableStart;
        // Reading one block costs no more than reading a page of the index.
        HashKeyIndex index = needsHashIndex(schema) && rowCount > Segment.BLOCK_ROW_COUNT
                ? HashIndexWriter.writePages(schema.hashColumnIds(), hashFilters, output)
                : HashKeyIndex.NONE;
        hashFilters.clear();
        if (rowCount > Segment.BLOCK_ROW_COUNT) {
            var header = new ByteWriter();
            columnBounds.forEach(bounds -> bounds.write(header));
            addSection(SegmentSection.COLUMN_BOUNDS, header.copyContents(), List.of());
        }
        if (schema.isKeyTable()) {
            addSection(SegmentSection.KEY_INDEX, getKeyIndex().encodeHeader(), List.of());
        }
        output.writeBytes(sectionPages.getBytes(), 0, sectionPages.getPosition());
        int formatVersion = SegmentFormat.selectVersion(schema);
        int footerStart = output.getPosition();
        output.writeVarint(columns.size() + (schema.isKeyTable() ? 1L : 0L));
        for (Column column : columns) {
            output.writeSignedVarint(column.id());
        }
        if (schema.isKeyTable()) {
            output.writeSignedVarint(KeyIndex.COLUMN_ID);
        }
        output.writeVarint(rowGroupCount);
        output.writeBytes(rowGroupIndex.getBytes(), 0, rowGroupIndex.getPosition());
        output.writeVarint(versionTableLength);
        output.writeVarint(versions.isEmpty() ? 0 : versions.getFirst().version());
        output.writeVarint(versions.isEmpty() ? 0 : versions.getLast().version());
        output.writeVarint(schema.getNextColumnId());
        output.writeVarint(maxRowGroupBytes);
        if (formatVersion != SegmentFormat.SINGLE_BUCKET_VERSION) {
            output.writeVarint(keyBounds.getPosition());
            output.writeBytes(keyBounds.getBytes(), 0, keyBounds.getPosition());
            index.writeDirectory(output);
        }
        if (formatVersion == SegmentFormat.VERSION) {
            output.writeByte(schema.hasSharedTablets() ? 0 : 1);
        }
        if (minSnapshot > 0 || !sections.isEmpty()) {
            output.writeVarint(minSnapshot);
        }
        for (SegmentSection section : sections) {
            checkState(
                    formatVersion == SegmentFormat.VERSION || !section.needsVersion3(),
                    "sectionType=%s needs version 3",
                    section.type());
            section.write(output);
        }
        SegmentFormat.finishFooter(footerStart, formatVersion, output);
    }

    /// Ends a row group with the chunk of the [KeyIndex].
    private void writeKeyIndex(TableSchema schema, RowGroup rowGroup) {
        List<Column> columns = SegmentMerger.listMergedColumns(schema);
        int start = output.getPosition();
        getKeyIndex()
                .writeChunk(
                        schema,
                        index -> ColumnChunk.parse(
                                new ByteReader(encoder.getChunkBytes(), rowGroup.chunkOffsets()[index]),
                                columns.get(index).type(),
                                rowGroup.to() - rowGroup.from()),
                        /* hasVersions= */ rowGroup.chunkOffsets().length == columns.size(),
                        output);
        rowGroupIndex.writeVarint((long) output.getPosition() - start);
    }

    private KeyIndexWriter getKeyIndex() {
        if (keyIndex == null) {
            keyIndex = new KeyIndexWriter();
        }
        return keyIndex;
    }

    private void addBounds(DataType type, int columnIndex, RowGroup rowGroup) {
        if (columnIndex == columnBounds.size()) {
            columnBounds.add(ColumnBounds.EMPTY);
        }
        if (type.getPhysicalType() == PhysicalType.LONG) {
            var chunk = ColumnChunk.parse(
                    new ByteReader(encoder.getChunkBytes(), rowGroup.chunkOffsets()[columnIndex]),
                    type,
                    rowGroup.to() - rowGroup.from());
            columnBounds.set(columnIndex, columnBounds.get(columnIndex).union(ColumnBounds.of(chunk)));
        }
    }

    /// The key bounds find the values of leading sort columns, and a single bucket asks for no pruning.
    static boolean needsHashIndex(TableSchema schema) {
        List<Integer> sortColumnIds = schema.sortColumnIds();
        return schema.hasSharedTablets()
                && schema.bucketCount() > 1
                && !sortColumnIds
                        .subList(0, Math.min(schema.hashColumnIds().size(), sortColumnIds.size()))
                        .containsAll(schema.hashColumnIds());
    }
}

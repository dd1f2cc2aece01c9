package io.cinder.storage.segment;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.Values;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// An open segment: rows in sort key order, column by column. Immutable and thread-safe.
///
/// It holds only the footer. Methods named `read` go to the source, may block, and throw `CORRUPT_DATA` for a checksum
/// mismatch. A *load segment* gets one version for all its rows from [#bindVersion]; a *merged segment* stores a
/// version per row.
public final class Segment {
    public static final int BLOCK_ROW_COUNT = 1024;

    /// The version of each row, in merged and in bound segments.
    public static final Column VERSION_COLUMN = new Column(-1, "_version", DataType.BIGINT, false);

    private final SegmentSource source;
    private final SegmentFooter footer;
    private final @Nullable SegmentVersion binding;
    private final @Nullable ComputedChunks computed;

    private Segment(
            SegmentSource source,
            SegmentFooter footer,
            @Nullable SegmentVersion binding,
            @Nullable ComputedChunks computed) {
        this.computed = computed;
        this.source = source;
        this.footer = footer;
        this.binding = binding;
    }

    /// Reads and verifies the footer.
    public static Segment open(SegmentSource source) {
        return new Segment(source, SegmentFooter.read(source), null, null);
    }

    /// Like [#open], without reading `source`.
    ///
    /// @param footerBytes the result of [#readFooterBytes]
    public static Segment openWithFooter(SegmentSource source, ByteBuffer footerBytes) {
        return new Segment(source, SegmentFooter.read(SegmentSource.of(footerBytes)), null, null);
    }

    /// Returns a copy of the footer and the trailer with which `source` ends, without verifying them.
    public static byte[] readFooterBytes(SegmentSource source) {
        ByteBuffer trailer = source.readRange(source.getSizeBytes() - SegmentFormat.TRAILER_BYTES, Integer.BYTES);
        byte[] bytes = new byte[trailer.order(ByteOrder.LITTLE_ENDIAN).getInt() + SegmentFormat.TRAILER_BYTES];
        source.readRange(source.getSizeBytes() - bytes.length, bytes.length).get(bytes);
        return bytes;
    }

    public SegmentSource getSource() {
        return source;
    }

    /// Returns null for a merged segment, and for a load segment that is not bound.
    public @Nullable SegmentVersion getBinding() {
        return binding;
    }

    /// Returns the size of the block that begins at `start`, in a sequence that ends at `end`.
    static int getBlockSize(int start, int end) {
        return Math.min(BLOCK_ROW_COUNT, end - start);
    }

    public Segment bindVersion(long version, TransactionId transactionId) {
        checkState(footer.versionTableLength() == 0, "Cannot bind version=%s to a merged segment", version);
        return new Segment(source, footer, new SegmentVersion(version, transactionId, getRowCount()), null);
    }

    /// Returns the same rows with the values and the row groups of `chunks`. The [KeyIndex] keeps the stored row
    /// groups.
    public Segment withChunks(ComputedChunks chunks) {
        return new Segment(source, footer, binding, chunks);
    }

    boolean hasComputedChunks() {
        return computed != null;
    }

    /// Converts a mask of the stored row groups to one of this segment's.
    public RowMask convertMask(RowMask stored) {
        return computed == null ? stored : computed.getSlices().sliceMask(stored);
    }

    public long getSizeBytes() {
        return source.getSizeBytes();
    }

    /// Returns an upper estimate of the heap that this object retains, without its source.
    public long getFooterMemoryBytes() {
        return footer.getMemoryBytes();
    }

    public long getRowCount() {
        long total = 0;
        for (int rowCount : footer.rowCounts()) {
            total += rowCount;
        }
        return total;
    }

    public int getRowCount(int rowGroupIndex) {
        return computed == null
                ? footer.rowCounts()[rowGroupIndex]
                : computed.getSlices().getSlice(rowGroupIndex).rowCount();
    }

    public int getNextColumnId() {
        return computed == null ? footer.nextColumnId() : computed.getNextColumnId();
    }

    public long getMaxRowGroupBytes() {
        return computed == null ? footer.maxRowGroupBytes() : computed.estimateMaxRowGroupBytes();
    }

    public int getRowGroupCount() {
        return computed == null
                ? footer.rowCounts().length
                : computed.getSlices().getCount();
    }

    /// Returns 0 for a load segment that is not bound.
    public long getMinVersion() {
        return binding == null ? footer.minVersion() : binding.version();
    }

    public long getMaxVersion() {
        return binding == null ? footer.maxVersion() : binding.version();
    }

    /// Returns the first of the [SnapshotPositions] that may read the segment: earlier ones contain erased rows.
    public long getMinSnapshot() {
        return footer.minSnapshot();
    }

    /// Returns whether all rows belong to the bucket of the segment's tablet.
    public boolean hasOnlyTabletBucket() {
        return footer.hasOnlyTabletBucket();
    }

    /// Returns whether a [MergeRule] has combined the rows of all versions from [#getMinVersion] to [#getMaxVersion].
    /// The last is then its minimum readable version, and that of every row.
    public boolean isCombined() {
        return footer.findSection(SegmentSection.COMBINED_VERSIONS) != null;
    }

    /// Returns the size of what [#readVersions] reads.
    public int getVersionTableBytes() {
        return footer.versionTableLength();
    }

    /// Returns whether it belongs to a key table.
    public boolean hasKeyIndex() {
        return footer.findSection(SegmentSection.KEY_INDEX) != null;
    }

    /// Returns whether it has partial rows whose inherited values no merge has stored.
    boolean hasIncompleteRows() {
        return computed == null
                && hasKeyIndex()
                && findResolutionStamp() == null
                && openKeyIndex().hasPartialRows();
    }

    /// Requires [#hasKeyIndex].
    public KeyIndex openKeyIndex() {
        SegmentSection section = requireNonNull(footer.findSection(SegmentSection.KEY_INDEX), "No key index");
        return new KeyIndex(source, footer, section.header(), binding == null ? 0 : binding.version());
    }

    public @Nullable ResolutionStamp findResolutionStamp() {
        SegmentSection section = footer.findSection(SegmentSection.RESOLUTION_STAMP);
        return section == null ? null : ResolutionStamp.read(section.header());
    }

    /// Returns the bounds of all rows, whatever their versions, or null if the footer has none for that column.
    public @Nullable ColumnBounds findBounds(int columnId) {
        return computed != null && computed.changesColumn(columnId) ? null : footer.findBounds(columnId);
    }

    /// Returns the directory if the segment is a pack, whose rows are in its members.
    public @Nullable PackDirectory findPackDirectory() {
        SegmentSection members = footer.findSection(SegmentSection.PACK_MEMBERS);
        return members == null ? null : new PackDirectory(source, footer, members);
    }

    /// Returns the row groups whose column bounds and sort key bounds overlap all of `ranges`.
    public BitSet selectRowGroups(List<KeyRange> ranges) {
        var rowGroups = new BitSet();
        if (overlapsRanges(ranges)) {
            rowGroups.set(0, footer.rowCounts().length);
            for (KeyRange range : ranges) {
                footer.keyBounds().excludeRowGroups(range, rowGroups);
            }
        }
        return convertRowGroups(rowGroups);
    }

    /// Returns false if the column bounds exclude one of `ranges`.
    public boolean overlapsRanges(List<KeyRange> ranges) {
        for (KeyRange range : ranges) {
            ColumnBounds bounds = findBounds(range.columnId());
            if (bounds != null && !range.overlapsBounds(bounds)) {
                return false;
            }
        }
        return true;
    }

    /// Returns the columns of the hash index, or none.
    public List<Integer> getIndexedColumnIds() {
        return footer.hashIndex().columnIds();
    }

    /// Returns the row groups in which the indexed columns may have one of `hashes`, as [BucketFunction] computes them.
    public BitSet readRowGroupsWithHashes(long[] hashes) {
        var rowGroups = new BitSet();

        footer.hashIndex().addRowGroups(source, footer.getHashIndexOffset(), hashes, rowGroups);
        return convertRowGroups(rowGroups);
    }

    private BitSet convertRowGroups(BitSet stored) {
        return computed == null ? stored : computed.getSlices().selectSlices(stored);
    }

    /// Returns the versions in ascending order.
    public List<SegmentVersion> readVersions() {
        int length = footer.versionTableLength();
        if (length == 0) {
            return binding == null ? List.of() : List.of(binding);
        }
        ByteBuffer bytes = source.readRange(footer.getVersionTableOffset(), length);
        return VersionTable.read(ByteReader.openSection(bytes, 0, length, "version table"));
    }

    public Range<TransactionId> readTransactionRange() {
        return Range.encloseAll(Lists.transform(readVersions(), SegmentVersion::transactionId));
    }

    /// Returns the bytes that [#readChunk] reads.
    public int getChunkSizeBytes(int rowGroupIndex, Column column) {
        int columnIndex = footer.findColumnIndex(column.id());
        return columnIndex < 0
                ? DecimalWidener.estimateSizeBytes(column, getRowCount(rowGroupIndex))
                : getChunkLength(
                        computed == null
                                ? rowGroupIndex
                                : computed.getSlices().getSlice(rowGroupIndex).rowGroupIndex(),
                        columnIndex);
    }

    /// Returns whether the segment stores the values of a column that `schema` has dropped.
    public boolean hasDroppedColumn(TableSchema schema) {
        return Arrays.stream(footer.columnIds())
                .anyMatch(id -> id >= 0
                        && id < schema.getNextColumnId()
                        && schema.columns().stream()
                                .flatMap(column -> Stream.ofNullable(column.findEarlierForm(footer.nextColumnId())))
                                .noneMatch(column -> column.id() == id));
    }

    /// Reads one column of a row group. A column that was added after the segment was written has its default value.
    public ColumnChunk readChunk(int rowGroupIndex, Column column) {
        if (computed != null) {
            return computed.readChunks(rowGroupIndex, List.of(column)).getFirst();
        }
        int columnIndex = footer.findColumnIndex(column.id());
        if (columnIndex < 0) {
            return createAbsentChunk(rowGroupIndex, column);
        }
        return parseChunk(readChunkBytes(rowGroupIndex, columnIndex, columnIndex + 1), columnIndex, column);
    }

    /// Reads a whole row group at once, which is cheaper than [#readChunk] for most of its columns.
    List<ColumnChunk> readRowGroup(int rowGroupIndex, List<Column> columns) {
        if (computed != null) {
            return computed.readChunks(rowGroupIndex, columns);
        }
        ChunkBytes bytes = readChunkBytes(rowGroupIndex, 0, footer.columnIds().length - (hasKeyIndex() ? 1 : 0));
        List<ColumnChunk> chunks = new ArrayList<>(columns.size());
        for (Column column : columns) {
            int columnIndex = footer.findColumnIndex(column.id());
            chunks.add(
                    columnIndex < 0
                            ? createAbsentChunk(rowGroupIndex, column)
                            : parseChunk(bytes, columnIndex, column));
        }
        return chunks;
    }

    /// Reads every byte again and verifies it.
    public void verifyChecksums() {
        int columnCount = SegmentFooter.read(source).columnIds().length;
        for (int rowGroupIndex = 0; rowGroupIndex < footer.rowCounts().length; rowGroupIndex++) {
            ChunkBytes bytes = readChunkBytes(rowGroupIndex, 0, columnCount);
            for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
                openChunk(bytes, columnIndex);
            }
        }
        readVersions();
        footer.hashIndex().verifyChecksums(source, footer.getHashIndexOffset());
        long offset = footer.getSectionPagesOffset();
        for (SegmentSection section : footer.sections()) {
            for (int length : section.pageLengths()) {
                ByteReader.openSection(source.readRange(offset, length), 0, length, "page");
                offset += length;
            }
        }
        Optional.ofNullable(findPackDirectory()).ifPresent(PackDirectory::verifyMembers);
    }

    private ChunkBytes readChunkBytes(int rowGroupIndex, int fromColumn, int toColumn) {
        long offset = footer.getChunkOffset(rowGroupIndex, fromColumn);
        int length = Math.toIntExact(footer.getChunkOffset(rowGroupIndex, toColumn) - offset);
        return new ChunkBytes(rowGroupIndex, offset, source.readRange(offset, length + SegmentFormat.TRAILER_BYTES));
    }

    private ByteReader openChunk(ChunkBytes bytes, int columnIndex) {
        int offset = (int) (footer.getChunkOffset(bytes.rowGroupIndex(), columnIndex) - bytes.segmentOffset());
        return ByteReader.openSection(
                bytes.buffer(), offset, getChunkLength(bytes.rowGroupIndex(), columnIndex), "chunk");
    }

    private ColumnChunk parseChunk(ChunkBytes bytes, int columnIndex, Column column) {
        int rowGroupIndex = bytes.rowGroupIndex();
        return ColumnChunk.parse(openChunk(bytes, columnIndex), column.type(), getRowCount(rowGroupIndex));
    }

    private int getChunkLength(int rowGroupIndex, int columnIndex) {
        return (int) (footer.getChunkOffset(rowGroupIndex, columnIndex + 1)
                - footer.getChunkOffset(rowGroupIndex, columnIndex));
    }

    private ColumnChunk createAbsentChunk(int rowGroupIndex, Column column) {
        int rowCount = getRowCount(rowGroupIndex);
        if (column.id() == VERSION_COLUMN.id()) {
            return ColumnChunk.ofConstant(
                    column.type(),
                    rowCount,
                    requireNonNull(binding, "The segment is not bound").version());
        }
        if (column.id() < footer.nextColumnId()) {
            // The reader's schema precedes the drop, so the default would replace values that its snapshot had.
            throw new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE,
                    "Cannot read column '%s': it has been dropped or has another type, and compaction has removed its values"
                            .formatted(column.name()));
        }
        Column earlier = column.findEarlierForm(footer.nextColumnId());
        if (earlier != null) {
            return readChunk(rowGroupIndex, earlier).widenDecimals(earlier.type(), column.type());
        }
        String defaultValue = column.defaultValue();
        return ColumnChunk.ofConstant(
                column.type(), rowCount, defaultValue == null ? null : Values.parseValue(column.type(), defaultValue));
    }

    /// Consecutive chunks of one row group, which start at `segmentOffset`.
    private record ChunkBytes(int rowGroupIndex, long segmentOffset, ByteBuffer buffer) {}
}

package io.cinder.storage.segment;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// The blocks of one round of a merge, and their selected rows as a batch. Reusable; not thread-safe.
///
/// The codes of strings without a [MergedDictionary] are decoded when a block is added, because their size limits the
/// round. Of the other columns, only the selected rows are decoded, just before their use, so that they stay in the
/// CPU cache.
final class MergeBuffer {
    private final TableSchema schema;
    private final List<Column> columns;
    private final ColumnBatch rows;
    private final boolean[] isDeferred;
    private final Map<Integer, MergedDictionary> dictionariesByColumnIndex = new HashMap<>();

    /// By column index, one block of a sort column.
    private final Map<Integer, ColumnVector> keyVectors = new HashMap<>();

    private final List<MergeBlock> blocks = new ArrayList<>();
    private final IdentityHashMap<ColumnChunk, Integer> firstCodes = new IdentityHashMap<>();
    private final StringCopier stringCopier = new StringCopier();
    private final long[] scratch = PackedIntegers.allocateBlock();
    private final int[] blockCodes = new int[Segment.BLOCK_ROW_COUNT + OffsetKernels.PADDING_COUNT];
    private final int[] codeScratch = blockCodes.clone();
    private final OffsetColumnCursor offsetCursor = new OffsetColumnCursor();
    private final List<MergeSlice> slices = new ArrayList<>();
    private final LongVector versions = new LongVector(Segment.VERSION_COLUMN.type(), Segment.BLOCK_ROW_COUNT);
    private int[] selectedRows = new int[0];
    private int selectedCount;
    private long uncopiedStringBytes;

    /// By block, the row after its last selected one.
    private int[] endRows = new int[0];

    /// @param columns those of `schema`, then the version column if rows are selected or stored by version
    MergeBuffer(TableSchema schema, List<Column> columns) {
        this.schema = schema;
        this.columns = columns;
        isDeferred = new boolean[columns.size()];
        Map<PhysicalType, ColumnVector> sharedVectors = new EnumMap<>(PhysicalType.class);
        List<ColumnVector> vectors = new ArrayList<>();
        for (Column column : columns) {
            PhysicalType type = column.type().getPhysicalType();
            boolean isShared = type != PhysicalType.STRING && !isKey(column);
            ColumnVector vector = ColumnVector.create(column.type(), 0);
            vectors.add(isShared ? sharedVectors.computeIfAbsent(type, _ -> vector) : vector);
        }
        rows = new ColumnBatch(vectors, 0);
    }

    boolean hasLayout(TableSchema otherSchema, List<Column> otherColumns) {
        return schema.sortColumnIds().equals(otherSchema.sortColumnIds())
                && schema.hashColumnIds().equals(otherSchema.hashColumnIds())
                && SegmentFormat.selectVersion(schema) == SegmentFormat.selectVersion(otherSchema)
                && columns.equals(otherColumns);
    }

    /// Empties the buffer for a merge whose string columns have these dictionaries.
    void reset(Map<Integer, MergedDictionary> dictionaries) {
        keyVectors.clear();
        dictionariesByColumnIndex.clear();
        dictionariesByColumnIndex.putAll(dictionaries);
        for (int index = 0; index < isDeferred.length; index++) {
            isDeferred[index] = !(rows.getVector(index) instanceof StringVector) || dictionaries.containsKey(index);
        }
        clear();
    }

    boolean hasMergedDictionary(int columnIndex) {
        return dictionariesByColumnIndex.containsKey(columnIndex);
    }

    /// Returns the size of the strings that were, or may yet be, copied for this round.
    long getStringBytes() {
        return RowGroup.getStringBytes(rows, this::hasMergedDictionary) + uncopiedStringBytes;
    }

    ColumnBatch getRows() {
        return rows;
    }

    void clear() {
        rows.clear();
        blocks.clear();
        slices.clear();
        firstCodes.clear();
        uncopiedStringBytes = 0;
        dictionariesByColumnIndex.forEach(
                (index, dictionary) -> ((StringVector) rows.getVector(index)).shareDictionary(dictionary.entries()));
    }

    void addBlock(MergeBlock block) {
        int offset = rows.getRowCount();
        rows.setRowCount(offset + block.getRowCount());
        rows.ensureCapacity(rows.getRowCount());
        for (int columnIndex = 0; columnIndex < isDeferred.length; columnIndex++) {
            if (!isDeferred[columnIndex]) {
                decodeStrings(block, columnIndex, offset);
            }
        }
        blocks.add(block);
    }

    SortKey getLastKey() {
        MergeBlock block = blocks.getLast();
        int rowCount = block.getRowCount();
        return new SortKey(
                schema,
                columnIndex -> readKeyValues(block, rows.getRowCount() - rowCount, columnIndex, rowCount - 1, rowCount)
                        .apply(rowCount - 1));
    }

    /// Makes the vector of a column hold its values, until the next call. Sort and hash columns always hold theirs.
    void loadColumn(int columnIndex) {
        if (isDeferred[columnIndex] && !isKey(columns.get(columnIndex))) {
            collectRows(columnIndex);
        }
    }

    /// Returns a cursor over a column in the order of [#getSelectedRows], until the next call. If offsets do not suit
    /// the column, it
    /// calls [#loadColumn] instead, and returns null.
    @Nullable
    OffsetColumnCursor openColumn(int columnIndex) {
        MergedDictionary dictionary = dictionariesByColumnIndex.get(columnIndex);
        Column column = columns.get(columnIndex);
        // The vector of a key already has the codes.
        boolean mayFit = dictionary == null ? column.type().getPhysicalType() == PhysicalType.LONG : !isKey(column);
        if (mayFit && offsetCursor.tryLoadColumn(slices, columnIndex, dictionary, selectedRows)) {
            return offsetCursor;
        }
        loadColumn(columnIndex);
        return null;
    }

    /// Reduces the batch to the unwritten rows up to `maxKey`, or all if it is null, and returns the blocks that have
    /// later rows.
    List<MergeBlock> selectRows(@Nullable SortKey maxKey) {
        selectedRows = ScratchArrays.ensureLength(selectedRows, rows.getRowCount());
        selectedCount = 0;
        List<MergeBlock> remainingBlocks = new ArrayList<>();
        endRows = ScratchArrays.ensureLength(endRows, blocks.size());
        int offset = 0;
        int rowCount = 0;
        for (int index = 0; index < blocks.size(); index++) {
            MergeBlock block = blocks.get(index);
            int endRow = maxKey == null ? block.getRowCount() : findRowAfter(maxKey, block, offset);
            endRows[index] = endRow;
            selectBlockRows(block, endRow, rowCount - block.firstRow());
            if (endRow > block.firstRow()) {
                slices.add(new MergeSlice(block, endRow, rowCount));
            }
            if (endRow < block.getRowCount()) {
                remainingBlocks.add(block.withFirstRow(endRow));
            }
            offset += block.getRowCount();
            rowCount += endRow - block.firstRow();
        }
        for (int columnIndex = 0; columnIndex < isDeferred.length; columnIndex++) {
            if (!isDeferred[columnIndex] || isKey(columns.get(columnIndex))) {
                collectRows(columnIndex);
            }
        }
        rows.setRowCount(rowCount);
        return remainingBlocks;
    }

    int[] getSelectedRows() {
        return selectedRows;
    }

    int getSelectedCount() {
        return selectedCount;
    }

    private boolean isKey(Column column) {
        return schema.sortColumnIds().contains(column.id())
                || schema.hashColumnIds().contains(column.id());
    }

    /// Puts the rows of all blocks up to their `endRows` at the start of a column's vector.
    private void collectRows(int columnIndex) {
        ColumnVector vector = rows.getVector(columnIndex);
        if (!(vector instanceof StringVector)) {
            vector.clear();
        }
        int offset = 0;
        int targetRow = 0;
        for (int index = 0; index < blocks.size(); index++) {
            MergeBlock block = blocks.get(index);
            int count = endRows[index] - block.firstRow();
            if (!isDeferred[columnIndex]) {
                vector.moveRows(offset + block.firstRow(), targetRow, count);
                if (copiesOnlySelectedStrings(block, columnIndex)) {
                    stringCopier.copyUsedStrings(
                            block.chunks().get(columnIndex).getDictionary(),
                            (StringVector) vector,
                            targetRow,
                            targetRow + count);
                }
            } else if (count > 0) {
                // The decoder may also write the block's rows before and after the range.
                decodeRows(block, columnIndex, block.firstRow(), endRows[index], vector, targetRow);
                if (block.firstRow() > 0) {
                    vector.moveRows(targetRow + block.firstRow(), targetRow, count);
                }
                vector.clearNulls(targetRow + count, targetRow + block.getRowCount());
            }
            offset += block.getRowCount();
            targetRow += count;
        }
    }

    /// Returns the encoded values of the rows from `startRow` to `endRow` of the block at `offset`, until the next
    /// call.
    private IntFunction<byte @Nullable []> readKeyValues(
            MergeBlock block, int offset, int columnIndex, int startRow, int endRow) {
        if (!isDeferred[columnIndex]) {
            return row -> SortKey.encodeValue(rows.getVector(columnIndex), offset + row);
        }
        ColumnVector vector = keyVectors.computeIfAbsent(columnIndex, _ -> createKeyVector(columnIndex));
        vector.clearNulls(0, Segment.BLOCK_ROW_COUNT);
        decodeRows(block, columnIndex, startRow, endRow, vector, 0);
        return row -> SortKey.encodeValue(vector, row);
    }

    private ColumnVector createKeyVector(int columnIndex) {
        ColumnVector vector = ColumnVector.create(columns.get(columnIndex).type(), Segment.BLOCK_ROW_COUNT);
        if (vector instanceof StringVector strings) {
            strings.shareDictionary(
                    requireNonNull(dictionariesByColumnIndex.get(columnIndex)).entries());
        }
        return vector;
    }

    private void decodeRows(
            MergeBlock block, int columnIndex, int startRow, int endRow, ColumnVector target, int offset) {
        MergedDictionary dictionary = dictionariesByColumnIndex.get(columnIndex);
        if (dictionary == null) {
            block.chunks()
                    .get(columnIndex)
                    .decodeBlockRows(block.blockIndex(), startRow, endRow, target, offset, scratch);
            return;
        }
        dictionary.decodeCodes(block, columnIndex, startRow, endRow, blockCodes, 0, codeScratch);
        System.arraycopy(blockCodes, 0, ((StringVector) target).getCodes(), offset + startRow, endRow - startRow);
        if (block.chunks().get(columnIndex).getNullCount(block.blockIndex()) > 0) {
            boolean[] nulls = target.getNullsForWrite();
            for (int row = startRow; row < endRow; row++) {
                nulls[offset + row] = blockCodes[row - startRow] == OffsetKernels.NULL;
            }
        }
    }

    private void decodeStrings(MergeBlock block, int columnIndex, int offset) {
        ColumnChunk chunk = block.chunks().get(columnIndex);
        int blockIndex = block.blockIndex();
        var target = (StringVector) rows.getVector(columnIndex);
        if (hasSmallDictionary(chunk)) {
            int firstCode =
                    firstCodes.computeIfAbsent(chunk, _ -> chunk.appendDictionary(target.getDictionary(), scratch));
            chunk.decodeBlock(blockIndex, target, offset, firstCode, scratch);
            return;
        }
        chunk.decodeBlock(blockIndex, target, offset, 0, scratch);
        int end = offset + block.getRowCount();
        int[] codes = target.getCodes();
        if (chunk.getNullCount(blockIndex) > 0) {
            // The code of a NULL row is left from earlier merges, but replicas must write the same row groups.
            int maxCode = (int) chunk.getMax(blockIndex);
            boolean[] nulls = target.getNulls();
            for (int row = offset; row < end; row++) {
                codes[row] = nulls[row] ? maxCode : codes[row];
            }
        }
        if (copiesOnlySelectedStrings(block, columnIndex)) {
            uncopiedStringBytes += stringCopier.sumUsedLengths(chunk.getDictionary(), codes, offset, end);
        } else if (chunk.getNullCount(blockIndex) < block.getRowCount()) {
            stringCopier.copyUsedStrings(chunk.getDictionary(), target, offset, end);
        }
    }

    /// One block could use every entry, so the chunk's blocks share one copy of the whole dictionary.
    private static boolean hasSmallDictionary(ColumnChunk chunk) {
        return chunk.getDictionaryEntryCount() <= Segment.BLOCK_ROW_COUNT;
    }

    /// With long strings, a block stays for several rounds, each of which would copy and sort all of them. Format 1
    /// keeps its row groups, which depend on the copied bytes.
    private boolean copiesOnlySelectedStrings(MergeBlock block, int columnIndex) {
        ColumnChunk chunk = block.chunks().get(columnIndex);
        return !SegmentFormat.usesFirstVersion(schema)
                && !isKey(columns.get(columnIndex))
                && !hasSmallDictionary(chunk)
                && chunk.getNullCount(block.blockIndex()) < block.getRowCount();
    }

    /// Returns the first row of a block, which is at `offset` of the batch, whose key exceeds `key`.
    private int findRowAfter(SortKey key, MergeBlock block, int offset) {
        int low = block.firstRow();
        int high = block.getRowCount();
        // Each column narrows the range of the rows that equal `key` so far.
        for (int index = 0; index < schema.sortColumnIds().size() && low < high; index++) {
            IntFunction<byte @Nullable []> values = readKeyValues(
                    block, offset, schema.getColumnIndex(schema.sortColumnIds().get(index)), low, high);
            byte[] keyValue = key.getValue(index);
            low = findFirstRow(low, high, row -> SortKey.VALUE_ORDER.compare(values.apply(row), keyValue) >= 0);
            high = findFirstRow(low, high, row -> SortKey.VALUE_ORDER.compare(values.apply(row), keyValue) > 0);
        }
        return high;
    }

    /// Returns the first row that matches, or `endRow`. All rows after a match must match too.
    private static int findFirstRow(int startRow, int endRow, IntPredicate matches) {
        int low = startRow;
        int high = endRow;
        // Most blocks end before the key, so the search starts at the last row.
        for (int row = high - 1; low < high; row = (low + high) >>> 1) {
            if (matches.test(row)) {
                high = row;
            } else {
                low = row + 1;
            }
        }
        return low;
    }

    private void selectBlockRows(MergeBlock block, int endRow, int offset) {
        boolean coversAllRows = block.input().selection.coversAllRows();
        if (!coversAllRows) {
            block.chunks().getLast().decodeBlock(block.blockIndex(), versions, 0, 0, scratch);
        }
        int count = selectedCount;
        for (int row = block.firstRow(); row < endRow; row++) {
            if (coversAllRows || block.input().selection.versions().contains(versions.getValues()[row])) {
                selectedRows[count++] = offset + row;
            }
        }
        RowMask mask = block.input().selection.mask();
        if (mask != null) {
            int[] candidates = Arrays.copyOfRange(selectedRows, selectedCount, count);
            int keptCount = mask.openRowGroup(block.rowGroupIndex())
                    .selectRows(block.blockIndex() * Segment.BLOCK_ROW_COUNT - offset, candidates, candidates.length);
            System.arraycopy(candidates, 0, selectedRows, selectedCount, keptCount);
            count = selectedCount + keptCount;
        }
        selectedCount = count;
    }
}

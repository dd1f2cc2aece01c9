package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The blocks of one round of a merge, as consecutive rows of a batch. Reusable; not thread-safe.
///
/// Sort, hash and string columns are decoded when a block is added. The other columns share one vector and are decoded
/// just before they are written, so that their values never leave the CPU cache.
final class MergeBuffer {
    private final TableSchema schema;
    private final List<Column> columns;
    private final ColumnBatch rows;
    private final boolean[] isDeferred;
    private final List<MergeBlock> blocks = new ArrayList<>();
    private final IdentityHashMap<ColumnChunk, Integer> firstCodes = new IdentityHashMap<>();
    private final UsedCodes usedCodes = new UsedCodes();
    private final long[] scratch = PackedIntegers.allocateBlock();
    private final LongVector versions = new LongVector(Segment.VERSION_COLUMN.type(), Segment.BLOCK_ROW_COUNT);
    private int[] selectedRows = new int[0];
    private int selectedCount;

    /// @param columns those of `schema`, then the version column if rows are selected or stored by version
    MergeBuffer(TableSchema schema, List<Column> columns) {
        this.schema = schema;
        this.columns = columns;
        isDeferred = new boolean[columns.size()];
        Map<PhysicalType, ColumnVector> sharedVectors = new EnumMap<>(PhysicalType.class);
        List<ColumnVector> vectors = new ArrayList<>();
        for (Column column : columns) {
            PhysicalType type = column.type().getPhysicalType();
            boolean deferred =
                    type != PhysicalType.STRING && !schema.sortColumnIds().contains(column.id()) && !schema.hashColumnIds().contains(column.id());
            isDeferred[vectors.size()] = deferred;
            ColumnVector vector = ColumnVector.create(column.type(), 0);
            vectors.add(deferred ? sharedVectors.computeIfAbsent(type, _ -> vector) : vector);
        }
        rows = new ColumnBatch(vectors, 0);
    }

    boolean hasLayout(TableSchema otherSchema, List<Column> otherColumns) {
        return schema.sortColumnIds().equals(otherSchema.sortColumnIds()) && schema.hashColumnIds().equals(otherSchema.hashColumnIds()) && columns.equals(otherColumns);
    }

    ColumnBatch getRows() {
        return rows;
    }

    void clear() {
        rows.clear();
        blocks.clear();
        firstCodes.clear();
    }

    void addBlock(MergeBlock block) {
        int offset = rows.getRowCount();
        rows.setRowCount(offset + block.getRowCount());
        rows.ensureCapacity(rows.getRowCount());
        for (int columnIndex = 0; columnIndex < isDeferred.length; columnIndex++) {
            ColumnChunk chunk = block.chunks().get(columnIndex);
            if (rows.getVector(columnIndex) instanceof StringVector strings) {
                decodeStrings(chunk, block.blockIndex(), strings, offset);
            } else if (!isDeferred[columnIndex]) {
                chunk.decodeBlock(block.blockIndex(), rows.getVector(columnIndex), offset, 0, scratch);
            }
        }
        blocks.add(block);
    }

    SortKey getLastKey() {
        return new SortKey(schema, rows, rows.getRowCount() - 1);
    }

    /// Makes the vector of a column hold its values, until the next call.
    void loadColumn(int columnIndex) {
        if (!isDeferred[columnIndex]) {
            return;
        }
        ColumnVector vector = rows.getVector(columnIndex);
        vector.clear();
        int offset = 0;
        for (MergeBlock block : blocks) {
            block.chunks().get(columnIndex).decodeBlock(block.blockIndex(), vector, offset, 0, scratch);
            offset += block.getRowCount();
        }
    }

    /// Selects the unwritten rows up to `maxKey`, or all if it is null, and returns the blocks that have later rows.
    List<MergeBlock> selectRows(@Nullable SortKey maxKey) {
        selectedRows = ScratchArrays.ensureLength(selectedRows, rows.getRowCount());
        selectedCount = 0;
        List<MergeBlock> remainingBlocks = new ArrayList<>();
        int offset = 0;
        for (MergeBlock block : blocks) {
            int endRow = maxKey == null ? block.getRowCount() : findRowAfter(maxKey, block, offset);
            selectBlockRows(block, endRow, offset);
            if (endRow < block.getRowCount()) {
                remainingBlocks.add(block.withFirstRow(endRow));
            }
            offset += block.getRowCount();
        }
        return remainingBlocks;
    }

    int[] getSelectedRows() {
        return selectedRows;
    }

    int getSelectedCount() {
        return selectedCount;
    }

    private void decodeStrings(ColumnChunk chunk, int blockIndex, StringVector target, int offset) {
        StringDictionary dictionary = target.getDictionary();
        if (chunk.getDictionaryEntryCount() <= Segment.BLOCK_ROW_COUNT) {
            // One block could use every entry, so the chunk's blocks share one copy of the whole dictionary.
            int firstCode = firstCodes.computeIfAbsent(chunk, _ -> chunk.appendDictionary(dictionary, scratch));
            chunk.decodeBlock(blockIndex, target, offset, firstCode, scratch);
        } else {
            decodeUsedStrings(chunk, blockIndex, target, offset);
        }
    }

    private void decodeUsedStrings(ColumnChunk chunk, int blockIndex, StringVector target, int offset) {
        StringDictionary dictionary = target.getDictionary();
        int firstCode = dictionary.getEntryCount();
        chunk.decodeBlock(blockIndex, target, offset, 0, scratch);
        int end = offset + chunk.getRowCount(blockIndex);
        int nullCount = chunk.getNullCount(blockIndex);
        if (nullCount == end - offset) {
            return;
        }
        int[] codes = target.getCodes();
        if (nullCount > 0) {
            // The code of a NULL row is left from earlier merges, but replicas must write the same row groups.
            int maxCode = (int) chunk.getMax(blockIndex);
            boolean[] nulls = target.getNulls();
            for (int row = offset; row < end; row++) {
                codes[row] = nulls[row] ? maxCode : codes[row];
            }
        }
        StringDictionary source = chunk.getDictionary();
        int usedCount = usedCodes.renumberCodes(codes, offset, end, source.getEntryCount());
        for (int code = 0; code < usedCount; code++) {
            dictionary.copyEntry(source, usedCodes.getOriginalCodes()[code]);
        }
        for (int row = offset; row < end; row++) {
            codes[row] += firstCode;
        }
    }

    /// Returns the first row of a block, which is at `offset` of the batch, whose key exceeds `key`.
    private int findRowAfter(SortKey key, MergeBlock block, int offset) {
        int low = block.firstRow();
        int high = block.getRowCount();
        // Most blocks end before the key, so the search starts at the last row.
        for (int row = high - 1; low < high; row = (low + high) >>> 1) {
            if (SortKey.ORDER.compare(new SortKey(schema, rows, offset + row), key) <= 0) {
                low = row + 1;
            } else {
                high = row;
            }
        }
        return low;
    }

    private void selectBlockRows(MergeBlock block, int endRow, int offset) {
        boolean coversAllRows = block.selection().coversAllRows();
        if (!coversAllRows) {
            block.chunks().getLast().decodeBlock(block.blockIndex(), versions, 0, 0, scratch);
        }
        int count = selectedCount;
        for (int row = block.firstRow(); row < endRow; row++) {
            if (coversAllRows || block.selection().versions().contains(versions.getValues()[row])) {
                selectedRows[count++] = offset + row;
            }
        }
        selectedCount = count;
    }
}

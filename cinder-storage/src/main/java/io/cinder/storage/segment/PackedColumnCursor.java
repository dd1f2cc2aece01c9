package io.cinder.storage.segment;

import static java.util.Objects.requireNonNull;

import io.cinder.core.schema.PhysicalType;
import io.cinder.storage.segment.PackedRows.PackedColumn;
import org.jspecify.annotations.Nullable;

/// Decodes the fields of [SortedPackedRows]. Holds scratch memory.
final class PackedColumnCursor implements ColumnCursor {
    private final long[] block = PackedIntegers.allocateBlock();
    private final int[] offsets = new int[Segment.BLOCK_ROW_COUNT + PackingKernels.PADDING_COUNT];
    private final Selection values = new Selection();
    private final Selection lowWords = new Selection();
    private @Nullable SortedPackedRows sorted;
    private int columnIndex;

    /// The words of one field for the selected values.
    private static final class Selection {
        long[] words = new long[0];
        int start;
        long[] presentWords = new long[0];
    }

    ColumnCursor selectColumn(SortedPackedRows sorted, int columnIndex) {
        this.sorted = sorted;
        this.columnIndex = columnIndex;
        return this;
    }

    @Override
    public boolean mayHaveNulls() {
        return getColumn().mayHaveNulls();
    }

    @Override
    public int selectRange(int from, int to, long[] nullBits) {
        if (isWide()) {
            selectWords(getColumn().lowWords, from, to, nullBits, lowWords);
        }
        return selectWords(getColumn().values, from, to, nullBits, values);
    }

    @Override
    public void writeValues(int start, int count, ByteWriter output) {
        writeField(getColumn().values, values, start, count, output);
        if (isWide()) {
            writeField(getColumn().lowWords, lowWords, start, count, output);
        }
    }

    @Override
    public void readRanks(int count, int[] ranks) {
        requireNonNull(sorted)
                .stringRanks()
                .get(columnIndex)
                .readRanks(values.words, values.start, count, getColumn().values, ranks);
    }

    private int selectWords(PackedField field, int from, int to, long[] nullBits, Selection selection) {
        long[] words = requireNonNull(sorted).getSortedWords(field);
        if (!mayHaveNulls()) {
            selection.words = words;
            selection.start = from;
            return to - from;
        }
        PackedField nulls = getColumn().nulls;
        long[] nullWords = sorted.getSortedWords(nulls);
        selection.presentWords =
                ScratchArrays.ensureLength(selection.presentWords, to - from + PackingKernels.PADDING_COUNT);
        selection.words = selection.presentWords;
        selection.start = 0;
        return PackingKernels.selectUnflagged(
                nullWords, nulls.getShift(), words, from, to - from, nullBits, selection.words);
    }

    private void writeField(PackedField field, Selection selection, int start, int count, ByteWriter output) {
        ValueRange range = field.getRange();
        if (range.getSpan() == 0) {
            PackedIntegers.writeConstant(range.min(), count, output);
        } else if (range.getBitWidth() < Integer.SIZE) {
            PackingKernels.extractOffsets(selection.words, selection.start + start, count, field, offsets);
            PackedIntegers.writeOffsets(offsets, 0, count, range.min(), block, output);
        } else {
            PackingKernels.extractField(selection.words, selection.start + start, count, field, block);
            PackedIntegers.write(block, count, output);
        }
    }

    private boolean isWide() {
        return getColumn().type.getPhysicalType() == PhysicalType.INT128;
    }

    private PackedColumn getColumn() {
        return requireNonNull(sorted).getColumn(columnIndex);
    }
}

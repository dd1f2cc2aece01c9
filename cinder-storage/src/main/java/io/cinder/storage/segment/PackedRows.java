package io.cinder.storage.segment;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Collects small batches as rows of few 64-bit words, while each batch is still in the CPU cache. Reusable; not
/// thread-safe.
///
/// A row of 14 usual columns takes four words. So the rows of a chunk cost a quarter of the memory traffic of its
/// vectors, and reordering them takes one random read per word instead of one per column (journal/packed-rows.md).
final class PackedRows {
    /// The fields of one column. All its NULL rows have the same value, so that they tie in a sort.
    static final class PackedColumn {
        final DataType type;
        final @Nullable StringDictionary dictionary;
        /// The longs, the dictionary codes, or the high words.
        final PackedField values = new PackedField();

        final PackedField lowWords = new PackedField();
        /// 1 for NULL.
        final PackedField nulls = new PackedField();

        private PackedColumn(ColumnVector vector) {
            type = vector.getType();
            dictionary = vector instanceof StringVector strings ? strings.getDictionary() : null;
        }

        boolean mayHaveNulls() {
            return nulls.getMax() > 0;
        }
    }

    private final WordColumns words = new WordColumns();
    private final List<PackedColumn> columns = new ArrayList<>();
    private long[] flags = new long[0];
    private long[] values = new long[0];

    WordColumns getWords() {
        return words;
    }

    List<PackedColumn> getColumns() {
        return columns;
    }

    int getRowCount() {
        return words.getRowCount();
    }

    void clear() {
        words.clear();
        columns.clear();
    }

    /// Returns the size of the words and the dictionaries.
    long getSizeBytes() {
        long sizeBytes = words.getSizeBytes();
        for (PackedColumn column : columns) {
            sizeBytes += column.dictionary == null ? 0 : column.dictionary.getSizeBytes();
        }
        return sizeBytes;
    }

    /// Appends a batch with at least one row. It has the dictionaries of the earlier ones, which may have grown.
    void appendBatch(ColumnBatch batch) {
        if (columns.isEmpty()) {
            batch.getVectors().forEach(vector -> columns.add(new PackedColumn(vector)));
        }
        int rowCount = batch.getRowCount();
        flags = ScratchArrays.ensureLength(flags, rowCount);
        values = ScratchArrays.ensureLength(values, rowCount);
        words.startBlock(rowCount);
        for (int index = 0; index < columns.size(); index++) {
            appendVector(columns.get(index), batch.getVector(index), rowCount);
        }
        words.finishBlock();
    }

    private void appendVector(PackedColumn column, ColumnVector vector, int rowCount) {
        boolean hasNulls = vector.mayHaveNulls();
        if (hasNulls) {
            PackingKernels.widenFlags(vector.getNulls(), rowCount, flags);
            words.addValues(column.nulls, flags, new ValueRange(0, 1));
        } else {
            words.addZeros(column.nulls);
        }
        switch (vector) {
            case LongVector longs -> appendWords(column.values, longs.getValues(), vector, rowCount);
            case Int128Vector decimals -> {
                appendWords(column.values, decimals.getHighWords(), vector, rowCount);
                appendWords(column.lowWords, decimals.getLowWords(), vector, rowCount);
            }
            case StringVector strings -> {
                checkState(
                        strings.getDictionary() == column.dictionary,
                        "A column of type=%s has another dictionary than in the earlier batches",
                        column.type);
                var range = new ValueRange(0, Math.max(strings.getDictionary().getEntryCount() - 1, 0));
                if (strings.getDictionary().getPattern() != null) {
                    PackingKernels.widenCodes(strings.getCodes(), rowCount, values);
                    appendWords(column.values, values, vector, rowCount);
                } else if (hasNulls) {
                    PackingKernels.widenCodes(strings.getCodes(), rowCount, values);
                    PackingKernels.replaceFlagged(values, flags, rowCount, 0, values);
                    words.addValues(column.values, values, range);
                } else {
                    words.addCodes(column.values, strings.getCodes(), range);
                }
            }
        }
    }

    private void appendWords(PackedField field, long[] source, ColumnVector vector, int rowCount) {
        if (field.isEmpty()) {
            int row = 0;
            while (row < rowCount && vector.isNull(row)) {
                row++;
            }
            if (row == rowCount) {
                return;
            }
            field.setFirstValue(source[row]);
        }
        if (vector.mayHaveNulls()) {
            PackingKernels.replaceFlagged(source, flags, rowCount, field.getFirstValue(), values);
        }
        long[] present = vector.mayHaveNulls() ? values : source;
        words.addValues(field, present, ValueRange.of(present, rowCount));
    }
}

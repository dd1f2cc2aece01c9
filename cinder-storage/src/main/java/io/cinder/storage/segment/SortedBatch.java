package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// A batch with its sort order.
record SortedBatch(ColumnBatch batch, int[] rowOrder, List<StringRanks> stringRanks, IntPredicate hasMergedDictionary)
        implements SortedRows {
    @Override
    public int getRowCount() {
        return batch.getRowCount();
    }

    @Override
    public int getColumnCount() {
        return batch.getVectors().size();
    }

    @Override
    public DataType getType(int columnIndex) {
        return batch.getVector(columnIndex).getType();
    }

    @Override
    public @Nullable StringDictionary getDictionary(int columnIndex) {
        return batch.getVector(columnIndex) instanceof StringVector strings ? strings.getDictionary() : null;
    }

    @Override
    public StringVector loadStrings(int columnIndex) {
        return (StringVector) batch.getVector(columnIndex);
    }

    @Override
    public byte @Nullable [] encodeSortValue(int columnIndex, int position) {
        return SortKey.encodeValue(batch.getVector(columnIndex), rowOrder[position]);
    }
}

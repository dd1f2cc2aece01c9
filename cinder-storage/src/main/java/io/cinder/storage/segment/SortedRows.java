package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// Rows with their sort order. They refer to the scratch memory of a [RowSorter], and are valid until the next sort.
sealed interface SortedRows permits SortedBatch, SortedPackedRows {
    /// Returns the row indexes in sorted order. An index into them is a *position*.
    int[] rowOrder();

    /// By column index; meaningful for string columns only.
    List<StringRanks> stringRanks();

    /// By column index.
    IntPredicate hasMergedDictionary();

    int getRowCount();

    int getColumnCount();

    DataType getType(int columnIndex);

    /// Returns null unless the column has strings.
    @Nullable
    StringDictionary getDictionary(int columnIndex);

    /// Returns a string column by row. It may allocate the vector, and must precede the encoding of the rows.
    StringVector loadStrings(int columnIndex);

    /// Returns the result of [SortKey#encodeValue] for the row at `position`.
    byte @Nullable [] encodeSortValue(int columnIndex, int position);
}

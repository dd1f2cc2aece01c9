package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnBatch;
import java.util.List;
import java.util.function.IntPredicate;

/// A batch with its sort order. It refers to the scratch memory of a [RowSorter], and is valid until the next sort.
///
/// @param rowOrder the batch's row indexes in sorted order
/// @param stringRanks by column index; meaningful for string columns only
/// @param hasMergedDictionary by column index
record SortedBatch(
        ColumnBatch batch, int[] rowOrder, List<StringRanks> stringRanks, IntPredicate hasMergedDictionary) {}

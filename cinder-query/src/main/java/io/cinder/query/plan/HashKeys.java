package io.cinder.query.plan;

import com.google.common.collect.Lists;
import io.cinder.core.schema.DataType;
import io.cinder.storage.segment.BucketFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/// Derives the values of the hash columns that a scan can match.
public final class HashKeys {
    /// More combinations of values reach nearly every bucket and row group.
    private static final int MAX_KEY_COUNT = 1024;

    private HashKeys() {}

    /// Returns the hashes of those values, or nothing unless the conditions restrict every column to a few.
    public static Optional<long[]> computeHashes(PlanNode.TabletScan scan, List<Integer> hashColumnIds) {
        List<DataType> types = new ArrayList<>();
        List<List<Object>> valuesByColumn = new ArrayList<>();
        long keyCount = 1;
        for (int columnId : hashColumnIds) {
            List<Object> points =
                    scan.findRange(columnId).map(ColumnRange::points).orElse(List.of());
            keyCount *= points.size();
            if (keyCount == 0 || keyCount > MAX_KEY_COUNT) {
                return Optional.empty();
            }
            types.add(scan.columns().get(scan.findColumnIndex(columnId)).type());
            valuesByColumn.add(points);
        }
        return types.isEmpty()
                ? Optional.empty()
                : Optional.of(Lists.cartesianProduct(valuesByColumn).stream()
                        .mapToLong(key -> BucketFunction.computeHash(types, key))
                        .toArray());
    }
}

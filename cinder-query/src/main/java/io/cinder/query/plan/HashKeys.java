package io.cinder.query.plan;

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

    /// Returns the hash that all matching rows have. Without hash columns, that is 0.
    public static Optional<Long> findOnlyHash(PlanNode.TabletScan scan, List<Integer> hashColumnIds) {
        return hashColumnIds.isEmpty()
                ? Optional.of(0L)
                : computeHashes(scan, hashColumnIds)
                        .filter(hashes -> hashes.length == 1)
                        .map(hashes -> hashes[0]);
    }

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
        if (types.isEmpty()) {
            return Optional.empty();
        }
        long[] hashes = new long[(int) keyCount];
        for (int keyIndex = 0; keyIndex < hashes.length; keyIndex++) {
            List<Object> key = new ArrayList<>();
            int remainingIndex = keyIndex;
            for (List<Object> values : valuesByColumn) {
                key.add(values.get(remainingIndex % values.size()));
                remainingIndex /= values.size();
            }
            hashes[keyIndex] = BucketFunction.computeHash(types, key);
        }
        return Optional.of(hashes);
    }
}

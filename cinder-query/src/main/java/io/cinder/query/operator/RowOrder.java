package io.cinder.query.operator;

import com.google.common.collect.Ordering;
import com.google.common.primitives.Ints;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.query.plan.OrderKey;
import io.cinder.sql.expression.Vectors;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/// Compares rows by a list of keys.
record RowOrder(List<OrderKey> keys) {
    /// A sort checks for cancellation whenever it compares a row whose index has these bits clear.
    private static final int ACTIVITY_CHECK_MASK = 0xFFF;

    int compareRows(ColumnBatch left, int leftRow, ColumnBatch right, int rightRow) {
        for (OrderKey key : keys) {
            ColumnVector leftVector = left.getVector(key.columnIndex());
            ColumnVector rightVector = right.getVector(key.columnIndex());
            int order;
            if (leftVector.isNull(leftRow) || rightVector.isNull(rightRow)) {
                order = Boolean.compare(
                        leftVector.isNull(leftRow) != key.nullsFirst(),
                        rightVector.isNull(rightRow) != key.nullsFirst());
            } else {
                order = Vectors.compareValues(leftVector, leftRow, rightVector, rightRow) * (key.descending() ? -1 : 1);
            }
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    /// Returns the indexes of the first `limit` rows in this order. A sort of all rows is stable.
    int[] sortRows(ColumnBatch batch, long limit, ExecutionContext context) {
        long[] prefixes = getPrefixes(batch);
        Comparator<Integer> comparator = (left, right) -> {
            if ((left & ACTIVITY_CHECK_MASK) == 0) {
                context.checkActive();
            }
            int order = Long.compare(prefixes[left], prefixes[right]);
            return order != 0 ? order : compareRows(batch, left, batch, right);
        };
        List<Integer> rows = Ints.asList(Vectors.createRange(0, batch.getRowCount()));
        Ordering<Integer> ordering = Ordering.from(comparator);
        return Ints.toArray(limit < rows.size() ? ordering.leastOf(rows, (int) limit) : ordering.sortedCopy(rows));
    }

    /// Returns the indexes of the rows of `batch` that precede row `boundRow` of `bounds`.
    int[] selectPrecedingRows(ColumnBatch batch, ColumnBatch bounds, int boundRow) {
        long boundPrefix = getPrefix(bounds, boundRow);
        IntStream.Builder rows = IntStream.builder();
        for (int row = 0; row < batch.getRowCount(); row++) {
            if (getPrefix(batch, row) <= boundPrefix && compareRows(batch, row, bounds, boundRow) < 0) {
                rows.add(row);
            }
        }
        return rows.build().toArray();
    }

    /// Returns the ascending indexes of a superset of the first `limit` rows in this order.
    int[] selectCandidates(ColumnBatch batch, long limit) {
        if (limit >= batch.getRowCount()) {
            return Vectors.createRange(0, batch.getRowCount());
        }
        long[] prefixes = getPrefixes(batch);
        long[] sortedPrefixes = prefixes.clone();
        Arrays.sort(sortedPrefixes);
        long maxPrefix = sortedPrefixes[(int) limit - 1];
        return IntStream.range(0, prefixes.length)
                .filter(row -> prefixes[row] <= maxPrefix)
                .toArray();
    }

    private long[] getPrefixes(ColumnBatch batch) {
        long[] prefixes = new long[batch.getRowCount()];
        for (int row = 0; row < prefixes.length; row++) {
            prefixes[row] = getPrefix(batch, row);
        }
        return prefixes;
    }

    /// Abbreviates the first key: a row with a lower prefix precedes one with a higher prefix.
    private long getPrefix(ColumnBatch batch, int row) {
        if (keys.isEmpty()) {
            return 0;
        }
        OrderKey key = keys.getFirst();
        ColumnVector vector = batch.getVector(key.columnIndex());
        if (vector.isNull(row)) {
            return key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        long prefix = abbreviateValue(vector, row);
        return key.descending() ? ~prefix : prefix;
    }

    static long abbreviateValue(ColumnVector vector, int row) {
        if (vector instanceof Int128Vector wide) {
            long high = wide.getHighWords()[row];
            long low = wide.getLowWords()[row];
            return high == low >> 63 ? low : Long.MAX_VALUE ^ (high >> 63);
        }
        return vector instanceof LongVector longs ? Vectors.getCanonicalValue(longs, row) : 0;
    }
}

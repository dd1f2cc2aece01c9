package io.cinder.query.operator;

import com.google.common.collect.Ordering;
import com.google.common.primitives.Ints;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.query.plan.OrderKey;
import io.cinder.sql.expression.Vectors;
import java.util.Comparator;
import java.util.List;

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
        Comparator<Integer> comparator = (left, right) -> {
            if ((left & ACTIVITY_CHECK_MASK) == 0) {
                context.checkActive();
            }
            return compareRows(batch, left, batch, right);
        };
        List<Integer> rows = Ints.asList(Vectors.createRange(0, batch.getRowCount()));
        Ordering<Integer> ordering = Ordering.from(comparator);
        return Ints.toArray(limit < rows.size() ? ordering.leastOf(rows, (int) limit) : ordering.sortedCopy(rows));
    }
}

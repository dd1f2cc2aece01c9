package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.query.plan.OrderKey;
import io.cinder.sql.expression.Vectors;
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

    /// Returns the indexes of the first `limit` rows in this order. The sort is stable.
    int[] sortRows(ColumnBatch batch, long limit, ExecutionContext context) {
        Comparator<Integer> comparator = (left, right) -> {
            if ((left & ACTIVITY_CHECK_MASK) == 0) {
                context.checkActive();
            }
            return compareRows(batch, left, batch, right);
        };
        return IntStream.range(0, batch.getRowCount())
                .boxed()
                .sorted(comparator)
                .limit(limit)
                .mapToInt(Integer::intValue)
                .toArray();
    }
}

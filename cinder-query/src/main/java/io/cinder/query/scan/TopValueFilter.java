package io.cinder.query.scan;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PhysicalType;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.OrderKey;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.TypeRules;
import io.cinder.storage.segment.ColumnBounds;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.KeyRange;
import io.cinder.storage.segment.Segment;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Skips the rows that cannot reach the result of a fragment which only wants the first rows by one stored column:
/// `ORDER BY column LIMIT n`, `MIN` or `MAX`. The tasks of a scan share it. Thread-safe.
///
/// It holds the best values that the scan has returned. Once there are `limit` of them, the worst is a threshold for
/// segments, blocks and rows. A *rank* is a value in the form in which a lower one is better.
final class TopValueFilter {
    /// With more, few rows are skipped, and the values would need a memory budget.
    private static final int MAX_LIMIT = 1024;

    private final Column column;
    private final OrderKey key;
    private final int limit;
    /// Whether further sort keys may prefer a row that equals the threshold.
    private final boolean keepsTies;
    /// The worst is first.
    private final Queue<Long> bestRanks = new PriorityQueue<>(Comparator.reverseOrder());
    private volatile @Nullable Long thresholdRank;

    private TopValueFilter(Column column, OrderKey key, int limit, boolean keepsTies) {
        this.column = column;
        this.key = key;
        this.limit = limit;
        this.keepsTies = keepsTies;
    }

    /// Returns null unless every row of the scan reaches the step that selects the first rows.
    static @Nullable TopValueFilter create(PlanNode fragment) {
        if (fragment instanceof PlanNode.Sort(PlanNode input, List<OrderKey> keys, long limit)
                && limit > 0
                && limit <= MAX_LIMIT) {
            return create(input, keys.getFirst(), (int) limit, keys.size() > 1);
        }
        if (fragment instanceof PlanNode.Aggregate aggregate
                && aggregate.keys().isEmpty()
                && aggregate.aggregations().size() == 1) {
            Aggregation call = aggregate.aggregations().getFirst();
            if ((call.kind() == Aggregation.Kind.MIN || call.kind() == Aggregation.Kind.MAX)
                    && call.arguments().getFirst() instanceof Expression.Reference argument) {
                var key = new OrderKey(
                        argument.columnIndex(), call.kind() == Aggregation.Kind.MAX, /* nullsFirst= */ false);
                return create(aggregate.input(), key, 1, /* keepsTies= */ false);
            }
        }
        return null;
    }

    private static @Nullable TopValueFilter create(PlanNode input, OrderKey key, int limit, boolean keepsTies) {
        // The stored order of floating-point values separates 0.0 and -0.0, which are equal.
        if (input instanceof PlanNode.Project(PlanNode.TabletScan scan, List<Expression> outputs)
                && outputs.get(key.columnIndex()) instanceof Expression.Reference(int columnIndex, DataType type)
                && type.getPhysicalType() == PhysicalType.LONG
                && !TypeRules.isFloatingPoint(type)
                && !scan.columns().get(columnIndex).equals(PlanNode.TabletScan.TRANSACTION_COLUMN)) {
            var scanKey = new OrderKey(columnIndex, key.descending(), key.nullsFirst());
            return new TopValueFilter(scan.columns().get(columnIndex), scanKey, limit, keepsTies);
        }
        return null;
    }

    /// Returns the index of its column among those of the scan.
    int getColumnIndex() {
        return key.columnIndex();
    }

    /// Returns whether the newest rows are likely to be the best, as for times and sequence numbers.
    boolean prefersNewestRows() {
        return key.descending();
    }

    /// Returns the values that may still reach the result, unless a NULL may too.
    Optional<KeyRange> findAcceptedRange() {
        Long threshold = thresholdRank;
        if (threshold == null || (key.nullsFirst() && column.nullable())) {
            return Optional.empty();
        }
        return Optional.of(
                key.descending()
                        ? KeyRange.ofLongs(column.id(), computeRank(threshold), Long.MAX_VALUE)
                        : KeyRange.ofLongs(column.id(), Long.MIN_VALUE, threshold));
    }

    boolean acceptsSegment(Segment segment) {
        ColumnBounds bounds = segment.findBounds(column.id());
        return bounds == null || acceptsBounds(bounds);
    }

    /// Clears the bits of the blocks that have no accepted row.
    void excludeBlocks(ColumnChunk chunk, BitSet blocks) {
        for (int block = blocks.nextSetBit(0); block >= 0; block = blocks.nextSetBit(block + 1)) {
            blocks.set(block, acceptsBounds(ColumnBounds.ofBlock(chunk, block)));
        }
    }

    /// Moves those of the first `rowCount` of `rows` that it accepts to the start, and returns their count.
    int selectRows(LongVector values, int[] rows, int rowCount) {
        Long threshold = thresholdRank;
        if (threshold == null) {
            return rowCount;
        }
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            if (values.isNull(row) ? key.nullsFirst() : acceptsValue(values.getValues()[row], threshold)) {
                rows[selectedCount++] = row;
            }
        }
        return selectedCount;
    }

    /// Records rows that the scan returns.
    synchronized void addRows(ColumnBatch batch) {
        var values = (LongVector) batch.getVector(key.columnIndex());
        for (int row = 0; row < batch.getRowCount(); row++) {
            long rank = computeRank(values.getValues()[row]);
            if (!values.isNull(row) && (bestRanks.size() < limit || rank < bestRanks.element())) {
                bestRanks.add(rank);
                if (bestRanks.size() > limit) {
                    bestRanks.remove();
                }
            }
        }
        thresholdRank = bestRanks.size() == limit ? bestRanks.element() : null;
    }

    private boolean acceptsBounds(ColumnBounds bounds) {
        Long threshold = thresholdRank;
        return threshold == null
                || (bounds.hasNull() && key.nullsFirst())
                || (bounds.hasValue() && acceptsValue(key.descending() ? bounds.max() : bounds.min(), threshold));
    }

    private boolean acceptsValue(long value, long threshold) {
        return keepsTies ? computeRank(value) <= threshold : computeRank(value) < threshold;
    }

    private long computeRank(long value) {
        return key.descending() ? ~value : value;
    }
}

package io.cinder.query.scan;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.Values;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Comparison;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.TypeRules;
import io.cinder.storage.segment.ColumnBounds;
import io.cinder.storage.segment.ColumnChunk;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// A condition that is true exactly if a stored column of longs is from `lower` to `upper`, inclusive.
record RangeCondition(int columnIndex, long lower, long upper) {
    /// Returns the equivalent of `condition`, if it has one.
    static Optional<RangeCondition> convertCondition(Expression condition, List<Column> columns) {
        if (condition instanceof Expression.Call call
                && call.arguments().size() == 2
                && call.arguments().getFirst() instanceof Expression.Reference(int columnIndex, DataType type)
                && call.arguments().getLast() instanceof Expression.Constant constant
                && constant.text() != null
                && type.getPhysicalType() == PhysicalType.LONG
                && !TypeRules.isFloatingPoint(type)
                && TypeRules.hasSameEncoding(type, constant.type())
                && !columns.get(columnIndex).equals(PlanNode.TabletScan.TRANSACTION_COLUMN)) {
            return Comparison.findComparison(call.function())
                    .map(comparison -> convertComparison(
                            columnIndex,
                            comparison,
                            Values.encodeLong(constant.type(), requireNonNull(constant.getValue()))));
        }
        return Optional.empty();
    }

    private static @Nullable RangeCondition convertComparison(int columnIndex, Comparison comparison, long value) {
        return switch (comparison) {
            case EQUAL -> new RangeCondition(columnIndex, value, value);
            case LESS_OR_EQUAL -> new RangeCondition(columnIndex, Long.MIN_VALUE, value);
            case GREATER_OR_EQUAL -> new RangeCondition(columnIndex, value, Long.MAX_VALUE);
            case LESS -> value == Long.MIN_VALUE ? null : new RangeCondition(columnIndex, Long.MIN_VALUE, value - 1);
            case GREATER -> value == Long.MAX_VALUE ? null : new RangeCondition(columnIndex, value + 1, Long.MAX_VALUE);
            case NOT_EQUAL -> null;
        };
    }

    /// Clears the bits of the blocks that have no value in the range.
    void excludeBlocks(ColumnChunk chunk, BitSet blocks) {
        for (int block = blocks.nextSetBit(0); block >= 0; block = blocks.nextSetBit(block + 1)) {
            if (chunk.getMax(block) < lower || chunk.getMin(block) > upper) {
                blocks.clear(block);
            }
        }
    }

    /// Returns true if `bounds` prove the condition for every row.
    boolean coversBounds(@Nullable ColumnBounds bounds) {
        return bounds != null && !bounds.hasNull() && lower <= bounds.min() && bounds.max() <= upper;
    }

    /// Returns true if the statistics prove the condition for every row of the blocks.
    boolean coversBlocks(ColumnChunk chunk, int firstBlock, int endBlock) {
        for (int block = firstBlock; block < endBlock; block++) {
            if (chunk.getNullCount(block) > 0 || chunk.getMin(block) < lower || chunk.getMax(block) > upper) {
                return false;
            }
        }
        return true;
    }

    /// Moves those of the first `rowCount` of `rows` that pass to the start, and returns their count.
    int selectRows(LongVector column, int[] rows, int rowCount) {
        long[] values = column.getValues();
        boolean[] nulls = column.getNulls();
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            if (Long.compareUnsigned(values[row] - lower, upper - lower) <= 0 && !nulls[row]) {
                rows[selectedCount++] = row;
            }
        }
        return selectedCount;
    }
}

package io.cinder.query.operator;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.DataType;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.OrderKey;
import io.cinder.query.plan.PlanNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.LongFunction;

/// Exact percentiles. It counts each distinct value of each group, and sorts them at the end.
final class PercentileAccumulator implements Accumulator {
    /// The indexes with which [RowOrder] sorts an entry.
    private static final long SORT_BYTES_PER_ENTRY = 48;

    private static final RowOrder BY_GROUP_AND_VALUE =
            new RowOrder(List.of(new OrderKey(1, false, false), new OrderKey(0, false, true)));

    private final Aggregation aggregation;
    private final BigDecimal fraction;
    private final ExecutionContext context;

    /// An *entry* is a value and its group.
    private final GroupTable entries;

    private long[] counts = new long[0];
    private int groupCount;

    PercentileAccumulator(Aggregation aggregation, ExecutionContext context) {
        this.aggregation = aggregation;
        this.context = context;
        fraction = BigDecimal.valueOf(
                (Double) requireNonNull(aggregation.parameter().getValue()));
        entries = new GroupTable(List.of(aggregation.getType(), DataType.BIGINT), context.memory());
    }

    @Override
    public void setGroupCount(int totalGroupCount) {
        groupCount = totalGroupCount;
    }

    @Override
    public void addRows(ColumnBatch arguments, int[] groups) {
        ColumnVector values = arguments.getVector(0);
        long[] weights = arguments.getVectors().size() == 1 ? null : ((LongVector) arguments.getVector(1)).getValues();
        int[] rowEntries = entries.addGroups(
                GroupTable.appendGroupColumn(new ColumnBatch(List.of(values), arguments.getRowCount()), groups));
        counts = context.memory().growArray(counts, entries.getGroupCount());
        for (int row = 0; row < arguments.getRowCount(); row++) {
            if (!values.isNull(row)) {
                counts[rowEntries[row]] += weights == null ? 1 : weights[row];
            }
        }
    }

    @Override
    public ColumnVector getResult() {
        var keys = new ColumnBatch(entries.decodeKeys(), entries.getGroupCount());
        context.memory().addBytes(SORT_BYTES_PER_ENTRY * keys.getRowCount());
        int[] sorted = BY_GROUP_AND_VALUE.sortRows(keys, PlanNode.NO_LIMIT, context);
        long[] groups = ((LongVector) keys.getVector(1)).getValues();
        ColumnVector result = ColumnVector.create(aggregation.getType(), 0);
        context.memory().growVector(result, groupCount);
        int end = 0;
        for (int group = 0; group < groupCount; group++) {
            int start = end;
            long rowCount = 0;
            for (; end < sorted.length && groups[sorted[end]] == group; end++) {
                rowCount += counts[sorted[end]];
            }
            LongFunction<Object> getValue =
                    rank -> requireNonNull(keys.getVector(0).getObject(findEntry(sorted, start, rank)));
            result.setObject(group, rowCount == 0 ? null : computePercentile(rowCount, getValue));
        }
        return result;
    }

    /// @param getValue returns the value with a rank from 0
    private Object computePercentile(long rowCount, LongFunction<Object> getValue) {
        if (aggregation.kind() == Aggregation.Kind.PERCENTILE_DISC) {
            long position = fraction.multiply(BigDecimal.valueOf(rowCount))
                    .setScale(0, RoundingMode.CEILING)
                    .longValueExact();
            return getValue.apply(Math.max(position - 1, 0));
        }
        BigDecimal position = fraction.multiply(BigDecimal.valueOf(rowCount - 1));
        double weight = position.remainder(BigDecimal.ONE).doubleValue();
        double lower = (Double) getValue.apply(position.longValue());
        double upper = weight == 0 ? lower : (Double) getValue.apply(position.longValue() + 1);
        return lower == upper ? lower : lower * (1 - weight) + upper * weight;
    }

    private int findEntry(int[] sorted, int start, long rank) {
        int index = start;
        for (long endRank = counts[sorted[index]]; endRank <= rank; endRank += counts[sorted[index]]) {
            index++;
        }
        return sorted[index];
    }
}

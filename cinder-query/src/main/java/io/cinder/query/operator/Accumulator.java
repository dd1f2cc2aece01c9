package io.cinder.query.operator;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.query.plan.Aggregation;

/// The state of one aggregate function for all groups. One thread at a time.
interface Accumulator {
    static Accumulator create(Aggregation aggregation, ExecutionContext context) {
        return switch (aggregation.kind()) {
            case COUNT, SUM, MIN, MAX, SINGLE_VALUE -> new VectorAccumulator(aggregation, context.memory());
            case MAX_BY, MIN_BY -> new ExtremeRowAccumulator(aggregation, context.memory());
            case CONCAT -> new ConcatAccumulator(aggregation, context);
            case APPROXIMATE_COUNT_DISTINCT ->
                new SketchAccumulator(aggregation, DistinctSketch::new, context.memory());
            case PERCENTILE_CONT, PERCENTILE_DISC -> new PercentileAccumulator(aggregation, context);
            case PERCENTILE -> {
                double fraction =
                        (Double) requireNonNull(aggregation.parameter().getValue());
                yield new SketchAccumulator(aggregation, () -> new PercentileSketch(fraction), context.memory());
            }
        };
    }

    /// Precedes each other call. The count never decreases.
    void setGroupCount(int totalGroupCount);

    void addRows(ColumnBatch arguments, int[] groups);

    /// Returns one row per group.
    ColumnVector getResult();
}

package io.cinder.sql.expression;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import java.util.Arrays;

/// Repeats a constant for each row.
final class ConstantEvaluator implements Evaluator {
    private final ColumnVector value;

    ConstantEvaluator(Expression.Constant constant, StringMeter meter) {
        value = ColumnVector.create(constant.type(), 1);
        value.setObject(0, constant.getValue());
        meter.reserveConstant(value.getStringLength(0));
    }

    /// The result is not cached, because an IN list can have many thousands of constants.
    @Override
    public ColumnVector evaluateBatch(ColumnBatch batch) {
        if (value instanceof LongVector longs && !value.isNull(0)) {
            var result = new LongVector(value.getType(), batch.getRowCount());
            Arrays.fill(result.getValues(), longs.getValues()[0]);
            return result;
        }
        return Vectors.gatherValues(value, new int[batch.getRowCount()]);
    }
}

package io.cinder.sql.expression;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/// The expressions whose result need not be NULL if an argument is.
final class Conditionals {
    private Conditionals() {}

    /// A branch is evaluated only for the rows that take it, so that a condition can guard against an error.
    static ColumnVector evaluateCase(List<Evaluator> arguments, DataType type, ColumnBatch batch, StringMeter meter) {
        ColumnVector result = ColumnVector.create(type, batch.getRowCount());
        int[] pendingRows = Vectors.createRange(0, batch.getRowCount());
        for (int index = 0; index + 1 < arguments.size(); index += 2) {
            var condition = (LongVector) evaluateRows(arguments.get(index), batch, pendingRows);
            IntPredicate isTrue = row -> !condition.isNull(row) && condition.getValues()[row] != 0;
            int[] matchingRows = filterRows(pendingRows, isTrue);
            scatterValues(evaluateRows(arguments.get(index + 1), batch, matchingRows), result, matchingRows, meter);
            pendingRows = filterRows(pendingRows, isTrue.negate());
        }
        scatterValues(evaluateRows(arguments.getLast(), batch, pendingRows), result, pendingRows, meter);
        return result;
    }

    static ColumnVector evaluateCoalesce(
            List<Evaluator> arguments, DataType type, ColumnBatch batch, StringMeter meter) {
        ColumnVector result = ColumnVector.create(type, batch.getRowCount());
        int[] pendingRows = Vectors.createRange(0, batch.getRowCount());
        for (Evaluator argument : arguments) {
            ColumnVector values = evaluateRows(argument, batch, pendingRows);
            scatterValues(values, result, pendingRows, meter);
            pendingRows = filterRows(pendingRows, values::isNull);
        }
        return result;
    }

    /// @param decisiveValue the value of one operand that decides the result: 0 for AND, 1 for OR
    static ColumnVector evaluateConnective(List<Evaluator> arguments, long decisiveValue, ColumnBatch batch) {
        var result = new LongVector(DataType.BOOLEAN, batch.getRowCount());
        long[] values = result.getValues();
        boolean[] nulls = result.getNullsForWrite();
        Arrays.fill(values, 1 - decisiveValue);
        for (Evaluator argument : arguments) {
            var operand = (LongVector) argument.evaluateBatch(batch);
            for (int row = 0; row < values.length; row++) {
                if (operand.isNull(row)) {
                    nulls[row] = values[row] != decisiveValue;
                } else if (operand.getValues()[row] == decisiveValue) {
                    values[row] = decisiveValue;
                    nulls[row] = false;
                }
            }
        }
        return result;
    }

    private static ColumnVector evaluateRows(Evaluator evaluator, ColumnBatch batch, int[] rows) {
        return evaluator.evaluateBatch(rows.length == batch.getRowCount() ? batch : Vectors.gatherRows(batch, rows));
    }

    private static int[] filterRows(int[] rows, IntPredicate acceptsIndex) {
        return IntStream.range(0, rows.length)
                .filter(acceptsIndex)
                .map(index -> rows[index])
                .toArray();
    }

    private static void scatterValues(ColumnVector source, ColumnVector target, int[] targetRows, StringMeter meter) {
        for (int index = 0; index < targetRows.length; index++) {
            if (source instanceof StringVector) {
                meter.reserveStoredValue(source.getStringLength(index));
            }
            Vectors.copyValue(source, index, target, targetRows[index]);
        }
    }
}

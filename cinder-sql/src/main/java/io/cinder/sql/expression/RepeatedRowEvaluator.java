package io.cinder.sql.expression;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import java.util.Arrays;

/// Runs a kernel once for consecutive rows with the same arguments. `UNNEST` repeats a document for each of its
/// elements, so a function of that document would otherwise take quadratic time.
record RepeatedRowEvaluator(Evaluator kernel) implements Evaluator {
    @Override
    public ColumnVector evaluateBatch(ColumnBatch arguments) {
        int[] firstRows = new int[arguments.getRowCount()];
        int[] runIndexes = new int[firstRows.length];
        int runCount = 0;
        for (int row = 0; row < firstRows.length; row++) {
            if (row == 0 || !repeatsPreviousRow(arguments, row)) {
                firstRows[runCount++] = row;
            }
            runIndexes[row] = runCount - 1;
        }
        if (runCount == firstRows.length) {
            return kernel.evaluateBatch(arguments);
        }
        ColumnBatch distinctRows = Vectors.gatherRows(arguments, Arrays.copyOf(firstRows, runCount));
        return Vectors.gatherValues(kernel.evaluateBatch(distinctRows), runIndexes);
    }

    /// Strings count as equal only if they have the same code.
    private static boolean repeatsPreviousRow(ColumnBatch arguments, int row) {
        for (int index = 0; index < arguments.getVectors().size(); index++) {
            ColumnVector vector = arguments.getVector(index);
            boolean isEqual = switch (vector) {
                case StringVector strings -> strings.getCodes()[row] == strings.getCodes()[row - 1];
                case LongVector longs -> longs.getValues()[row] == longs.getValues()[row - 1];
                case Int128Vector _ -> false;
            };
            if (!isEqual || vector.isNull(row) != vector.isNull(row - 1)) {
                return false;
            }
        }
        return true;
    }
}

package io.cinder.sql.expression;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import java.util.Arrays;
import java.util.List;

/// A compiled expression. Not thread-safe.
@FunctionalInterface
public interface Evaluator {
    /// Returns one value per row. The result is read-only, because it may share memory with `batch` or with other
    /// results. A later call does not change it.
    ColumnVector evaluateBatch(ColumnBatch batch);

    static Evaluator compileExpression(Expression expression) {
        return switch (expression) {
            case Expression.Reference reference -> batch -> batch.getVector(reference.columnIndex());
            case Expression.Constant constant -> new ConstantEvaluator(constant);
            case Expression.Call call ->
                MembershipEvaluator.tryCompile(call)
                        .orElseGet(() -> compileCall(call, compileExpressions(call.arguments())));
        };
    }

    static List<Evaluator> compileExpressions(List<Expression> expressions) {
        return expressions.stream().map(Evaluator::compileExpression).toList();
    }

    /// Returns a batch with one column per evaluator.
    static ColumnBatch projectBatch(List<Evaluator> evaluators, ColumnBatch batch) {
        var vectors = new ColumnVector[evaluators.size()];
        Arrays.setAll(vectors, index -> evaluators.get(index).evaluateBatch(batch));
        return new ColumnBatch(List.of(vectors), batch.getRowCount());
    }

    /// Returns the rows for which all `conditions` are true. Each condition sees only the rows that passed those
    /// before it.
    static ColumnBatch filterBatch(List<Evaluator> conditions, ColumnBatch batch) {
        ColumnBatch remaining = batch;
        for (Evaluator condition : conditions) {
            int[] rows = condition.selectRows(remaining);
            if (rows.length < remaining.getRowCount()) {
                remaining = Vectors.gatherRows(remaining, rows);
            }
        }
        return remaining;
    }

    /// Returns the ascending indexes of the rows for which this BOOLEAN expression is true.
    default int[] selectRows(ColumnBatch batch) {
        var result = (LongVector) evaluateBatch(batch);
        long[] values = result.getValues();
        boolean[] nulls = result.getNulls();
        int[] rows = new int[batch.getRowCount()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            rows[count] = row;
            count += nulls[row] ? 0 : (int) values[row];
        }
        return count == rows.length ? rows : Arrays.copyOf(rows, count);
    }

    private static Evaluator compileCall(Expression.Call call, List<Evaluator> arguments) {
        return switch (call.function()) {
            case "case" -> batch -> Conditionals.evaluateCase(arguments, call.type(), batch);
            case "coalesce" -> batch -> Conditionals.evaluateCoalesce(arguments, call.type(), batch);
            case "and" -> batch -> Conditionals.evaluateConnective(arguments, 0, batch);
            case "or" -> batch -> Conditionals.evaluateConnective(arguments, 1, batch);
            default -> {
                Evaluator kernel = Kernels.createKernel(call);
                yield batch -> kernel.evaluateBatch(projectBatch(arguments, batch));
            }
        };
    }
}

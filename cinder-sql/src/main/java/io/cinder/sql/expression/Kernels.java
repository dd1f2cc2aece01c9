package io.cinder.sql.expression;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongBinaryOperator;

/// Implementations of functions on primitive arrays. A kernel is an [Evaluator] whose input is the batch of arguments.
///
/// [RowKernel] defines each function. These are faster equivalents for the most frequent calls.
final class Kernels {
    private Kernels() {}

    static Evaluator createKernel(Expression.Call call, StringMeter meter, WorkMeter work) {
        List<DataType> types = Expression.getTypes(call.arguments());
        Optional<Comparison> comparison = Comparison.findComparison(call.function());
        if (comparison.isPresent()) {
            return arguments -> compareVectors(comparison.get(), arguments);
        }
        if (call.function().equals("is null")) {
            return Kernels::findNulls;
        }
        if (call.function().equals("not")) {
            return arguments -> applyOperator((value, _) -> 1 - value, call.type(), arguments);
        }
        if (call.function().equals("cast") && TypeRules.isString(call.type()) && TypeRules.isString(types.getFirst())) {
            return arguments -> arguments.getVector(0);
        }
        if (call.type().isNested() || types.stream().anyMatch(DataType::isNested)) {
            return new RepeatedRowEvaluator(
                    NestedKernels.findKernel(call, meter, work).orElseGet(() -> new RowKernel(call, meter, work)));
        }
        var rowKernel = new RowKernel(call, meter, work);
        LongBinaryOperator operator = LongOperators.findOperator(call);
        if (operator == null) {
            return call.arguments().stream().anyMatch(Kernels::isPartOfNestedValue)
                    ? new RepeatedRowEvaluator(rowKernel)
                    : rowKernel;
        }
        return arguments -> {
            try {
                return applyOperator(operator, call.type(), arguments);
            } catch (ArithmeticException overflow) {
                // The result may still fit a wide decimal. Otherwise, the row kernel reports the value.
                return rowKernel.evaluateBatch(arguments);
            }
        };
    }

    private static boolean isPartOfNestedValue(Expression argument) {
        return argument instanceof Expression.Call call
                && call.arguments().stream().anyMatch(operand -> operand.type().isNested());
    }

    private static ColumnVector findNulls(ColumnBatch arguments) {
        var result = new LongVector(DataType.BOOLEAN, arguments.getRowCount());
        boolean[] nulls = arguments.getVector(0).getNulls();
        Arrays.setAll(result.getValues(), row -> nulls[row] ? 1 : 0);
        return result;
    }

    private static ColumnVector compareVectors(Comparison comparison, ColumnBatch arguments) {
        ColumnVector left = arguments.getVector(0);
        ColumnVector right = arguments.getVector(1);
        var result = (LongVector) createResult(DataType.BOOLEAN, arguments);
        long[] values = result.getValues();
        boolean hasSameEncoding = TypeRules.hasSameEncoding(left.getType(), right.getType());
        if (hasSameEncoding && left instanceof LongVector longs && !TypeRules.isFloatingPoint(left.getType())) {
            long[] leftValues = longs.getValues();
            long[] rightValues = ((LongVector) right).getValues();
            for (int row = 0; row < values.length; row++) {
                values[row] = comparison.testOrder(Long.compare(leftValues[row], rightValues[row]));
            }
            return result;
        }
        for (int row = 0; row < values.length; row++) {
            if (!result.isNull(row)) {
                values[row] = comparison.testOrder(
                        hasSameEncoding
                                ? Vectors.compareValues(left, row, right, row)
                                : Casts.compareValues(getNumber(left, row), getNumber(right, row)));
            }
        }
        return result;
    }

    private static Object getNumber(ColumnVector vector, int row) {
        Object value = requireNonNull(vector.getObject(row));
        return value instanceof String text ? Casts.parseExactNumber(text) : value;
    }

    /// Applies `operator` to the arguments that are longs. If there is only one, it is both operands.
    private static ColumnVector applyOperator(LongBinaryOperator operator, DataType type, ColumnBatch arguments) {
        ColumnVector first = arguments.getVector(0);
        ColumnVector last = arguments.getVectors().getLast();
        long[] left = ((LongVector) (first instanceof LongVector ? first : last)).getValues();
        long[] right = last instanceof LongVector longs ? longs.getValues() : left;
        ColumnVector result = createResult(type, arguments);
        long[] values = result instanceof Int128Vector wide ? wide.getLowWords() : ((LongVector) result).getValues();
        boolean[] nulls = result.getNulls();
        for (int row = 0; row < values.length; row++) {
            if (!nulls[row]) {
                values[row] = operator.applyAsLong(left[row], right[row]);
            }
        }
        if (result instanceof Int128Vector wide) {
            long[] highWords = wide.getHighWords();
            for (int row = 0; row < values.length; row++) {
                highWords[row] = values[row] >> 63;
            }
        }
        return result;
    }

    /// Creates a vector that is NULL wherever an argument is.
    static ColumnVector createResult(DataType type, ColumnBatch arguments) {
        ColumnVector result = ColumnVector.create(type, arguments.getRowCount());
        boolean[] nulls = Vectors.findRowsWithNull(arguments);
        if (nulls != null) {
            System.arraycopy(nulls, 0, result.getNullsForWrite(), 0, nulls.length);
        }
        return result;
    }
}

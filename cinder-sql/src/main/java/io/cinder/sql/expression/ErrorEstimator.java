package io.cinder.sql.expression;

import com.google.common.primitives.Doubles;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Expression.Call;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;

/// Computes an expression together with its *error*: a bound, for each row, on how far the operands that [DoubleGuard]
/// would refuse can have moved its value. It serves the calls whose [Tolerances] depend on the row.
record ErrorEstimator(ExpressionCompiler compiler) {
    /// Returns its first argument, or fails if that has an error of at least the second.
    static final String CHECK_ERROR = "$check_error" + ChangedFunctions.CORRECTED_SUFFIX;

    /// Returns the error of its argument.
    static final String GET_ERROR = "$get_error" + ChangedFunctions.CORRECTED_SUFFIX;

    /// Returns its first argument, whose error an earlier operator has computed as the second.
    static final String SET_ERROR = "$set_error" + ChangedFunctions.CORRECTED_SUFFIX;

    /// The functions that scale an error.
    private static final Map<String, DoubleBinaryOperator> SCALING_FUNCTIONS = Map.of(
            "*", (left, right) -> left * right,
            "/", (left, right) -> left / right,
            "div", (left, right) -> left / right,
            "pow", StrictMath::pow,
            "power", StrictMath::pow,
            "sqrt", (value, _) -> Math.sqrt(value),
            "exp", (value, _) -> StrictMath.exp(value),
            "ln", (value, _) -> StrictMath.log(value),
            "log", (value, _) -> StrictMath.log(value),
            "log10", (value, _) -> StrictMath.log10(value));

    /// @param errors DOUBLE values; NULL means 0
    private record Estimate(ColumnVector values, ColumnVector errors) {
        double getError(int row) {
            return errors.getObject(row) instanceof Double error ? error : 0;
        }

        /// Returns NaN for NULL.
        double getNumber(int row) {
            Object value = values.getObject(row);
            if (value == null) {
                return Double.NaN;
            }
            return (value instanceof Number number ? number : Casts.convertToDecimal(value)).doubleValue();
        }
    }

    static boolean scalesErrors(String function) {
        return SCALING_FUNCTIONS.containsKey(function);
    }

    static boolean mayHaveError(Expression expression) {
        if (!(expression instanceof Call call) || !DoubleGuard.isNumber(call.type())) {
            return false;
        }
        for (int index = 0; index < call.arguments().size(); index++) {
            Expression operand = call.arguments().get(index);
            if (isChecked(call, operand) || (passesError(call, index) && mayHaveError(operand))) {
                return true;
            }
        }
        return call.function().equals(SET_ERROR);
    }

    private static boolean isChecked(Call call, Expression operand) {
        return TypeRules.isFloatingPoint(operand.type()) && DoubleGuard.checksOperands(call);
    }

    private static boolean passesError(Call call, int index) {
        return Double.isFinite(DoubleGuard.deriveTolerance(call, index, 0));
    }

    Evaluator compileCheck(Call check) {
        Function<ColumnBatch, Estimate> estimator =
                compileEstimator(check.arguments().getFirst());
        double tolerance = Tolerances.findConstant(check.arguments().getLast()).orElseThrow();
        return batch -> {
            Estimate result = estimator.apply(batch);
            for (int row = 0; row < batch.getRowCount(); row++) {
                double error = result.getError(row);
                if (error > 0 && error >= tolerance) {
                    DoubleGuard.checkError(result.values().getObject(row), error);
                }
            }
            return result.values();
        };
    }

    /// The result is NULL where `expression` is certainly NULL, so that `COALESCE` selects the matching error.
    Evaluator compileErrors(Expression expression) {
        return compileEstimator(expression).andThen(Estimate::errors)::apply;
    }

    private Function<ColumnBatch, Estimate> compileEstimator(Expression expression) {
        if (!(expression instanceof Call call) || !mayHaveError(call)) {
            Evaluator values = compiler.compileOperand(expression);
            return batch -> createEstimate(values.evaluateBatch(batch), new double[batch.getRowCount()]);
        }
        if (call.function().equals(SET_ERROR)) {
            Evaluator values = compiler.compileOperand(call.arguments().getFirst());
            Evaluator errors = compiler.compileOperand(call.arguments().getLast());
            return batch -> {
                var given = new Estimate(values.evaluateBatch(batch), errors.evaluateBatch(batch));
                return createEstimate(
                        given.values(),
                        IntStream.range(0, batch.getRowCount())
                                .mapToDouble(given::getError)
                                .toArray());
            };
        }
        return call.hasBranches() ? compileBranches(call) : compileFunction(call);
    }

    private Function<ColumnBatch, Estimate> compileBranches(Call call) {
        Evaluator values = compiler.compileOperand(call);
        Evaluator errors = compiler.compileCall(
                new Call(call.function(), call.arguments(), DataType.DOUBLE),
                call.arguments().stream()
                        .map(argument -> argument.type().equals(DataType.BOOLEAN)
                                ? compiler.compileOperand(argument)
                                : compileErrors(argument))
                        .toList());
        return batch -> new Estimate(values.evaluateBatch(batch), errors.evaluateBatch(batch));
    }

    private Function<ColumnBatch, Estimate> compileFunction(Call call) {
        List<Function<ColumnBatch, Estimate>> estimators =
                call.arguments().stream().map(this::compileEstimator).toList();
        Evaluator kernel = compiler.createKernel(call);
        boolean checksOperands = DoubleGuard.checksOperands(call);
        return batch -> {
            List<Estimate> operands =
                    estimators.stream().map(estimator -> estimator.apply(batch)).toList();
            ColumnVector values = kernel.evaluateBatch(
                    new ColumnBatch(operands.stream().map(Estimate::values).toList(), batch.getRowCount()));
            var errors = new double[batch.getRowCount()];
            var operandErrors = new double[operands.size()];
            for (int row = 0; row < errors.length; row++) {
                boolean hasError = false;
                for (int index = 0; index < operandErrors.length; index++) {
                    Estimate operand = operands.get(index);
                    operandErrors[index] = operand.getError(row)
                            + (checksOperands
                                    ? DoubleGuard.getOperandError(
                                            call, operand.values().getObject(row))
                                    : 0);
                    hasError |= operandErrors[index] > 0;
                }
                errors[row] = hasError ? propagateErrors(call, operands, row, operandErrors) : 0;
            }
            return createEstimate(values, errors);
        };
    }

    private static Estimate createEstimate(ColumnVector values, double[] errors) {
        ColumnVector vector = ColumnVector.create(DataType.DOUBLE, errors.length);
        for (int row = 0; row < errors.length; row++) {
            vector.setObject(row, errors[row] == 0 && values.isNull(row) ? null : (Object) errors[row]);
        }
        return new Estimate(values, vector);
    }

    private static double propagateErrors(Call call, List<Estimate> operands, int row, double[] errors) {
        double[] numbers =
                operands.stream().mapToDouble(operand -> operand.getNumber(row)).toArray();
        if (Arrays.stream(numbers).anyMatch(Double::isNaN)) {
            return 0;
        }
        String function = call.function();
        if (function.equals("sqrt") && numbers[0] >= 0) {
            // Only the part of the error interval within the domain can give another number.
            return findMaxDeviation((value, _) -> Math.sqrt(Math.max(value, 0)), numbers, errors);
        }
        DoubleBinaryOperator operator = SCALING_FUNCTIONS.get(function);
        if (operator != null) {
            return findMaxDeviation(operator, numbers, errors);
        }
        double sum = 0;
        for (int index = 0; index < errors.length; index++) {
            double hiddenError = switch (function) {
                case "least" -> numbers[index] - Doubles.min(numbers);
                case "greatest" -> Doubles.max(numbers) - numbers[index];
                default -> DoubleGuard.deriveTolerance(call, index, 0);
            };
            sum += errors[index] < hiddenError ? 0 : errors[index];
        }
        return sum;
    }

    private static double findMaxDeviation(DoubleBinaryOperator operator, double[] numbers, double[] errors) {
        int lastIndex = numbers.length - 1;
        double result = operator.applyAsDouble(numbers[0], numbers[lastIndex]);
        double maxDeviation = 0;
        for (double left : listExtremePoints(numbers[0], errors[0])) {
            for (double right : listExtremePoints(numbers[lastIndex], errors[lastIndex])) {
                double other = operator.applyAsDouble(left, right);
                if (Double.isFinite(other) != Double.isFinite(result)) {
                    return Double.POSITIVE_INFINITY;
                }
                maxDeviation = Math.max(maxDeviation, Double.isFinite(result) ? Math.abs(other - result) : 0);
            }
        }
        return maxDeviation;
    }

    /// Each of [#SCALING_FUNCTIONS] is monotonic on both sides of 0.
    private static double[] listExtremePoints(double number, double error) {
        return new double[] {number - error, number + error, Math.abs(number) <= error ? 0 : number};
    }
}

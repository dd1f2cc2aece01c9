package io.cinder.sql.expression;

import io.cinder.core.schema.DataType;
import java.util.OptionalDouble;
import java.util.function.IntFunction;

/// Derives the *tolerance* of an operand: the absolute error that a later rounding hides. That of a stored value is 0,
/// and that of `x` in `ROUND(x / 1000)` is 1000.
public final class Tolerances {
    /// The tolerance of an operand whose digits are not traced to the result.
    public static final double UNLIMITED = Double.POSITIVE_INFINITY;

    private Tolerances() {}

    /// @param tolerance that of the result of the cast to `type`
    public static double deriveForCast(DataType type, double tolerance) {
        if (!DoubleGuard.isNumber(type)) {
            return UNLIMITED;
        }
        return TypeRules.isExact(type) ? applyRounding(tolerance, type.scale()) : tolerance;
    }

    /// Returns whether the tolerances of the operands differ by row, as that of `x` does in `ROUND(x / y)`. The
    /// parameters are those of [#deriveForOperand].
    public static boolean dependOnRow(
            String function, int operandCount, IntFunction<OptionalDouble> findConstant, double tolerance) {
        return switch (function) {
            case "*", "/" ->
                tolerance > 0
                        && findConstant.apply(operandCount - 1).isEmpty()
                        && (function.equals("/") || findConstant.apply(0).isEmpty());
            case "div" -> false;
            default -> ErrorEstimator.scalesErrors(function) || function.equals(ErrorEstimator.SET_ERROR);
        };
    }

    /// Returns the tolerance of the operand at `index`, for a call whose tolerances do not [#dependOnRow].
    ///
    /// @param findConstant returns the value of the operand at an index, if it is a constant
    /// @param tolerance that of the result of `function`
    public static double deriveForOperand(
            String function, int index, int operandCount, IntFunction<OptionalDouble> findConstant, double tolerance) {
        OptionalDouble other = operandCount == 2 ? findConstant.apply(1 - index) : OptionalDouble.empty();
        double factor = Math.abs(other.orElse(1));
        return switch (function) {
            case "+", "-", "%", "mod", "abs", "least", "greatest" -> tolerance;
            case "case", "if", "coalesce", "ifnull", "nvl", "nullif" -> tolerance;
            case "round", "truncate", "floor", "ceil", "ceiling" ->
                index == 0 && (operandCount == 1 || other.isPresent())
                        ? applyRounding(tolerance, other.orElse(0))
                        : tolerance;
            case "*" -> factor == 0 ? UNLIMITED : tolerance / factor;
            case "div" -> index == 0 ? applyRounding(tolerance, 0) * factor : tolerance;
            case "/" -> tolerance * factor;
            default -> ErrorEstimator.scalesErrors(function) ? 0 : UNLIMITED;
        };
    }

    /// Returns the value of `expression` if it is a finite numeric constant.
    public static OptionalDouble findConstant(Expression expression) {
        Object value = expression instanceof Expression.Constant constant ? constant.getValue() : null;
        if (value == null || !DoubleGuard.isNumber(expression.type())) {
            return OptionalDouble.empty();
        }
        double number = Double.parseDouble(value.toString());
        return Double.isFinite(number) ? OptionalDouble.of(number) : OptionalDouble.empty();
    }

    private static double applyRounding(double tolerance, double scale) {
        return Math.max(tolerance, StrictMath.pow(10, -scale));
    }
}

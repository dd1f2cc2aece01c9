package io.cinder.sql.expression;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.ExactDoubles;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Checks the floating-point operands whose last integer digits reach an exact column. A check of the result alone
/// misses `id - estimate`, which is small although both operands were rounded.
public final class DoubleGuard {
    /// Returns its first argument, or fails if [#isInexact] is true for its arguments.
    public static final String CHECK_DIGITS = "$check_digits" + ChangedFunctions.CORRECTED_SUFFIX;

    /// The calls of a logical plan that stand for [#guardOperands] and [#guardAddend].
    public static final String GUARD_OPERANDS = "$guard_operands";

    public static final String GUARD_ADDEND = "$guard_addend";

    /// The calls of a logical plan that stand for [#bindError] and [#attachError].
    public static final String ESTIMATE_ERROR = "$estimate_error";

    public static final String ATTACH_ERROR = "$attach_error";

    private static final Set<String> ADDITIVE_FUNCTIONS = Set.of("+", "-", "%", "mod");

    /// An operand of `LEAST` or `GREATEST` that is this far from the result is not selected with any last digits.
    private static final double MIN_UNSELECTED_DISTANCE = 1e14;

    private static final double DOUBLE_RELATIVE_ERROR = 1e-15;
    private static final double FLOAT_RELATIVE_ERROR = 1e-6;

    private DoubleGuard() {}

    /// Returns whether a column of `type` needs the checks.
    public static boolean isExactNumber(DataType type) {
        return TypeRules.isExact(type) && !type.equals(DataType.BOOLEAN);
    }

    /// @param isCast whether `value` is converted, so that a number with few significant digits, such as 1e18, passes
    /// @param tolerance see [Tolerances]
    public static boolean isInexact(@Nullable Object value, boolean isCast, double tolerance) {
        return switch (value) {
            case Double number ->
                Math.abs(number) * DOUBLE_RELATIVE_ERROR >= tolerance
                        && (isCast
                                ? ExactDoubles.hasUncertainIntegerDigits(number) && !ExactDoubles.isSafeInteger(number)
                                : ExactDoubles.isLarge(number));
            case Float number ->
                Math.abs(number) * FLOAT_RELATIVE_ERROR >= tolerance && ExactDoubles.hasShortenedIntegerDigits(number);
            case null, default -> false;
        };
    }

    /// @param tolerance that of `expression`, see [Tolerances]
    public static Expression guardOperands(Expression expression, double tolerance) {
        if (!(expression instanceof Expression.Call call) || !isNumber(call.type()) || Double.isInfinite(tolerance)) {
            return expression;
        }
        if (Tolerances.dependOnRow(
                call.function(),
                call.arguments().size(),
                index -> Tolerances.findConstant(call.arguments().get(index)),
                tolerance)) {
            return ErrorEstimator.mayHaveError(call)
                    ? new Expression.Call(
                            ErrorEstimator.CHECK_ERROR, List.of(call, Expression.Constant.of(tolerance)), call.type())
                    : call;
        }
        List<Expression> operands = new ArrayList<>();
        for (int index = 0; index < call.arguments().size(); index++) {
            Expression operand = call.arguments().get(index);
            double operandTolerance = deriveTolerance(call, index, tolerance);
            Expression guarded = guardOperands(operand, operandTolerance);
            operands.add(
                    checksOperands(call)
                            ? addCheck(guarded, isCast(call), operandTolerance)
                            : skipChecksIfUnselected(call, operand, guarded));
        }
        return new Expression.Call(call.function(), List.copyOf(operands), call.type());
    }

    static double deriveTolerance(Expression.Call call, int index, double tolerance) {
        List<Expression> operands = call.arguments();
        return isCast(call)
                ? Tolerances.deriveForCast(call.type(), tolerance)
                : Tolerances.deriveForOperand(
                        call.function(),
                        index,
                        operands.size(),
                        other -> Tolerances.findConstant(operands.get(other)),
                        tolerance);
    }

    /// Returns `guarded`, but `operand` for the rows in which `call` is an extremum that does not select it.
    private static Expression skipChecksIfUnselected(Expression.Call call, Expression operand, Expression guarded) {
        boolean isLeast = call.function().equals("least");
        if (!(isLeast || call.function().equals("greatest")) || guarded.equals(operand)) {
            return guarded;
        }
        Expression lower = Coercions.castExpression(isLeast ? call : operand, DataType.DOUBLE);
        Expression upper = Coercions.castExpression(isLeast ? operand : call, DataType.DOUBLE);
        var bound = new Expression.Call(
                "+", List.of(lower, Expression.Constant.of(MIN_UNSELECTED_DISTANCE)), DataType.DOUBLE);
        var isUnselected = new Expression.Call(">", List.of(upper, bound), DataType.BOOLEAN);
        return new Expression.Call("case", List.of(isUnselected, operand, guarded), operand.type());
    }

    /// Like [#guardOperands], for the argument of `SUM`.
    static Expression guardAddend(Expression addend, double tolerance) {
        Expression guarded = guardOperands(addend, tolerance);
        return addend.type().equals(DataType.DOUBLE) ? addCheck(guarded, false, tolerance) : guarded;
    }

    /// Returns the error of `value`, as [ErrorEstimator] defines it, or an untyped NULL if no row can have one.
    ///
    /// @param isAddend whether `value` is the argument of `SUM`, and so is itself checked
    static Expression bindError(Expression value, boolean isAddend) {
        Expression estimated = isAddend && value.type().equals(DataType.DOUBLE)
                ? new Expression.Call("+", List.of(value, Expression.Constant.of(0.0)), DataType.DOUBLE)
                : value;
        return ErrorEstimator.mayHaveError(estimated)
                ? new Expression.Call(ErrorEstimator.GET_ERROR, List.of(estimated), DataType.DOUBLE)
                : Expression.Constant.NULL;
    }

    /// Returns `column`, for which an earlier operator has computed `error` with [#bindError].
    static Expression attachError(Expression column, Expression error) {
        return isNumber(column.type()) && error.type().equals(DataType.DOUBLE)
                ? new Expression.Call(ErrorEstimator.SET_ERROR, List.of(column, error), column.type())
                : column;
    }

    /// Returns the error that `value` has as an operand of `call`, for which [#checksOperands] is true.
    static double getOperandError(Expression.Call call, @Nullable Object value) {
        return value instanceof Number number && isInexact(number, isCast(call), 0)
                ? Math.abs(number.doubleValue())
                        * (number instanceof Float ? FLOAT_RELATIVE_ERROR : DOUBLE_RELATIVE_ERROR)
                : 0;
    }

    /// Fails unless `value` is a DOUBLE whose first 15 digits `error` does not reach. No further digit is stored.
    static void checkError(@Nullable Object value, double error) {
        if (!(value instanceof Double number) || error >= Math.abs(number) * DOUBLE_RELATIVE_ERROR) {
            throw createFailure(value);
        }
    }

    private static CinderException createFailure(@Nullable Object value) {
        return new CinderException(
                ErrorCode.INVALID_ROW, "value=%s: %s".formatted(value, ExactDoubles.INEXACT_DOUBLE_CAUSE));
    }

    /// Returns whether a constant operand fails its check, which a folded `call` would no longer get.
    static boolean hasInexactConstant(Expression.Call call) {
        return checksOperands(call)
                && call.arguments().stream()
                        .anyMatch(operand -> operand instanceof Expression.Constant constant
                                && TypeRules.isFloatingPoint(constant.type())
                                && isInexactConstant(constant.getValue(), isCast(call)));
    }

    /// A constant power of two means itself, whereas a column's 2^53 can be a rounded 2^53 + 1.
    private static boolean isInexactConstant(@Nullable Object value, boolean isCast) {
        return isInexact(value, isCast, 0)
                && !(isCast && value instanceof Double number && ExactDoubles.isUnshortenedPowerOfTwo(number));
    }

    static void registerFunctions(FunctionLibrary.Registry registry) {
        registry.addFunction(
                CHECK_DIGITS,
                new ScalarFunction(
                        3,
                        3,
                        Expression::getTypes,
                        arguments -> arguments.getFirst().type(),
                        () -> DoubleGuard::checkDigits));
    }

    private static Object checkDigits(Arguments row) {
        Object value = row.values()[0];
        if (isInexact(value, (Boolean) row.values()[1], row.getDouble(2))) {
            throw createFailure(value);
        }
        return value;
    }

    private static Expression addCheck(Expression operand, boolean isCast, double tolerance) {
        return TypeRules.isFloatingPoint(operand.type()) && Double.isFinite(tolerance)
                ? new Expression.Call(
                        CHECK_DIGITS,
                        List.of(operand, Expression.Constant.of(isCast), Expression.Constant.of(tolerance)),
                        operand.type())
                : operand;
    }

    static boolean checksOperands(Expression.Call call) {
        return isCast(call)
                ? isNumber(call.type()) && !TypeRules.isFloatingPoint(call.type())
                : ADDITIVE_FUNCTIONS.contains(call.function()) && !isNegation(call);
    }

    private static boolean isNegation(Expression.Call call) {
        return call.function().equals("-")
                && call.arguments().getFirst() instanceof Expression.Constant constant
                && constant.getValue() instanceof Double minuend
                && minuend == 0;
    }

    /// Unlike [Coercions#isCast], this folds no constant, so that folding can use it.
    private static boolean isCast(Expression.Call call) {
        return call.function().equals("cast");
    }

    static boolean isNumber(DataType type) {
        return TypeRules.isNumeric(type) && !type.equals(DataType.BOOLEAN);
    }
}

package io.cinder.sql.expression;

import io.cinder.core.schema.DataType;
import io.cinder.core.schema.ExactDoubles;
import java.util.List;

/// Makes a stored value fail where it would be rounded: the argument of `FROM_UNIXTIME`, and the quotient of a view.
public final class RoundingGuard {
    public static final String VIEW_COLUMN_CAUSE = "a column of the view is rounded; ROUND it to store it";

    /// The calls of a logical plan that stand for [#guardSeconds] and [#bindClockTest].
    public static final String GUARD_SECONDS = "$guard_seconds";

    public static final String IS_CLOCK_VALUE = "$is_clock_value";

    private static final String IS_PRINTED_FRACTION = "$is_printed_fraction" + ChangedFunctions.CORRECTED_SUFFIX;
    private static final String SECONDS_CAUSE =
            "the argument of FROM_UNIXTIME has more than 6 fractional digits; ROUND or TRUNCATE it";

    /// The seconds of a clock, as a DOUBLE, are written with a seventh fractional digit, which that type cannot
    /// resolve.
    private static final DataType CLOCK_SECONDS = DataType.ofDecimal(19, 7);

    private RoundingGuard() {}

    static void registerFunctions(FunctionLibrary.Registry registry) {
        registry.addFunction(
                IS_PRINTED_FRACTION,
                DataType.BOOLEAN,
                List.of(TypeRules.UNBOUNDED_DECIMAL),
                row -> ExactDoubles.isPrintedFraction(row.getDecimal(0)));
    }

    /// Converts `seconds` to microsecond precision, and fails if that rounds more than the last digit of a DOUBLE.
    ///
    /// @param hasClockOperand whether `seconds` is computed from a value that passes [#bindClockTest]
    static Expression guardSeconds(Expression seconds, Expression hasClockOperand, ExpressionBinder binder) {
        Expression rounded = Coercions.castExpression(seconds, DateFunctions.EPOCH_SECONDS);
        DataType type = seconds.type();
        if (TypeRules.isTemporal(type)
                || (TypeRules.isExact(type) && type.scale() <= rounded.type().scale())) {
            return rounded;
        }
        Expression isClockValue = TypeRules.isFloatingPoint(type)
                ? bindClockTest(seconds, /* isLiteral= */ false, binder)
                : hasClockOperand;
        Expression isArtifact = binder.bindCall(
                "case",
                binder.bindCall("=", Coercions.castExpression(seconds, CLOCK_SECONDS), seconds),
                isClockValue,
                Expression.Constant.of(false));
        Expression losesDigits = binder.bindCall(
                "case",
                binder.bindCall("<>", rounded, seconds),
                binder.bindCall("is not true", isArtifact),
                Expression.Constant.of(false));
        return createGuard(losesDigits, SECONDS_CAUSE, rounded, binder);
    }

    /// Returns the test of whether `value` is a DOUBLE, or the text of one, whose last digit is an artifact.
    ///
    /// @param isLiteral whether `value` is written in the statement, where a DOUBLE can look like a DECIMAL
    static Expression bindClockTest(Expression value, boolean isLiteral, ExpressionBinder binder) {
        return TypeRules.isExact(value.type()) && !isLiteral
                ? Expression.Constant.of(false)
                : binder.bindCall(IS_PRINTED_FRACTION, value);
    }

    /// Makes the exact value of a view's column fail if it has more digits than the view shows in `visibleType`. They
    /// could reveal the hidden operands of a quotient.
    public static Expression guardViewColumn(Expression value, DataType visibleType, ExpressionBinder binder) {
        if (TypeRules.isFloatingPoint(visibleType)) {
            // An exact column refuses a DOUBLE with uncertain digits.
            return Coercions.castExpression(value, visibleType);
        }
        return TypeRules.isUnbounded(value.type())
                ? createGuard(
                        binder.bindCall("<>", Coercions.castExpression(value, visibleType), value),
                        VIEW_COLUMN_CAUSE,
                        value,
                        binder)
                : value;
    }

    private static Expression createGuard(
            Expression isRounded, String cause, Expression value, ExpressionBinder binder) {
        var failure = new Expression.Call("cast", List.of(Expression.Constant.of(cause)), DataType.ofDecimal(1, 0));
        return binder.bindCall("case", isRounded, new Expression.Call("cast", List.of(failure), value.type()), value);
    }
}

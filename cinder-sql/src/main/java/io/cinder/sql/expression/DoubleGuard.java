package io.cinder.sql.expression;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.ExactDoubles;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Checks the floating-point operands whose last integer digits reach an exact column. A check of the result alone
/// misses `id - estimate`, which is small although both operands were rounded.
public final class DoubleGuard {
    /// Returns its first argument, or fails if [#isInexact] is true for both arguments.
    public static final String CHECK_DIGITS = "$check_digits" + ChangedFunctions.CORRECTED_SUFFIX;

    /// The calls of a logical plan that stand for [#guardOperands] and [#guardAddend].
    public static final String GUARD_OPERANDS = "$guard_operands";

    public static final String GUARD_ADDEND = "$guard_addend";

    private static final Set<String> ADDITIVE_FUNCTIONS = Set.of("+", "-", "%", "mod");

    /// The functions whose result has the digits of their operands. A product or quotient has only the leading ones.
    private static final Set<String> PRESERVING_FUNCTIONS = Set.of(
            "div", "abs", "round", "truncate", "floor", "ceil", "ceiling", "least", "greatest", "case", "coalesce");

    private DoubleGuard() {}

    /// Returns whether a column of `type` needs the checks.
    public static boolean isExactNumber(DataType type) {
        return TypeRules.isExact(type) && !type.equals(DataType.BOOLEAN);
    }

    public static boolean preservesDigits(String function) {
        return ADDITIVE_FUNCTIONS.contains(function) || PRESERVING_FUNCTIONS.contains(function);
    }

    /// @param isCast whether `value` is converted, so that a number with few significant digits, such as 1e18, passes
    public static boolean isInexact(@Nullable Object value, boolean isCast) {
        return switch (value) {
            case Double number ->
                isCast ? ExactDoubles.hasUncertainIntegerDigits(number) : ExactDoubles.isLarge(number);
            case Float number -> ExactDoubles.hasShortenedIntegerDigits(number);
            case null, default -> false;
        };
    }

    public static Expression guardOperands(Expression expression) {
        if (!(expression instanceof Expression.Call call) || !isNumber(call.type())) {
            return expression;
        }
        boolean isExactProduct = call.function().equals("*") && !TypeRules.isFloatingPoint(call.type());
        if (!isCast(call) && !isExactProduct && !preservesDigits(call.function())) {
            return expression;
        }
        List<Expression> operands = call.arguments().stream()
                .map(DoubleGuard::guardOperands)
                .map(operand -> checksOperands(call) ? addCheck(operand, isCast(call)) : operand)
                .toList();
        return new Expression.Call(call.function(), operands, call.type());
    }

    /// Like [#guardOperands], for the argument of `SUM`.
    static Expression guardAddend(Expression addend) {
        Expression guarded = guardOperands(addend);
        return addend.type().equals(DataType.DOUBLE) ? addCheck(guarded, false) : guarded;
    }

    /// Returns whether a constant operand fails its check, which a folded `call` would no longer get.
    static boolean hasInexactConstant(Expression.Call call) {
        return checksOperands(call)
                && call.arguments().stream()
                        .anyMatch(operand -> operand instanceof Expression.Constant constant
                                && TypeRules.isFloatingPoint(constant.type())
                                && isInexact(constant.getValue(), isCast(call)));
    }

    static void registerFunctions(FunctionLibrary.Registry registry) {
        registry.addFunction(
                CHECK_DIGITS,
                new ScalarFunction(
                        2,
                        2,
                        Expression::getTypes,
                        arguments -> arguments.getFirst().type(),
                        () -> DoubleGuard::checkDigits));
    }

    private static Object checkDigits(Arguments row) {
        Object value = row.values()[0];
        if (isInexact(value, (Boolean) row.values()[1])) {
            throw new CinderException(
                    ErrorCode.INVALID_ROW, "value=%s: %s".formatted(value, ExactDoubles.INEXACT_DOUBLE_CAUSE));
        }
        return value;
    }

    private static Expression addCheck(Expression operand, boolean isCast) {
        return TypeRules.isFloatingPoint(operand.type())
                ? new Expression.Call(CHECK_DIGITS, List.of(operand, Expression.Constant.of(isCast)), operand.type())
                : operand;
    }

    private static boolean checksOperands(Expression.Call call) {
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

    private static boolean isNumber(DataType type) {
        return TypeRules.isNumeric(type) && !type.equals(DataType.BOOLEAN);
    }
}

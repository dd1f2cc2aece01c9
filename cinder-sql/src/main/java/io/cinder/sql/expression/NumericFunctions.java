package io.cinder.sql.expression;

import static io.cinder.core.schema.DataType.BIGINT;
import static io.cinder.core.schema.DataType.DOUBLE;

import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/// Arithmetic operators and mathematical functions. Division by zero and a result outside the real numbers are NULL.
final class NumericFunctions {
    private static final int MAX_ROUNDING_DIGITS = 400;

    /// The precision of unbounded decimals. No column holds a value that long, so a rounded one is never stored as
    /// exact.
    private static final MathContext UNBOUNDED_RESULT = new MathContext(100);
    /// The guard digits make `x / 3 * 3` equal `x`.
    private static final MathContext UNBOUNDED_QUOTIENT = new MathContext(120);

    private static final Set<String> ARITHMETIC_FUNCTIONS =
            Set.of("+", "-", "*", "/", "%", "mod", "div", "round", "truncate", "floor", "ceil", "ceiling", "abs");

    private NumericFunctions() {}

    /// Returns whether `function` computes exactly or in floating point, depending on its operands.
    static boolean isArithmetic(String function) {
        return ARITHMETIC_FUNCTIONS.contains(function);
    }

    static void registerFunctions(FunctionLibrary.Registry registry) {
        registry.addFunction("+", defineOperator("+", row -> applyOperator(row, BigDecimal::add, Double::sum)));
        registry.addFunction(
                "-",
                defineOperator("-", row -> applyOperator(row, BigDecimal::subtract, (left, right) -> left - right)));
        registry.addFunction(
                "*",
                defineOperator("*", row -> applyOperator(row, BigDecimal::multiply, (left, right) -> left * right)));
        registry.addFunction("/", defineDivision("/", NumericFunctions::divideValues));
        registry.addFunction(
                "% mod",
                defineDivision("%", row -> applyOperator(row, BigDecimal::remainder, (left, right) -> left % right)));
        registry.addFunction(
                "div", defineDivision("div", row -> row.getDecimal(0).divide(row.getDecimal(1), 0, RoundingMode.DOWN)));
        registry.addFunction("round", defineRounding(RoundingMode.HALF_UP));
        registry.addFunction("truncate", defineRounding(RoundingMode.DOWN));
        registry.addFunction("floor", defineRounding(RoundingMode.FLOOR));
        registry.addFunction("ceil ceiling", defineRounding(RoundingMode.CEILING));
        registry.addFunction(
                "abs",
                new ScalarFunction(
                        1,
                        1,
                        NumericFunctions::getOperandTypes,
                        NumericFunctions::getWidenedType,
                        () -> row -> row.values()[0] instanceof Double number
                                ? (Object) Math.abs(number)
                                : row.getDecimal(0).abs()));
        registry.addFunction(
                "sign",
                DataType.INT,
                List.of(DOUBLE),
                row -> Double.isNaN(row.getDouble(0)) ? null : Math.signum(row.getDouble(0)));
        registry.addFunction("sqrt", defineRealFunction(Math::sqrt));
        registry.addFunction("ln log", defineRealFunction(StrictMath::log));
        registry.addFunction("log10", defineRealFunction(StrictMath::log10));
        registry.addFunction("exp", DOUBLE, List.of(DOUBLE), row -> StrictMath.exp(row.getDouble(0)));
        registry.addFunction("pow power", DOUBLE, List.of(DOUBLE, DOUBLE), row -> {
            double power = StrictMath.pow(row.getDouble(0), row.getDouble(1));
            return Double.isNaN(power) && !Double.isNaN(row.getDouble(0) + row.getDouble(1)) ? null : power;
        });
        registry.addFunction("least", defineExtremum(Casts::compareValues));
        registry.addFunction("greatest", defineExtremum(Collections.reverseOrder(Casts::compareValues)));
    }

    private static ScalarFunction defineOperator(String operator, ScalarFunction.Body body) {
        return new ScalarFunction(
                2,
                2,
                NumericFunctions::getOperandTypes,
                operands -> TypeRules.getArithmeticType(
                        operator, operands.get(0).type(), operands.get(1).type()),
                () -> body);
    }

    private static ScalarFunction defineDivision(String operator, ScalarFunction.Body body) {
        return defineOperator(operator, row -> isZero(row.values()[1]) ? null : body.computeValue(row));
    }

    private static boolean isZero(Object value) {
        return value instanceof Double number
                ? number == 0
                : Casts.convertToDecimal(value).signum() == 0;
    }

    private static Object divideValues(Arguments row) {
        if (TypeRules.isUnbounded(row.resultType())) {
            return row.getDecimal(0).divide(row.getDecimal(1), UNBOUNDED_QUOTIENT);
        }
        if (row.resultType().kind() == TypeKind.DECIMAL) {
            return row.getDecimal(0).divide(row.getDecimal(1), row.resultType().scale(), RoundingMode.HALF_UP);
        }
        return (Double) Casts.castValue(row.values()[0], DOUBLE) / (Double) Casts.castValue(row.values()[1], DOUBLE);
    }

    private static Object applyOperator(
            Arguments row, BinaryOperator<BigDecimal> exact, DoubleBinaryOperator approximate) {
        if (row.values()[0] instanceof Double left) {
            return approximate.applyAsDouble(left, row.getDouble(1));
        }
        BigDecimal result = exact.apply(row.getDecimal(0), row.getDecimal(1));
        return TypeRules.isUnbounded(row.resultType())
                ? result.round(UNBOUNDED_RESULT).stripTrailingZeros()
                : result;
    }

    private static List<DataType> getOperandTypes(List<Expression> operands) {
        List<DataType> types = Expression.getTypes(operands);
        return types.stream().allMatch(type -> TypeRules.isExact(type) || TypeRules.isUnbounded(type))
                ? types
                : List.of(DOUBLE);
    }

    private static DataType getWidenedType(List<Expression> arguments) {
        DataType type = arguments.getFirst().type();
        if (TypeRules.isInteger(type)) {
            return BIGINT;
        }
        return type.kind() == TypeKind.DECIMAL || TypeRules.isUnbounded(type) ? type : DOUBLE;
    }

    private static ScalarFunction defineRounding(RoundingMode mode) {
        return new ScalarFunction(
                1,
                2,
                arguments -> List.of(getWidenedType(arguments), BIGINT),
                NumericFunctions::getRoundedType,
                () -> row -> {
                    if (Casts.isNonFinite(row.values()[0])) {
                        return row.values()[0];
                    }
                    long digitCount = row.getCount() == 1 ? 0 : row.getLong(1);
                    return row.getDecimal(0)
                            .setScale(Math.clamp(digitCount, -MAX_ROUNDING_DIGITS, MAX_ROUNDING_DIGITS), mode);
                });
    }

    private static DataType getRoundedType(List<Expression> arguments) {
        DataType type = getWidenedType(arguments);
        if (type.kind() != TypeKind.DECIMAL) {
            return type;
        }
        int scale = arguments.size() == 1 ? 0 : type.scale();
        if (arguments.getLast() instanceof Expression.Constant constant
                && constant.getValue() instanceof Long digitCount) {
            scale = Math.clamp(digitCount, 0, scale);
        }
        return TypeRules.createDecimal(TypeRules.countIntegerDigits(type) + 1, scale);
    }

    private static ScalarFunction defineRealFunction(DoubleUnaryOperator function) {
        return ScalarFunction.of(DOUBLE, List.of(DOUBLE), row -> {
            double argument = row.getDouble(0);
            double result = function.applyAsDouble(argument);
            return argument <= 0 && !Double.isFinite(result) ? null : result;
        });
    }

    private static ScalarFunction defineExtremum(Comparator<Object> order) {
        return new ScalarFunction(
                1,
                Integer.MAX_VALUE,
                arguments -> List.of(Coercions.findCommonType(arguments)),
                Coercions::findCommonType,
                () -> row -> Collections.min(Arrays.asList(row.values()), order));
    }
}

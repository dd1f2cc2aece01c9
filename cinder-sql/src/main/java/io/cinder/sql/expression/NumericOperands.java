package io.cinder.sql.expression;

import com.google.common.math.DoubleMath;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.ExactDoubles;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/// Converts the operands that arithmetic and numeric comparisons read as numbers, before their types are combined.
final class NumericOperands {
    private NumericOperands() {}

    /// @param isExact whether a call that would round its exact operands gets unbounded decimals instead
    static List<Expression> convertOperands(String function, List<Expression> operands, boolean isExact) {
        if (!isExact && !hasHexLiteral(operands)) {
            return operands;
        }
        boolean isArithmetic = NumericFunctions.isArithmetic(function);
        if (!isArithmetic && !isNumericComparison(function, operands)) {
            return isExact && isNumericExtremum(function, operands)
                    ? castOperands(operands, NumericOperands::isText, TypeRules.UNBOUNDED_DECIMAL)
                    : operands;
        }
        List<Expression> numbers = castOperands(operands, HexLiterals.TYPE::equals, DataType.BIGINT);
        boolean wouldRound =
                function.equals("/") || !numbers.stream().allMatch(number -> TypeRules.isExact(number.type()));
        // DIV has an exact result, and accepts only finite operands anyway.
        return isExact && wouldRound && (isExactlyKnown(numbers) || isIntegerDivision(function, numbers))
                ? numbers.stream().map(NumericOperands::convertToUnbounded).toList()
                : numbers;
    }

    private static boolean hasHexLiteral(List<Expression> operands) {
        for (Expression operand : operands) {
            if (operand.type().equals(HexLiterals.TYPE)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isNumericExtremum(String function, List<Expression> operands) {
        return (function.equals("least") || function.equals("greatest"))
                && operands.stream().anyMatch(operand -> TypeRules.isNumeric(operand.type()));
    }

    private static boolean isText(DataType type) {
        return TypeRules.isString(type) && !type.equals(TypeRules.NULL_TYPE) && !type.equals(HexLiterals.TYPE);
    }

    private static boolean isIntegerDivision(String function, List<Expression> operands) {
        return function.equals("div") && operands.stream().noneMatch(operand -> TypeRules.isTemporal(operand.type()));
    }

    private static Expression convertToUnbounded(Expression operand) {
        return findDecimalValue(operand)
                .<Expression>map(value -> new Expression.Constant(value.toPlainString(), TypeRules.UNBOUNDED_DECIMAL))
                .orElseGet(() -> Coercions.castExpression(operand, TypeRules.UNBOUNDED_DECIMAL));
    }

    /// Text that is compared with a BOOLEAN may be `true`.
    private static boolean isNumericComparison(String function, List<Expression> operands) {
        return Comparison.findComparison(function).isPresent()
                && Expression.getTypes(operands).stream()
                        .anyMatch(type -> TypeRules.isNumeric(type) && !type.equals(DataType.BOOLEAN));
    }

    /// Beside an exact operand, a DOUBLE constant such as `1e18` or `POWER(10, 18)` means its decimal digits.
    private static boolean isExactlyKnown(List<Expression> operands) {
        return operands.stream().anyMatch(operand -> !TypeRules.isFloatingPoint(operand.type()))
                && operands.stream()
                        .allMatch(operand -> TypeRules.isFloatingPoint(operand.type())
                                ? findDecimalValue(operand).isPresent()
                                : !TypeRules.isTemporal(operand.type()));
    }

    /// Returns the number that a DOUBLE constant stands for, unless its last integer digits are unknown.
    private static Optional<BigDecimal> findDecimalValue(Expression operand) {
        if (!(operand instanceof Expression.Constant constant
                && constant.getValue() instanceof Double value
                && Double.isFinite(value))) {
            return Optional.empty();
        }
        if (!ExactDoubles.hasUncertainIntegerDigits(value)) {
            return Optional.of(BigDecimal.valueOf(value));
        }
        return DoubleMath.isPowerOfTwo(Math.abs(value)) ? Optional.of(new BigDecimal(value)) : Optional.empty();
    }

    private static List<Expression> castOperands(
            List<Expression> operands, Predicate<DataType> isSource, DataType target) {
        return operands.stream()
                .map(operand -> isSource.test(operand.type()) ? Coercions.castExpression(operand, target) : operand)
                .toList();
    }
}

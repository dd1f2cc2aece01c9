package io.cinder.sql.expression;

import io.cinder.core.schema.DataType;
import java.util.List;
import java.util.function.Predicate;

/// Converts the operands that arithmetic and numeric comparisons read as numbers, before their types are combined.
final class NumericOperands {
    private NumericOperands() {}

    /// @param isExact whether a call that would round its exact operands gets unbounded decimals instead
    static List<Expression> convertOperands(String function, List<Expression> operands, boolean isExact) {
        boolean isArithmetic = NumericFunctions.isArithmetic(function);
        if (!isArithmetic && !isNumericComparison(function, operands)) {
            return operands;
        }
        List<Expression> numbers = castOperands(operands, HexLiterals.TYPE::equals, DataType.BIGINT);
        boolean wouldRound =
                function.equals("/") || !numbers.stream().allMatch(number -> TypeRules.isExact(number.type()));
        return isExact && wouldRound && isExactlyKnown(numbers)
                ? castOperands(numbers, _ -> true, TypeRules.UNBOUNDED_DECIMAL)
                : numbers;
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
                                ? isFiniteConstant(operand)
                                : !TypeRules.isTemporal(operand.type()));
    }

    private static boolean isFiniteConstant(Expression operand) {
        return operand instanceof Expression.Constant constant
                && constant.getValue() instanceof Double value
                && Double.isFinite(value);
    }

    private static List<Expression> castOperands(
            List<Expression> operands, Predicate<DataType> isSource, DataType target) {
        return operands.stream()
                .map(operand -> isSource.test(operand.type()) ? Coercions.castExpression(operand, target) : operand)
                .toList();
    }
}

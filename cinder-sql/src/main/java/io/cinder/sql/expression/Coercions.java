package io.cinder.sql.expression;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.sql.expression.Expression.Call;
import io.cinder.sql.expression.Expression.Constant;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.List;

/// Inserts the casts that give operands compatible types.
public final class Coercions {
    private Coercions() {}

    public static Expression castExpression(Expression expression, DataType type) {
        if (expression.type().equals(type)) {
            return expression;
        }
        if (type.isNested() || expression.type().isNested()) {
            return NestedCasts.castExpression(expression, type);
        }
        String function =
                ChangedFunctions.isFloatToText(expression.type(), type) ? ChangedFunctions.FLOAT_TO_TEXT : "cast";
        return ConstantFolder.foldCall(new Call(function, List.of(HexLiterals.resolveLiteral(expression, type)), type));
    }

    /// Returns whether `call` is the result of [#castExpression] for two types that are not nested.
    public static boolean isCast(Call call) {
        return call.arguments().size() == 1
                && !call.type().isNested()
                && !call.arguments().getFirst().type().isNested()
                && call.equals(castExpression(call.arguments().getFirst(), call.type()));
    }

    static DataType findCommonType(List<Expression> expressions) {
        // Hexadecimal literals come last, because the other types decide their meaning.
        return expressions.stream()
                .map(Expression::type)
                .sorted(Comparator.comparing(HexLiterals.TYPE::equals))
                .reduce(TypeRules.NULL_TYPE, TypeRules::findCommonType);
    }

    /// Puts a constant on the right and, where that is exact, gives it the other operand's type. A column then needs
    /// no cast, so that the comparison can prune.
    static Expression bindComparison(Comparison comparison, Expression left, Expression right, ZoneId timeZone) {
        TypeRules.checkComparable(left.type(), "a comparison");
        TypeRules.checkComparable(right.type(), "a comparison");
        Expression first = resolveUtcOffset(HexLiterals.resolveLiteral(left, right.type()), right.type(), timeZone);
        Expression second = resolveUtcOffset(HexLiterals.resolveLiteral(right, left.type()), left.type(), timeZone);
        if (first instanceof Constant && !(second instanceof Constant)) {
            return createComparison(comparison.swapOperands(), second, first);
        }
        return createComparison(comparison, first, second);
    }

    /// Converts a string constant with a UTC offset to the local time in `timeZone`, if `otherType` is temporal.
    private static Expression resolveUtcOffset(Expression operand, DataType otherType, ZoneId timeZone) {
        if (TypeRules.isTemporal(otherType)
                && operand instanceof Constant constant
                && constant.getValue() instanceof String text) {
            return Casts.parseOffsetDateTime(text)
                    .map(time -> time.atZoneSameInstant(timeZone).toLocalDateTime())
                    .flatMap(time -> Casts.convertExactly(time, DataType.DATETIME))
                    .<Expression>map(time -> Constant.of(time, DataType.DATETIME))
                    .orElse(operand);
        }
        return operand;
    }

    private static Expression createComparison(Comparison comparison, Expression first, Expression second) {
        // A DOUBLE would round long numbers, so these are compared as objects, which requires the number to come first.
        if (isNumericText(first, second.type())) {
            return new Call(comparison.swapOperands().getSymbol(), List.of(second, first), DataType.BOOLEAN);
        }
        if (isNumericText(second, first.type())) {
            return new Call(comparison.getSymbol(), List.of(first, second), DataType.BOOLEAN);
        }
        return new Call(comparison.getSymbol(), coerceOperands(first, second), DataType.BOOLEAN);
    }

    /// Returns whether `operand` is text that varies by row and is compared with an exact number.
    private static boolean isNumericText(Expression operand, DataType otherType) {
        return TypeRules.isExact(otherType)
                && !otherType.equals(DataType.BOOLEAN)
                && TypeRules.isString(operand.type())
                && !operand.type().equals(TypeRules.NULL_TYPE)
                && !(operand instanceof Constant);
    }

    private static List<Expression> coerceOperands(Expression left, Expression right) {
        Expression first = convertString(left, right.type());
        Expression second = convertString(right, left.type());
        if (second instanceof Constant constant) {
            second = narrowConstant(constant, first.type());
        }
        if (TypeRules.hasSameEncoding(first.type(), second.type())) {
            return List.of(first, second);
        }
        DataType type = TypeRules.findCommonType(first.type(), second.type());
        if (TypeRules.isString(type)) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "Cannot compare type=%s with type=%s".formatted(left.type(), right.type()));
        }
        // No DECIMAL may hold both operands. They are then compared as objects.
        boolean mayOverflow = type.kind() == TypeKind.DECIMAL
                && TypeRules.countIntegerDigits(type)
                        < Math.max(
                                TypeRules.countIntegerDigits(first.type()),
                                TypeRules.countIntegerDigits(second.type()));
        return mayOverflow
                ? List.of(first, second)
                : List.of(castExpression(first, type), castExpression(second, type));
    }

    private static Expression convertString(Expression operand, DataType otherType) {
        if (!TypeRules.isString(operand.type()) || TypeRules.isString(otherType)) {
            return operand;
        }
        if (otherType.equals(DataType.BOOLEAN) && !operand.type().equals(TypeRules.NULL_TYPE)) {
            return BooleanText.convertOperand(operand);
        }
        if (operand.type().equals(TypeRules.NULL_TYPE)) {
            return castExpression(operand, otherType);
        }
        Expression converted =
                castExpression(operand, TypeRules.isTemporal(otherType) ? DataType.DATETIME : DataType.DOUBLE);
        if (TypeRules.isExact(otherType)
                && converted instanceof Constant
                && operand instanceof Constant constant
                && constant.getValue() instanceof String text) {
            return Constant.of(Casts.convertToDecimal(text));
        }
        return converted;
    }

    private static Expression narrowConstant(Constant constant, DataType type) {
        Object value = constant.getValue();
        boolean isSameFamily = (TypeRules.isExact(type) && TypeRules.isExact(constant.type()))
                || (TypeRules.isTemporal(type) && TypeRules.isTemporal(constant.type()));
        if (value == null || !isSameFamily) {
            return constant;
        }
        return Casts.convertExactly(value, type)
                .map(exact -> Constant.of(exact, type))
                .orElse(constant);
    }
}

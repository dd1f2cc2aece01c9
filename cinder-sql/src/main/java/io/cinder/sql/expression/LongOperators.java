package io.cinder.sql.expression;

import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import java.util.OptionalLong;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/// Functions on the physical form of values. An operator throws `ArithmeticException` if it cannot give the result.
final class LongOperators {
    private LongOperators() {}

    /// Returns null if `call` has no such form. A function of one value takes it as either operand.
    static @Nullable LongBinaryOperator findOperator(Expression.Call call) {
        DataType left = call.arguments().getFirst().type();
        DataType right = call.arguments().getLast().type();
        if (isNarrowExact(left) && isNarrowExact(right) && TypeRules.isExact(call.type())) {
            return findExactOperator(call, left, right);
        }
        return switch (call.function()) {
            case "cast" -> findConversion(left, call.type());
            case "date_trunc" -> findTruncation(call);
            case "unix_timestamp" ->
                call.arguments().getLast().equals(Expression.Constant.of("Z"))
                        ? (micros, _) -> Math.floorDiv(micros, Values.MICROS_PER_SECOND)
                        : null;
            default -> null;
        };
    }

    private static boolean isNarrowExact(DataType type) {
        return TypeRules.isExact(type) && type.getPhysicalType() == PhysicalType.LONG;
    }

    private static @Nullable LongBinaryOperator findExactOperator(
            Expression.Call call, DataType leftType, DataType rightType) {
        int scale = Math.max(leftType.scale(), rightType.scale());
        long leftFactor = Math.powExact(10L, scale - leftType.scale());
        long rightFactor = Math.powExact(10L, scale - rightType.scale());
        return switch (call.function()) {
            case "*" -> Math::multiplyExact;
            case "+" ->
                (left, right) ->
                        Math.addExact(Math.multiplyExact(left, leftFactor), Math.multiplyExact(right, rightFactor));
            case "-" ->
                (left, right) -> Math.subtractExact(
                        Math.multiplyExact(left, leftFactor), Math.multiplyExact(right, rightFactor));
            case "div" ->
                (left, right) ->
                        Math.divideExact(Math.multiplyExact(left, leftFactor), Math.multiplyExact(right, rightFactor));
            case "%" -> (left, right) -> Math.multiplyExact(left, leftFactor) % Math.multiplyExact(right, rightFactor);
            case "cast" -> findWidening(leftType, call.type());
            default -> null;
        };
    }

    private static @Nullable LongBinaryOperator findWidening(DataType source, DataType target) {
        int addedScale = target.scale() - source.scale();
        boolean holdsAllValues = TypeRules.countIntegerDigits(target) >= TypeRules.countIntegerDigits(source)
                && (target.kind() == TypeKind.DECIMAL || TypeRules.isInteger(source));
        if (!holdsAllValues || addedScale < 0 || addedScale > DataType.MAX_LONG_DECIMAL_PRECISION) {
            return null;
        }
        long factor = Math.powExact(10L, addedScale);
        return (value, _) -> Math.multiplyExact(value, factor);
    }

    private static @Nullable LongBinaryOperator findConversion(DataType source, DataType target) {
        if (source.kind() == TypeKind.DATETIME && target.kind() == TypeKind.DATE) {
            return (micros, _) -> Math.floorDiv(micros, Values.MICROS_PER_DAY);
        }
        if (TypeRules.isTemporal(source) && target.equals(DataType.DATETIME)) {
            long factor = source.kind() == TypeKind.DATE ? Values.MICROS_PER_DAY : 1;
            return (value, _) -> value * factor;
        }
        return TypeRules.isInteger(source) && target.equals(DataType.DOUBLE)
                ? (value, _) -> Values.encodeDouble((double) value)
                : null;
    }

    private static @Nullable LongBinaryOperator findTruncation(Expression.Call call) {
        OptionalLong alignedMicros = DateUnit.findUnit(call.arguments().getFirst())
                .map(DateUnit::findAlignedMicros)
                .orElseGet(OptionalLong::empty);
        if (alignedMicros.isEmpty() || call.type().kind() != TypeKind.DATETIME) {
            return null;
        }
        long unitMicros = alignedMicros.getAsLong();
        return (micros, _) -> micros - Math.floorMod(micros, unitMicros);
    }
}

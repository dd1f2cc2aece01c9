package io.cinder.sql.expression;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.TypeKind;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;

/// The types of literals, of arithmetic, and of expressions that combine several types.
public final class TypeRules {
    /// The type of the NULL literal, which converts to any other. No column can have it.
    public static final DataType NULL_TYPE = new DataType(TypeKind.VARCHAR, 0, 0);

    /// A decimal number with as many digits as it needs, held as text. Its bytes have neither the order nor the
    /// equality of its values, so it can be no key. No column can have it.
    public static final DataType UNBOUNDED_DECIMAL = new DataType(TypeKind.STRING, DataType.MAX_STRING_BYTES, 1);

    /// MySQL's default for div_precision_increment.
    private static final int DIVISION_EXTRA_SCALE = 4;

    private TypeRules() {}

    /// BOOLEAN counts as an integer, as in MySQL.
    public static boolean isInteger(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN, TINYINT, SMALLINT, INT, BIGINT -> true;
            default -> false;
        };
    }

    public static boolean isExact(DataType type) {
        return isInteger(type) || type.kind() == TypeKind.DECIMAL;
    }

    public static boolean isFloatingPoint(DataType type) {
        return type.kind() == TypeKind.FLOAT || type.kind() == TypeKind.DOUBLE;
    }

    public static boolean isNumeric(DataType type) {
        return isExact(type) || isFloatingPoint(type) || isUnbounded(type);
    }

    public static boolean isUnbounded(DataType type) {
        return type.equals(UNBOUNDED_DECIMAL);
    }

    public static boolean isTemporal(DataType type) {
        return type.kind() == TypeKind.DATE || type.kind() == TypeKind.DATETIME;
    }

    public static boolean isString(DataType type) {
        return type.getPhysicalType() == PhysicalType.STRING && !isUnbounded(type) && !type.isNested();
    }

    /// Returns whether equal values of the two types have the same physical form.
    public static boolean hasSameEncoding(DataType left, DataType right) {
        if (isUnbounded(left) || isUnbounded(right) || left.isNested() || right.isNested()) {
            return false;
        }
        if (isExact(left) && isExact(right)) {
            return left.scale() == right.scale() && left.getPhysicalType() == right.getPhysicalType();
        }
        return left.kind() == right.kind()
                || (isString(left) && isString(right))
                || (isFloatingPoint(left) && isFloatingPoint(right));
    }

    static DataType inferType(Object value) {
        return switch (value) {
            case Boolean _ -> DataType.BOOLEAN;
            case Long number -> number == number.intValue() ? DataType.INT : DataType.BIGINT;
            case Float _ -> DataType.FLOAT;
            case Double _ -> DataType.DOUBLE;
            case BigDecimal number -> {
                int scale = Math.max(0, number.scale());
                yield DataType.ofDecimal(Math.max(0, number.precision() - number.scale()) + scale, scale);
            }
            case LocalDate _ -> DataType.DATE;
            case LocalDateTime _ -> DataType.DATETIME;
            default -> DataType.STRING;
        };
    }

    /// Returns the type of an expression that yields a value of either type, such as CASE or UNION.
    public static DataType findCommonType(DataType left, DataType right) {
        if (left.equals(HexLiterals.TYPE)) {
            return findCommonType(right, isNumeric(right) ? DataType.BIGINT : DataType.STRING);
        }
        if (right.equals(HexLiterals.TYPE)) {
            return findCommonType(left, isNumeric(left) ? DataType.BIGINT : DataType.STRING);
        }
        if (left.equals(right) || right.equals(NULL_TYPE)) {
            return left;
        }
        if (left.equals(NULL_TYPE)) {
            return right;
        }
        if (left.isNested() || right.isNested()) {
            return NestedCasts.findCommonType(left, right);
        }
        if (isString(left) || isString(right) || isTemporal(left) != isTemporal(right)) {
            return DataType.STRING;
        }
        if (isTemporal(left)) {
            return DataType.DATETIME;
        }
        if (isFloatingPoint(left) || isFloatingPoint(right)) {
            return DataType.DOUBLE;
        }
        if (isUnbounded(left) || isUnbounded(right)) {
            return UNBOUNDED_DECIMAL;
        }
        if (isInteger(left) && isInteger(right)) {
            return countIntegerDigits(left) > countIntegerDigits(right) ? left : right;
        }
        return createDecimal(
                Math.max(countIntegerDigits(left), countIntegerDigits(right)), Math.max(left.scale(), right.scale()));
    }

    /// BIGINT holds the sum of 2^32 values of any narrower integer type.
    public static DataType getSumType(DataType type) {
        checkNumeric("SUM", type);
        return switch (type.kind()) {
            case BOOLEAN, TINYINT, SMALLINT, INT -> DataType.BIGINT;
            case BIGINT, DECIMAL -> DataType.ofDecimal(DataType.MAX_DECIMAL_PRECISION, type.scale());
            default -> DataType.DOUBLE;
        };
    }

    static DataType getArithmeticType(String operator, DataType left, DataType right) {
        checkNumeric(operator, left);
        checkNumeric(operator, right);
        if (operator.equals("div")) {
            return DataType.BIGINT;
        }
        if (isUnbounded(findCommonType(left, right))) {
            return UNBOUNDED_DECIMAL;
        }
        if (!isExact(left) || !isExact(right)) {
            return DataType.DOUBLE;
        }
        if (isInteger(left) && isInteger(right)) {
            return operator.equals("/") ? DataType.DOUBLE : DataType.BIGINT;
        }
        int leftDigits = countIntegerDigits(left);
        int rightDigits = countIntegerDigits(right);
        return switch (operator) {
            case "*" -> {
                int scale = left.scale() + right.scale();
                yield DataType.ofDecimal(
                        Math.min(DataType.MAX_DECIMAL_PRECISION, leftDigits + rightDigits + scale), scale);
            }
            case "/" -> createDecimal(leftDigits + right.scale(), left.scale() + DIVISION_EXTRA_SCALE);
            default -> createDecimal(Math.max(leftDigits, rightDigits) + 1, Math.max(left.scale(), right.scale()));
        };
    }

    static DataType createDecimal(int integerDigitCount, int scale) {
        return DataType.ofDecimal(
                Math.clamp(integerDigitCount + (long) scale, 1, DataType.MAX_DECIMAL_PRECISION),
                Math.min(scale, DataType.MAX_DECIMAL_PRECISION));
    }

    static int countIntegerDigits(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN -> 1;
            case TINYINT -> 3;
            case SMALLINT -> 5;
            case INT -> 10;
            case BIGINT -> 19;
            default -> type.precision() - type.scale();
        };
    }

    /// Throws for a nested type, whose text has neither the order nor the equality of its values.
    ///
    /// @param use names what would compare the values
    public static void checkComparable(DataType type, String use) {
        if (type.isNested()) {
            throw createNestedRefusal(type, use);
        }
    }

    static CinderException createNestedRefusal(DataType type, String use) {
        return new CinderException(
                ErrorCode.UNSUPPORTED,
                "A value of type %s is not supported in %s: %s"
                        .formatted(
                                type.kind(),
                                use,
                                type.kind() == TypeKind.JSON
                                        ? "extract a scalar with ->>, get_json_int or CAST"
                                        : "select an element or a field, or CAST it to STRING"));
    }

    private static void checkNumeric(String operator, DataType type) {
        if (type.isNested()) {
            throw createNestedRefusal(type, "'" + operator + "'");
        }
        if (isTemporal(type)) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "'%s' requires numbers, but an operand has type=%s; use INTERVAL, DATEDIFF or TIMESTAMPDIFF"
                            .formatted(operator, type));
        }
    }
}

package io.cinder.core.schema;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;

/// A SQL type.
///
/// @param precision the digit count of a DECIMAL, or the maximum length of a string in UTF-8 bytes; otherwise 0
/// @param scale the fractional digit count of a DECIMAL or DATETIME; otherwise 0
public record DataType(TypeKind kind, int precision, int scale) {
    public static final int MAX_DECIMAL_PRECISION = 38;
    public static final int MAX_LONG_DECIMAL_PRECISION = 18;
    public static final int MAX_DATETIME_SCALE = 6;
    public static final int MAX_CHAR_BYTES = 255;
    public static final int MAX_STRING_BYTES = 1 << 20;

    public static final DataType BOOLEAN = new DataType(TypeKind.BOOLEAN, 0, 0);
    public static final DataType TINYINT = new DataType(TypeKind.TINYINT, 0, 0);
    public static final DataType SMALLINT = new DataType(TypeKind.SMALLINT, 0, 0);
    public static final DataType INT = new DataType(TypeKind.INT, 0, 0);
    public static final DataType BIGINT = new DataType(TypeKind.BIGINT, 0, 0);
    public static final DataType FLOAT = new DataType(TypeKind.FLOAT, 0, 0);
    public static final DataType DOUBLE = new DataType(TypeKind.DOUBLE, 0, 0);
    public static final DataType DATE = new DataType(TypeKind.DATE, 0, 0);
    /// DATETIME without a stated scale keeps microseconds.
    public static final DataType DATETIME = ofDateTime(MAX_DATETIME_SCALE);
    public static final DataType STRING = new DataType(TypeKind.STRING, MAX_STRING_BYTES, 0);

    public static DataType ofDecimal(int precision, int scale) {
        checkRange("DECIMAL precision", precision, 1, MAX_DECIMAL_PRECISION);
        checkRange("DECIMAL scale", scale, 0, precision);
        return new DataType(TypeKind.DECIMAL, precision, scale);
    }

    public static DataType ofDateTime(int scale) {
        checkRange("DATETIME scale", scale, 0, MAX_DATETIME_SCALE);
        return new DataType(TypeKind.DATETIME, 0, scale);
    }

    public static DataType ofChar(int lengthBytes) {
        checkRange("CHAR length", lengthBytes, 1, MAX_CHAR_BYTES);
        return new DataType(TypeKind.CHAR, lengthBytes, 0);
    }

    public static DataType ofVarchar(int lengthBytes) {
        checkRange("VARCHAR length", lengthBytes, 1, MAX_STRING_BYTES);
        return new DataType(TypeKind.VARCHAR, lengthBytes, 0);
    }

    public PhysicalType getPhysicalType() {
        return switch (kind) {
            case BOOLEAN, TINYINT, SMALLINT, INT, BIGINT, FLOAT, DOUBLE, DATE, DATETIME -> PhysicalType.LONG;
            case DECIMAL -> precision <= MAX_LONG_DECIMAL_PRECISION ? PhysicalType.LONG : PhysicalType.INT128;
            case CHAR, VARCHAR, STRING -> PhysicalType.STRING;
        };
    }

    public boolean isInteger() {
        return kind == TypeKind.TINYINT || kind == TypeKind.SMALLINT || kind == TypeKind.INT || kind == TypeKind.BIGINT;
    }

    /// Returns whether every stored value of `other` is a stored value of this type, with the same meaning.
    public boolean includesStoredValues(DataType other) {
        if (getPhysicalType() != other.getPhysicalType()) {
            return false;
        }
        return switch (kind) {
            case TINYINT, SMALLINT, INT, BIGINT -> other.isInteger() && kind.compareTo(other.kind) >= 0;
            case DECIMAL -> other.kind == kind && scale == other.scale && precision >= other.precision;
            case DATETIME -> other.kind == kind && scale >= other.scale;
            case CHAR, VARCHAR, STRING -> precision >= other.precision;
            case BOOLEAN, FLOAT, DOUBLE, DATE -> equals(other);
        };
    }

    /// Returns whether this is a DECIMAL that holds every value of the integer or decimal type `other`.
    public boolean includesNumbers(DataType other) {
        int integerDigitCount = switch (other.kind) {
            case TINYINT -> 3;
            case SMALLINT -> 5;
            case INT -> 10;
            case BIGINT -> 19;
            case DECIMAL -> other.precision - other.scale;
            default -> Integer.MAX_VALUE;
        };
        return kind == TypeKind.DECIMAL && scale >= other.scale && precision - scale >= integerDigitCount;
    }

    /// Returns the type as SQL.
    @Override
    public String toString() {
        return switch (kind) {
            case DECIMAL -> "DECIMAL(" + precision + "," + scale + ")";
            case CHAR, VARCHAR -> kind + "(" + precision + ")";
            case DATETIME -> scale == MAX_DATETIME_SCALE ? "DATETIME" : "DATETIME(" + scale + ")";
            case BOOLEAN, TINYINT, SMALLINT, INT, BIGINT, FLOAT, DOUBLE, DATE, STRING -> kind.name();
        };
    }

    private static void checkRange(String name, int value, int min, int max) {
        if (value < min || value > max) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "%s must be from %d to %d, but is %d".formatted(name, min, max, value));
        }
    }
}

package io.cinder.core.schema;

import com.google.common.collect.Iterables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A SQL type.
///
/// JSON, ARRAY, MAP and STRUCT are the *nested* types, whose values are the canonical text of [io.cinder.core.json].
///
/// @param precision the digit count of a DECIMAL, or the maximum length of a string or of a nested value in UTF-8
///     bytes; otherwise 0
/// @param scale the fractional digit count of a DECIMAL or DATETIME; otherwise 0
/// @param fields the element of an ARRAY, the key and the value of a MAP, or the fields of a STRUCT; otherwise empty
public record DataType(TypeKind kind, int precision, int scale, List<Field> fields) {
    public static final int MAX_DECIMAL_PRECISION = 38;
    public static final int MAX_LONG_DECIMAL_PRECISION = 18;
    public static final int MAX_DATETIME_SCALE = 6;
    public static final int MAX_CHAR_BYTES = 255;
    public static final int MAX_STRING_BYTES = 1 << 20;

    /// The most ARRAY, MAP and STRUCT types that can enclose a type.
    public static final int MAX_NESTING_DEPTH = 16;

    /// The most fields of a type, at all depths together.
    public static final int MAX_FIELD_COUNT = 1_000;

    private static final int MAX_FIELD_NAME_LENGTH = 256;
    private static final Pattern PLAIN_NAME = Pattern.compile("[A-Za-z_]\\w*");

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

    public static final DataType JSON = new DataType(TypeKind.JSON, MAX_STRING_BYTES, 0);

    /// A part of a nested type. Its value can always be NULL, except for the key of a MAP.
    public record Field(String name, DataType type) {}

    public DataType(TypeKind kind, int precision, int scale) {
        this(kind, precision, scale, List.of());
    }

    public static DataType ofArray(DataType elementType) {
        return createNested(TypeKind.ARRAY, List.of(new Field("element", elementType)));
    }

    public static DataType ofMap(DataType keyType, DataType valueType) {
        if (keyType.isNested() || keyType.kind == TypeKind.FLOAT || keyType.kind == TypeKind.DOUBLE) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "A MAP key of type %s is not supported: use a string, integer, DECIMAL, BOOLEAN, DATE or DATETIME"
                            .formatted(keyType.kind));
        }
        return createNested(TypeKind.MAP, List.of(new Field("key", keyType), new Field("value", valueType)));
    }

    public static DataType ofStruct(List<Field> fields) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (Field field : fields) {
            checkRange("The length of a STRUCT field's name", field.name().length(), 1, MAX_FIELD_NAME_LENGTH);
            if (!names.add(field.name())) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT, "STRUCT field '%s' is defined twice".formatted(field.name()));
            }
        }
        return createNested(TypeKind.STRUCT, fields);
    }

    private static DataType createNested(TypeKind kind, List<Field> fields) {
        var type = new DataType(kind, MAX_STRING_BYTES, 0, List.copyOf(fields));
        checkNestingDepth(type.computeNestingDepth());
        checkRange(
                "The field count of a nested type", (int) type.streamAllFields().count(), 1, MAX_FIELD_COUNT);
        return type;
    }

    /// Returns the name of the field at `index` in a STRUCT that is created without names.
    public static String formatPositionalName(int index) {
        return "col" + (index + 1);
    }

    public static void checkNestingDepth(int depth) {
        checkRange("The nesting depth of a type", depth, 0, MAX_NESTING_DEPTH);
    }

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
            case CHAR, VARCHAR, STRING, JSON, ARRAY, MAP, STRUCT -> PhysicalType.STRING;
        };
    }

    public boolean isNested() {
        return kind == TypeKind.JSON || kind == TypeKind.ARRAY || kind == TypeKind.MAP || kind == TypeKind.STRUCT;
    }

    /// Returns the type of the elements of an ARRAY, or of the values of a MAP.
    public DataType getElementType() {
        return fields.getLast().type();
    }

    /// Returns the type of the keys of a MAP.
    public DataType getKeyType() {
        return fields.getFirst().type();
    }

    /// Returns the index of a field of a STRUCT, ignoring letter case, or -1.
    public int findFieldIndex(String name) {
        return kind == TypeKind.STRUCT
                ? Iterables.indexOf(fields, field -> field.name().equalsIgnoreCase(name))
                : -1;
    }

    /// Returns the fields at all depths.
    public Stream<Field> streamAllFields() {
        return fields.stream()
                .flatMap(field -> Stream.concat(Stream.of(field), field.type().streamAllFields()));
    }

    private int computeNestingDepth() {
        return fields.stream()
                .mapToInt(field -> 1 + field.type().computeNestingDepth())
                .max()
                .orElse(0);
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
            case CHAR, VARCHAR, STRING -> !other.isNested() && precision >= other.precision;
            case BOOLEAN, FLOAT, DOUBLE, DATE, JSON -> equals(other);
            case ARRAY, MAP, STRUCT ->
                other.kind == kind
                        && other.fields.size() == fields.size()
                        && IntStream.range(0, fields.size())
                                .allMatch(index -> includesField(fields.get(index), other.fields.get(index)));
        };
    }

    private static boolean includesField(Field field, Field other) {
        return field.name().equals(other.name()) && field.type().includesStoredValues(other.type());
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
            case BOOLEAN, TINYINT, SMALLINT, INT, BIGINT, FLOAT, DOUBLE, DATE, STRING, JSON -> kind.name();
            case ARRAY, MAP, STRUCT -> kind + formatFields(DataType::toString);
        };
    }

    /// Like [#toString], in MySQL's lower case. The names of fields keep their spelling.
    public String formatLowerCase() {
        return fields.isEmpty()
                ? toString().toLowerCase(Locale.ROOT)
                : kind.name().toLowerCase(Locale.ROOT) + formatFields(DataType::formatLowerCase);
    }

    private String formatFields(Function<DataType, String> formatType) {
        return fields.stream()
                .map(field -> (kind == TypeKind.STRUCT ? formatName(field.name()) + " " : "")
                        + formatType.apply(field.type()))
                .collect(Collectors.joining(", ", "<", ">"));
    }

    private static String formatName(String name) {
        return PLAIN_NAME.matcher(name).matches() ? name : "`" + name.replace("`", "``") + "`";
    }

    private static void checkRange(String name, int value, int min, int max) {
        if (value < min || value > max) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "%s must be from %d to %d, but is %d".formatted(name, min, max, value));
        }
    }
}

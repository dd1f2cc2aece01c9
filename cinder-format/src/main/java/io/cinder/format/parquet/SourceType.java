package io.cinder.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.math.LongMath;
import dev.hardwood.internal.reader.batch.BinaryBatchValues;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.value.InvalidValueException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// The meaning of a Parquet column's physical values.
///
/// @param scale the number of fractional digits of a decimal, or of the seconds in a time or timestamp
/// @param calendar null unless dates or timestamps need rebasing
record SourceType(Kind kind, int scale, @Nullable LegacyCalendar calendar) {
    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
    /// The scale of the widest decimal of common writers (256 bits). It bounds the text of a value.
    private static final int MAX_SCALE = 76;
    private static final int MAX_DECIMAL_BYTES = 32;

    enum Kind {
        BOOLEAN,
        /// A signed integer, scaled if the column is a decimal.
        EXACT_NUMBER,
        UNSIGNED_INTEGER,
        FLOATING_POINT,
        DATE,
        TIME,
        LOCAL_TIMESTAMP,
        UTC_TIMESTAMP,
        TEXT,
        UUID
    }

    private SourceType(Kind kind, int scale) {
        this(kind, scale, null);
    }

    /// @param fileProperties the key-value metadata of the footer
    static SourceType of(ColumnSchema schema, Map<String, String> fileProperties) {
        SourceType type = switch (schema.logicalType()) {
            case null -> ofPhysicalType(schema);
            case LogicalType.NullType _, LogicalType.StringType _, LogicalType.EnumType _, LogicalType.JsonType _ ->
                ofPhysicalType(schema);
            case LogicalType.IntType integer ->
                new SourceType(integer.isSigned() ? Kind.EXACT_NUMBER : Kind.UNSIGNED_INTEGER, 0);
            case LogicalType.DecimalType decimal -> new SourceType(Kind.EXACT_NUMBER, decimal.scale());
            case LogicalType.Float16Type _ -> new SourceType(Kind.FLOATING_POINT, 0);
            case LogicalType.DateType _ -> new SourceType(Kind.DATE, 0);
            case LogicalType.TimeType time -> new SourceType(Kind.TIME, getScale(time.unit()));
            case LogicalType.TimestampType timestamp
            when schema.type() == PhysicalType.INT64 ->
                new SourceType(
                        timestamp.isAdjustedToUTC() ? Kind.UTC_TIMESTAMP : Kind.LOCAL_TIMESTAMP,
                        getScale(timestamp.unit()));
            case LogicalType.UuidType _ -> new SourceType(Kind.UUID, 0);
            default ->
                throw new CinderException(
                        ErrorCode.UNSUPPORTED,
                        "Parquet column %s has the unsupported type %s".formatted(schema.name(), schema.logicalType()));
        };
        CheckedInput.checkLimit("a decimal scale", type.scale, MAX_SCALE);
        return new SourceType(
                type.kind, type.scale, LegacyCalendar.findCalendar(fileProperties, type.kind, schema.type()));
    }

    /// Returns a value that is not NULL as an object for [ValueCaster#castValue].
    Object decodeValue(PhysicalValues values, int index) throws InvalidValueException {
        Object value = switch (values.getArray()) {
            case boolean[] booleans -> booleans[index];
            case float[] floats -> floats[index];
            case double[] doubles -> doubles[index];
            case int[] ints ->
                decodeLong(kind == Kind.UNSIGNED_INTEGER ? Integer.toUnsignedLong(ints[index]) : ints[index]);
            case long[] longs -> decodeLong(longs[index]);
            case Object binary -> decodeBytes(((BinaryBatchValues) binary).byteArrayAt(index));
        };
        if (calendar == null) {
            return value;
        }
        return value instanceof LocalDate date ? calendar.rebaseDate(date) : calendar.rebaseInstant((Instant) value);
    }

    private Object decodeLong(long value) {
        return switch (kind) {
            case EXACT_NUMBER -> BigDecimal.valueOf(value, scale);
            case UNSIGNED_INTEGER -> new BigDecimal(Long.toUnsignedString(value));
            case DATE -> LocalDate.ofEpochDay(value);
            case TIME ->
                DateTimeFormatter.ISO_LOCAL_TIME.format(
                        LocalTime.ofNanoOfDay(Math.multiplyExact(value, LongMath.pow(10, 9 - scale))));
            case LOCAL_TIMESTAMP -> LocalDateTime.ofInstant(decodeInstant(value), ZoneOffset.UTC);
            case UTC_TIMESTAMP -> decodeInstant(value);
            case BOOLEAN, FLOATING_POINT, TEXT, UUID ->
                throw new IllegalArgumentException(kind + " is stored as an integer");
        };
    }

    private Instant decodeInstant(long value) {
        long unitsPerSecond = LongMath.pow(10, scale);
        return Instant.ofEpochSecond(value / unitsPerSecond, value % unitsPerSecond * LongMath.pow(10, 9 - scale));
    }

    private Object decodeBytes(byte[] bytes) throws InvalidValueException {
        ByteBuffer littleEndian = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        return switch (kind) {
            case EXACT_NUMBER -> {
                CheckedInput.checkLimit("a decimal size", bytes.length, MAX_DECIMAL_BYTES);
                yield new BigDecimal(new BigInteger(bytes), scale);
            }
            case FLOATING_POINT -> Float.float16ToFloat(littleEndian.getShort());
            // INT96 is nanoseconds of the day and a Julian day. Seconds hold their whole range; nanoseconds would wrap.
            case UTC_TIMESTAMP ->
                Instant.ofEpochSecond(
                        (littleEndian.getInt(Long.BYTES) - JULIAN_DAY_OF_EPOCH) * 86_400, littleEndian.getLong(0));
            case UUID ->
                new UUID(
                                ByteBuffer.wrap(bytes).getLong(0),
                                ByteBuffer.wrap(bytes).getLong(Long.BYTES))
                        .toString();
            case TEXT -> {
                if (!Utf8.isWellFormed(bytes)) {
                    throw new InvalidValueException("not valid UTF-8");
                }
                yield new String(bytes, UTF_8);
            }
            case BOOLEAN, UNSIGNED_INTEGER, DATE, TIME, LOCAL_TIMESTAMP ->
                throw new IllegalArgumentException(kind + " is stored as bytes");
        };
    }

    private static SourceType ofPhysicalType(ColumnSchema schema) {
        return switch (schema.type()) {
            case BOOLEAN -> new SourceType(Kind.BOOLEAN, 0);
            case INT32, INT64 -> new SourceType(Kind.EXACT_NUMBER, 0);
            case FLOAT, DOUBLE -> new SourceType(Kind.FLOATING_POINT, 0);
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> new SourceType(Kind.TEXT, 0);
            // Spark and Hive, the main writers of INT96, store UTC.
            case INT96 -> new SourceType(Kind.UTC_TIMESTAMP, 9);
        };
    }

    private static int getScale(LogicalType.TimeUnit unit) {
        return switch (unit) {
            case MILLIS -> 3;
            case MICROS -> 6;
            case NANOS -> 9;
        };
    }
}

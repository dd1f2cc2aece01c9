package io.cinder.server.mysql;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.UnsignedLong;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import io.cinder.server.sql.StatementService;
import io.netty.buffer.ByteBuf;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/// The value encodings of the binary protocol, which prepared statements use for parameters and rows.
final class BinaryValues {
    private static final int DATE_BYTES = 4;
    private static final int DATETIME_BYTES = 11;
    private static final int UNSIGNED_FLAG = 0x8000;
    private static final int NANOS_PER_MICRO = 1_000;
    /// Bounds the literal that a short text with a large exponent expands to.
    private static final int MAX_DECIMAL_DIGITS = 100;

    private BinaryValues() {}

    static void writeValue(ByteBuf payload, DataType type, Object value) {
        switch (type.kind()) {
            case BOOLEAN -> payload.writeBoolean((Boolean) value);
            case TINYINT -> payload.writeByte(((Long) value).intValue());
            case SMALLINT -> payload.writeShortLE(((Long) value).intValue());
            case INT -> payload.writeIntLE(((Long) value).intValue());
            case BIGINT -> payload.writeLongLE((Long) value);
            case FLOAT -> payload.writeFloatLE((Float) value);
            case DOUBLE -> payload.writeDoubleLE((Double) value);
            case DATE -> writeDate(payload.writeByte(DATE_BYTES), (LocalDate) value);
            case DATETIME -> writeDateTime(payload.writeByte(DATETIME_BYTES), (LocalDateTime) value);
            case DECIMAL, CHAR, VARCHAR, STRING, JSON, ARRAY, MAP, STRUCT ->
                Payload.writeString(payload, Values.formatValue(value));
        }
    }

    private static void writeDate(ByteBuf payload, LocalDate date) {
        payload.writeShortLE(date.getYear()).writeByte(date.getMonthValue()).writeByte(date.getDayOfMonth());
    }

    private static void writeDateTime(ByteBuf payload, LocalDateTime time) {
        writeDate(payload, time.toLocalDate());
        payload.writeByte(time.getHour()).writeByte(time.getMinute()).writeByte(time.getSecond());
        payload.writeIntLE(time.getNano() / NANOS_PER_MICRO);
    }

    /// @param typeAndFlags the type code in the low byte
    static @Nullable Object readValue(ByteBuf payload, int typeAndFlags) {
        boolean unsigned = (typeAndFlags & UNSIGNED_FLAG) != 0;
        return switch (FieldType.of(typeAndFlags & 0xFF)) {
            case NULL -> null;
            case TINY -> unsigned ? payload.readUnsignedByte() : payload.readByte();
            case SHORT, YEAR -> unsigned ? payload.readUnsignedShortLE() : payload.readShortLE();
            case LONG, INT24 -> unsigned ? payload.readUnsignedIntLE() : payload.readIntLE();
            case LONGLONG -> unsigned ? UnsignedLong.fromLongBits(payload.readLongLE()) : payload.readLongLE();
            case FLOAT -> payload.readFloatLE();
            case DOUBLE -> payload.readDoubleLE();
            case DATE -> readDateTime(readFields(payload)).toLocalDate();
            case DATETIME, TIMESTAMP -> readDateTimeWithOffset(readFields(payload));
            case DECIMAL, NEWDECIMAL -> parseDecimal(readText(payload));
            case VARCHAR, VAR_STRING, STRING, JSON, TINY_BLOB, MEDIUM_BLOB, LONG_BLOB, BLOB -> readText(payload);
        };
    }

    private static String readText(ByteBuf payload) {
        return StatementService.decodeText(Payload.readPrefixedBytes(payload));
    }

    private static BigDecimal parseDecimal(String text) {
        checkArgument(text.length() <= MAX_DECIMAL_DIGITS, "the decimal has too many digits");
        var value = new BigDecimal(text);
        checkArgument(Math.abs((long) value.scale()) <= MAX_DECIMAL_DIGITS, "the decimal %s is out of range", text);
        return value;
    }

    private static ByteBuf readFields(ByteBuf payload) {
        return payload.readSlice(payload.readUnsignedByte());
    }

    /// A value with a UTC offset in minutes becomes the text that a client of the text protocol sends for it.
    private static Object readDateTimeWithOffset(ByteBuf fields) {
        LocalDateTime dateTime = readDateTime(fields);
        return fields.isReadable()
                ? Values.formatValue(dateTime) + ZoneOffset.ofTotalSeconds(fields.readShortLE() * 60)
                : dateTime;
    }

    /// The encoding omits trailing fields that are zero.
    private static LocalDateTime readDateTime(ByteBuf fields) {
        LocalDate date = LocalDate.of(fields.readUnsignedShortLE(), fields.readByte(), fields.readByte());
        LocalTime time = fields.isReadable()
                ? LocalTime.of(fields.readByte(), fields.readByte(), fields.readByte())
                : LocalTime.MIDNIGHT;
        return date.atTime(time).plusNanos(fields.isReadable() ? fields.readUnsignedIntLE() * NANOS_PER_MICRO : 0);
    }
}

package io.cinder.server.mysql;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import java.util.stream.Stream;

/// The protocol's type codes, for result columns and statement parameters.
enum FieldType {
    DECIMAL(0x00),
    TINY(0x01),
    SHORT(0x02),
    LONG(0x03),
    FLOAT(0x04),
    DOUBLE(0x05),
    NULL(0x06),
    TIMESTAMP(0x07),
    LONGLONG(0x08),
    INT24(0x09),
    DATE(0x0A),
    DATETIME(0x0C),
    YEAR(0x0D),
    VARCHAR(0x0F),
    JSON(0xF5),
    NEWDECIMAL(0xF6),
    TINY_BLOB(0xF9),
    MEDIUM_BLOB(0xFA),
    LONG_BLOB(0xFB),
    BLOB(0xFC),
    VAR_STRING(0xFD),
    STRING(0xFE);

    final int code;

    FieldType(int code) {
        this.code = code;
    }

    static FieldType of(int code) {
        return Stream.of(values())
                .filter(type -> type.code == code)
                .findFirst()
                .orElseThrow(() -> new CinderException(
                        ErrorCode.UNSUPPORTED, "Parameter type 0x%02X is not supported".formatted(code)));
    }

    static FieldType of(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN, TINYINT -> TINY;
            case SMALLINT -> SHORT;
            case INT -> LONG;
            case BIGINT -> LONGLONG;
            case FLOAT -> FLOAT;
            case DOUBLE -> DOUBLE;
            case DECIMAL -> NEWDECIMAL;
            case DATE -> DATE;
            case DATETIME -> DATETIME;
            case CHAR -> STRING;
            case VARCHAR, STRING, ARRAY, MAP, STRUCT -> VAR_STRING;
            case JSON -> JSON;
        };
    }
}

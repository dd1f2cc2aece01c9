package io.cinder.sql.statement;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.CurrentTimeDefault;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import java.util.Arrays;
import java.util.Locale;

/// Parses column definitions and types.
public final class ColumnParser {
    static final String CONSTRAINT_REFUSAL =
            "no load fails for a repeated key; PRIMARY KEY (columns) after the column list defines a table in which a row replaces that of its key";

    static final String AGGREGATION_REFUSAL =
            "a load never adds up rows with equal keys; use a materialized view for totals, or UNIQUE KEY to replace rows";

    private static final int MAX_NAME_LENGTH = 256;
    /// The hidden column that traces a row to its load.
    private static final String RESERVED_NAME = "_txn_id";

    // Doris gives these parameters to types that state none.
    private static final int DEFAULT_DECIMAL_SCALE = 9;
    private static final int DEFAULT_VARCHAR_BYTES = 65_533;

    /// `FLOAT(p)` with a higher precision is DOUBLE, as in MySQL.
    private static final int FLOAT_PRECISION_BITS = 24;

    private ColumnParser() {}

    /// Parses `name type [[NOT] NULL] [DEFAULT value]`, with the attributes in either order. The default is returned
    /// as written; the caller validates it, because its meaning depends on the table's time zone.
    public static Column parseColumn(TokenCursor tokens, int columnId) {
        return parseAttributes(tokens, columnId, parseName(tokens), parseType(tokens));
    }

    static String parseName(TokenCursor tokens) {
        String name = tokens.parseIdentifier();
        if (name.isBlank() || name.length() > MAX_NAME_LENGTH || name.equalsIgnoreCase(RESERVED_NAME)) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Invalid column name '%s': expected 1 to %d characters, other than %s"
                            .formatted(name, MAX_NAME_LENGTH, RESERVED_NAME));
        }
        return name;
    }

    static Column parseAttributes(TokenCursor tokens, int columnId, String name, DataType type) {
        boolean notNull = parseNotNull(tokens);
        boolean defaultsToNull = tokens.accept("DEFAULT NULL");
        String defaultValue = null;
        if (!defaultsToNull && tokens.accept("DEFAULT")) {
            defaultValue = parseDefault(tokens, type);
        }
        notNull |= parseNotNull(tokens);
        if (notNull && defaultsToNull) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "Column '%s' is NOT NULL but has DEFAULT NULL".formatted(name));
        }
        return new Column(columnId, name, type, !notNull, defaultValue);
    }

    private static String parseDefault(TokenCursor tokens, DataType type) {
        if (type.kind() != TypeKind.DATE && type.kind() != TypeKind.DATETIME) {
            tokens.refuse(
                    "as a DEFAULT, it needs a DATE or DATETIME column", "CURRENT_TIMESTAMP", "CURRENT_DATE", "NOW");
        }
        if (tokens.accept("CURRENT_DATE")) {
            tokens.accept("( )");
            return CurrentTimeDefault.DATE;
        }
        if (tokens.accept("CURRENT_TIMESTAMP", "NOW")) {
            int digitCount = tokens.accept("( )") ? 0 : parseParameter(tokens, 0);
            return CurrentTimeDefault.TIMESTAMP + (digitCount == 0 ? "" : "(" + digitCount + ")");
        }
        return tokens.parseConstant();
    }

    private static boolean parseNotNull(TokenCursor tokens) {
        boolean notNull = !tokens.accept("NULL") && tokens.accept("NOT NULL");
        tokens.refuse("use a wider signed type", "UNSIGNED", "ZEROFILL");
        tokens.refuse("loads must supply the value", "AUTO_INCREMENT", "GENERATED", "AS", "ON UPDATE");
        tokens.refuse(CONSTRAINT_REFUSAL, "PRIMARY KEY", "UNIQUE");
        tokens.refuse(AGGREGATION_REFUSAL, "SUM", "MIN", "MAX", "REPLACE", "REPLACE_IF_NOT_NULL");
        return notNull;
    }

    public static DataType parseType(TokenCursor tokens) {
        return parseType(tokens, 0);
    }

    /// @param depth the number of enclosing types
    private static DataType parseType(TokenCursor tokens, int depth) {
        DataType.checkNestingDepth(depth);
        if (tokens.peekToken().kind() != Token.Kind.WORD) {
            throw tokens.createError("a type");
        }
        String name = tokens.accept("DOUBLE PRECISION")
                ? "DOUBLE"
                : tokens.takeToken().text().toUpperCase(Locale.ROOT);
        return switch (name) {
            case "BOOLEAN", "BOOL" -> DataType.BOOLEAN;
            case "TINYINT" -> skipDisplayWidth(tokens, DataType.TINYINT);
            case "SMALLINT" -> skipDisplayWidth(tokens, DataType.SMALLINT);
            case "INT", "INTEGER", "MEDIUMINT" -> skipDisplayWidth(tokens, DataType.INT);
            case "BIGINT" -> skipDisplayWidth(tokens, DataType.BIGINT);
            case "FLOAT" -> parseParameter(tokens, 0) > FLOAT_PRECISION_BITS ? DataType.DOUBLE : DataType.FLOAT;
            case "DOUBLE", "REAL" -> DataType.DOUBLE;
            case "DECIMAL", "NUMERIC", "DEC", "DECIMALV2", "DECIMALV3", "DECIMAL32", "DECIMAL64", "DECIMAL128" ->
                parseDecimal(tokens);
            case "DATE", "DATEV2" -> DataType.DATE;
            case "DATETIME", "DATETIMEV2", "TIMESTAMP" ->
                DataType.ofDateTime(parseParameter(tokens, DataType.MAX_DATETIME_SCALE));
            case "CHAR" -> DataType.ofChar(parseParameter(tokens, 1));
            case "VARCHAR" -> DataType.ofVarchar(parseParameter(tokens, DEFAULT_VARCHAR_BYTES));
            case "STRING", "TEXT", "TINYTEXT", "MEDIUMTEXT", "LONGTEXT" -> DataType.STRING;
            case "JSON", "JSONB" -> DataType.JSON;
            case "ARRAY", "MAP", "STRUCT" -> parseNestedType(tokens, TypeKind.valueOf(name), depth + 1);
            default ->
                throw new CinderException(
                        ErrorCode.UNSUPPORTED, "Type %s is not supported: use %s".formatted(name, suggestTypes(name)));
        };
    }

    private static DataType parseNestedType(TokenCursor tokens, TypeKind kind, int depth) {
        tokens.expect("<");
        DataType type;
        if (kind == TypeKind.STRUCT) {
            type = DataType.ofStruct(tokens.parseList(() -> {
                String name = tokens.parseIdentifier();
                // Doris writes a colon after the name, and StarRocks does not.
                tokens.accept(":");
                return new DataType.Field(name, parseType(tokens, depth));
            }));
        } else if (kind == TypeKind.MAP) {
            DataType keyType = parseType(tokens, depth);
            tokens.expect(",");
            type = DataType.ofMap(keyType, parseType(tokens, depth));
        } else {
            type = DataType.ofArray(parseType(tokens, depth));
        }
        tokens.expect(">");
        return type;
    }

    private static String suggestTypes(String unsupportedName) {
        return switch (unsupportedName) {
            case "LARGEINT" -> "DECIMAL(38,0)";
            case "VARIANT" -> "JSON";
            default -> "one of " + Arrays.toString(TypeKind.values());
        };
    }

    /// The width in `INT(11)` never limits values, in MySQL either.
    private static DataType skipDisplayWidth(TokenCursor tokens, DataType type) {
        parseParameter(tokens, 0);
        return type;
    }

    private static int parseParameter(TokenCursor tokens, int defaultValue) {
        if (tokens.accept("( * )") || !tokens.accept("(")) {
            return defaultValue;
        }
        int value = tokens.parseInteger();
        tokens.expect(")");
        return value;
    }

    private static DataType parseDecimal(TokenCursor tokens) {
        if (!tokens.accept("(")) {
            return DataType.ofDecimal(DataType.MAX_DECIMAL_PRECISION, DEFAULT_DECIMAL_SCALE);
        }
        int precision = tokens.parseInteger();
        int scale = tokens.accept(",") ? tokens.parseInteger() : 0;
        tokens.expect(")");
        return DataType.ofDecimal(precision, scale);
    }
}

package io.cinder.format.debezium;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.TypeKind;
import io.cinder.format.ChangeOptions;
import io.cinder.format.value.Excerpts;
import io.cinder.format.value.InvalidValueException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Decodes the decimals, dates and times of Debezium for the columns of one table. Immutable.
///
/// Without a schema, it uses the type of the column, and rejects a value that has two plausible readings.
final class DebeziumValues {
    /// What the PostgreSQL connector sends in place of a large value that an update left unchanged.
    private static final String UNAVAILABLE_VALUE = "__debezium_unavailable_value";

    private static final Pattern BASE64 =
            Pattern.compile("(?:[A-Za-z0-9+/]{4})*+(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?");

    /// No column holds more, in any encoding.
    private static final int MAX_DECIMAL_CHARACTERS = 100;

    private static final int MILLISECOND_DIGITS = 3;

    /// The end of the year 9999. As microseconds, smaller magnitudes are times from 1961 to 1978.
    private static final long MAX_EPOCH_MILLIS = 253_402_300_800_000L;

    private final Map<String, DataType> typesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final ChangeOptions.@Nullable DecimalEncoding decimalEncoding;
    private final boolean hasDecodedValues;

    DebeziumValues(
            TableSchema table, ChangeOptions.@Nullable DecimalEncoding decimalEncoding, boolean hasDecodedValues) {
        this.hasDecodedValues = hasDecodedValues;
        table.getVisibleColumns().forEach(column -> typesByName.put(column.name(), column.type()));
        this.decimalEncoding = decimalEncoding;
    }

    /// @param schema that of the field; null if the event has none
    JsonNode decodeValue(String name, JsonNode value, @Nullable JsonNode schema) throws InvalidValueException {
        DataType type = typesByName.get(name);
        try {
            if (type != null && UNAVAILABLE_VALUE.equals(value.textValue())) {
                throw new InvalidValueException(
                        "the event lacks the value; set REPLICA IDENTITY FULL on the source table");
            }
            if (value.isNull() || hasDecodedValues) {
                return value;
            }
            return decodeByType(value, schema, type);
        } catch (InvalidValueException failure) {
            throw new InvalidValueException("field %s: %s".formatted(Excerpts.formatText(name), failure.getMessage()));
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException _) {
            throw new InvalidValueException(
                    "field %s does not have the encoding of its type".formatted(Excerpts.formatText(name)));
        }
    }

    /// @param type null for a field without a column
    private JsonNode decodeByType(JsonNode value, @Nullable JsonNode schema, @Nullable DataType type)
            throws InvalidValueException {
        if (value.isArray() && type != null && type.kind() == TypeKind.ARRAY) {
            var elements = JsonNodeFactory.instance.arrayNode();
            for (JsonNode element : value) {
                elements.add(
                        element.isNull()
                                ? element
                                : decodeByType(
                                        element, schema == null ? null : schema.path("items"), type.getElementType()));
            }
            return elements;
        }
        if (schema != null) {
            return decodeLogicalType(value, schema);
        }
        return type == null ? value : decodeForColumn(value, type);
    }

    private static JsonNode decodeLogicalType(JsonNode value, JsonNode schema) {
        String name = schema.path("name").asText();
        // Flink CDC bundles Kafka under a longer package name, which its events then have.
        return switch (name.substring(Math.max(0, name.indexOf("org.apache.kafka.")))) {
            case "org.apache.kafka.connect.data.Decimal" ->
                value.isNumber()
                        ? value
                        : decodeDecimal(
                                value,
                                Integer.parseInt(schema.at("/parameters/scale").asText()));
            case "io.debezium.data.VariableScaleDecimal" -> decodeVariableScale(value);
            case "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" -> decodeDate(value);
            case "io.debezium.time.Timestamp", "org.apache.kafka.connect.data.Timestamp" ->
                decodeTime(value, ChronoUnit.MILLIS);
            case "io.debezium.time.MicroTimestamp" -> decodeTime(value, ChronoUnit.MICROS);
            case "io.debezium.time.NanoTimestamp" -> decodeTime(value, ChronoUnit.NANOS);
            default -> value;
        };
    }

    private JsonNode decodeForColumn(JsonNode value, DataType type) throws InvalidValueException {
        if (type.kind() == TypeKind.DATE && value.isIntegralNumber()) {
            return decodeDate(value);
        }
        if (type.kind() == TypeKind.DATETIME && value.isIntegralNumber()) {
            return decodeTime(value, inferTimeUnit(getLong(value), type));
        }
        if (type.kind() != TypeKind.DECIMAL) {
            return value;
        }
        if (value.isObject()) {
            return decodeVariableScale(value);
        }
        if (!value.isTextual() || decimalEncoding == ChangeOptions.DecimalEncoding.TEXT) {
            return value;
        }
        if (decimalEncoding == ChangeOptions.DecimalEncoding.BASE64) {
            return decodeDecimal(value, type.scale());
        }
        if (BASE64.matcher(value.textValue()).matches()) {
            throw new InvalidValueException(
                    "without a schema, the decimal is ambiguous; set decimal_encoding to base64 if the column has the scale of its source, or to text");
        }
        return value;
    }

    /// Debezium sends milliseconds for a source column with up to three fractional digits, and otherwise microseconds.
    private static ChronoUnit inferTimeUnit(long count, DataType type) throws InvalidValueException {
        if (type.scale() <= MILLISECOND_DIGITS || count == 0) {
            return ChronoUnit.MILLIS;
        }
        if (Math.absExact(count) < MAX_EPOCH_MILLIS) {
            throw new InvalidValueException(
                    "without a schema, the time may count milliseconds or microseconds; use DATETIME(3) for milliseconds, or send schemas");
        }
        return ChronoUnit.MICROS;
    }

    private static JsonNode decodeVariableScale(JsonNode value) {
        return decodeDecimal(value.path("value"), Math.toIntExact(getLong(value.path("scale"))));
    }

    private static JsonNode decodeDecimal(JsonNode value, int scale) {
        checkArgument(value.isTextual() && value.textValue().length() <= MAX_DECIMAL_CHARACTERS);
        return DecimalNode.valueOf(
                new BigDecimal(new BigInteger(Base64.getDecoder().decode(value.textValue())), scale));
    }

    private static JsonNode decodeDate(JsonNode value) {
        return TextNode.valueOf(LocalDate.ofEpochDay(getLong(value)).toString());
    }

    private static JsonNode decodeTime(JsonNode value, ChronoUnit unit) {
        return TextNode.valueOf(DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
                LocalDate.EPOCH.atStartOfDay().plus(getLong(value), unit)));
    }

    private static long getLong(JsonNode value) {
        checkArgument(value.isIntegralNumber() && value.canConvertToLong());
        return value.longValue();
    }
}

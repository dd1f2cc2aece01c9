package io.cinder.format.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import io.cinder.core.json.JsonBuffer;
import io.cinder.core.schema.DataType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/// Creates the readers of primitive and logical types. Not thread-safe, like its readers.
///
/// It reads `logicalType` itself, because the library ignores an annotation that it finds invalid, and a decimal would
/// then load as text.
final class ScalarReaders {
    /// Twice the widest decimal of common writers. With the scale, it bounds the text of a value.
    private static final int MAX_DECIMAL_BYTES = 64;

    private static final int MAX_DECIMAL_SCALE = 200;
    private static final int UUID_BYTES = 16;
    private static final int DURATION_BYTES = 12;

    private final AvroInput input;
    private final JsonBuffer output;
    private final ScalarText text;
    private final boolean isDebezium;
    private final Consumer<String> onInvalidValue;

    /// @param isDebezium whether bytes and times mean what they do in Debezium's JSON events
    /// @param onInvalidValue gets the cause for a value that is well-formed, but outside its logical type
    ScalarReaders(AvroInput input, JsonBuffer output, boolean isDebezium, Consumer<String> onInvalidValue) {
        this.input = input;
        this.output = output;
        this.isDebezium = isDebezium;
        this.onInvalidValue = onInvalidValue;
        text = new ScalarText(output);
    }

    /// Returns the name of the type's meaning, or the empty string.
    String getLogicalName(Schema schema) {
        String connectName = Strings.nullToEmpty(schema.getProp("connect.name"));
        // Converters label this type as an instant, but Debezium uses it for source columns without a zone.
        if (isDebezium && connectName.equals("org.apache.kafka.connect.data.Timestamp")) {
            return "local-timestamp-millis";
        }
        return Objects.requireNonNullElse(schema.getProp("logicalType"), connectName);
    }

    /// @param columnType null if it is unknown; a change of width must not pass through the shortest text, which
    ///     rounds
    ValueReader createReader(Schema schema, @Nullable DataType columnType) {
        boolean isForDouble = DataType.DOUBLE.equals(columnType);
        boolean isForFloat = DataType.FLOAT.equals(columnType);
        return switch (schema.getType()) {
            case NULL -> output::appendNull;
            case BOOLEAN -> createBooleanReader();
            case INT, LONG -> createIntegerReader(schema);
            case FLOAT -> () -> text.appendFloatingPoint(input.getDecoder().readFloat(), !isForDouble);
            case DOUBLE ->
                () -> {
                    double value = input.getDecoder().readDouble();
                    boolean isNarrowed = isForFloat && Float.isFinite((float) value);
                    text.appendFloatingPoint(isNarrowed ? (float) value : value, isNarrowed);
                };
            case STRING -> () -> readString(input.readLength());
            case BYTES, FIXED -> createBytesReader(schema);
            case ENUM -> createEnumReader(schema);
            case RECORD, ARRAY, MAP, UNION -> throw new IllegalArgumentException("Not a scalar: " + schema.getType());
        };
    }

    void readString(int length) throws IOException {
        int start = input.takeBytes(length);
        output.appendString(input.getBytes(), start, start + length);
    }

    /// Reads Debezium's record of an int `scale` and the bytes `value`.
    void readVariableScaleDecimal() throws IOException {
        int scale = input.readInt();
        int length = input.readLength();
        appendDecimal(input.takeBytes(length), length, scale);
    }

    static byte[] quoteText(String value) {
        var quoted = new JsonBuffer();
        quoted.appendString(value);
        return Arrays.copyOf(quoted.getBytes(), quoted.getLength());
    }

    private ValueReader createBooleanReader() {
        byte[][] words = {"false".getBytes(UTF_8), "true".getBytes(UTF_8)};
        return () -> {
            int value = input.getBytes()[input.takeBytes(1)];
            if (value != 0 && value != 1) {
                throw new IOException("a boolean has the byte " + value);
            }
            output.appendBytes(words[value]);
        };
    }

    private ValueReader createEnumReader(Schema schema) {
        byte[][] symbols =
                schema.getEnumSymbols().stream().map(ScalarReaders::quoteText).toArray(byte[][]::new);
        return () -> output.appendBytes(symbols[input.readIndex(symbols.length)]);
    }

    /// An int has the encoding of a long.
    private ValueReader createIntegerReader(Schema schema) {
        return switch (getLogicalName(schema)) {
            case "date", "io.debezium.time.Date" -> () -> text.appendDate(input.readInt());
            case "time-millis" -> createTimeReader(3);
            case "time-micros" -> createTimeReader(6);
            case "timestamp-millis" -> createTimestampReader(3, true);
            case "timestamp-micros" -> createTimestampReader(6, true);
            case "timestamp-nanos" -> createTimestampReader(9, true);
            case "local-timestamp-millis", "io.debezium.time.Timestamp" -> createTimestampReader(3, false);
            case "local-timestamp-micros", "io.debezium.time.MicroTimestamp" -> createTimestampReader(6, false);
            case "local-timestamp-nanos", "io.debezium.time.NanoTimestamp" -> createTimestampReader(9, false);
            default ->
                schema.getType() == Schema.Type.INT
                        ? () -> text.appendInteger(input.readInt())
                        : () -> text.appendInteger(input.readLong());
        };
    }

    private ValueReader createTimestampReader(int scale, boolean isUtc) {
        return () -> text.appendTimestamp(input.readLong(), scale, isUtc);
    }

    private ValueReader createTimeReader(int scale) {
        return () -> {
            if (!text.appendTime(input.readLong(), scale)) {
                onInvalidValue.accept("an Avro time is not within a day");
            }
        };
    }

    private ValueReader createBytesReader(Schema schema) {
        int fixedSize = schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : -1;
        String name = getLogicalName(schema);
        if (name.equals("decimal")) {
            int scale = readScale(schema);
            return () -> {
                int length = fixedSize >= 0 ? fixedSize : input.readLength();
                appendDecimal(input.takeBytes(length), length, scale);
            };
        }
        if (name.equals("big-decimal") && fixedSize < 0) {
            return this::readBigDecimal;
        }
        if (name.equals("uuid") && fixedSize == UUID_BYTES) {
            return () -> {
                ByteBuffer bytes = takeBuffer(UUID_BYTES);
                output.appendString(new UUID(bytes.getLong(), bytes.getLong()).toString());
            };
        }
        if (name.equals("duration") && fixedSize == DURATION_BYTES) {
            return this::readDuration;
        }
        return () -> {
            int length = fixedSize >= 0 ? fixedSize : input.readLength();
            if (isDebezium) {
                ByteBuffer encoded = Base64.getEncoder().encode(takeBuffer(length));
                output.appendString(encoded.array(), encoded.arrayOffset(), encoded.arrayOffset() + encoded.limit());
            } else {
                readString(length);
            }
        };
    }

    /// Returns a scale beyond the limit if the schema states no integer.
    private static int readScale(Schema schema) {
        Object scale = schema.getObjectProp("scale");
        return scale == null ? 0 : Objects.requireNonNullElse(Ints.tryParse(scale.toString()), Integer.MAX_VALUE);
    }

    /// Its bytes hold the bytes of the unscaled value, and then the scale.
    private void readBigDecimal() throws IOException {
        int totalBytes = input.readLength();
        int remainingBytes = input.countRemainingBytes() - totalBytes;
        int length = input.readLength();
        int start = input.takeBytes(length);
        appendDecimal(start, length, input.readInt());
        if (input.countRemainingBytes() != remainingBytes) {
            throw new IOException("a big-decimal does not have its stated length");
        }
    }

    private void readDuration() throws IOException {
        ByteBuffer bytes = takeBuffer(DURATION_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        output.appendBytes("{\"months\":%s,\"days\":%s,\"milliseconds\":%s}"
                .formatted(
                        Integer.toUnsignedString(bytes.getInt()),
                        Integer.toUnsignedString(bytes.getInt()),
                        Integer.toUnsignedString(bytes.getInt()))
                .getBytes(UTF_8));
    }

    private ByteBuffer takeBuffer(int length) throws IOException {
        return ByteBuffer.wrap(input.getBytes(), input.takeBytes(length), length);
    }

    private void appendDecimal(int start, int length, int scale) {
        if (length == 0 || length > MAX_DECIMAL_BYTES || scale < -MAX_DECIMAL_SCALE || scale > MAX_DECIMAL_SCALE) {
            onInvalidValue.accept("an Avro decimal needs 1 to %d bytes, and an integer scale of at most %d"
                    .formatted(MAX_DECIMAL_BYTES, MAX_DECIMAL_SCALE));
        } else {
            text.appendDecimal(input.getBytes(), start, length, scale);
        }
    }
}

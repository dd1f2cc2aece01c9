package io.cinder.format.debezium;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.ChangeOptions;
import io.cinder.format.ChangeOptions.DecimalEncoding;
import io.cinder.format.value.InvalidValueException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DebeziumDecoderTest {
    private static final TableSchema TABLE = new TableSchema(
            1,
            List.of(
                    new Column(0, "price", DataType.ofDecimal(12, 2), true),
                    new Column(1, "day", DataType.DATE, true),
                    new Column(2, "millis", DataType.ofDateTime(3), true),
                    new Column(3, "micros", DataType.DATETIME, true),
                    new Column(4, "days", DataType.ofArray(DataType.DATE), true)),
            List.of(1),
            List.of(1),
            1,
            null);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        {"op":"u","before":{"day":1},"after":{"day":20826}} | {"day":"2027-01-08","__op":0}
        {"op":"d","before":{"DAY":-1},"after":null} | {"DAY":"1969-12-31","__op":1}
        {"__deleted":"true","price":"12.50","other":1.10} | {"__deleted":"true","price":"12.50","other":1.10}
        {"__deleted":"false","price":{"scale":1,"value":"/w=="}} | {"__deleted":"false","price":-0.1}
        {"__deleted":"false","millis":1500,"micros":1799576373000001} | "1970-01-01T00:00:01.5","micros":"2027-01-10T10:19:33.000001"
        {"__deleted":"false","micros":1799576373000} | milliseconds or microseconds
        {"__deleted":"false","price":"1234"} | decimal_encoding
        {"__deleted":"false","day":99999999999999} | does not have the encoding
        {"__deleted":"false","day":"__debezium_unavailable_value"} | REPLICA IDENTITY
        {"op":"c","after":{"days":[20826,null]}} | {"days":["2027-01-08",null],"__op":0}
        {"day":1} | rewrite
        {"op":"t","before":null,"after":null} | TRUNCATE
        {"op":"d","before":null,"after":null} | no object in before
        {"op":"c","after":{"day":1,"day":2}} | distinct keys
        {"op":"c","after":{"day":1}} {} | one JSON value
        """)
    void decodesOrRejectsAnEventWithoutSchema(String event, String expectedText) {
        assertThat(decodeEvent(createDecoder(null), event)).contains(expectedText);
    }

    @Test
    void followsTheStatedDecimalEncoding() {
        String event = "{\"__deleted\":false,\"price\":\"1234\"}";
        assertThat(decodeEvent(createDecoder(DecimalEncoding.TEXT), event)).contains("\"1234\"");
        assertThat(decodeEvent(createDecoder(DecimalEncoding.BASE64), event)).contains("-26588.24");
    }

    @Test
    void usesTheScaleOfEachEventsSchema() {
        String event = """
                {"schema":{"fields":[{"field":"after","fields":[{"field":"price","name":"org.apache.kafka.connect.data.Decimal",\
                "parameters":{"scale":"SCALE"}}]}]},"payload":{"op":"c","after":{"price":"BNI="}}}""";
        DebeziumDecoder decoder = createDecoder(null);
        assertThat(Stream.of(1, 1, 0, 1).map(scale -> decodeEvent(decoder, event.replace("SCALE", "" + scale))))
                .containsExactly(
                        "{\"price\":123.4,\"__op\":0}",
                        "{\"price\":123.4,\"__op\":0}",
                        "{\"price\":1234,\"__op\":0}",
                        "{\"price\":123.4,\"__op\":0}");
        assertThat(Stream.of("", "null", "{\"schema\":null,\"payload\":null}")
                        .map(tombstone -> decodeEvent(decoder, tombstone)))
                .containsOnly("");
    }

    private static DebeziumDecoder createDecoder(@Nullable DecimalEncoding encoding) {
        return new DebeziumDecoder(TABLE, new ChangeOptions.Debezium(encoding));
    }

    private static String decodeEvent(DebeziumDecoder decoder, String event) {
        try {
            return new String(decoder.decodeEvent(event.getBytes(UTF_8)), UTF_8);
        } catch (InvalidValueException failure) {
            return String.valueOf(failure.getMessage());
        }
    }
}

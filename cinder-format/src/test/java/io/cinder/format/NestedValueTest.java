package io.cinder.format;

import static io.cinder.format.ParsedInput.createColumns;
import static io.cinder.format.ParsedInput.createPlan;
import static io.cinder.format.ParsedInput.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Splitter;
import io.cinder.core.json.JsonBuffer;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.DataType.Field;
import io.cinder.format.value.InvalidValueException;
import io.cinder.format.value.ValueCaster;
import io.cinder.format.value.ValueSyntax;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NestedValueTest {
    private static final ValueCaster CASTER = new ValueCaster(ValueSyntax.DEFAULT, ZoneOffset.UTC);
    private static final DataType LINE = DataType.ofStruct(List.of(
            new Field("sku", DataType.ofVarchar(4)),
            new Field("amount", DataType.ofDecimal(6, 2)),
            new Field("At", DataType.DATETIME)));
    private static final DataType LINES = DataType.ofArray(LINE);
    private static final DataType COUNTS = DataType.ofMap(DataType.INT, DataType.DOUBLE);

    @Test
    void keepsDigitsAndMemberOrderOfJson() throws InvalidValueException {
        assertThat(CASTER.castValue(
                        DataType.JSON,
                        " { \"z\" : [1.10, -0, 1E+400, 123456789012345678901234567890],\n"
                                + "\"\\u0061\":\"\\/\\u00e9\\ud83d\\ude00\\u000A\\u001F\\\"\", \"n\":null } "))
                .isEqualTo("{\"z\":[1.10,-0,1E+400,123456789012345678901234567890],"
                        + "\"a\":\"/é😀\\n\\u001f\\\"\",\"n\":null}");
    }

    @Test
    void convertsElementsAndArrangesFields() throws InvalidValueException {
        assertThat(CASTER.castValue(LINES, """
                        [{"amount":"4.5","SKU":17},null,{"sku":"A","amount":1e2,"At":"2027-01-08T09:30:00+01:00"},{}]""")).isEqualTo("""
                        [{"sku":"17","amount":4.50,"At":null},null,\
                        {"sku":"A","amount":100.00,"At":"2027-01-08 08:30:00"},{"sku":null,"amount":null,"At":null}]""");
        assertThat(CASTER.castValue(COUNTS, "{\"+2\":1,1:\"nan\",\"3\":null}"))
                .isEqualTo("{\"2\":1.0,\"1\":\"NaN\",\"3\":null}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            lines  | [{},{"amount":1.005}]       | at $[1].amount: DECIMAL(6,2) stores 2 fractional digits
            lines  | [{"sku":"ABCDE"}]           | at $[0].sku: too long for VARCHAR(4)
            lines  | [{"price":1}]               | the STRUCT has no field 'price'
            lines  | [{"sku":"A","SKU":"B"}]     | duplicate key 'sku'
            lines  | [{"At":"2027-02-29 00:00:00"}] | not a valid date
            lines  | [[]]                        | at $[0]: STRUCT needs a JSON object
            lines  | {}                          | ARRAY needs a JSON array
            lines  | null                        | ARRAY needs a JSON array
            counts | {"1":1,"01":2}              | duplicate key '1'
            counts | {null:1}                    | cannot be NULL
            counts | {"x":1}                     | key 'x': not a number
            json   | {"a":{"b":1,"\\u0062":2}}   | at $.a: the object has the duplicate key 'b'
            json   | [1,]                        | expected a value at byte 4
            json   | 01                          | expected the end of the value
            json   | "\\ud83d"                   | unpaired surrogate
            """)
    void rejectsValueWithItsPath(String typeName, String text, String expectedMessage) {
        DataType type =
                Map.of("lines", LINES, "counts", COUNTS, "json", DataType.JSON).get(typeName);

        assertThatThrownBy(() -> CASTER.castValue(type, text)).hasMessageContaining(expectedMessage);
    }

    @Test
    void findsDuplicateAmongManyKeys() {
        String members =
                IntStream.range(0, 40).mapToObj(key -> "\"" + key + "\":0,").collect(Collectors.joining());
        for (int key = 0; key < 40; key++) {
            String text = "{" + members + "\"" + key + "\":1}";
            assertThatThrownBy(() -> CASTER.castValue(DataType.JSON, text))
                    .hasMessageContaining("duplicate key '" + key + "'");
        }
    }

    @Test
    void limitsDepthAndSize() throws InvalidValueException {
        String deepest = "[".repeat(100) + "]".repeat(100);
        String longest = '"' + "x".repeat(DataType.MAX_STRING_BYTES - 2) + '"';

        assertThat(CASTER.castValue(DataType.JSON, deepest)).isEqualTo(deepest);
        assertThat(CASTER.castValue(DataType.JSON, longest + " ")).isEqualTo(longest);
        assertThatThrownBy(() -> CASTER.castValue(DataType.JSON, "[" + deepest + "]"))
                .hasMessageContaining("depth exceeds the limit of 100");
        assertThatThrownBy(() -> CASTER.castValue(DataType.JSON, "[" + longest + "]"))
                .hasMessageContaining("1048576 bytes");
        assertThatThrownBy(() -> CASTER.castValue(LINES, "[" + "{},".repeat(100_000) + "{}]"))
                .hasMessageContaining("1048576 bytes");
    }

    @Test
    void acceptsTheSameJsonAsJackson() {
        JsonMapper mapper = JsonMapper.builder()
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .build();
        var random = new Random(1);
        String alphabet = "{}[],:\"\\ 01.e-aub\né";
        int validCount = 0;
        for (int round = 0; round < 20_000; round++) {
            var text = new StringBuilder("{\"a\":[1.5e3,-0,true,null,\"x\\n\\u00e9\"],\"b\":{\"a\":{},\"u\":[]}}");
            for (int edit = random.nextInt(3); edit >= 0; edit--) {
                int index = random.nextInt(text.length());
                text.replace(index, index + random.nextInt(2), "" + alphabet.charAt(random.nextInt(alphabet.length())));
            }
            Optional<JsonNode> expected = tryCall(() -> mapper.readTree(text.toString()));
            Optional<Object> actual = tryCall(() -> CASTER.castValue(DataType.JSON, text.toString()));
            assertThat(actual.isPresent()).as("%s", text).isEqualTo(expected.isPresent());
            assertThat(actual.flatMap(value -> tryCall(() -> mapper.readTree((String) value))))
                    .isEqualTo(expected);
            validCount += expected.isPresent() ? 1 : 0;
        }
        assertThat(validCount).isGreaterThan(1_000);
    }

    @Test
    void convertsAnElementLikeAColumn() {
        List<DataType> types = List.of(
                DataType.BOOLEAN,
                DataType.TINYINT,
                DataType.SMALLINT,
                DataType.INT,
                DataType.BIGINT,
                DataType.FLOAT,
                DataType.ofDecimal(2, 2),
                DataType.ofDecimal(4, 1),
                DataType.ofDecimal(38, 0),
                DataType.DATE,
                DataType.ofDateTime(0),
                DataType.ofChar(2));
        String tokens = """
                0 -0 -0.0 0.0 -0.5 0.25 1 1.0 1.50 99 127 128 -128 -129 999.9 1000 32768 2147483648 1e2 true false \
                9223372036854775807 9223372036854775808 "" "é" "éa" "1" "2028-02-29" "2027-02-29" "2027-13-01" \
                "0000-01-01" "2027-01-08_23:59:59" "2027-01-08_24:00:00" "2027-01-08_00:00:60" "2027-1-8\"""";
        for (DataType type : types) {
            for (String token : Splitter.on(' ').split(tokens)) {
                String json = token.replace('_', ' ');
                Optional<String> expected = tryCall(() -> {
                    var text = new JsonBuffer();
                    text.appendScalar(CASTER.castValue(type, json.replace("\"", "")));
                    return "[" + text + "]";
                });
                assertThat(tryCall(() -> CASTER.castValue(DataType.ofArray(type), "[" + json + "]")))
                        .as("%s as %s", json, type)
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void loadsJsonInput() {
        List<Column> columns = createColumns(DataType.JSON, DataType.ofArray(DataType.INT));
        String input = """
                {"c0": {"a": 1.0}, "c1": [1, null]}
                {"c0": "[1]", "c1": "[2]"}
                {"c0": null}
                """;

        assertThat(parse(createPlan(columns, "format=json"), input).formatOnlyRejection())
                .contains("line 2, column c0", "parse_json_strings");
        assertThat(parse(createPlan(columns, "format=json"), "{\"c0\": \"17\"}").getValidRows())
                .containsExactly(Arrays.asList("\"17\"", null));
        assertThat(parse(createPlan(columns, "format=json", "envelope=debezium"), input)
                        .getValidRows())
                .contains(List.of("[1]", "[2]"));
        assertThat(parse(createPlan(columns, "format=json", "parse_json_strings=false"), input)
                        .getValidRows())
                .containsExactly(
                        List.of("{\"a\":1.0}", "[1,null]"), List.of("\"[1]\"", "[2]"), Arrays.asList(null, null));
        assertThat(parse(createPlan(columns, "format=json", "parse_json_strings=true"), input)
                        .getValidRows())
                .contains(List.of("[1]", "[2]"));
    }

    @Test
    void validatesEveryRowOfRegularInput() {
        String input = "{\"c0\":1.5,\"c1\":\"[1]\"}\n".repeat(500) + "{\"c0\":1.5,\"c1\":\"[x]\"}\n";

        ParsedInput parsed =
                parse(createPlan(createColumns(DataType.JSON, DataType.ofArray(DataType.INT)), "format=json"), input);

        assertThat(parsed.rows()).hasSize(500).containsOnly(List.of("1.5", "[1]"));
        assertThat(parsed.formatOnlyRejection()).contains("line 501, column c1", "at $[0]");
    }

    @Test
    void loadsCsvInput() {
        InputPlan plan = createPlan(createColumns(DataType.JSON, COUNTS));

        assertThat(parse(plan, "null,\"{\"\"1\"\": 2}\"\n\\N,\n,\\N\n").getValidRows())
                .containsExactly(List.of("null", "{\"1\":2.0}"), Arrays.asList(null, null), Arrays.asList(null, null));
        assertThat(parse(plan, "abc,{}\n").formatOnlyRejection()).contains("column c0", "malformed JSON");
    }

    private static <T> Optional<T> tryCall(Callable<T> call) {
        try {
            return Optional.of(call.call());
        } catch (InvalidValueException | IOException invalid) {
            return Optional.empty();
        } catch (Exception failure) {
            throw new AssertionError(failure);
        }
    }
}

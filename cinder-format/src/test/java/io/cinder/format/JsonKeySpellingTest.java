package io.cinder.format;

import static io.cinder.format.ParsedInput.createPlan;
import static io.cinder.format.ParsedInput.parse;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonKeySpellingTest {
    private static final List<Column> COLUMNS = List.of(
            new Column(0, "id", DataType.STRING, true),
            new Column(1, "unit_price", DataType.STRING, true),
            new Column(2, "line1", DataType.STRING, true),
            new Column(3, "date", DataType.STRING, true));
    private static final InputPlan PLAN = createPlan(COLUMNS, "format=json");

    @ParameterizedTest
    @ValueSource(
            strings = {"unitPrice", "Unit Price", "unit-price", "unit_prise", "unit_pirce", "unit_pric", "units_price"})
    void rejectsEveryRowWhoseSimilarKeyReplacesTheKeyOfAColumn(String key) {
        ParsedInput input = parse(PLAN, "{\"id\":1,\"%s\":2}\n".formatted(key).repeat(5));

        assertThat(input.rejectedRowCount()).isEqualTo(5);
        assertThat(input.rejectedRows().getLast().formatMessage())
                .contains("line 5, column unit_price", "'" + key + "'", "jsonpaths", "skip_similar_keys");
    }

    @ParameterizedTest
    @ValueSource(strings = {"note", "uid", "line2", "line", "data", "op", "unit_weight", "", "_"})
    void loadsSparseRowWithUnrelatedKey(String key) {
        assertThat(parse(PLAN, "{\"id\":1,\"%s\":2}".formatted(key)).getValidRows())
                .containsExactly(Arrays.asList("1", null, null, null));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            quantity, qty, 1
            total_amount, totalAmt, 1
            msg, message, 1
            이름, \u110B\u1175\u1105\u1173\u11B7, 1
            src_address, source_address, 1
            user_role, url, 0
            country, cnt, 0
            timezone, time, 0
            user_agent, user, 0
            item_id, id, 0
            title, ttl, 0
            ttl, total, 0
            groups, gps, 0
            ad_counter, ad_ctr, 0
            """)
    void rejectsAContractionOfAMissingKey(String columnName, String key, int expectedCount) {
        List<Column> columns =
                List.of(new Column(0, "c0", DataType.INT, true), new Column(1, columnName, DataType.INT, true));

        assertThat(parse(createPlan(columns, "format=json"), "{\"c0\":1,\"%s\":2}".formatted(key))
                        .rejectedRowCount())
                .isEqualTo(expectedCount);
    }

    @Test
    void rejectsObjectOfWhichOnlyTheDeleteFlagMatches() {
        List<Column> columns = COLUMNS.subList(0, 1);

        assertThat(parse(
                                createPlan(columns, "format=json", "jsonpaths=[\"$.id\"]"),
                                "{\"__op\":\"c\",\"after\":{\"id\":1}}")
                        .formatOnlyRejection())
                .contains("matches a column");
        assertThat(parse(createPlan(columns, "format=json"), "{\"__op\":0,\"after\":{\"id\":1}}")
                        .formatOnlyRejection())
                .contains("matches a column");
    }

    @Test
    void skipsSimilarKeyBesideTheKeyOfItsColumn() {
        String input = "{\"unit_prices\":[1],\" UNIT_PRICE \":2}{\"unit_price\":null,\"unit_prices\":3}{\"id\":4}";

        assertThat(parse(PLAN, input).getValidRows())
                .extracting(row -> row.get(1))
                .containsExactly("2", null, null);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"\"cost\":2,\"id\":1", "\"cost\":{\"a\":2},\"id\":{\"b\":1}", "\"id\":1,\"__op\":0, \"cost\":2"})
    void rejectsEveryRowThatLacksAColumnAndHasAnUnknownKeyOnlyOnRequest(String members) {
        List<Column> columns = COLUMNS.subList(0, 2);
        String input = ("{" + members + "}\n").repeat(5);

        assertThat(parse(createPlan(columns, "format=json"), input).getValidRows())
                .hasSize(5);
        assertThat(parse(createPlan(columns, "format=json", "skip_unknown_keys=false"), input)
                        .rejectedRows())
                .hasSize(5)
                .allSatisfy(row ->
                        assertThat(row.formatMessage()).contains("column unit_price", "'cost'", "skip_unknown_keys"));
    }

    @Test
    void loadsRowsThatOnlyLackAColumnOrOnlyHaveAnUnknownKey() {
        String input = "{\"id\":1,\"note\":2,\"unit_price\":null}".repeat(3)
                + "{\"id\":{\"nested\":[{\"a\":1}],\"b\":2}}".repeat(3);

        assertThat(parse(createPlan(COLUMNS.subList(0, 2), "format=json", "skip_unknown_keys=false"), input)
                        .getValidRows())
                .hasSize(6);
        assertThat(parse(createPlan(COLUMNS, "format=json", "columns=id", "skip_unknown_keys=false"), input)
                        .getValidRows())
                .hasSize(6);
    }

    @Test
    void skipsSimilarKeyOnRequest() {
        InputPlan plan = createPlan(COLUMNS, "format=json", "skip_similar_keys=true");

        assertThat(parse(plan, "{\"id\":1,\"unit_prices\":2}").getValidRows()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"Item\":{\"price\":2}", "\"item\":{\"Price\":2}"})
    void rejectsKeyThatDiffersFromItsPathInLetterCase(String member) {
        InputPlan plan =
                createPlan(COLUMNS, "format=json", "columns=id,unit_price", "jsonpaths=[\"$.id\",\"$.item.price\"]");

        assertThat(parse(plan, "{\"id\":1," + member + "}").formatOnlyRejection())
                .contains("column unit_price");
    }
}

package io.cinder.format;

import static io.cinder.format.ParsedInput.createColumns;
import static io.cinder.format.ParsedInput.createPlan;
import static io.cinder.format.ParsedInput.parse;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeleteFlagTest {
    private static final List<Column> COLUMNS = createColumns(DataType.INT, DataType.INT);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            __deleted          | "false"  | "true"
            __DELETED          | false    | true
            _ab_cdc_deleted_at | null     | "2027-01-08"
            _peerdb_is_deleted | 0        | 1
            _change_type       | "insert" | "update_preimage"
            METADATA$ACTION    | "INSERT" | "DELETE"
            """)
    void rejectsOnlyDeletions(String name, String keptValue, String deletedValue) {
        String object = "{\"c0\":1,\"c1\":2,\"" + name + "\":%s}";
        String nested = "{\"payload\":" + object + "}";

        assertOneDeletion(createPlan(COLUMNS, "format=json"), "", object, keptValue, deletedValue);
        assertOneDeletion(
                createPlan(COLUMNS, "format=json", "json_root=$.payload"), "", nested, keptValue, deletedValue);
        assertOneDeletion(
                createPlan(COLUMNS, "format=json", "jsonpaths=[\"$.payload.c0\",\"$.payload.c1\"]"),
                "",
                nested,
                keptValue,
                deletedValue);
        assertOneDeletion(
                createPlan(COLUMNS, "format=csv_with_names"),
                "c0,c1," + name + "\n",
                "1,2,%s",
                keptValue.replace("null", "\\N"),
                deletedValue);
    }

    @Test
    void rejectsDeletionInAnEnvelope() {
        InputPlan plan = createPlan(COLUMNS, "format=json", "jsonpaths=[\"$.after.id\",\"$.ts_ms\"]");

        ParsedInput input = parse(plan, """
                {"before":null,"after":{"id":1},"op":"c","ts_ms":5}
                {"before":{"id":1},"after":null,"op":"d","ts_ms":6}
                """);

        assertThat(input.rows()).containsExactly(List.of(1L, 5L));
        assertThat(input.formatOnlyRejection()).contains("line 2", "deletes are not supported");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            $.data         | {"__op":%s,"data":ROWS}             | 0     | 1
            $.data         | {"data":ROWS,"__deleted":%s}        | null  | "true"
            $.a.data       | {"a":{"__deleted":%s,"data":ROWS}}  | false | true
            $.before       | {"before":ROWS,"op":%s}             | "u"   | "d"
            $.event.before | {"event":{"op":%s,"before":ROWS}}   | "u"   | "d"
            """)
    void rejectsEachRowOfADeletionOutsideTheRoot(String root, String template, String keptValue, String deletedValue) {
        InputPlan plan = createPlan(COLUMNS, "format=json", "json_root=" + root);
        String record = template.replace("ROWS", "{\"c0\":1,\"c1\":2}") + "\n";

        ParsedInput input =
                parse(plan, record.formatted(keptValue) + record.formatted(deletedValue) + record.formatted(keptValue));
        ParsedInput arrayInput =
                parse(plan, template.replace("ROWS", "[{\"c0\":1},{\"c0\":2}]").formatted(deletedValue));

        assertThat(input.rows()).hasSize(2);
        assertThat(input.formatOnlyRejection()).contains("line 2", "deletes are not supported");
        assertThat(arrayInput.rows()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"json_root=$.after | \\u0064", "jsonpaths=[\"$.after.c0\",\"$.after.c1\"] | \\u0074"})
    void rejectsAnEscapedOp(String option, String deletedValue) {
        String record = "{\"after\":{\"c0\":1,\"c1\":2},\"op\":\"%s\"}\n";

        ParsedInput input = parse(
                createPlan(COLUMNS, "format=json", option),
                record.formatted("\\u0063") + record.formatted(deletedValue));

        assertThat(input.rows()).hasSize(1);
        assertThat(input.formatOnlyRejection()).contains("line 2", "deletes are not supported");
    }

    @Test
    void ignoresOpBesideARootThatIsNoEnvelope() {
        InputPlan plan = createPlan(COLUMNS, "format=json", "json_root=$.data");

        assertThat(parse(plan, "{\"op\":\"d\",\"data\":{\"c0\":1,\"c1\":2}}").getValidRows())
                .containsExactly(List.of(1L, 2L));
    }

    @Test
    void loadsAFlagThatHasAColumnOrAPath() {
        String input = "{\"c0\":1,\"__deleted\":1}";
        List<Column> columns = List.of(COLUMNS.getFirst(), new Column(1, "__deleted", DataType.INT, true));

        assertThat(parse(createPlan(columns, "format=json"), input).getValidRows())
                .containsExactly(List.of(1L, 1L));
        assertThat(parse(createPlan(COLUMNS, "format=json", "jsonpaths=[\"c0\",\"__deleted\"]"), input)
                        .getValidRows())
                .containsExactly(List.of(1L, 1L));
    }

    private static void assertOneDeletion(
            InputPlan plan, String header, String row, String keptValue, String deletedValue) {
        String keptRows = (row.replace("%s", keptValue) + "\n").repeat(300);

        ParsedInput input = parse(plan, header + keptRows + row.replace("%s", deletedValue) + "\n" + keptRows);

        assertThat(input.rows()).hasSize(600);
        assertThat(input.formatOnlyRejection()).contains("__deleted", "deletes are not supported");
    }
}

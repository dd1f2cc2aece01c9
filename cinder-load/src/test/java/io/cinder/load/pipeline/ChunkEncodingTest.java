package io.cinder.load.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputChunk;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.transaction.LoadCounters;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Encodes whole inputs as a push does.
class ChunkEncodingTest {
    private static final List<Column> COLUMNS = List.of(
            new Column(0, "id", DataType.INT, true),
            new Column(1, "quantity", DataType.INT, true),
            new Column(2, "weight", DataType.ofDecimal(12, 3), true));

    @ParameterizedTest
    @ValueSource(strings = {"id, quantity, weight", "id, quantity, x, weight = x * 1"})
    void failsATolerantLoadInWhichAValueShowsGrouping(String columns) {
        for (String input : List.of("1,1,1.234\n2,1,1.234.567\n", "1,1,1.234\n2,1.234.567,1\n")) {
            assertThatThrownBy(() -> load(COLUMNS, Map.of("columns", columns), input))
                    .hasMessageContainingAll("line 2", "1.234.567", "decimal_separator");
            assertThat(load(COLUMNS, Map.of("columns", columns, "decimal_separator", "."), input)
                            .rejectedRowCount())
                    .isOne();
        }
    }

    @Test
    void onlyRejectsAGroupedNumberIfNoColumnAcceptsAnAmbiguousOne() {
        assertThat(load(COLUMNS.subList(0, 2), Map.of(), "1,1\n2,1.234.567\n").rejectedRowCount())
                .isOne();
    }

    @Test
    void rejectsADeletionUnlessAFilterExcludesIt() {
        String rows = "1,0\n1,1\n";
        assertThat(load(COLUMNS, Map.of("columns", "id, __op", "where", "__op IS NOT NULL"), rows))
                .isEqualTo(new LoadCounters(1, 1, 0, 0));
        assertThat(load(COLUMNS, Map.of("columns", "id, __op", "where", "__op = 0"), rows))
                .isEqualTo(new LoadCounters(1, 0, 1, 0));
        assertThat(
                        load(
                                COLUMNS.subList(0, 1),
                                Map.of("format", "json", "jsonpaths", "[\"$.a\"]"),
                                "{\"a\":1,\"__DORIS_DELETE_SIGN__\":0}{\"a\":1,\"__DORIS_DELETE_SIGN__\":1}{\"a\":1,\"__op\":1}"))
                .isEqualTo(new LoadCounters(1, 2, 0, 0));
    }

    @Test
    void loadsTheChangeEventsThatAFilterOnTheirOperationKeeps() {
        assertThat(load(COLUMNS, Map.of("columns", "id, __op", "where", "__op <> 'd'"), "1,c\n2,u\n3,d\n"))
                .isEqualTo(new LoadCounters(2, 0, 1, 0));
    }

    @Test
    void rejectsOnlyTheDeletionsOfUnfilteredChangeEvents() {
        String events = """
                {"a":1,"__op":"c"}
                {"a":2,"__op":"r"}
                {"a":3,"__op":"u"}
                {"a":4,"__op":"d"}
                {"a":5,"__op":"cd"}
                """;
        assertThat(load(COLUMNS.subList(0, 1), Map.of("format", "json", "jsonpaths", "[\"$.a\"]"), events))
                .isEqualTo(new LoadCounters(3, 2, 0, 0));
        assertThat(load(COLUMNS.subList(0, 1), Map.of("format", "json"), events.replace("\"a\"", "\"id\"")))
                .isEqualTo(new LoadCounters(0, 5, 0, 0));
    }

    @Test
    void excludesADeletionByAFilterOnAnotherField() {
        String events = """
                {"a":1,"__op":"d","__deleted":"true"}
                {"a":2,"__op":"c","__deleted":"false"}
                {"a":3,"__op":"d","__deleted":"false"}
                {"a":"x","__op":"c","__deleted":"true"}
                """;
        var options = Map.of(
                "format",
                "json",
                "jsonpaths",
                "[\"$.a\",\"$.__deleted\"]",
                "columns",
                "id, del",
                "where",
                "del = 'false'");
        assertThat(load(COLUMNS.subList(0, 1), options, events)).isEqualTo(new LoadCounters(1, 2, 1, 0));
        assertThat(load(
                        COLUMNS.subList(0, 1),
                        Map.of("columns", "x, __op, id = x + 1", "where", "id > 2"),
                        "1,1\n2,1\n3,0\n"))
                .isEqualTo(new LoadCounters(1, 1, 1, 0));
    }

    @Test
    void rejectsADeletionWhoseFlagHasARepeatedPathOrName() {
        for (String names : List.of("id, __op, _", "id, _, __op", "id, __op, __op")) {
            var options = Map.of("format", "json", "jsonpaths", "[\"$.a\",\"$.op\",\"$.op\"]", "columns", names);
            assertThat(load(COLUMNS.subList(0, 1), options, "{\"a\":1,\"op\":0}{\"a\":1,\"op\":1}"))
                    .as(names)
                    .isEqualTo(new LoadCounters(1, 1, 0, 0));
        }
    }

    @Test
    void rejectsADeletionWhoseKeyHasAnotherLetterCase() {
        String events = """
                {"a":1,"__doris_delete_sign__":0}
                {"a":2,"__doris_delete_sign__":1}
                {"a":3,"__OP":1}
                """;
        Map.of("id", "[\"$.a\"]", "id, __op", "[\"$.a\",\"$.__op\"]")
                .forEach((names, paths) -> assertThat(load(
                                COLUMNS.subList(0, 1),
                                Map.of("format", "json", "jsonpaths", paths, "columns", names),
                                events))
                        .as(names)
                        .isEqualTo(new LoadCounters(1, 2, 0, 0)));
        var renaming = Map.of("format", "json", "jsonpaths", "[\"$.a\",\"$.__OP\"]", "columns", "id, _");
        assertThat(load(COLUMNS.subList(0, 1), renaming, events)).isEqualTo(new LoadCounters(2, 1, 0, 0));
    }

    @Test
    void doesNotFillAnOmittedColumnWithTheNameOfADeleteFlag() {
        List<Column> columns = List.of(COLUMNS.getFirst(), new Column(1, "__op", DataType.STRING, true));
        var options = Map.of("format", "json", "jsonpaths", "[\"$.a\"]", "columns", "id", "where", "__op IS NULL");

        assertThat(load(columns, options, "{\"a\":1,\"__op\":\"c\"}")).isEqualTo(new LoadCounters(1, 0, 0, 0));
    }

    @Test
    void excludesAnInvalidRowByItsValidFields() {
        assertThat(load(COLUMNS, Map.of("preceding_filter", "id > 0"), "1,1,1\n0,total,\n2,x,1\nx,1,1\n"))
                .isEqualTo(new LoadCounters(1, 2, 1, 0));
    }

    /// The load tolerates any number of invalid rows.
    private static LoadCounters load(List<Column> columns, Map<String, String> options, String... parts) {
        var table = new TableDefinition("t", new TableSchema(1, columns, List.of(0), List.of(0), 1, null), 1, Map.of());
        var counters = new RowCounters(1);
        encodeParts(table, options, List.of(parts)).forEach(counters::addChunk);
        return counters.getCounters(0);
    }

    private static List<EncodedChunk> encodeParts(
            TableDefinition table, Map<String, String> options, List<String> parts) {
        var encoder = new RowEncoder(InputOptions.parse(options, InputDialect.NATIVE), table, Map.of(), Instant.EPOCH);
        var workspace = new TaskWorkspace(1 << 20);
        List<EncodedChunk> chunks = new ArrayList<>();
        for (String part : parts) {
            try (var reader = new ChunkReader(encoder.getPlan().getOptions())) {
                InputChunk chunk = reader.readChunk(
                                List.of(UTF_8.encode(part)),
                                true,
                                encoder.getPlan().createSplitter(),
                                workspace)
                        .chunk();
                chunks.add(encoder.encodeChunk(requireNonNull(chunk), workspace));
            }
        }
        return chunks;
    }
}

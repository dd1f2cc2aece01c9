package io.cinder.load.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Strings;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputChunk;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSource;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NestedEncoderTest {
    private static final List<TableDefinition> TABLES = List.of(
            createTable(
                    "receipts",
                    new Column(0, "id", DataType.BIGINT, false),
                    new Column(1, "store", DataType.STRING, true),
                    new Column(2, "amount", DataType.INT, true)),
            createTable(
                    "lines",
                    new Column(0, "id", DataType.BIGINT, false),
                    new Column(1, "store", DataType.STRING, true),
                    new Column(2, "position", DataType.INT, false),
                    new Column(3, "sku", DataType.STRING, true),
                    new Column(4, "amount", DataType.INT, true)),
            createTable(
                    "payments",
                    new Column(0, "id", DataType.INT, false),
                    new Column(1, "amount", DataType.INT, false)));

    private static final Map<String, String> OPTIONS = Map.of(
            "format", "json",
            "child-tables", "lines=$.lines, payments=$.paid.parts[*]",
            "parent-keys", "id, store",
            "element-index", "position");

    /// Small chunks make both the records and their elements take several batches.
    @ParameterizedTest
    @CsvSource({"1, 1048576, 0", "2, 1048576, 0.2", "3, 2048, 0.02", "4, 2048, 0.6", "5, 16384, 0"})
    void loadsExactlyTheValidReceiptsIntoAllTables(long seed, int chunkBytes, double errorRate) {
        var random = new SplittableRandom(seed);
        List<String> expectedRows = new ArrayList<>();
        List<String> expectedErrors = new ArrayList<>();
        var text = new StringBuilder();
        for (int id = 0; id < 2_000; id++) {
            int lineCount = random.nextInt(10) == 0 ? random.nextInt(200) : random.nextInt(4);
            int invalidLine = lineCount > 0 && random.nextDouble() < errorRate ? random.nextInt(lineCount) : -1;
            String store = "s" + random.nextInt(5);
            List<String> rows = new ArrayList<>(List.of("0 [%d, %s, 7]".formatted(id, store)));
            List<String> lines = new ArrayList<>();
            for (int index = 0; index < lineCount; index++) {
                String sku = seed % 2 == 0 && random.nextInt(9) == 0 ? "]},{\"" : "k" + random.nextInt(99);
                lines.add("{\"sku\":\"%s\",\"amount\":%s}"
                        .formatted(sku.replace("\"", "\\\""), index == invalidLine ? "1.5" : index));
                rows.add("1 [%d, %s, %d, %s, %d]".formatted(id, store, index, sku, index));
            }
            String payments = id % 3 == 0 ? "null" : id % 3 == 1 ? "{\"amount\":1}" : "[ {\"amount\":1} ]";
            if (id % 3 > 0) {
                rows.add("2 [%d, 1]".formatted(id));
            }
            text.append("{\"lines\":[%s],\"id\":%d,\"store\":\"%s\",\"amount\":7,\"paid\":{\"parts\":%s}}\n"
                    .formatted(String.join(",", lines), id, store, payments));
            if (invalidLine < 0) {
                expectedRows.addAll(rows);
            } else {
                expectedErrors.add("line %d, column lines.amount, value '1.5': $.lines[%d] of id=%d"
                        .formatted(id + 1, invalidLine, id));
            }
        }

        EncodedChunk chunk = encodeText(Map.of(), text.toString(), chunkBytes);

        assertThat(readRows(chunk)).isEqualTo(expectedRows.stream().sorted().toList());
        assertThat(chunk.countRows().rejectedRowCount()).isEqualTo(expectedErrors.size());
        assertThat(chunk.countRows().loadedRowCount() - chunk.countRows().childRowCount())
                .isEqualTo(2_000 - expectedErrors.size());
        assertThat(chunk.parseResult().rejectedRows())
                .map(row -> row.formatMessage().replaceFirst("(of id=\\d+).*", "$1"))
                .isEqualTo(expectedErrors.stream().limit(100).toList());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"id":2,"lines":[{"sku":"a"},null]}                      | $.lines[1] of id=2: expected a JSON object
            {"id":2,"lines":[[{"sku":"a"}]]}                         | $.lines[0] of id=2: expected a JSON object
            {"id":2,"lines":[{"sku":"a","sku":"b"}]}                 | $.lines[0] of id=2: the JSON object has a duplicate key
            {"id":2,"lines":[{"sku":"a","amont":1}]}                 | has the unknown key 'amont'
            {"id":2,"lines":[{"sku":"a"},{"\\ud800":1}]}             | malformed JSON key
            {"id":2,"lines":"[]"}                                    | column $.lines, value '[]': expected an array
            {"id":2,"lines":[{"sku":"a"}],"lines":[]}                | duplicate key
            {"id":2,"store":"s","amount":1,"line":[{"sku":"a"}]}     | column $.lines: the JSON object lacks the key
            {"id":2,"lines":[{"sku":"a"}],"paid":{"parts":[{}]}}     | $.paid.parts[0] of id=2
            {"id":"x","lines":[{"sku":"a"}]}                         | column id, value 'x'
            {"id":2,"lines":[{"sku":"a"},]}                          | malformed JSON
            {"id":5000000000,"paid":{"parts":[{"amount":1}]}}        | column payments.id, value '5000000000'
            """)
    void rejectsOnlyTheInvalidRecord(String record, String expectedError) {
        String valid = "{\"id\":%d,\"amount\":9,\"LINES\":[{\"sku\":\"v\"}]}\n";

        EncodedChunk chunk = encodeText(Map.of(), valid.formatted(1) + record + "\n" + valid.formatted(3), 1 << 20);

        assertThat(readRows(chunk))
                .containsExactly(
                        "0 [1, null, 9]", "0 [3, null, 9]", "1 [1, null, 0, v, null]", "1 [3, null, 0, v, null]");
        assertThat(chunk.countRows().rejectedRowCount()).isOne();
        assertThat(chunk.parseResult().rejectedRows().getFirst().formatMessage())
                .startsWith("line 2")
                .contains(expectedError);
    }

    @Test
    void appliesTheExpressionsAndFiltersOfEachTable() {
        Map<String, String> options = Map.of(
                "columns", "number, amount, id = number + 100",
                "where", "amount > 0",
                "json_root", "$.data",
                "parent-keys", "id",
                "child-tables", """
                        [{"table": "lines", "path": "$.lines", "columns": "sku, price, amount = price * 2",
                          "jsonpaths": ["$.item.sku", "$.price"], "where": "sku <> 'bag'"},
                         {"table": "payments", "path": "$.paid", "columns": ["amount"], "jsonpaths": ["$"]}]""");

        EncodedChunk chunk = encodeText(options, """
                {"data":[{"number":1,"amount":0,"lines":[{"item":{"sku":"a"},"price":"x"}],"paid":[1]},
                {"number":2,"amount":5,"lines":[{"item":{"sku":"bag"},"price":1},{"item":{"sku":"b"},"price":2}],"paid":[3,2]}]}
                """, 1 << 20);

        assertThat(readRows(chunk))
                .containsExactly("0 [102, null, 5]", "1 [102, null, 1, b, 4]", "2 [102, 2]", "2 [102, 3]");
        assertThat(chunk.countRows()).isEqualTo(new LoadCounters(4, 0, 2, 0, 3));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            format        | csv                                | requires format=json
            partial-columns | true                             | partial update cannot have the option child_tables
            parent-keys   |                                    | requires parent_keys
            parent-keys   | id, sku                            | not a column of the parent table
            parent-keys   | id, shop=store                     | 'shop', which is not a column of a child table
            parent-keys   | store                              | 'payments' has no column of parent_keys
            element-index | id                                 | appears twice
            element-index | line_no                            | 'line_no', which is not a column of a child table
            child-tables  |                                    | require child_tables
            child-tables  | lines                              | must be a list such as
            child-tables  | lines=$.a, LINES=$.b               | names the table 'LINES' twice
            child-tables  | lines=$, payments=$.b              | must select a member
            child-tables  | lines=$.a[*].b, payments=$.b       | invalid path
            child-tables  | [{"table":"lines","paths":"$.a"}]  | unknown key 'paths'
            """)
    void refusesInvalidOptions(String name, @Nullable String value, String expectedError) {
        assertThatThrownBy(() -> encodeText(Map.of(name, Strings.nullToEmpty(value)), "{}", 1 << 20))
                .hasMessageContaining(expectedError);
    }

    @Test
    void includesTheMappingInTheCanonicalForm() {
        Function<Map<String, String>, String> getForm =
                changes -> parseOptions(changes).getCanonicalForm();

        assertThat(getForm.apply(Map.of("child-tables", """
                        [{"table":"Lines","path":"lines"},{"table":"payments","path":"$['paid'].parts"}]"""))).isEqualTo(getForm.apply(Map.of()));
        assertThat(Stream.of(
                                Map.<String, String>of(),
                                Map.of("child-tables", "lines=$.lines"),
                                Map.of("child-tables", "lines=$.items"),
                                Map.of("child-tables", "items=$.lines"),
                                Map.of("parent-keys", "id"),
                                Map.of("parent-keys", "id=amount"),
                                Map.of("element-index", ""))
                        .map(getForm))
                .doesNotHaveDuplicates();
    }

    private static TableDefinition createTable(String name, Column... columns) {
        return new TableDefinition(
                name, new TableSchema(1, List.of(columns), List.of(0), List.of(0), 1, null), 1, Map.of());
    }

    private static InputOptions parseOptions(Map<String, String> changes) {
        Map<String, String> options = new HashMap<>(OPTIONS);
        options.putAll(changes);
        return InputOptions.parse(options, InputDialect.NATIVE);
    }

    private static EncodedChunk encodeText(Map<String, String> changedOptions, String text, int chunkBytes) {
        InputOptions options = parseOptions(changedOptions);
        var encoder = new RowEncoder(options, TABLES, Map.of(), Instant.EPOCH);
        var workspace = new TaskWorkspace(chunkBytes);
        try (var reader = new ChunkReader(options)) {
            InputChunk chunk = reader.readChunk(
                            List.of(UTF_8.encode(text)), true, encoder.getPlan().createSplitter(), workspace)
                    .chunk();
            return encoder.encodeChunk(requireNonNull(chunk), workspace);
        }
    }

    /// Returns each row after the index of its table, in sorted order.
    private static List<String> readRows(EncodedChunk chunk) {
        List<String> rows = new ArrayList<>();
        for (EncodedSegment encoded : chunk.segments()) {
            Segment segment = Segment.open(SegmentSource.of(encoded.bytes()));
            List<ColumnVector> vectors = new ArrayList<>();
            for (Column column : TABLES.get(encoded.tableIndex()).schema().columns()) {
                vectors.add(ColumnVector.create(column.type(), encoded.rowCount()));
                segment.readChunk(0, column).decodeRows(0, encoded.rowCount(), vectors.getLast());
            }
            var batch = new ColumnBatch(vectors, encoded.rowCount());
            for (int row = 0; row < encoded.rowCount(); row++) {
                rows.add(encoded.tableIndex() + " " + batch.getRow(row));
            }
        }
        return rows.stream().sorted().toList();
    }
}

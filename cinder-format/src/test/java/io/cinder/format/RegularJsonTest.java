package io.cinder.format;

import static io.cinder.format.ParsedInput.createPlan;
import static io.cinder.format.RandomText.pickOne;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.VectorSupport;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.format.convert.FieldTable;
import io.cinder.format.convert.MalformedRecordException;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.convert.Tokenizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Many records of one form are indexed together. The reference is the same records, parsed in groups too small to
/// index.
class RegularJsonTest {
    /// Each `#` stands for a value.
    private static final List<String> INDEXED_FORMS = List.of(
            "{\"first\":#,\"second\":#,\"third\":#}",
            "{\"third\": #, \"skipped\": #, \"first\": #}",
            "{\"second\":#}",
            "{\n  \"first\" : #,\n  \"a:{,}\" : #\n}\n",
            "{\"nested\":{\"first\":#,\"empty\": {}},\"second\":#}");

    private static final List<String> OTHER_FORMS = List.of(
            "{\"first\":{\"a\":#},\"second\":#}",
            "{\"first\":[#,#],\"second\":#}",
            "{\"first\":{}}",
            "[{\"second\":#}]",
            "{\"second\":#}[]");
    private static final String[] UNUSUAL_VALUES =
            "01 -01 00 1. .5 -.5 - --1 1-1 +1 1.2.3 1.234567890.1 1e5 1x 1:2 nul nulll null:1 n1 tru True falsefalse \"a\"b \"a\"\"b\" 1\"a\" \"\\n\" \"\\x\" \"\t\" [] {} 1{} \"a"
                    .split(" ");
    private static final Pattern VALUE = Pattern.compile("#");
    private static final List<Column> COLUMNS = List.of(
            new Column(0, "first", DataType.STRING, true, "default"),
            new Column(1, "second", DataType.STRING, true),
            new Column(2, "third", DataType.STRING, true));
    private static final InputPlan PLAN = createPlan(COLUMNS, "format=json", "skip_unknown_keys=true");

    private final Random random = new Random(1);
    private final ChunkParser parser = new ChunkParser();

    @ParameterizedTest
    @FieldSource("INDEXED_FORMS")
    void indexesMessagesOfOneForm(String form) throws MalformedRecordException {
        assumeTrue(VectorSupport.HAS_BYTE_PERMUTATION);
        List<String> messages = generateRecords(form, 40);
        int[] offsets = listOffsets(messages);
        var table = new FieldTable(0);
        Tokenizer tokenizer =
                PLAN.getTextFormat().getMessageTokenizerFactory().createTokenizer(table, new RejectionLog());
        table.clear(tokenizer.getMapping().fieldCount());
        tokenizer.setInput(joinMessages(messages), offsets[0], offsets[1]);
        tokenizer.readRecords();

        assertThat(tokenizer.readSimilarMessages(offsets, 0, messages.size())).isGreaterThan(20);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "skip_unknown_keys=true",
                "skip_unknown_keys=false",
                "jsonpaths=[\"$.nested.first\", \"$.second\", \"$.first[1]\"]"
            })
    void readsDamagedMessagesAsInSmallBatches(String option) {
        InputPlan plan = createPlan(COLUMNS, "format=json", option);
        for (int round = 0; round < 2_500; round++) {
            String form = pickForm();
            List<String> messages = generateRecords(form, 40);
            int index = random.nextInt(24, messages.size() - 1);
            damageMessage(messages, index, form);
            List<Object> expected = parseMessages(plan, messages.subList(0, 20));
            expected.addAll(parseMessages(plan, messages.subList(20, messages.size())));

            assertThat(parseMessages(plan, messages))
                    .as("%s", messages.get(index))
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @FieldSource("UNUSUAL_VALUES")
    void readsAnUnusualValueAtEveryAlignmentAsInSmallChunks(String value) {
        String line = "{\"first\":%s,\"second\":1}\n";
        for (int length = 0; length < Long.SIZE; length++) {
            String text = line.formatted("12345678").repeat(30)
                    + line.formatted('"' + "x".repeat(length) + '"')
                    + line.formatted(value)
                    + line.formatted("2").repeat(5);

            assertThat(ParsedInput.parse(PLAN, text))
                    .isEqualTo(ParsedInput.parse(PLAN, text.getBytes(UTF_8), 2 * text.length() / 5));
        }
    }

    @Test
    void readsLinesAndArraysAsInSmallChunks() {
        for (int round = 0; round < 100; round++) {
            List<String> records = new ArrayList<>();
            for (int run = 0; run < 3; run++) {
                records.addAll(generateRecords(
                        INDEXED_FORMS.get(random.nextInt(INDEXED_FORMS.size())), random.nextInt(1, 600)));
            }
            String text = random.nextBoolean()
                    ? String.join(pickOne(random, "\n", "\r\n", "", " [] "), records)
                    : "[" + String.join(pickOne(random, ",", ",\n ", "]\n["), records) + "]";

            ParsedInput parsed = ParsedInput.parse(PLAN, text);

            assertThat(parsed.getValidRows()).hasSameSizeAs(records);
            assertThat(parsed).isEqualTo(ParsedInput.parse(PLAN, text.getBytes(UTF_8), 256));
        }
    }

    private String pickForm() {
        List<String> forms = random.nextInt(10) == 0 ? OTHER_FORMS : INDEXED_FORMS;
        return forms.get(random.nextInt(forms.size()));
    }

    private void damageMessage(List<String> messages, int index, String form) {
        String message = messages.get(index);
        int position = random.nextInt(message.length());
        switch (random.nextInt(5)) {
            case 0 -> {
                messages.set(index, message.substring(0, position));
                messages.set(index + 1, message.substring(position) + messages.get(index + 1));
            }
            case 1, 2 ->
                messages.set(
                        index,
                        message.substring(0, position)
                                + pickOne(random, "", " ", "\n", "\"", "\\", ":", ",", "{", "}", "0", "-", ".", "n")
                                + message.substring(position + random.nextInt(2)));
            default ->
                messages.set(
                        index,
                        VALUE.matcher(form)
                                .replaceAll(_ -> random.nextBoolean()
                                        ? generateValue()
                                        : pickOne(random, UNUSUAL_VALUES).replace("\\", "\\\\")));
        }
    }

    private List<String> generateRecords(String form, int count) {
        return new ArrayList<>(Stream.generate(() -> VALUE.matcher(form).replaceAll(_ -> generateValue()))
                .limit(count)
                .toList());
    }

    private String generateValue() {
        return pickOne(
                random,
                "null",
                "true",
                "false",
                "0",
                "-0.05",
                "100.00",
                Integer.toString(random.nextInt()),
                "\"\"",
                "\"null\"",
                "\"a: {1, 2}\"",
                "\"\u00e9" + random.nextInt(100) + "\"");
    }

    /// Returns the rows and rejection causes in message order.
    private List<Object> parseMessages(InputPlan plan, List<String> messages) {
        ColumnBatch batch = plan.createBatch();
        ParseResult result =
                parser.parseMessages(plan, joinMessages(messages), listOffsets(messages), messages.size(), batch);
        List<List<Object>> results = Stream.<List<Object>>generate(ArrayList::new)
                .limit(messages.size())
                .toList();
        IntStream.range(0, batch.getRowCount())
                .forEach(row -> results.get((int) parser.getRowLine(row) - 1).add(batch.getRow(row)));
        result.rejectedRows().forEach(row -> results.get((int) row.line() - 1).add(row.cause()));
        return new ArrayList<>(results);
    }

    private byte[] joinMessages(List<String> messages) {
        return ParsedInput.padBytes(String.join("", messages).getBytes(UTF_8), random);
    }

    private static int[] listOffsets(List<String> messages) {
        int[] offsets = new int[messages.size() + 1];
        offsets[0] = InputChunk.PADDING_BYTES;
        for (int index = 0; index < messages.size(); index++) {
            offsets[index + 1] = offsets[index] + messages.get(index).getBytes(UTF_8).length;
        }
        return offsets;
    }
}

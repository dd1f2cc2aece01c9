package io.cinder.format;

import static io.cinder.format.ParsedInput.createPlan;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Compares the kernels for whole blocks of similar rows with the loops for single records.
class RegularRowsTest {
    private static final int ROW_COUNT = 2_500;

    /// Too few bytes for a regular block.
    private static final int SMALL_CHUNK_BYTES = 200;

    enum Syntax {
        CSV,
        QUOTED_CSV,
        JSON
    }

    private record RandomColumn(DataType type, boolean isQuoted, Supplier<String> texts) {}

    private record RandomInput(InputPlan plan, byte[] bytes) {}

    @ParameterizedTest
    @EnumSource
    void blocksGiveTheRowsAndErrorsOfSingleRecords(Syntax syntax) {
        long rowCount = 0;
        for (int seed = 0; seed < Integer.getInteger("cinder.seedCount", 40); seed++) {
            RandomInput input = generateInput(new Random(seed), syntax);

            ParsedInput actual = ParsedInput.parse(input.plan(), input.bytes(), Integer.MAX_VALUE);

            ParsedInput expected = ParsedInput.parse(input.plan(), input.bytes(), SMALL_CHUNK_BYTES);
            assertThat(actual.rowLines().equals(expected.rowLines()))
                    .as("seed %d", seed)
                    .isTrue();
            for (int row = 0; row < expected.rows().size(); row++) {
                if (!actual.rows().get(row).equals(expected.rows().get(row))) {
                    assertThat(actual.rows().get(row))
                            .as("seed %d", seed)
                            .isEqualTo(expected.rows().get(row));
                }
            }
            assertThat(actual.rejectedRowCount()).isEqualTo(expected.rejectedRowCount());
            assertThat(actual.rejectedRows())
                    .isEqualTo(expected.rejectedRows().stream().limit(100).toList());
            rowCount += actual.rows().size();
        }
        assertThat(rowCount).isGreaterThan(30L * ROW_COUNT);
    }

    /// One invalid field makes a whole block take the other kernels, so each block here has only one unusual field.
    @Test
    void blocksAgreeWithSingleRecordsOnEveryChangeOfOneField() {
        List<Map.Entry<DataType, String>> examples = List.of(
                Map.entry(DataType.TINYINT, "99"),
                Map.entry(DataType.SMALLINT, "29999"),
                Map.entry(DataType.INT, "-1999999999"),
                Map.entry(DataType.ofDecimal(4, 2), "-12.50"),
                Map.entry(DataType.ofDecimal(12, 2), "1234567890.12"),
                Map.entry(DataType.DATE, "2027-02-28"),
                Map.entry(DataType.ofDateTime(3), "2027-11-30 03:50:50.12"));
        for (Map.Entry<DataType, String> example : examples) {
            DataType type = example.getKey();
            String valid = example.getValue();
            InputPlan plan =
                    createPlan(ParsedInput.createColumns(DataType.INT, DataType.INT, type), "decimal_separator=.");
            int rowCount = 1_100 / (valid.length() + 5) + 1;
            for (String text : listChanges(valid)) {
                String lines = ("1,2," + valid + "\n").repeat(rowCount) + "1,2," + text + "\n";

                assertThat(ParsedInput.parse(plan, lines).rows().stream()
                                .skip(rowCount - 1L)
                                .toList())
                        .as("%s as %s", text, type)
                        .isEqualTo(ParsedInput.parse(plan, "1,2," + valid + "\n1,2," + text)
                                .rows());
            }
        }
    }

    private static List<String> listChanges(String text) {
        List<String> changes = new ArrayList<>(List.of("\\N", "0\\N", "-\\N", "1" + text));
        for (int index = 0; index < text.length(); index++) {
            changes.add(text.substring(0, index));
            changes.add(text.substring(index));
            for (char value : "0136 9/:-.".toCharArray()) {
                changes.add(text.substring(0, index) + value + text.substring(index + 1));
            }
        }
        return changes;
    }

    @Test
    void windowsGiveTheRowsAndErrorsOfOneChunk() {
        for (int seed = 0; seed < 30; seed++) {
            var random = new Random(seed);
            RandomInput input = generateInput(random, Syntax.values()[seed % Syntax.values().length]);
            List<List<Object>> rows = new ArrayList<>();
            ChunkParser.Windows windows = new ChunkParser()
                    .openWindows(input.plan().createBatch(), 0, random.nextInt(1, 1_000), batch -> {
                        addRows(batch, rows);
                        return random.nextInt(8) > 0;
                    });

            ParseResult result = parseWindows(input, windows, random.nextInt(500, 40_000));

            ParsedInput expected = ParsedInput.parse(input.plan(), input.bytes(), Integer.MAX_VALUE);
            assertThat(rows.equals(expected.rows())).as("seed %d", seed).isTrue();
            assertThat(result)
                    .as("seed %d", seed)
                    .isEqualTo(new ParseResult(ROW_COUNT, expected.rejectedRowCount(), expected.rejectedRows(), null));
        }
    }

    @Test
    void messagesGiveTheRowsOfLines() {
        for (int seed = 0; seed < 20; seed++) {
            var random = new Random(seed);
            RandomInput input = generateInput(random, seed % 4 == 0 ? Syntax.JSON : Syntax.CSV);
            byte[] buffer = ParsedInput.padBytes(input.bytes(), random);
            int[] offsets = IntStream.rangeClosed(0, input.bytes().length)
                    .filter(index -> index == 0 || input.bytes()[index - 1] == '\n')
                    .map(index -> InputChunk.PADDING_BYTES + index)
                    .toArray();
            ColumnBatch batch = input.plan().createBatch();

            ParseResult result = new ChunkParser().parseMessages(input.plan(), buffer, offsets, ROW_COUNT, batch);

            ParsedInput expected = ParsedInput.parse(input.plan(), input.bytes(), SMALL_CHUNK_BYTES);
            List<List<Object>> rows = new ArrayList<>();
            addRows(batch, rows);
            assertThat(rows.equals(expected.rows())).as("seed %d", seed).isTrue();
            assertThat(result.rejectedRowCount()).isEqualTo(expected.rejectedRowCount());
        }
    }

    @Test
    void countsSpacesAfterSeparatorsAcrossWindows() {
        InputPlan plan = createPlan(ParsedInput.createColumns(DataType.INT, DataType.STRING, DataType.STRING));
        byte[] input = ("1, " + "x".repeat(300) + ", y\n").repeat(100).getBytes(UTF_8);

        assertThatThrownBy(() -> ParsedInput.parse(plan, input, 5_000))
                .hasMessageContaining("space after every separator");
    }

    private static void addRows(ColumnBatch batch, List<List<Object>> rows) {
        IntStream.range(0, batch.getRowCount()).forEach(row -> rows.add(batch.getRow(row)));
    }

    /// All windows overwrite one buffer.
    private static ParseResult parseWindows(RandomInput input, ChunkParser.Windows windows, int windowBytes) {
        RecordSplitter splitter = input.plan().createSplitter();
        byte[] buffer = new byte[input.bytes().length + 2 * InputChunk.PADDING_BYTES];
        ParseResult result = ParseResult.EMPTY;
        int start = 0;
        for (int end = 0; end < input.bytes().length; ) {
            end = Math.min(end + windowBytes, input.bytes().length);
            Arrays.fill(buffer, 0, InputChunk.PADDING_BYTES, (byte) '1');
            System.arraycopy(input.bytes(), start, buffer, InputChunk.PADDING_BYTES, end - start);
            InputChunk window = splitter.cutChunk(
                    buffer,
                    InputChunk.PADDING_BYTES,
                    InputChunk.PADDING_BYTES + end - start,
                    end == input.bytes().length);
            if (window != null) {
                result = result.append(windows.parseWindow(window));
                start += window.end() - window.start();
            }
        }
        windows.finishRows();
        return result;
    }

    private static RandomInput generateInput(Random random, Syntax syntax) {
        List<RandomColumn> generators = IntStream.range(0, random.nextInt(2, random.nextBoolean() ? 6 : 24))
                .mapToObj(_ -> generateColumn(random))
                .toList();
        List<Column> columns = IntStream.range(0, generators.size())
                .mapToObj(id -> new Column(id, "c" + id, generators.get(id).type(), random.nextBoolean()))
                .toList();
        double[] nullRatios = columns.stream()
                .mapToDouble(column -> column.nullable() && random.nextBoolean() ? random.nextDouble() : 0.0001)
                .toArray();
        double errorRatio = random.nextBoolean() ? 0.002 : 0.0003;
        String lineEnd = syntax == Syntax.QUOTED_CSV && random.nextBoolean() ? "\r\n" : "\n";
        var text = new StringBuilder();
        for (int row = 0; row < ROW_COUNT; row++) {
            String fields = IntStream.range(0, columns.size())
                    .mapToObj(id -> formatField(
                            syntax,
                            id,
                            generators.get(id),
                            random.nextDouble() < nullRatios[id]
                                    ? null
                                    : mutateText(
                                            random, generators.get(id).texts().get(), errorRatio),
                            random))
                    .collect(joining(","));
            text.append(syntax == Syntax.JSON ? "{" + fields + "}" : fields).append(lineEnd);
        }
        return new RandomInput(
                createPlan(
                        columns,
                        "format=" + (syntax == Syntax.JSON ? "json" : "csv"),
                        "decimal_separator=.",
                        "encoding=utf-8"),
                text.toString().getBytes(UTF_8));
    }

    private static String mutateText(Random random, String text, double errorRatio) {
        if (random.nextDouble() >= errorRatio) {
            return text;
        }
        return switch (random.nextInt(8)) {
            case 0 -> text + "9".repeat(random.nextInt(300));
            case 1 -> "0".repeat(random.nextInt(3)) + "\\N";
            case 2 -> text.substring(0, random.nextInt(text.length() + 1));
            case 3 -> text.substring(Math.max(text.length() - random.nextInt(1, 4), 0));
            case 4 -> List.of("-", "-\\N", "\\5", "5N", "--1").get(random.nextInt(5));
            default -> RandomText.mutateText(random, text, "0123456789-+.:/ Tx\u00e9");
        };
    }

    private static String formatField(Syntax syntax, int id, RandomColumn column, String text, Random random) {
        if (syntax == Syntax.JSON) {
            String value = text == null || (!column.isQuoted() && text.matches("-?(0|[1-9]\\d*)(\\.\\d+)?"))
                    ? text
                    : '"' + text.replace("\\", "\\\\") + '"';
            return "\"c" + id + "\":" + value;
        }
        if (text == null) {
            return random.nextInt(4) > 0 ? "\\N" : "";
        }
        return syntax == Syntax.QUOTED_CSV && (column.isQuoted() || random.nextInt(9) == 0) ? '"' + text + '"' : text;
    }

    private static RandomColumn generateColumn(Random random) {
        int signRatio = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(2, 200);
        Supplier<String> signs = () -> random.nextInt(signRatio) == 0 ? "-" : "";
        int dayCount = random.nextBoolean() ? 1 : 40_000;
        Supplier<String> dates =
                () -> LocalDate.ofEpochDay(20_000 - random.nextInt(dayCount)).toString();
        return switch (random.nextInt(6)) {
            case 0 -> {
                int typeIndex = random.nextInt(4);
                int bitCount = random.nextInt(1, (Byte.SIZE << typeIndex) + 1) - 1;
                DataType type = List.of(DataType.TINYINT, DataType.SMALLINT, DataType.INT, DataType.BIGINT)
                        .get(typeIndex);
                yield new RandomColumn(type, false, () -> signs.get() + (random.nextLong() >>> 1 >>> ~bitCount));
            }
            case 1 -> {
                int precision = random.nextInt(2, 19);
                int scale = random.nextInt(1, Math.min(precision, 9));
                int digitCount = random.nextInt(1, precision - scale + 1);
                yield new RandomColumn(
                        DataType.ofDecimal(precision, scale),
                        false,
                        () -> signs.get() + random.nextLong((long) Math.pow(10, digitCount)) + "."
                                + generateDigits(random, scale));
            }
            case 2 -> new RandomColumn(DataType.DATE, true, dates);
            case 3 -> {
                int scale = random.nextInt(7);
                int digitCount = random.nextInt(scale + 1);
                String separator = random.nextBoolean() ? " " : "T";
                yield new RandomColumn(
                        DataType.ofDateTime(scale),
                        true,
                        () -> dates.get()
                                + separator
                                + LocalTime.ofSecondOfDay(random.nextInt(86_400))
                                        .format(DateTimeFormatter.ISO_LOCAL_TIME)
                                + (digitCount == 0 ? "" : "." + generateDigits(random, digitCount)));
            }
            default -> {
                String prefix = "Ab-\u00e9/".repeat(12).substring(0, random.nextInt(random.nextInt(5) == 0 ? 60 : 4));
                int digitCount = random.nextInt(1, 13);
                boolean hasFixedLength = random.nextBoolean();
                yield new RandomColumn(
                        DataType.ofVarchar(prefix.getBytes(UTF_8).length + digitCount),
                        true,
                        () -> prefix
                                + generateDigits(random, hasFixedLength ? digitCount : random.nextInt(digitCount + 1)));
            }
        };
    }

    private static String generateDigits(Random random, int count) {
        return random.ints(count, 0, 10).mapToObj(Integer::toString).collect(joining());
    }
}

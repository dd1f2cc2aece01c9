package io.cinder.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/// The result of splitting and parsing a whole input, with absolute lines.
public record ParsedInput(
        List<List<Object>> rows,
        List<Long> rowLines,
        long rejectedRowCount,
        List<RejectedRow> rejectedRows,
        RejectedRow fatalError) {
    /// Bytes that change the result if a kernel treats the padding as input.
    private static final byte[] PADDING_ALPHABET = "\"\\,\n\r{}[]:19.-eN ".getBytes(UTF_8);

    /// Creates nullable columns named `c0`, `c1` and so on.
    public static List<Column> createColumns(DataType... types) {
        return IntStream.range(0, types.length)
                .mapToObj(index -> new Column(index, "c" + index, types[index], true))
                .toList();
    }

    /// Parses options written as `name=value`.
    static InputOptions parseOptions(InputDialect dialect, String... options) {
        Map<String, String> values = new LinkedHashMap<>();
        for (String option : options) {
            values.put(option.substring(0, option.indexOf('=')), option.substring(option.indexOf('=') + 1));
        }
        return InputOptions.parse(values, dialect);
    }

    static InputPlan createPlan(List<Column> columns, String... options) {
        return InputPlan.create(parseOptions(InputDialect.NATIVE, options), columns, ZoneOffset.UTC);
    }

    static ParsedInput parse(InputPlan plan, String input) {
        return parse(plan, input.getBytes(UTF_8), Integer.MAX_VALUE);
    }

    /// Offers the splitter `stepBytes` more at each call.
    static ParsedInput parse(InputPlan plan, byte[] input, int stepBytes) {
        return parse(plan, plan.createSplitter(), input, stepBytes);
    }

    static ParsedInput parse(InputPlan plan, RecordSplitter splitter, byte[] input, int stepBytes) {
        Random random = new Random(Arrays.hashCode(input));
        ChunkParser parser = new ChunkParser();
        ColumnBatch batch = plan.createBatch();
        List<List<Object>> rows = new ArrayList<>();
        List<Long> rowLines = new ArrayList<>();
        List<RejectedRow> rejectedRows = new ArrayList<>();
        long rejectedRowCount = 0;
        long lineCount = 0;
        int start = 0;
        int end = 0;
        do {
            end = (int) Math.min((long) end + stepBytes, input.length);
            byte[] buffer = padBytes(Arrays.copyOfRange(input, start, end), random);
            InputChunk chunk = splitter.cutChunk(
                    buffer, InputChunk.PADDING_BYTES, buffer.length - InputChunk.PADDING_BYTES, end == input.length);
            if (chunk == null) {
                continue;
            }
            ParseResult result = parser.parseChunk(chunk, batch);
            for (int row = 0; row < batch.getRowCount(); row++) {
                rows.add(batch.getRow(row));
                rowLines.add(lineCount + parser.getRowLine(row));
            }
            for (RejectedRow row : result.rejectedRows()) {
                rejectedRows.add(row.addLineOffset(lineCount));
            }
            rejectedRowCount += result.rejectedRowCount();
            if (result.fatalError() != null) {
                return new ParsedInput(
                        rows,
                        rowLines,
                        rejectedRowCount,
                        rejectedRows,
                        result.fatalError().addLineOffset(lineCount));
            }
            lineCount += result.lineCount();
            start += chunk.end() - chunk.start();
        } while (end < input.length);
        return new ParsedInput(rows, rowLines, rejectedRowCount, rejectedRows, null);
    }

    static byte[] padBytes(byte[] input, Random random) {
        byte[] buffer = new byte[input.length + 2 * InputChunk.PADDING_BYTES];
        for (int index = 0; index < InputChunk.PADDING_BYTES; index++) {
            buffer[index] = PADDING_ALPHABET[random.nextInt(PADDING_ALPHABET.length)];
            buffer[buffer.length - 1 - index] = PADDING_ALPHABET[random.nextInt(PADDING_ALPHABET.length)];
        }
        System.arraycopy(input, 0, buffer, InputChunk.PADDING_BYTES, input.length);
        return buffer;
    }

    /// Returns the rows, after asserting that there was no error.
    List<List<Object>> getValidRows() {
        assertThat(fatalError).isNull();
        assertThat(rejectedRows).isEmpty();
        return rows;
    }

    String formatOnlyRejection() {
        assertThat(fatalError).isNull();
        assertThat(rejectedRows).hasSize(1);
        return rejectedRows.getFirst().formatMessage();
    }
}

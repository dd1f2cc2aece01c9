package io.cinder.format.benchmark;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.common.base.Splitter;
import com.sun.management.ThreadMXBean;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TypeKind;
import io.cinder.format.ChunkParser;
import io.cinder.format.InputChunk;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.format.InputPlan;
import io.cinder.format.ParseResult;
import java.lang.management.ManagementFactory;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Measures splitting and parsing on one thread, options and plan included, in input MB per CPU-second.
///
/// Each argument is `DATASET:LAYOUT:KILOBYTES`, such as `sales:csv:1000`. [Dataset] lists the datasets. The layouts are
/// `csv`, `crlf`, `quoted`, `json`, `array`, `pretty` and `shuffled`.
public final class ParserBenchmark {
    /// Too much for the branch predictor to learn.
    private static final int TOTAL_BYTES = 8_000_000;
    private static final int WARM_UP_ROUND_COUNT = 10;
    private static final int ROUND_COUNT = 5;
    private static final long ROUND_NANOS = 100_000_000;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final Random random = new Random(1);
    private final ChunkParser parser = new ChunkParser();
    private final Dataset dataset;
    private final String layout;
    private final boolean isCsv;
    private final List<Body> bodies;
    private final ColumnBatch batch;
    private final byte[] buffer;

    private record Body(byte[] bytes, int rowCount) {}

    private ParserBenchmark(Dataset dataset, String layout, int bodyBytes) {
        this.dataset = dataset;
        this.layout = layout;
        isCsv = List.of("csv", "crlf", "quoted").contains(layout);
        bodies = Stream.generate(() -> generateBody(bodyBytes))
                .limit(TOTAL_BYTES / bodyBytes)
                .toList();
        batch = createPlan().createBatch();
        buffer = new byte[TOTAL_BYTES];
    }

    public static void main(String[] arguments) {
        for (String argument : arguments) {
            List<String> parts = Splitter.on(':').splitToList(argument);
            new ParserBenchmark(Dataset.of(parts.get(0)), parts.get(1), 1_000 * Integer.parseInt(parts.get(2)))
                    .printRates(argument);
        }
    }

    private void printRates(String name) {
        double[] rates = new double[WARM_UP_ROUND_COUNT + ROUND_COUNT];
        double allocationRatio = 0;
        for (int round = 0; round < rates.length; round++) {
            long startNanos = THREADS.getCurrentThreadCpuTime();
            long startAllocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
            double inputBytes = 0;
            while (THREADS.getCurrentThreadCpuTime() - startNanos < ROUND_NANOS) {
                for (Body body : bodies) {
                    parseBody(body);
                    inputBytes += body.bytes.length;
                }
            }
            rates[round] = 1_000 * inputBytes / (double) (THREADS.getCurrentThreadCpuTime() - startNanos);
            allocationRatio = (double) (THREADS.getCurrentThreadAllocatedBytes() - startAllocatedBytes) / inputBytes;
        }
        double[] sorted =
                Arrays.stream(rates).skip(WARM_UP_ROUND_COUNT).sorted().toArray();
        System.out.printf(
                "%-22s median %5.0f  range %5.0f to %5.0f MB/CPU-s  allocated %.3f bytes per input byte%n",
                name, sorted[ROUND_COUNT / 2], sorted[0], sorted[ROUND_COUNT - 1], allocationRatio);
    }

    private void parseBody(Body body) {
        int start = InputChunk.PADDING_BYTES;
        System.arraycopy(body.bytes, 0, buffer, start, body.bytes.length);
        InputChunk chunk = createPlan().createSplitter().cutChunk(buffer, start, start + body.bytes.length, false);
        ParseResult result = parser.parseChunk(chunk, batch);
        // The splitter may leave the last record for the next chunk.
        checkState(
                result.fatalError() == null
                        && result.rejectedRowCount() == 0
                        && batch.getRowCount() >= body.rowCount - 1,
                "Wrong result: %s",
                result);
    }

    private InputPlan createPlan() {
        return InputPlan.create(
                InputOptions.parse(Map.of("format", isCsv ? "csv" : "json"), InputDialect.NATIVE),
                dataset.columns(),
                ZoneOffset.UTC);
    }

    private Body generateBody(int sizeBytes) {
        StringJoiner text = switch (layout) {
            case "array" -> new StringJoiner(",", "[", "]");
            case "crlf" -> new StringJoiner("\r\n", "", "\r\n");
            default -> new StringJoiner("\n", "", "\n");
        };
        int rowCount = 0;
        while (text.length() < sizeBytes) {
            for (List<String> row : dataset.rowGenerator().apply(random)) {
                text.add(
                        isCsv
                                ? row.stream().map(this::formatField).collect(Collectors.joining(","))
                                : formatObject(row));
                rowCount++;
            }
        }
        return new Body(text.toString().getBytes(UTF_8), rowCount);
    }

    private String formatField(String value) {
        if (value == null) {
            return "\\N";
        }
        return layout.equals("quoted") ? '"' + value.replace("\"", "\"\"") + '"' : value;
    }

    private String formatObject(List<String> row) {
        boolean pretty = layout.equals("pretty");
        List<String> members = new ArrayList<>();
        for (Column column : dataset.columns()) {
            String value = row.get(column.id());
            boolean quoted = value != null && column.type().kind().compareTo(TypeKind.DECIMAL) > 0;
            members.add('"'
                    + column.name()
                    + (pretty ? "\": " : "\":")
                    + (quoted ? '"' + new String(JsonStringEncoder.getInstance().quoteAsString(value)) + '"' : value));
        }
        if (layout.equals("shuffled")) {
            Collections.shuffle(members, random);
        }
        return pretty ? "{\n  " + String.join(",\n  ", members) + "\n}" : "{" + String.join(",", members) + "}";
    }
}

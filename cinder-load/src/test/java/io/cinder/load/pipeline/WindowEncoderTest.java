package io.cinder.load.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputChunk;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.format.ParseResult;
import io.cinder.protocol.metadata.TableDefinition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/// Compares windows, numbered strings and packed rows with one batch of the whole chunk.
class WindowEncoderTest {
    private static final List<Column> COLUMNS = List.of(
            new Column(0, "store", DataType.INT, false),
            new Column(1, "sku", DataType.ofVarchar(20), true),
            new Column(2, "sold_at", DataType.ofDateTime(0), false),
            new Column(3, "coupon", DataType.ofVarchar(20), true),
            new Column(4, "receipt", DataType.BIGINT, false));

    private final TaskWorkspace workspace = new TaskWorkspace(4 << 20);

    @Test
    void givesTheSegmentsAndErrorsOfOneBatch() {
        for (int seed = 0; seed < Integer.getInteger("cinder.seedCount", 40); seed++) {
            var random = new Random(seed);
            TableDefinition table = generateTable(random);
            String format = seed % 4 == 0 ? "json" : "csv";
            byte[] input = generateInput(random, format);

            EncodedChunk actual = encodeWindows(createEncoder(table, Map.of("format", format)), input, random);

            // A filter needs whole batches.
            RowEncoder batchEncoder = createEncoder(table, Map.of("format", format, "where", "store IS NOT NULL"));
            assertThat(batchEncoder.acceptsWindows()).isFalse();
            EncodedChunk expected = encodeBatch(batchEncoder, input);
            assertThat(expected.segments()).isNotEmpty();
            assertThat(actual).as("seed %d", seed).isEqualTo(expected);
        }
    }

    @Test
    void givesMessagesTheSegmentsAndErrorsOfOneBatch() {
        for (int seed = 0; seed < Integer.getInteger("cinder.seedCount", 40); seed++) {
            var random = new Random(seed);
            TableDefinition table = generateTable(random);
            String format = seed % 2 == 0 ? "json" : "csv";
            // Some messages span several batches of packed rows, and some end with a syntax error.
            List<byte[]> messages = Lists.partition(
                            new String(generateInput(random, format), UTF_8)
                                    .lines()
                                    .toList(),
                            1 << (3 * random.nextInt(5)))
                    .stream()
                    .map(lines ->
                            String.join("\n", lines) + (random.nextInt(lines.size() > 1 ? 5 : 500) == 0 ? "\n\"" : ""))
                    .map(text -> text.getBytes(UTF_8))
                    .toList();
            int[] offsets = new int[messages.size() + 1];
            offsets[0] = InputChunk.PADDING_BYTES;
            for (int index = 0; index < messages.size(); index++) {
                offsets[index + 1] = offsets[index] + messages.get(index).length;
            }
            byte[] padding = new byte[InputChunk.PADDING_BYTES];
            byte[] buffer = Bytes.concat(padding, Bytes.concat(messages.toArray(byte[][]::new)), padding);
            RowEncoder encoder = createEncoder(table, Map.of("format", format));

            EncodedChunk actual =
                    encoder.openWindows(buffer.length, workspace).encodeMessages(buffer, offsets, messages.size());

            ColumnBatch rows = workspace.getBatch(encoder.getPlan());
            ParseResult expected =
                    workspace.parser.parseMessages(encoder.getPlan(), buffer, offsets, messages.size(), rows);
            ChunkOutput output = encoder.openOutput(workspace);
            output.encodeBatch(rows);
            assertThat(actual).as("seed %d", seed).isEqualTo(new EncodedChunk(expected, output.getSegments(), 0));
        }
    }

    @Test
    void keepsTwoDigitsWithoutThePrefixOfTheOtherStrings() {
        var random = new Random(1);
        TableDefinition table = generateTable(random);
        byte[] input = IntStream.range(0, 1_000)
                .mapToObj(row -> "1,sku,2027-01-10 10:00:00,%s%02d,5\n".formatted(row == 500 ? "" : "R", row % 100))
                .collect(Collectors.joining())
                .getBytes(UTF_8);

        assertThat(encodeWindows(createEncoder(table, Map.of("format", "csv")), input, random))
                .isEqualTo(encodeBatch(createEncoder(table, Map.of("format", "csv", "where", "store = 1")), input));
    }

    @Test
    void cutsDecompressedInputIntoWindows() throws IOException {
        var random = new Random(2);
        TableDefinition table = generateTable(random);
        byte[] input = "7,sku,2027-01-10 10:00:00,R123,5\n".repeat(20_000).getBytes(UTF_8);
        var compressed = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(compressed)) {
            output.write(input);
        }
        RowEncoder encoder = createEncoder(table, Map.of("format", "csv", "compress_type", "gzip"));

        assertThat(encodeWindows(encoder, compressed.toByteArray(), random))
                .isEqualTo(encodeBatch(createEncoder(table, Map.of("format", "csv", "where", "store = 7")), input));
    }

    private static RowEncoder createEncoder(TableDefinition table, Map<String, String> options) {
        return new RowEncoder(InputOptions.parse(options, InputDialect.NATIVE), table, Map.of(), Instant.EPOCH);
    }

    private EncodedChunk encodeWindows(RowEncoder encoder, byte[] input, Random random) {
        List<ByteBuffer> fragments = Lists.partition(Bytes.asList(input), random.nextInt(1_000, 300_000)).stream()
                .map(bytes -> ByteBuffer.wrap(Bytes.toArray(bytes)))
                .toList();
        WindowEncoder windows = encoder.openWindows(input.length, workspace);
        try (var reader = new ChunkReader(encoder.getPlan().getOptions())) {
            reader.readWindows(fragments, true, encoder.getPlan().createSplitter(), workspace, windows::addWindow);
        }
        return windows.finishChunk();
    }

    private EncodedChunk encodeBatch(RowEncoder encoder, byte[] input) {
        try (var reader = new ChunkReader(encoder.getPlan().getOptions())) {
            ChunkReader.Step step = reader.readChunk(
                    List.of(ByteBuffer.wrap(input)), true, encoder.getPlan().createSplitter(), workspace);
            return encoder.encodeChunk(requireNonNull(step.chunk()), workspace);
        }
    }

    private static TableDefinition generateTable(Random random) {
        List<Integer> ids = new ArrayList<>(List.of(0, 1, 2, 3, 4));
        Collections.shuffle(ids, random);
        var schema = new TableSchema(
                0,
                COLUMNS,
                ids.subList(0, random.nextInt(ids.size() + 1)),
                List.of(random.nextInt(4) == 0 ? 1 : 4),
                4,
                random.nextBoolean() ? null : new Partitioning(2, PartitionUnit.DAY),
                /* hasSharedTablets= */ random.nextInt(4) > 0);
        return new TableDefinition("sales", schema, 1, Map.of());
    }

    private static byte[] generateInput(Random random, String format) {
        Supplier<String> skus = generateCodes(random);
        Supplier<String> coupons = generateCodes(random);
        int storeCount = 1 << random.nextInt(1, 30);
        int dayCount = random.nextInt(1, 3);
        var text = new StringBuilder();
        for (int row = random.nextInt(40, 8_000); row > 0; row--) {
            String[] fields = {
                random.nextInt(5_000) == 0 ? "invalid" : Integer.toString(random.nextInt(storeCount)),
                skus.get(),
                "2027-01-1%d 1%d:00:2%d".formatted(random.nextInt(dayCount), random.nextInt(10), random.nextInt(10)),
                coupons.get(),
                Long.toString(random.nextBoolean() ? row / 4 : random.nextLong(1L << 50))
            };
            text.append(format.equals("csv") ? String.join(",", fields) : formatJson(fields))
                    .append('\n');
        }
        return text.substring(0, text.length() - random.nextInt(2)).getBytes(UTF_8);
    }

    private static String formatJson(String[] fields) {
        return IntStream.range(0, fields.length)
                .mapToObj(index -> '"' + COLUMNS.get(index).name() + "\":"
                        + (fields[index].equals("\\N") ? "null" : '"' + fields[index] + '"'))
                .collect(Collectors.joining(",", "{", "}"));
    }

    /// Numbered strings, with or without NULLs and strings of other forms.
    private static Supplier<String> generateCodes(Random random) {
        String prefix = "s1-:SKU9x".substring(0, random.nextInt(10));
        int digitCount = random.nextInt(1, 10);
        int valueCount = random.nextBoolean() ? (int) Math.pow(10, digitCount) : 10 * digitCount;
        double nullRatio = random.nextBoolean() ? 0 : 0.2;
        double exceptionRatio = random.nextBoolean() ? 0 : 0.0005;
        return () -> {
            String code = prefix + ("%0" + digitCount + "d").formatted(random.nextInt(valueCount));
            if (random.nextDouble() < exceptionRatio) {
                return List.of("", code + "0", code.substring(1), "t" + code.substring(1), "17", "\\7")
                        .get(random.nextInt(6));
            }
            return random.nextDouble() < nullRatio ? "\\N" : code;
        };
    }
}

package io.cinder.format.avro;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.format.ChunkParser;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.format.InputPlan;
import io.cinder.format.ParseResult;
import io.cinder.format.ParsedInput;
import io.cinder.format.RejectedRow;
import io.cinder.format.parquet.MemoryScratch;
import io.cinder.format.parquet.RandomAccessInput;
import io.cinder.format.value.InvalidValueException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The library writes the files.
class AvroFileReaderTest {
    private static final Schema IDS = createSchema("'long'");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'type':'int','logicalType':'date'}                         | -719528              | 0000-01-01
            {'type':'int','logicalType':'time-millis'}                  | 52205025             | 14:30:05.025
            {'type':'long','logicalType':'time-micros'}                 | 86399999999          | 23:59:59.999999
            {'type':'long','logicalType':'timestamp-millis'}            | -1                   | 1969-12-31T23:59:59.999Z
            {'type':'long','logicalType':'timestamp-nanos'}             | -9223372036854775808 | 1677-09-21T00:12:43.145224192Z
            {'type':'long','logicalType':'local-timestamp-micros'}      | 1799418605000001     | 2027-01-08T14:30:05.000001
            {'type':'long','connect.name':'io.debezium.time.Timestamp'} | 1799418605000        | 2027-01-08T14:30:05
            {'type':'long','logicalType':'unknown'}                     | -9223372036854775808 | -9223372036854775808
            """)
    void writesTheStandardTextOfLogicalTypes(String type, long value, String expectedText) throws IOException {
        Object boxed = type.contains("'int'") ? (Object) (int) value : (Object) value;
        assertThat(loadValues(type, DataType.STRING, boxed)).containsExactly(expectedText);
    }

    @Test
    void convertsOnlyInstantsToTheTimeZone() throws IOException {
        assertThat(loadValues(
                        "{'type':'long','logicalType':'timestamp-millis'}", DataType.DATETIME, 0L, Long.MAX_VALUE))
                .containsExactly(LocalDateTime.of(1970, 1, 1, 8, 0), "rejected");
        assertThat(loadValues("{'type':'long','logicalType':'local-timestamp-millis'}", DataType.DATETIME, 0L))
                .containsExactly(LocalDateTime.of(1970, 1, 1, 0, 0));
    }

    @Test
    void keepsDecimalsOfEveryWidthExact() throws IOException {
        var random = new Random(1);
        for (int scale : new int[] {0, 2, 18, 30}) {
            List<BigInteger> numbers = new ArrayList<>();
            for (int bitCount = 0; bitCount < 126; bitCount++) {
                BigInteger power = BigInteger.ONE.shiftLeft(bitCount);
                numbers.addAll(List.of(power, power.negate(), power.not(), new BigInteger(bitCount, random)));
            }
            assertThat(loadValues(
                            "{'type':'bytes','logicalType':'decimal','precision':38,'scale':%d}".formatted(scale),
                            DataType.ofDecimal(38, scale),
                            numbers.stream()
                                    .map(number -> ByteBuffer.wrap(number.toByteArray()))
                                    .toArray()))
                    .isEqualTo(numbers.stream()
                            .map(number -> new BigDecimal(number, scale))
                            .toList());
        }
    }

    @Test
    void keepsFloatingPointValues() throws IOException {
        assertThat(loadValues("['null','float']", DataType.DOUBLE, 0.1f, Float.NaN, null, -0f))
                .containsExactly((double) 0.1f, Double.NaN, null, -0.0);
        assertThat(loadValues("'double'", DataType.FLOAT, 1 + 0x1p-24, 1e39)).containsExactly(1f, "rejected");
        assertThat(loadValues("'float'", DataType.ofDecimal(10, 2), 19.99f)).containsExactly(new BigDecimal("19.99"));
        assertThat(loadValues("'double'", DataType.BIGINT, 0x1p60, 0.5)).containsExactly(1L << 60, "rejected");
    }

    @Test
    void rejectsOnlyTheRecordsWithInvalidValues() throws IOException {
        assertThat(loadValues("'bytes'", DataType.STRING, ByteBuffer.wrap(new byte[] {-1}), UTF_8.encode("a\"\n\0é")))
                .containsExactly("rejected", "a\"\n\0é");
        assertThat(loadValues("{'type':'int','logicalType':'time-millis'}", DataType.STRING, -1, 0, -1))
                .containsExactly("rejected", "00:00:00", "rejected");
    }

    @Test
    void loadsNestedValues() throws IOException {
        assertThat(loadValues(
                        "{'type':'map','values':{'type':'array','items':['null','boolean','string']}}",
                        DataType.JSON,
                        Map.of("a", Arrays.asList(true, null, "x")),
                        Map.of()))
                .containsExactly("{\"a\":[true,null,\"x\"]}", "{}");
    }

    @Test
    void matchesAnAliasAndSkipsBinaryFields() throws IOException {
        Schema schema = parseSchema(
                "{'type':'record','name':'r','fields':[{'name':'image','type':'bytes'},{'name':'units','aliases':['c0'],'type':'int'}]}");
        Object record = new GenericRecordBuilder(schema)
                .set("image", ByteBuffer.wrap(new byte[] {-1, 0, '"', -128}))
                .set("units", 7)
                .build();
        assertThat(readValues(writeFile(schema, "null", List.of(record)), DataType.INT, Long.MAX_VALUE))
                .containsExactly(7L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "deflate", "snappy", "zstandard", "bzip2", "xz"})
    void readsEachRecordOnceWhateverTheRanges(String codec) throws IOException {
        byte[] file = writeIds(codec, 100);
        for (long rangeBytes : new long[] {1, 7, 64, 300, file.length}) {
            assertThat(readValues(file, DataType.BIGINT, rangeBytes))
                    .isEqualTo(LongStream.range(0, 100).boxed().toList());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "deflate", "snappy", "zstandard", "bzip2", "xz"})
    void reportsDamageAsMalformedInput(String codec) throws IOException {
        byte[] file = writeIds(codec, 40);
        var random = new Random(2);
        for (int round = 0; round < 300; round++) {
            byte[] damaged = file.clone();
            damaged[random.nextInt(file.length)] = (byte) random.nextInt();
            try {
                assertThat(readValues(damaged, DataType.BIGINT, file.length)).hasSize(40);
            } catch (CinderException failure) {
                assertThat(failure.getCode()).isEqualTo(ErrorCode.MALFORMED_INPUT);
            }
        }
        assertThatThrownBy(() -> readValues(Arrays.copyOf(file, file.length - 1), DataType.BIGINT, file.length))
                .hasMessageContaining("truncated");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'type':'array','items':'null'} | feffffffffffffff7f | exceeds the limit
            'r'                             | 00                 | nests more than 128
            'string'                        | feffffff0f         | end within a value
            ['null','int']                  | 04                 | index=2
            'int'                           | 808080808040       | Invalid int
            'boolean'                       | 02                 | has the byte 2
            """)
    void refusesRecordsWithoutAllocatingWhatTheyClaim(String type, String hexBytes, String expectedMessage) {
        var transcoder = new AvroTranscoder(createPlan(DataType.STRING));
        byte[] bytes = HexFormat.of().parseHex(hexBytes);
        transcoder.setInput(bytes, 0, bytes.length);
        assertThatThrownBy(() -> transcoder.appendRecord(createSchema(type)))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(transcoder.getOutput().getLength()).isZero();
    }

    @Test
    void refusesASchemaWithALongChainOfReferences() {
        String text = IntStream.range(0, 2_000)
                .mapToObj(index ->
                        "{'name':'f%1$d','type':{'type':'record','name':'n%1$d','fields':[{'name':'a','type':['null','n%2$d']}]}}"
                                .formatted(index, (index + 1) % 2_000))
                .collect(Collectors.joining(",", "{'type':'record','name':'r','fields':[", "]}"));

        assertThatThrownBy(() -> AvroSchemas.parseSchema(List.of(text.replace('\'', '"'))))
                .isInstanceOf(InvalidValueException.class)
                .hasMessageContaining("2001 named types");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            $      | {"c0":1,"next":{"units":2,"next":null}}
            $.next | {"units":1,"next":{"units":2,"next":null}}
            """)
    void usesAliasesOnlyWhereNamesMatchColumns(String root, String expectedText) throws Exception {
        var transcoder = new AvroTranscoder(InputPlan.create(
                InputOptions.parse(Map.of("format", "avro", "json_root", root), InputDialect.NATIVE),
                ParsedInput.createColumns(DataType.INT),
                ZoneId.of("UTC")));
        transcoder.setInput(new byte[] {2, 2, 4, 0}, 0, 4);

        transcoder.appendRecord(
                parseSchema(
                        "{'type':'record','name':'r','fields':[{'name':'units','aliases':['c0'],'type':'int'},{'name':'next','type':['null','r']}]}"));

        assertThat(transcoder.getOutput()).hasToString(expectedText);
    }

    @ParameterizedTest
    @CsvSource({
        "int, ffffffff0f, ffffffff1f, -2147483648",
        "long, ffffffffffffffffff01, 82808080808080808002, -9223372036854775808"
    })
    void refusesIntegerWithMoreBitsThanItsType(String type, String widestHex, String overlongHex, String widestText)
            throws Exception {
        var transcoder = new AvroTranscoder(createPlan(DataType.BIGINT));
        Schema schema = createSchema("'" + type + "'");
        byte[] bytes = HexFormat.of().parseHex(widestHex + overlongHex);
        transcoder.setInput(bytes, 0, bytes.length);

        transcoder.appendRecord(schema);

        assertThat(transcoder.getOutput().toString()).contains(widestText);
        assertThatThrownBy(() -> transcoder.appendRecord(schema)).hasMessageContaining("bits of its type");
    }

    private static List<@Nullable Object> loadValues(String type, DataType columnType, @Nullable Object... values)
            throws IOException {
        Schema schema = createSchema(type);
        List<Object> records =
                Arrays.stream(values).map(value -> createRecord(schema, value)).toList();
        return readValues(writeFile(schema, "null", records), columnType, Long.MAX_VALUE);
    }

    /// Returns each record's value, or "rejected". It checks that each range starts where the previous one ends.
    private static List<@Nullable Object> readValues(byte[] file, DataType type, long rangeBytes) throws IOException {
        InputPlan plan = createPlan(type);
        var input = new RandomAccessInput() {
            @Override
            public long getSizeBytes() {
                return file.length;
            }

            @Override
            public void readFully(long position, ByteBuffer target) {
                target.put(file, (int) position, target.remaining());
            }
        };
        List<@Nullable Object> values = new ArrayList<>();
        var parser = new ChunkParser();
        long previousEnd = -1;
        for (long start = 0; start < file.length; start += rangeBytes) {
            var reader = new AvroFileReader(plan, input, new MemoryScratch(0), start, start + rangeBytes, null);
            if (start > 0) {
                assertThat(reader.getStartOffset()).isEqualTo(previousEnd);
            }
            while (reader.hasRemaining()) {
                AvroFileReader.Chunk chunk = reader.readChunk(200);
                ColumnBatch batch = plan.createBatch();
                ParseResult result = parser.parseChunk(chunk.text(), batch).addRejections(chunk.invalidRecords());
                int row = 0;
                for (long line = 1; line <= result.lineCount(); line++) {
                    boolean isRejected = Lists.transform(result.rejectedRows(), RejectedRow::line)
                            .contains(line);
                    values.add(isRejected ? "rejected" : batch.getVector(0).getObject(row++));
                }
            }
            previousEnd = reader.getEndOffset();
        }
        return values;
    }

    private static InputPlan createPlan(DataType type) {
        return InputPlan.create(
                InputOptions.parse(Map.of("format", "avro"), InputDialect.NATIVE),
                ParsedInput.createColumns(type),
                ZoneId.of("+08:00"));
    }

    private static byte[] writeIds(String codec, int count) throws IOException {
        return writeFile(
                IDS,
                codec,
                LongStream.range(0, count).mapToObj(id -> createRecord(IDS, id)).toList());
    }

    private static byte[] writeFile(Schema schema, String codec, List<Object> records) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var writer = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
            writer.setCodec(CodecFactory.fromString(codec))
                    .setSyncInterval(32)
                    .create(schema, bytes, "sixteen bytes ok".getBytes(UTF_8));
            for (Object record : records) {
                writer.append(record);
            }
        }
        return bytes.toByteArray();
    }

    private static Object createRecord(Schema schema, @Nullable Object value) {
        var record = new GenericData.Record(schema);
        record.put(0, value);
        return record;
    }

    private static Schema createSchema(String type) {
        return parseSchema("{'type':'record','name':'r','fields':[{'name':'c0','type':%s}]}".formatted(type));
    }

    private static Schema parseSchema(String text) {
        return new Schema.Parser().parse(text.replace('\'', '"'));
    }
}

package io.cinder.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import dev.hardwood.internal.reader.footer.ParquetMetadataReader;
import dev.hardwood.schema.FileSchema;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import io.cinder.format.ParsedInput;
import io.cinder.format.RejectedRow;
import io.cinder.format.TestData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetReaderTest {
    @TempDir
    private Path directory;

    private final List<RejectedRow> rejectedRows = new ArrayList<>();

    @Test
    void readsTheFilesOfParquetTestingWithExpectedJson() throws IOException {
        for (Path expectedFile : TestData.listFiles("parquet-testing/data", ".expected.json")) {
            byte[] file = Files.readAllBytes(Path.of(expectedFile.toString().replace(".expected.json", ".parquet")));
            List<Column> columns = inferColumns(file);
            List<List<Object>> rows = readRows(file, columns, Map.of());
            List<JsonNode> expectedRows = new ArrayList<>(new ObjectMapper()
                    .readTree(expectedFile.toFile())
                    .get("rows")
                    .valueStream()
                    .toList());
            if (expectedFile.endsWith("int96_from_spark.expected.json")) {
                assertThat(rejectedRows.removeLast().formatMessage())
                        .contains("line " + expectedRows.size(), "out of range");
                expectedRows.removeLast();
            }
            assertThat(rejectedRows).as("%s", expectedFile).isEmpty();
            assertThat(rows).as("%s", expectedFile).hasSameSizeAs(expectedRows);
            for (int row = 0; row < rows.size(); row++) {
                for (int index = 0; index < columns.size(); index++) {
                    assertValue(rows.get(row).get(index), expectedRows.get(row).get(index));
                }
            }
        }
    }

    @Test
    void readsTheFilesOfParquetTestingWithExpectedCsv() throws IOException {
        for (Path expectedFile : TestData.listFiles("parquet-testing/data", "_expect.csv")) {
            byte[] file = Files.readAllBytes(Path.of(expectedFile.toString().replace("_expect.csv", ".parquet")));
            try (CsvReader<CsvRecord> expected = CsvReader.builder().ofCsvRecord(expectedFile)) {
                assertThat(readRows(file, inferColumns(file), Map.of()).stream()
                                .map(row -> row.stream()
                                        .map(value -> Objects.toString(value, ""))
                                        .toList())
                                .toList())
                        .as("%s", expectedFile)
                        .isEqualTo(expected.stream()
                                .skip(1)
                                .map(CsvRecord::getFields)
                                .toList());
            }
        }
    }

    @Test
    void convertsOnlyTimestampsThatAreAdjustedToUtc() throws Exception {
        byte[] file =
                writeFile("SELECT TIMESTAMP '2031-03-09 02:30:00' AS c0, TIMESTAMPTZ '2031-03-09 02:30:00+00' AS c1");
        List<Column> columns = ParsedInput.createColumns(DataType.DATETIME, DataType.DATETIME);
        assertThat(readRows(file, columns, Map.of())).hasToString("[[2031-03-09T02:30, 2031-03-09T02:30]]");
        assertThat(readRows(file, columns, Map.of("timezone", "America/New_York")))
                .hasToString("[[2031-03-09T02:30, 2031-03-08T21:30]]");
    }

    @Test
    void convertsExactlyOrRejects() throws Exception {
        assertThat(convertValue("7315.20::DECIMAL(9,2)", DataType.ofDecimal(5, 2)))
                .contains("'7315.20'", "out of range");
        assertThat(convertValue("-1.230::DECIMAL(9,3)", DataType.ofDecimal(5, 2)))
                .isEqualTo("-1.23");
        assertThat(convertValue("1.234::DECIMAL(9,3)", DataType.ofDecimal(5, 2)))
                .contains("rounding");
        assertThat(convertValue("999", DataType.ofDecimal(5, 2))).isEqualTo("999.00");
        assertThat(convertValue("81234567890123456789.05", DataType.ofDecimal(22, 2)))
                .isEqualTo("81234567890123456789.05");
        assertThat(convertValue("4294967295::UINTEGER", DataType.BIGINT)).isEqualTo("4294967295");
        assertThat(convertValue("18446744073709551615::UBIGINT", DataType.BIGINT))
                .contains("out of range");
        assertThat(convertValue("1152921504606846976::DOUBLE", DataType.BIGINT)).isEqualTo("1152921504606846976");
        assertThat(convertValue("19.99::DOUBLE", DataType.ofDecimal(5, 2))).isEqualTo("19.99");
        assertThat(convertValue("1e300", DataType.FLOAT)).contains("out of range");
        assertThat(convertValue("'STORE-00417'", DataType.ofVarchar(8))).contains("too long");
        assertThat(convertValue("'\\xFF'::BLOB", DataType.STRING)).contains("UTF-8");
        assertThat(convertValue("TIMESTAMP_MS '1969-12-31 23:59:59.5'", DataType.DATETIME))
                .isEqualTo("1969-12-31 23:59:59.5");
        assertThat(convertValue("TIMESTAMP_NS '2027-01-08 10:00:00.000000001'", DataType.DATETIME))
                .contains("rounding");
        assertThat(convertValue("DATE '10000-01-01'", DataType.DATE)).contains("out of range");
    }

    @Test
    void readsSeveralRowGroupsAndBatchesWithRowNumbers() throws Exception {
        byte[] file = writeFile(
                "SELECT range AS c0, CASE WHEN range = 299000 THEN 'long' ELSE (range % 9)::TEXT END AS c1 FROM range(300000)");
        List<List<Object>> rows =
                readRows(file, ParsedInput.createColumns(DataType.INT, DataType.ofVarchar(1), DataType.DATE), Map.of());
        assertThat(rows.equals(LongStream.range(0, 300_000)
                        .filter(value -> value != 299_000)
                        .mapToObj(value -> Arrays.<Object>asList(value, Long.toString(value % 9), null))
                        .toList()))
                .isTrue();
        assertThat(rejectedRows).extracting(RejectedRow::line).containsExactly(299_001L);
    }

    @Test
    void refusesNestedAndMisspelledColumns() throws Exception {
        List<Column> columns = ParsedInput.createColumns(DataType.INT, DataType.STRING);
        byte[] nested = writeFile("SELECT 1 AS c0, [1] AS c1");
        byte[] misspelled = writeFile("SELECT 1 AS c0, 'a' AS cl");
        assertThatThrownBy(() -> readRows(nested, columns, Map.of())).hasMessageContaining("c1 is a list");
        assertThat(readRows(nested, columns, Map.of("columns", "C0"))).hasToString("[[1, null]]");
        assertThatThrownBy(() -> readRows(misspelled, columns, Map.of())).hasMessageContaining("unknown fields ['cl']");
    }

    @Test
    void reportsEveryTruncationAsMalformedInput() throws Exception {
        byte[] file = writeFile("SELECT 1 AS c0");
        for (int length = 0; length < file.length; length++) {
            byte[] truncated = Arrays.copyOf(file, length);
            assertThatThrownBy(() -> readRows(truncated, ParsedInput.createColumns(DataType.INT), Map.of()))
                    .hasMessageContaining("not a readable Parquet file");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"uncompressed", "snappy", "gzip", "zstd", "lz4_raw", "brotli"})
    void readsEveryCodec(String codec) throws Exception {
        byte[] file = writeFile(
                "SELECT range AS c0, 'a' || nullif(range % 5, 0) AS c1, 'b' || range AS c2 FROM range(1000)", codec);
        assertThat(readRows(file, ParsedInput.createColumns(DataType.INT, DataType.STRING, DataType.STRING), Map.of()))
                .isEqualTo(LongStream.range(0, 1000)
                        .mapToObj(value ->
                                Arrays.<Object>asList(value, value % 5 == 0 ? null : "a" + value % 5, "b" + value))
                        .toList());
    }

    private String convertValue(String expression, DataType type) throws Exception {
        List<List<Object>> rows =
                readRows(writeFile("SELECT " + expression + " AS c0"), ParsedInput.createColumns(type), Map.of());
        return rows.isEmpty()
                ? rejectedRows.getLast().formatMessage()
                : Values.formatValue(rows.getFirst().getFirst());
    }

    private byte[] writeFile(String query) throws SQLException, IOException {
        return writeFile(query, "snappy");
    }

    private byte[] writeFile(String query, String codec) throws SQLException, IOException {
        return DuckDbFiles.writeFile(directory, query, codec);
    }

    private List<List<Object>> readRows(byte[] file, List<Column> columns, Map<String, String> otherOptions)
            throws IOException {
        return new MemoryInput(file).readRows(columns, otherOptions, rejectedRows);
    }

    private static List<Column> inferColumns(byte[] file) throws IOException {
        FileSchema schema = FileSchema.fromSchemaElements(
                ParquetMetadataReader.readMetadata(new CheckedInput(new MemoryInput(file), _ -> {}))
                        .schema());
        return schema.getColumns().stream()
                .map(column -> new Column(
                        column.columnIndex(), column.name(), inferType(SourceType.of(column, Map.of())), true))
                .toList();
    }

    private static DataType inferType(SourceType source) {
        return switch (source.kind()) {
            case BOOLEAN -> DataType.BOOLEAN;
            case EXACT_NUMBER -> source.scale() == 0 ? DataType.BIGINT : DataType.ofDecimal(18, source.scale());
            case FLOATING_POINT -> DataType.DOUBLE;
            case LOCAL_TIMESTAMP, UTC_TIMESTAMP -> DataType.DATETIME;
            default -> DataType.STRING;
        };
    }

    private static void assertValue(Object actual, JsonNode expected) {
        switch (actual) {
            case null -> assertThat(expected.isNull()).isTrue();
            case Double number -> assertThat(number).isEqualByComparingTo(Double.valueOf(expected.asText()));
            case LocalDateTime dateTime
            when !expected.asText().contains(":") ->
                assertThat(Values.encodeDateTime(dateTime)).isEqualTo(expected.asLong());
            case LocalDateTime dateTime -> assertThat(dateTime).isEqualTo(expected.asText());
            // Binary columns without a string annotation are listed in hexadecimal.
            case String text ->
                assertThat(expected.asText()).isIn(text, HexFormat.of().formatHex(text.getBytes(UTF_8)));
            default -> assertThat(Values.formatValue(actual)).isEqualTo(expected.asText());
        }
    }
}

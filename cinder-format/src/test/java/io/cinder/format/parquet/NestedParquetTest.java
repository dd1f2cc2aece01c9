package io.cinder.format.parquet;

import static io.cinder.core.schema.DataType.BIGINT;
import static io.cinder.core.schema.DataType.JSON;
import static io.cinder.core.schema.DataType.STRING;
import static io.cinder.core.schema.DataType.ofArray;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.DataType.Field;
import io.cinder.format.ParsedInput;
import io.cinder.format.RejectedRow;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NestedParquetTest {
    private static final DataType LINES = ofArray(DataType.ofStruct(List.of(
            new Field("sku", STRING), new Field("amount", DataType.ofDecimal(6, 2)), new Field("day", DataType.DATE))));

    @TempDir
    private Path directory;

    private final List<RejectedRow> rejectedRows = new ArrayList<>();

    /// `write_files.py` beside the files writes them.
    @ParameterizedTest
    @ValueSource(strings = {"pyarrow", "pyarrow-legacy", "spark", "spark-legacy"})
    void readsTheEncodingsOfEachWriter(String name) throws IOException {
        byte[] file = Resources.toByteArray(Resources.getResource("nested/" + name + ".parquet"));
        List<List<Object>> expectedRows = List.of(
                List.of(
                        """
                        [{"sku":"A\\"é","amount":4.50,"day":"2027-01-08"},null,{"sku":null,"amount":null,"day":null}]""",
                        "{\"1\":[],\"2\":[\"x\",null],\"3\":null}",
                        "{\"tier\":\"gold\",\"scores\":[[1,null],[],null,[9007199254740993]]}",
                        "[true,false]"),
                List.of("[]", "{}", "{\"tier\":null,\"scores\":null}", "[]"),
                Arrays.asList(null, null, null, null));

        assertThat(readRows(
                        file,
                        LINES,
                        DataType.ofMap(DataType.INT, ofArray(STRING)),
                        DataType.ofStruct(
                                List.of(new Field("tier", STRING), new Field("scores", ofArray(ofArray(BIGINT))))),
                        ofArray(DataType.BOOLEAN)))
                .isEqualTo(expectedRows);
        assertThat(readRows(file, JSON, JSON, JSON, JSON)).isEqualTo(expectedRows);
    }

    @Test
    void readsRowsAcrossBatchesAndRowGroups() throws Exception {
        List<List<Object>> rows = readQuery(
                "SELECT [{'a': n, 'b': ['x' || n]} FOR n IN range(i, i + i % 4)] AS c0 FROM range(130000) t(i)", JSON);

        assertThat(rows.equals(LongStream.range(0, 130_000)
                        .mapToObj(row -> List.<Object>of(LongStream.range(row, row + row % 4)
                                .mapToObj(value -> "{\"a\":" + value + ",\"b\":[\"x" + value + "\"]}")
                                .collect(Collectors.joining(",", "[", "]"))))
                        .toList()))
                .isTrue();
    }

    @Test
    void continuesAfterInvalidAndOversizedRows() throws Exception {
        List<List<Object>> rows = readQuery("""
                SELECT * FROM (VALUES
                  ([{'sku': 'a'::BLOB, 'amount': 1.0}, {'sku': '\\xFF'::BLOB, 'amount': 2.0}, {'sku': 'b'::BLOB, 'amount': 3.0}]),
                  ([{'sku': 'c'::BLOB, 'amount': 0.001}]),
                  ([{'sku': 'd'::BLOB, 'amount': 1.0} FOR n IN range(100000)]),
                  ([{'sku': 'e'::BLOB, 'amount': 5.0}])) t(c0)""", LINES);

        assertThat(rows).containsExactly(List.of("[{\"sku\":\"e\",\"amount\":5.00,\"day\":null}]"));
        assertThat(rejectedRows.stream().map(RejectedRow::formatMessage))
                .satisfiesExactly(
                        message -> assertThat(message).contains("line 1", "UTF-8"),
                        message -> assertThat(message).contains("line 2", "at $[0].amount", "rounding"),
                        message -> assertThat(message).contains("line 3", "1048576 bytes"));
    }

    @Test
    void convertsLeavesLikeColumns() throws Exception {
        assertThat(readQuery(
                        """
                        SELECT [1152921504606846976::DOUBLE] AS c0, [TIMESTAMPTZ '2027-01-08 10:00:00.5+02'] AS c1,
                          ['nan'::DOUBLE, 0.1] AS c2, ['{"a": 1.10}'::JSON] AS c3, '[1, 2]' AS c4, ' null'::JSON AS c5""",
                        ofArray(BIGINT),
                        ofArray(DataType.DATETIME),
                        ofArray(DataType.DOUBLE),
                        ofArray(JSON),
                        ofArray(BIGINT),
                        JSON))
                .containsExactly(List.of(
                        "[1152921504606846976]",
                        "[\"2027-01-08 08:00:00.5\"]",
                        "[\"NaN\",0.1]",
                        "[{\"a\":1.10}]",
                        "[1,2]",
                        "null"));
    }

    private List<List<Object>> readQuery(String query, DataType... types) throws SQLException, IOException {
        return readRows(DuckDbFiles.writeFile(directory, query, "snappy"), types);
    }

    private List<List<Object>> readRows(byte[] file, DataType... types) throws IOException {
        return new MemoryInput(file).readRows(ParsedInput.createColumns(types), Map.of(), rejectedRows);
    }
}

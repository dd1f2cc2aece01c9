package io.cinder.format.parquet;

import static io.cinder.format.parquet.ParquetFileBuilder.BIT_PACKED;
import static io.cinder.format.parquet.ParquetFileBuilder.BOOLEAN;
import static io.cinder.format.parquet.ParquetFileBuilder.BYTE_ARRAY;
import static io.cinder.format.parquet.ParquetFileBuilder.INT32;
import static io.cinder.format.parquet.ParquetFileBuilder.INT64;
import static io.cinder.format.parquet.ParquetFileBuilder.PLAIN;
import static io.cinder.format.parquet.ParquetFileBuilder.RLE;
import static io.cinder.format.parquet.ParquetFileBuilder.RLE_DICTIONARY;
import static io.cinder.format.parquet.ParquetFileBuilder.encodeInt;
import static io.cinder.format.parquet.ParquetFileBuilder.encodeLong;
import static io.cinder.format.parquet.ParquetFileBuilder.encodeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import io.cinder.core.schema.DataType;
import io.cinder.format.ParsedInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Each short page follows a complete one, in an earlier file and in its own, whose bytes a reused buffer would hold.
class PageStreamTest {
    @ParameterizedTest
    @ValueSource(ints = {INT64, BYTE_ARRAY})
    void refusesPageWithFewerValuesThanItStates(int type) throws IOException {
        byte[] value = encodeValue(type);
        var complete = new ParquetFileBuilder(type).addDataPage(4, PLAIN, value, value, value, value);
        assertThat(readValues(complete)).containsExactly("7", "7", "7", "7");
        assertRefused(new ParquetFileBuilder(type).addDataPage(4, PLAIN, value));
        assertRefused(complete.addDataPage(4, PLAIN, value));
    }

    @ParameterizedTest
    @ValueSource(ints = {INT64, BYTE_ARRAY})
    void refusesShortDictionaryAndMissingIndexes(int type) throws IOException {
        byte[] value = encodeValue(type);
        byte[] bitWidth = {1};
        var complete = new ParquetFileBuilder(type)
                .addDictionaryPage(2, value, value)
                .addDataPage(4, RLE_DICTIONARY, bitWidth, encodeRun(4, 1));
        assertThat(readValues(complete)).containsExactly("7", "7", "7", "7");
        assertRefused(new ParquetFileBuilder(type)
                .addDictionaryPage(2, value)
                .addDataPage(4, RLE_DICTIONARY, bitWidth, encodeRun(4, 1)));
        assertRefused(new ParquetFileBuilder(type)
                .addDictionaryPage(1, value)
                .addDataPage(4, RLE_DICTIONARY, bitWidth, encodeRun(4, 1)));
        assertRefused(new ParquetFileBuilder(type)
                .addDictionaryPage(1, value)
                .addDataPage(4, RLE_DICTIONARY, bitWidth, encodeRun(3, 0)));
        assertRefused(complete.addDataPage(4, RLE_DICTIONARY, bitWidth));
    }

    @Test
    void readsOneDictionaryInSeveralBatchesAndRefusesASecond() throws IOException {
        byte[] bitWidth = {1};
        var file = new ParquetFileBuilder(BYTE_ARRAY).addDictionaryPage(2, encodeText("0"), encodeText("1"));
        List<Object> expected = new ArrayList<>();
        for (int page = 0; page < 5_000; page++) {
            file.addDataPage(60, RLE_DICTIONARY, bitWidth, encodeRun(60, page % 2));
            expected.addAll(Collections.nCopies(60, Integer.toString(page % 2)));
        }
        assertThat(readValues(file)).isEqualTo(expected);

        assertRefused(
                file.addDictionaryPage(1, encodeText("2")).addDataPage(1, RLE_DICTIONARY, bitWidth, encodeRun(1, 0)));
    }

    @Test
    void refusesPageWithFewerLevelsThanValues() throws IOException {
        var file = new ParquetFileBuilder(INT64).setOptional(RLE).addDataPage(2, PLAIN, encodeInt(2), encodeRun(2, 0));
        assertThat(readValues(file)).containsExactly(null, null);
        assertRefused(file.addDataPage(2, PLAIN, encodeInt(2), encodeRun(1, 0)));
        assertRefused(new ParquetFileBuilder(INT64).setOptional(RLE).addDataPage(2, PLAIN, encodeInt(0)));
    }

    @Test
    void readsBitPackedLevelsFromTheMostSignificantBit() throws IOException {
        byte[] levels = {0b0110_0000, (byte) 0b1000_0000};
        var file = new ParquetFileBuilder(INT64)
                .setOptional(BIT_PACKED)
                .addDataPage(10, PLAIN, levels, encodeLong(1), encodeLong(2), encodeLong(3));
        assertThat(readValues(file)).containsExactly(null, "1", "2", null, null, null, null, null, "3", null);
    }

    @Test
    void skipsThePaddingOfFastparquet() throws IOException {
        var file = new ParquetFileBuilder(INT64)
                .setWriterName("fastparquet-python version 2024.11.0 (build 0)")
                .addDataPage(1, PLAIN, encodeLong(7), new byte[8]);
        assertThat(readValues(file)).containsExactly("7");
        assertRefused(file.addDataPage(2, PLAIN, encodeLong(7), new byte[8]));
    }

    @Test
    void skipsThePaddingOfFastparquetAfterAFullByteOfBooleans() throws IOException {
        byte[] values = {(byte) 0xFF};
        var file = new ParquetFileBuilder(BOOLEAN)
                .setWriterName("fastparquet-python")
                .setOptional(RLE)
                .addDataPage(9, PLAIN, encodeInt(4), encodeRun(1, 0), encodeRun(8, 1), values, new byte[9]);
        assertThat(readValues(file)).hasSize(9).startsWith(null, "true").doesNotContain("false");
        var fileV2 = new ParquetFileBuilder(BOOLEAN)
                .setWriterName("fastparquet-python")
                .addDataPageV2(8, values, new byte[1]);
        assertThat(readValues(fileV2)).hasSize(8).containsOnly("true");
    }

    @Test
    void refusesDecimalThatDoesNotFitItsPhysicalType() throws IOException {
        var file = new ParquetFileBuilder(INT32).addDataPage(1, PLAIN, encodeInt(1999));
        assertThat(readValues(file.setDecimalType(9, 2))).containsExactly("19.99");
        assertThatThrownBy(() -> readValues(file.setDecimalType(12, 2))).hasMessageContaining("c0 has an invalid type");
    }

    private static byte[] encodeValue(int type) {
        return type == INT64 ? encodeLong(7) : encodeText("7");
    }

    private static byte[] encodeRun(int length, int value) {
        return new byte[] {(byte) (length << 1), (byte) value};
    }

    private static void assertRefused(ParquetFileBuilder file) {
        assertThatThrownBy(() -> readValues(file))
                .isInstanceOf(CinderException.class)
                .hasMessageContaining("not a readable Parquet file");
    }

    private static List<Object> readValues(ParquetFileBuilder file) throws IOException {
        return file
                .buildFile()
                .readRows(ParsedInput.createColumns(DataType.STRING), Map.of(), new ArrayList<>())
                .stream()
                .map(List::getFirst)
                .toList();
    }
}

package io.cinder.format;

import static io.cinder.format.ParsedInput.createColumns;
import static io.cinder.format.ParsedInput.createPlan;
import static io.cinder.format.ParsedInput.parse;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Line endings, byte order marks and encodings leave no stray bytes in a string.
class TextEncodingTest {
    private static final String MARK = "\uFEFF";
    private static final List<Column> COLUMNS = createColumns(DataType.STRING, DataType.STRING);
    private static final List<Object> ROW = List.of("a", "b");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a,b\r\r\n",
                "a,\"b\"\r\r\n",
                "a,b\r\r\na,b\na,b\r\n",
                MARK + "a,b\na,b\n",
                MARK + MARK + "a,b\r\n"
            })
    void removesCarriageReturnsAndMarksAroundLines(String lines) {
        String input = lines.repeat(400);
        for (int stepBytes : new int[] {1, Integer.MAX_VALUE}) {
            assertThat(parse(createPlan(COLUMNS), input.getBytes(UTF_8), stepBytes)
                            .getValidRows())
                    .hasSize((int)
                            input.chars().filter(character -> character == '\n').count())
                    .containsOnly(ROW);
        }
    }

    @Test
    void keepsCarriageReturnsAndMarksThatAreData() {
        assertThat(readRows("a,b\r\r\n".getBytes(UTF_8), "line_delimiter=\\r\\n"))
                .containsExactly(ROW);
        assertThat(readRows(("\"" + MARK + "a\",\"b\r\"\r\r\n").getBytes(UTF_8)))
                .containsExactly(List.of(MARK + "a", "b\r"));
    }

    @Test
    void namesAMarkThatCannotBeSkipped() {
        assertThat(readRows((MARK + MARK + "\"a\",b\n" + MARK).getBytes(UTF_8))).containsExactly(ROW);
        assertThat(parse(createPlan(COLUMNS), (MARK + "\"a\",b\n").repeat(2))
                        .fatalError()
                        .formatMessage())
                .contains("line 2", "byte order mark");
        assertThat(parse(createPlan(COLUMNS, "format=json"), (MARK + "{\"c0\":1}\n").repeat(2))
                        .toString())
                .contains("byte order mark");
    }

    @ParameterizedTest
    @CsvSource({"UTF-16LE,UTF-16", "UTF-16LE,UTF-16LE", "UTF-16BE,UTF-16BE", "UTF-32LE,UTF-32", "UTF-32BE,UTF-32BE"})
    void skipsRepeatedMarksOfTheDeclaredEncoding(Charset actual, String declared) {
        assertThat(readRows((MARK + MARK + "a,b\n").getBytes(actual), "encoding=" + declared))
                .containsExactly(ROW);
    }

    @ParameterizedTest
    @CsvSource({
        "UTF-8,windows-1252",
        "UTF-8,GBK",
        "UTF-8,UTF-16",
        "UTF-16LE,UTF-16BE",
        "UTF-16BE,ISO-8859-1",
        "UTF-32LE,UTF-16"
    })
    void refusesMarkThatContradictsTheEncoding(Charset actual, String declared) {
        assertThatThrownBy(() -> readRows((MARK + "a,b\n").getBytes(actual), "encoding=" + declared))
                .hasMessageEndingWith("set encoding to " + actual);
    }

    @Test
    void refusesMarksOfSeveralEncodings() {
        assertThatThrownBy(() -> readRows(Bytes.concat(MARK.getBytes(UTF_8), (MARK + "a,b").getBytes(UTF_16LE))))
                .hasMessageContaining("UTF-16");
        assertThatThrownBy(() -> readRows((MARK + "\u00ef\u00bb\u00bfa,b").getBytes(UTF_8)))
                .hasMessageContaining("encoded as UTF-8 twice");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
    void refusesWideTextWithoutAMarkUnlessItIsDeclared(Charset encoding) {
        for (String name : List.of("a", "\u0418\u0432\u0430\u043d", "\u4e0a\u6d77")) {
            byte[] input = (name + ",b\n").getBytes(encoding);
            assertThatThrownBy(() -> readRows(input)).hasMessageContaining("set encoding to " + encoding);
            assertThatThrownBy(() -> readRows(input, "encoding=ISO-8859-1"))
                    .hasMessageContaining("set encoding to " + encoding);
            assertThat(readRows(input, "encoding=" + encoding)).containsExactly(List.of(name, "b"));
        }
    }

    /// The whole input would be one line, and skipping it would load no rows.
    @Test
    void refusesTheWrongWideEncoding() {
        String text = "title\na,b\n";
        assertThat(readRows(text.getBytes(UTF_16BE), "encoding=UTF-16", "skip_lines=1"))
                .containsExactly(ROW);
        assertThatThrownBy(() -> readRows(text.getBytes(UTF_16LE), "encoding=UTF-16", "skip_lines=1"))
                .hasMessageEndingWith("set encoding to UTF-16LE");
        assertThatThrownBy(() -> readRows(text.getBytes(UTF_8), "encoding=UTF-16LE", "skip_lines=1"))
                .hasMessageEndingWith("set encoding to UTF-8");
        assertThatThrownBy(() -> readRows("\u6d77".getBytes(UTF_16LE), "encoding=UTF-16"))
                .hasMessageEndingWith("UTF-16LE or UTF-16BE");
    }

    @Test
    void keepsNulBytesOfUtf8() {
        assertThat(readRows("a\0b\n".getBytes(UTF_8), "column_separator=\\x00")).containsExactly(ROW);
        assertThat(readRows("1,\0\n".repeat(2).getBytes(UTF_8))).containsOnly(List.of("1", "\0"));
        assertThat(readRows("a\0,\0".getBytes(UTF_8), "encoding=UTF-8")).containsExactly(List.of("a\0", "\0"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"csv|\"a\",b", "json|{\"c0\":\"a\",\"c1\":\"b\"}"})
    void skipsMarksAndRejectsWideTextInEachMessage(String format, String record) {
        byte[][] messages = {
            (MARK + record).getBytes(UTF_8),
            record.getBytes(UTF_16BE),
            (MARK + MARK + record + "\r\r\n").getBytes(UTF_8)
        };
        int[] offsets = {InputChunk.PADDING_BYTES, messages[0].length, messages[1].length, messages[2].length};
        Arrays.parallelPrefix(offsets, Integer::sum);
        InputPlan plan = createPlan(COLUMNS, "format=" + format);
        ColumnBatch batch = plan.createBatch();

        ParseResult result = new ChunkParser()
                .parseMessages(
                        plan,
                        ParsedInput.padBytes(Bytes.concat(messages), new Random(1)),
                        offsets,
                        messages.length,
                        batch);

        assertThat(IntStream.range(0, batch.getRowCount()).mapToObj(batch::getRow))
                .containsExactly(ROW, ROW);
        assertThat(result.rejectedRows()).extracting(RejectedRow::line).containsExactly(2L);
    }

    @ParameterizedTest
    @CsvSource({"ISO-2022-KR,612c1b2429430e2d210f", "x-ISCII91,612c61ef6263"})
    void refusesBytesThatADecoderReplaces(String encoding, String hexInput) {
        assertThatThrownBy(() -> readRows(HexFormat.of().parseHex(hexInput), "encoding=" + encoding))
                .hasMessageContaining("not valid in encoding=" + encoding);
    }

    @ParameterizedTest
    @CsvSource({"ISO-2022-KR,이름", "x-ISCII91,नाम", "UTF-16,b\uFFFD", "GB18030,b\uFFFD"})
    void keepsEveryCharacterOfTheEncoding(Charset encoding, String value) {
        assertThat(readRows(("a," + value + "\n").getBytes(encoding), "encoding=" + encoding))
                .containsExactly(List.of("a", value));
    }

    private static List<List<Object>> readRows(byte[] input, String... options) {
        InputPlan plan = createPlan(COLUMNS, options);
        byte[] text = new byte[1024];
        try (var decoder = new InputDecoder(plan.getOptions())) {
            decoder.addInput(ByteBuffer.wrap(input));
            decoder.endInput();
            return parse(plan, Arrays.copyOf(text, decoder.read(text, 0, text.length)), 1)
                    .getValidRows();
        }
    }
}

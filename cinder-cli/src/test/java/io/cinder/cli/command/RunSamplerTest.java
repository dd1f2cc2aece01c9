package io.cinder.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunSamplerTest {
    private static final String JSON_ROWS = formatRows("{\"id\":%d,\"tags\":[{\"a\":\"]\"},{\"b\":2}]}", 0, ",");
    private static final String CSV_ROWS = formatRows("%d,a", 0, "\n");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            $.data      | {"schema":{"fields":[OTHER]},"data":[ROWS],"errors":[OTHER]}
            $.data      | [{"meta":{"data":[OTHER]},"data":[ROWS]}, {"name":"data","list":[OTHER]}]
            $.a.é       | {"a":{"b":[OTHER],"\\u00e9":[ROWS],"c":[OTHER]},"é":[OTHER]}
            $.a[1].rows | {"a":[{"rows":[OTHER]},{"rows":[ROWS]},{"rows":[OTHER]}]}
            """)
    void samplesOnlyTheRowsUnderJsonRoot(String root, String template) {
        String text = template.replace("ROWS", JSON_ROWS).replace("OTHER", formatRows("{\"name\":%d}", 0, ","));

        assertThat(sampleRuns(text, Map.of("format", "json", "json_root", root)))
                .isNotEmpty()
                .isEqualTo(sampleRuns("[" + JSON_ROWS + "]", Map.of("format", "json")));
    }

    @Test
    void samplesSingleRowUnderJsonRootWithoutItsEnvelope() {
        String text = formatRows("{\"sent\":1,\"row\":{\"id\":%d}}", 0, "\n");

        assertThat(sampleRuns(text, Map.of("format", "json", "json_root", "$.row")))
                .isEqualTo(sampleRuns(formatRows("{\"id\":%d}", 0, "\n"), Map.of("format", "json")));
    }

    @Test
    void treatsLinesOfQuotedFieldAsOneRecord() {
        String row = "%d,\"" + formatRows("at line \"\"%d\"\"", 0, "\n") + "\",end";

        assertThat(sampleRuns(formatRows(row, 0, "\n"), Map.of()))
                .doesNotContainAnyElementsOf(sampleRuns(formatRows(row, 100, "\n"), Map.of()));
    }

    @Test
    void ignoresHeadersAndLineDelimiters() {
        assertThat(sampleRuns(CSV_ROWS, Map.of()))
                .isEqualTo(sampleRuns("\"title\n" + CSV_ROWS, Map.of("skip_lines", "1")))
                .isEqualTo(sampleRuns("id,\"long\nname\"\n" + CSV_ROWS, Map.of("format", "csv_with_names")))
                .isEqualTo(sampleRuns(CSV_ROWS.replace("\n", "<>"), Map.of("line_delimiter", "<>")));
    }

    @Test
    void distinguishesAssignmentsByValueButNotBySpelling() {
        assertThat(sampleRuns(CSV_ROWS, Map.of("columns", "id,name,d=1,e=2")))
                .isEqualTo(sampleRuns(CSV_ROWS, Map.of("columns", "id, name, e = 2, `D` = 1")))
                .doesNotContainAnyElementsOf(sampleRuns(CSV_ROWS, Map.of("columns", "id,name,d=2,e=2")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            csv  | %d,a
            json | {"id":%d}
            """)
    void recognizesReorderedRecords(String format, String row) {
        List<String> rows = (formatRows(row, 0, "\n") + "\n" + formatRows(row, 10, "\n"))
                .lines()
                .toList();

        assertThat(sampleRuns(String.join("\n", rows.reversed()), Map.of("format", format)))
                .containsAnyElementsOf(sampleRuns(String.join("\n", rows), Map.of("format", format)));
    }

    @Test
    void distinguishesFilesWithEqualSumsOfFieldsOrEqualCountsOfFewRecords() {
        assertThat(Stream.of("a,0\nb,0", "a,1\nb,1", "c,0\nc,3", "c,1\nc,2", "0\n0\n1\n1", "1\n1\n0\n0")
                        .flatMap(text -> sampleRuns(text, Map.of()).stream()))
                .doesNotHaveDuplicates();
    }

    private static String formatRows(String format, int firstId, String delimiter) {
        return IntStream.range(firstId, firstId + 20)
                .mapToObj(format::formatted)
                .collect(Collectors.joining(delimiter));
    }

    private static List<HashCode> sampleRuns(String text, Map<String, String> options) {
        var sampler = new RunSampler(InputOptions.parse(options, InputDialect.NATIVE));
        for (byte value : text.getBytes(UTF_8)) {
            sampler.addBytes(new byte[] {value}, 1);
        }
        return sampler.finishInput().checked();
    }
}

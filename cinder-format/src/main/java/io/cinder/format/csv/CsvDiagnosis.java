package io.cinder.format.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.cinder.format.value.Excerpts;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/// Explains why a line does not have the expected fields, and which option would read it.
final class CsvDiagnosis {
    static final String CARRIAGE_RETURN_ADVICE =
            "lines seem to end with a carriage return alone; set line_delimiter to \\r";

    static final String EMPTY_ROW_ADVICE =
            "the row is empty: the line has only separators; set skip_empty_rows to true to skip such lines, or to false to load them";
    private static final List<String> COMMON_SEPARATORS = List.of(",", "\t", ";", "|", "\u0001");

    private CsvDiagnosis() {}

    static String describeFieldCount(CsvSyntax syntax, String line, int expectedCount, int actualCount) {
        String advice = suggestSyntax(syntax, line, expectedCount, actualCount)
                .orElse(
                        actualCount > expectedCount
                                ? "quote values that contain the separator, or list every field in columns, with _ for each one to skip"
                                : "set columns if the input has only some columns, or skip_lines if this line is a title");
        return "expected %d columns but found %d with column_separator '%s'; %s"
                .formatted(
                        expectedCount, actualCount, Excerpts.formatText(new String(syntax.separator(), UTF_8)), advice);
    }

    /// Suggests another format, line delimiter or separator, if the line points to one.
    static Optional<String> suggestSyntax(CsvSyntax syntax, String line, int expectedCount, int actualCount) {
        if (line.startsWith("{") || line.startsWith("[")) {
            return Optional.of("if the input is JSON, set format to json");
        }
        if (hasBareCarriageReturn(syntax, line)) {
            return Optional.of(CARRIAGE_RETURN_ADVICE);
        }
        if (line.startsWith("sep=")) {
            return Optional.of("this line declares a separator; set column_separator to it, and skip_lines to 1");
        }
        return COMMON_SEPARATORS.stream()
                .filter(separator ->
                        !Arrays.equals(separator.getBytes(UTF_8), syntax.separator()) && line.contains(separator))
                .filter(separator ->
                        Math.abs(countFields(line, separator) - expectedCount) < Math.abs(actualCount - expectedCount)
                                || actualCount == 1)
                .min(Comparator.comparingInt(separator -> Math.abs(countFields(line, separator) - expectedCount)))
                .map(separator -> "the likely separator is '%s', so set column_separator to it"
                        .formatted(Excerpts.formatText(separator)));
    }

    static boolean hasBareCarriageReturn(CsvSyntax syntax, String line) {
        String content = line.strip();
        return syntax.hasDefaultLineDelimiter() && content.contains("\r") && !content.contains("\n");
    }

    /// Returns whether the delimiter is a line ending, and `line` has several lines that end with another one.
    static boolean hasOtherLineEnding(CsvSyntax syntax, String line) {
        return CharMatcher.anyOf("\r\n").matchesAllOf(new String(syntax.lineDelimiter(), UTF_8))
                && line.strip().lines().count() > 1;
    }

    static String describeLineEndings(CsvSyntax syntax) {
        return syntax.hasDefaultLineDelimiter()
                ? CARRIAGE_RETURN_ADVICE
                : "lines end with no line_delimiter; set line_delimiter to their line ending";
    }

    private static int countFields(String line, String separator) {
        return CharMatcher.anyOf(separator).countIn(line) + 1;
    }
}

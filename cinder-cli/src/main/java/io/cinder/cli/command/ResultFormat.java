package io.cinder.cli.command;

import io.cinder.client.SqlResult;
import io.cinder.tools.support.JsonText;
import io.cinder.tools.support.TextTable;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// How `cinder sql` prints a result.
enum ResultFormat {
    TABLE,
    /// RFC 4180 with a header row and `\N` for NULL, which `format: csv_with_names` loads.
    CSV,
    /// One object per statement, as in the HTTP API.
    JSON;

    private static final Pattern UNQUOTED_FIELD = Pattern.compile("[^\",\\\\\r\n]+");

    void printResult(SqlResult result, PrintWriter output) {
        List<String> header =
                result.columns().stream().map(SqlResult.Field::name).toList();
        switch (this) {
            case TABLE -> printTable(header, result, output);
            case CSV -> printCsv(header, result, output);
            case JSON -> output.println(JsonText.formatLine(result));
        }
        output.flush();
    }

    private static void printTable(List<String> header, SqlResult result, PrintWriter output) {
        if (header.isEmpty()) {
            output.println("OK");
            return;
        }
        var table = new TextTable(header);
        result.rows()
                .forEach(row -> table.addRow(row.stream()
                        .map(value -> Objects.toString(value, "NULL"))
                        .toList()));
        table.printTo(output);
    }

    private static void printCsv(List<String> header, SqlResult result, PrintWriter output) {
        if (!header.isEmpty()) {
            output.print(formatCsvLine(header));
            result.rows().forEach(row -> output.print(formatCsvLine(row)));
        }
    }

    private static String formatCsvLine(List<?> values) {
        return values.stream().map(ResultFormat::formatCsvField).collect(Collectors.joining(",", "", "\n"));
    }

    private static String formatCsvField(@Nullable Object value) {
        if (value == null) {
            return "\\N";
        }
        String text = value.toString();
        return UNQUOTED_FIELD.matcher(text).matches() ? text : '"' + text.replace("\"", "\"\"") + '"';
    }
}

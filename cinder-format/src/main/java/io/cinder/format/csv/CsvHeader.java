package io.cinder.format.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.format.convert.FieldMapping;
import io.cinder.format.value.Excerpts;
import java.util.List;

/// The line of field names.
public record CsvHeader(String line, List<String> names) {
    /// The column limit of common spreadsheets. It bounds the memory for the names and for one row's field bounds.
    static final int MAX_FIELD_COUNT = 16_384;

    /// Maps the fields to `columns` by name.
    public FieldMapping mapColumns(CsvSyntax syntax, List<Column> columns) {
        FieldMapping mapping = FieldMapping.matchNames(names, columns);
        if (mapping.findAbsentColumns(columns).size() == columns.size()) {
            throw createError(
                    "names no column of the table with column_separator '%s'; %s"
                            .formatted(
                                    Excerpts.formatText(new String(syntax.separator(), UTF_8)),
                                    CsvDiagnosis.suggestSyntax(syntax, line, columns.size(), names.size())
                                            .orElse(
                                                    "set skip_lines to the number of lines above the header, or format to csv if there is no header")));
        }
        mapping.checkSpelling(names, columns, "The header line");
        mapping.checkRequiredColumns(columns, ErrorCode.MALFORMED_INPUT, "The header line");
        return mapping;
    }

    /// Fails if the header has one of `fieldNames`, which map by position, at another position.
    public void checkOrder(List<String> fieldNames) {
        List<String> expectedNames =
                fieldNames.stream().map(FieldMapping::normalizeName).toList();
        for (int field = 0; field < names.size(); field++) {
            String name = FieldMapping.normalizeName(names.get(field));
            boolean matches =
                    field < expectedNames.size() && expectedNames.get(field).equals(name);
            if (!matches && expectedNames.contains(name)) {
                throw createError(
                        "has %s as field %d, but the columns option has it as field %d; list the fields in the order of the input, or use format csv with skip_lines"
                                .formatted(name, field + 1, expectedNames.indexOf(name) + 1));
            }
        }
    }

    public boolean hasSpaceAfterEachSeparator() {
        return names.stream().skip(1).allMatch(name -> name.startsWith(" "));
    }

    private CinderException createError(String reason) {
        return new CinderException(
                ErrorCode.MALFORMED_INPUT, "The header line '%s' %s".formatted(Excerpts.formatText(line), reason));
    }
}

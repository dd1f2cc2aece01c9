package io.cinder.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.cinder.format.convert.FieldMapping;
import io.cinder.format.convert.FieldMarkers;
import io.cinder.format.csv.CsvSyntax;
import io.cinder.format.json.JsonPath;
import io.cinder.format.value.DateOrder;
import io.cinder.format.value.ValueSyntax;
import java.math.RoundingMode;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The options that say how to read a load's input, with all defaults applied. `docs/input-formats.md` lists them.
///
/// @param encodingDeclared whether the request sets `encoding`
/// @param trimSpaceDeclared whether the request sets `trim_space`, to either value
/// @param skipEmptyRows null if the request does not set `skip_empty_rows`
/// @param skippedLineCount the CSV lines to skip, before the header if there is one
/// @param headerLineCount 0, 1 for `csv_with_names`, or 2 for `csv_with_names_and_types`
/// @param fieldNames the plain names in `columns`; empty if the fields are the table's columns
/// @param hiddenFieldNames optional CSV fields after the table's columns
/// @param assignments the `name=expression` items in `columns`, which the caller evaluates
/// @param precedingFilter a condition on the fields, which the caller evaluates
/// @param where a condition on the rows after the assignments, which the caller evaluates
/// @param partitionNames the only partitions that the caller accepts rows for; empty for all
/// @param skipSimilarKeys has no effect on rows, but is part of the fingerprints of committed labels
/// @param skipUnknownKeys whether a JSON object may both have an unknown key and lack a column; null, which acts as
///     false, if the request does not set it
/// @param timeZone replaces the table's time zone for this load
public record InputOptions(
        InputFormat format,
        Compression compression,
        Charset encoding,
        boolean encodingDeclared,
        CsvSyntax csvSyntax,
        boolean trimSpaceDeclared,
        @Nullable Boolean skipEmptyRows,
        int skippedLineCount,
        int headerLineCount,
        List<String> fieldNames,
        List<String> hiddenFieldNames,
        List<String> assignments,
        @Nullable String precedingFilter,
        @Nullable String where,
        List<String> partitionNames,
        List<JsonPath> jsonPaths,
        JsonPath jsonRoot,
        boolean skipSimilarKeys,
        @Nullable Boolean skipUnknownKeys,
        ValueSyntax valueSyntax,
        @Nullable ZoneId timeZone,
        ChangeOptions changes,
        List<ChildTable> childTables) {

    private static final Pattern ASSIGNMENT_TARGET = Pattern.compile("^(?:`[^`]*+`|[^=`])*+=");

    /// Reads the options under their Doris and StarRocks names, in any spelling, and ignores other entries.
    public static InputOptions parse(Map<String, String> options, InputDialect dialect) {
        return new InputOptionsParser(new OptionReader(options), dialect).parseOptions();
    }

    /// Returns the options of an input of [InputFormat#BATCHES] whose columns have the given names.
    public static InputOptions ofBatches(List<String> fieldNames) {
        return ofBatches(fieldNames, Map.of());
    }

    /// @param options those of [ChangeOptions]
    public static InputOptions ofBatches(List<String> fieldNames, Map<String, String> options) {
        return new InputOptionsParser(new OptionReader(options), InputDialect.NATIVE).createBatchOptions(fieldNames);
    }

    /// Returns the normalized names that [#parse] ignores.
    public static List<String> findUnknownNames(Map<String, String> options) {
        var reader = new OptionReader(options);
        new InputOptionsParser(reader, InputDialect.NATIVE).parseOptions();
        return reader.findUnreadNames();
    }

    /// Unlike the `columns` option, this keeps the `hiddenFieldNames`.
    public InputOptions withFieldNames(List<String> names) {
        return copyOptions(names, changes);
    }

    /// Returns the options with which the same input sets only the columns `names`.
    public InputOptions toPartialUpdate(List<String> names) {
        return copyOptions(
                names,
                new ChangeOptions(
                        changes.mergeType(), changes.deleteCondition(), changes.sequenceColumnName(), null, true));
    }

    private InputOptions copyOptions(List<String> names, ChangeOptions newChanges) {
        return new InputOptions(
                format,
                compression,
                encoding,
                encodingDeclared,
                csvSyntax,
                trimSpaceDeclared,
                skipEmptyRows,
                skippedLineCount,
                headerLineCount,
                names,
                hiddenFieldNames,
                assignments,
                precedingFilter,
                where,
                partitionNames,
                jsonPaths,
                jsonRoot,
                skipSimilarKeys,
                skipUnknownKeys,
                valueSyntax,
                timeZone,
                newChanges,
                childTables);
    }

    /// Returns whether the n-th field or path of the input stands for the n-th column of the table.
    public boolean dependsOnColumnOrder() {
        return fieldNames.isEmpty() && (format == InputFormat.CSV ? headerLineCount == 0 : !jsonPaths.isEmpty());
    }

    public boolean hasExpressions() {
        return !assignments.isEmpty() || precedingFilter != null || where != null || changes.deleteCondition() != null;
    }

    public List<String> listChildTableNames() {
        return Lists.transform(childTables, ChildTable::tableName);
    }

    /// Returns the text of each filter, and of the value of each assignment.
    public List<String> listExpressions() {
        return Stream.concat(
                        assignments.stream()
                                .map(assignment ->
                                        ASSIGNMENT_TARGET.matcher(assignment).replaceFirst("")),
                        Stream.of(precedingFilter, where, changes.deleteCondition())
                                .filter(Objects::nonNull))
                .toList();
    }

    /// Returns whether the input must pass through an [InputDecoder].
    public boolean needsDecoding() {
        return compression != Compression.NONE || !encoding.equals(UTF_8);
    }

    /// Returns the options that determine which rows the decoded input yields, in one spelling.
    ///
    /// Stored fingerprints depend on this text, so it must never change for an existing request. It mentions
    /// no table column, and an option appears only if it differs from a fixed baseline, so that new options leave
    /// it unchanged.
    public String getCanonicalForm() {
        return getCanonicalForm(UnaryOperator.identity());
    }

    /// Like [#getCanonicalForm()], with the result of `normalizeExpression` in place of each expression.
    public String getCanonicalForm(UnaryOperator<String> normalizeExpression) {
        StringBuilder form = new StringBuilder(format.name());
        if (format == InputFormat.CSV) {
            appendCsvOptions(form);
        }
        fieldNames.forEach(name -> appendOption(form, "field", FieldMapping.normalizeName(name), null));
        assignments.forEach(
                assignment -> appendOption(form, "assignment", normalizeExpression.apply(assignment), null));
        appendOption(
                form,
                "preceding_filter",
                precedingFilter == null ? null : normalizeExpression.apply(precedingFilter),
                null);
        appendOption(form, "where", where == null ? null : normalizeExpression.apply(where), null);
        appendOption(form, "merge_type", changes.mergeType(), ChangeOptions.MergeType.APPEND);
        String deleteCondition = changes.deleteCondition();
        appendOption(form, "delete", deleteCondition == null ? null : normalizeExpression.apply(deleteCondition), null);
        appendOption(form, "sequence_column", changes.sequenceColumnName(), null);
        appendOption(form, "partial", changes.isPartial(), false);
        partitionNames.forEach(name -> appendOption(form, "partition", name, null));
        jsonPaths.forEach(path -> appendOption(form, "jsonpath", path.getCanonicalForm(), null));
        appendOption(form, "json_root", jsonRoot.getCanonicalForm(), "$");
        appendOption(form, "skip_unknown_keys", skipUnknownKeys, true);
        appendOption(form, "skip_similar_keys", skipSimilarKeys, false);
        appendOption(form, "decimal_separator", valueSyntax.decimalSeparator(), '.');
        appendOption(form, "thousands_separator", valueSyntax.thousandsSeparator(), null);
        appendOption(form, "date_order", valueSyntax.dateOrder(), DateOrder.YMD);
        appendOption(form, "time_rounding", valueSyntax.timeRounding(), RoundingMode.UNNECESSARY);
        appendOption(form, "parse_json_strings", valueSyntax.parsesJsonStrings(), null);
        appendOption(form, "timezone", timeZone == null ? null : timeZone.normalized(), null);
        childTables.forEach(
                child -> appendOption(form, "child_table", child.getCanonicalForm(normalizeExpression), null));
        return form.toString();
    }

    private void appendCsvOptions(StringBuilder form) {
        appendOption(form, "column_separator", HexFormat.of().formatHex(csvSyntax.separator()), "2c");
        appendOption(form, "line_delimiter", HexFormat.of().formatHex(csvSyntax.lineDelimiter()), "0a");
        // Undeclared quoting loads only input on which both endpoints agree, so a retry may use either endpoint.
        if (csvSyntax.quoting() != CsvSyntax.Quoting.UNDECLARED) {
            String enclose =
                    csvSyntax.quoting() == CsvSyntax.Quoting.NONE ? "none" : Character.toString(csvSyntax.quote());
            appendOption(
                    form,
                    "enclose",
                    enclose,
                    InputOptionsParser.isUsuallyQuoted(csvSyntax.separator()) ? "\"" : "none");
        }
        appendOption(form, "escape", csvSyntax.escape(), CsvSyntax.NO_ESCAPE);
        appendOption(form, "escape_sequences", csvSyntax.escapeSequences() == CsvSyntax.EscapeSequences.DECODED, false);
        appendOption(form, "escape_unquoted", csvSyntax.escapesUnquotedFields(), true);
        appendOption(form, "keep_carriage_returns", csvSyntax.keepsCarriageReturns(), false);
        FieldMarkers markers = csvSyntax.markers();
        appendOption(form, "null_value", Strings.nullToEmpty(markers.nullMarker()), FieldMarkers.DEFAULT_NULL_MARKER);
        appendOption(form, "empty_field_as_null", markers.emptyIsNull(), false);
        appendOption(form, "empty_value", markers.emptyMarker(), null);
        appendOption(form, "trim_space", csvSyntax.trimSpace(), false);
        appendOption(form, "trim_double_quotes", csvSyntax.trimDoubleQuotes(), false);
        appendOption(form, "skip_empty_rows", skipEmptyRows, false);
        appendOption(form, "skip_lines", skippedLineCount, 0);
        appendOption(form, "header_lines", headerLineCount, 0);
    }

    static void appendOption(StringBuilder form, String name, @Nullable Object value, @Nullable Object baseline) {
        if (value != null && !value.equals(baseline)) {
            String text = value.toString();
            form.append(';')
                    .append(name)
                    .append('=')
                    .append(text.length())
                    .append(':')
                    .append(text);
        }
    }
}

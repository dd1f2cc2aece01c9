package io.cinder.format;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.format.convert.ArrayRanges;
import io.cinder.format.convert.DeleteFlag;
import io.cinder.format.convert.FieldMapping;
import io.cinder.format.convert.UntypedFields;
import io.cinder.format.value.GroupingCheck;
import io.cinder.format.value.ValueCaster;
import io.cinder.format.value.ValueSyntax;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Input options bound to the columns that a load produces. Immutable, and shared by the threads of a load.
public final class InputPlan {
    private final InputOptions options;
    private final List<Column> columns;
    private final @Nullable String sequenceName;
    private final ValueCaster caster;
    private final @Nullable TextFormat textFormat;

    private InputPlan(
            InputOptions options,
            List<String> fieldNames,
            List<Column> columns,
            @Nullable String sequenceName,
            ZoneId tableTimeZone) {
        this.options = options;
        this.sequenceName = sequenceName;
        this.columns = appendRangeColumns(columns, options);
        caster = new ValueCaster(
                chooseSyntax(options.valueSyntax(), columns),
                Objects.requireNonNullElse(options.timeZone(), tableTimeZone));
        textFormat = switch (options.format()) {
            case CSV -> new CsvFormat(options, columns, fieldNames, sequenceName);
            case JSON, AVRO -> new JsonFormat(options, columns, fieldNames);
            case PARQUET, BATCHES -> null;
        };
        new ColumnsOption(options.fieldNames(), options.assignments()).checkSpelling(columns);
    }

    /// Binds `options` to the columns of the batches. Input fields match `outputColumns` by name; other fields are
    /// skipped, and a column without a field takes its DEFAULT or NULL.
    public static InputPlan create(InputOptions options, List<Column> outputColumns, ZoneId tableTimeZone) {
        List<String> fieldNames = options.fieldNames().isEmpty()
                ? outputColumns.stream().map(Column::name).toList()
                : options.fieldNames();
        return create(options, fieldNames, outputColumns, /* sequenceName= */ null, tableTimeZone);
    }

    /// Like the other factory, for a caller whose output columns are not the input's default fields.
    ///
    /// @param fieldNames those of the `columns` option, or else the fields of an input without a header
    /// @param sequenceName a column that a CSV header or a Parquet file must have, even if it is nullable
    public static InputPlan create(
            InputOptions options,
            List<String> fieldNames,
            List<Column> outputColumns,
            @Nullable String sequenceName,
            ZoneId tableTimeZone) {
        return new InputPlan(options, fieldNames, List.copyOf(outputColumns), sequenceName, tableTimeZone);
    }

    public InputOptions getOptions() {
        return options;
    }

    /// Returns the output columns, and then one of [ArrayRanges] for each child table.
    public List<Column> getColumns() {
        return columns;
    }

    public @Nullable String findSequenceName() {
        return sequenceName;
    }

    public ValueCaster getCaster() {
        return caster;
    }

    public ColumnBatch createBatch() {
        return ColumnBatch.create(columns.stream().map(Column::type).toList(), 0);
    }

    /// Creates a splitter for one CSV or JSON input.
    public RecordSplitter createSplitter() {
        return new RecordSplitter(this, getTextFormat().createBoundaryFinder(), true);
    }

    TextFormat getTextFormat() {
        checkState(textFormat != null, "Not a text format: format=%s", options.format());
        return textFormat;
    }

    /// If every numeric column rejects `1.234`, no value is misread, and a grouped number is only an invalid row.
    private static ValueSyntax chooseSyntax(ValueSyntax syntax, List<Column> columns) {
        boolean checksAllNumbers = syntax.groupingCheck() == GroupingCheck.SMALL_SCALES
                && columns.stream()
                        .map(Column::type)
                        .noneMatch(type -> type.equals(UntypedFields.TYPE)
                                || GroupingCheck.ALL_NUMBERS.appliesTo(type)
                                        != GroupingCheck.SMALL_SCALES.appliesTo(type));
        return checksAllNumbers ? syntax.withGroupingCheck(GroupingCheck.ALL_NUMBERS) : syntax;
    }

    static List<Column> appendRangeColumns(List<Column> columns, InputOptions options) {
        return options.childTables().isEmpty()
                ? columns
                : Stream.concat(
                                columns.stream(),
                                options.childTables().stream().map(child -> ArrayRanges.createColumn(child.pathText())))
                        .toList();
    }

    static FieldMapping mapFields(List<String> fieldNames, List<Column> columns) {
        FieldMapping mapping = FieldMapping.matchNames(fieldNames, columns);
        OptionReader.checkOption(
                columns.stream().allMatch(DeleteFlag.OUTPUT_COLUMN::equals)
                        || Arrays.stream(mapping.fieldByColumn()).anyMatch(field -> field != FieldMapping.ABSENT),
                "Option columns names no column of the table");
        mapping.checkRequiredColumns(columns, ErrorCode.INVALID_OPTION, "Option columns");
        return mapping;
    }
}

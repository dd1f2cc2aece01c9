package io.cinder.load.transform;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.CurrentTimeDefault;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputFormat;
import io.cinder.format.InputOptions;
import io.cinder.format.InputPlan;
import io.cinder.format.convert.DefaultWriter;
import io.cinder.format.value.ValueCaster;
import io.cinder.protocol.metadata.ColumnOrder;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.planner.ExplicitRounding;
import io.cinder.sql.statement.PartitionNames;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A load's options bound to its table: how to parse the input, and how to compute and select rows. Immutable.
public final class RowMapping {
    private final TableSchema schema;
    private final @Nullable ChangeLayout changeLayout;
    private final FieldConverter converter;
    private final TransformPlan transformPlan;
    private final boolean readsCurrentTime;
    private final InputPlan inputPlan;
    private final ImmutableSet<Long> partitionKeys;

    private final List<ChildMapping> children;

    private RowMapping(
            InputOptions options, List<TableDefinition> tables, List<Column> extraColumns, Instant currentTime) {
        TableDefinition table = tables.getFirst();
        children = ChildMapping.createMappings(
                options.childTables(), table, tables.subList(1, tables.size()), currentTime);
        schema = table.schema();
        ZoneId zone = Objects.requireNonNullElse(options.timeZone(), table.getTimeZone());
        LocalDateTime localTime = LocalDateTime.ofInstant(currentTime, zone);
        if (schema.isKeyTable()) {
            changeLayout = new ChangeLayout(schema, options, extraColumns, localTime);
        } else {
            ChangeLayout.checkAppendOnly(options);
            changeLayout = null;
        }
        List<String> fieldNames = listFieldNames(options, schema, extraColumns);
        var planner = new TransformPlanner(
                options,
                (changeLayout == null ? schema : changeLayout.createInputSchema())
                        .mapColumns(column -> CurrentTimeDefault.bindColumn(column, localTime)),
                fieldNames,
                extraColumns,
                new ExpressionBinder(zone, currentTime, ExpressionBinder.Mode.EXACT));
        converter =
                new FieldConverter(new ValueCaster(options.valueSyntax(), zone), options.format() == InputFormat.CSV);
        transformPlan = planner.createPlan(converter);
        if (changeLayout != null) {
            changeLayout.checkReadColumns(transformPlan.listFields(transformPlan.listExpressions().stream()));
        }
        readsCurrentTime = planner.mentionsCurrentTime()
                || CurrentTimeDefault.isUsedBy(schema)
                || children.stream().anyMatch(child -> child.getMapping().readsCurrentTime());
        inputPlan = InputPlan.create(
                options,
                fieldNames,
                transformPlan.parsedColumns(),
                changeLayout == null ? null : changeLayout.findSequenceFieldName(),
                table.getTimeZone());
        partitionKeys = options.partitionNames().stream()
                .map(name -> PartitionNames.parseName(schema.partitioning(), name))
                .collect(ImmutableSet.toImmutableSet());
    }

    /// Throws if `options` do not fit `table`. With expressions or extra columns it takes milliseconds, so the
    /// event loop must not call it then.
    ///
    /// @param extraColumns values that the source supplies besides the fields; each fills the table column of its
    ///     name
    /// @param currentTime the value of `NOW()` and of `DEFAULT CURRENT_TIMESTAMP`
    public static RowMapping create(
            InputOptions options, TableDefinition table, List<Column> extraColumns, Instant currentTime) {
        return create(options, List.of(table), extraColumns, currentTime);
    }

    /// Like the other overload. With child tables, the event loop must not call it either.
    ///
    /// @param tables that of the load, and then one for each child table of `options`
    public static RowMapping create(
            InputOptions options, List<TableDefinition> tables, List<Column> extraColumns, Instant currentTime) {
        return new RowMapping(options, tables, extraColumns, currentTime);
    }

    /// Throws if a new load with `options` may follow an earlier order of the columns of `table`.
    public static void checkColumnOrder(InputOptions options, TableDefinition table) {
        if (options.dependsOnColumnOrder()) {
            ColumnOrder.checkConfirmed(
                    table,
                    options.format() == InputFormat.CSV
                            && !options.hiddenFieldNames().isEmpty());
        }
    }

    /// Returns the names of the input's fields. By default they are the columns that the source does not supply.
    private static List<String> listFieldNames(InputOptions options, TableSchema schema, List<Column> extraColumns) {
        return !options.fieldNames().isEmpty()
                ? options.fieldNames()
                : schema.getVisibleColumns().stream()
                        .map(Column::name)
                        .filter(name -> !Iterables.any(
                                extraColumns, extra -> extra.name().equalsIgnoreCase(name)))
                        .toList();
    }

    /// Throws if an assignment breaks the rule of [ExplicitRounding]. A routine load of release 0.3.0 runs without this
    /// check, and rejects the rows that it rejected then.
    public RowMapping checkRounding() {
        for (TransformPlan.Assignment assignment : transformPlan.assignments()) {
            if (LoadFunctions.lacksRounding(assignment.expression())) {
                throw ExplicitRounding.createRefusal(
                        ErrorCode.INVALID_OPTION,
                        "The expression for column '%s'"
                                .formatted(assignment.target().name()));
            }
        }
        return this;
    }

    public TableSchema getSchema() {
        return schema;
    }

    /// Returns that of the table, and then those of its child tables.
    public List<TableSchema> listSchemas() {
        return Stream.concat(Stream.of(schema), children.stream().map(child -> child.getMapping().schema))
                .toList();
    }

    public List<ChildMapping> getChildren() {
        return children;
    }

    /// Returns whether each column of the only table is a parsed one, and every valid row is loaded.
    public boolean isProjection() {
        return transformPlan.isProjection() && partitionKeys.isEmpty() && children.isEmpty();
    }

    /// Returns whether the table is distributed by a parsed column. Requires [#isProjection].
    public boolean isHashColumn(int parsedIndex) {
        for (int columnId : schema.hashColumnIds()) {
            if (transformPlan.outputIndexes().get(schema.getColumnIndex(columnId)) == parsedIndex) {
                return true;
            }
        }
        return false;
    }

    /// Returns the columns of the table among `parsedRows`. Requires [#isProjection].
    public ColumnBatch projectRows(ColumnBatch parsedRows) {
        return new ColumnBatch(
                Lists.transform(transformPlan.outputIndexes(), parsedRows::getVector), parsedRows.getRowCount());
    }

    public InputPlan getInputPlan() {
        return inputPlan;
    }

    /// Returns the fields that expressions read, as they are parsed, by the name of their option.
    public Map<String, List<Column>> listFieldsByOption() {
        return ImmutableMap.of(
                "columns",
                transformPlan.listFields(
                        transformPlan.assignments().stream().map(TransformPlan.Assignment::expression)),
                "preceding_filter",
                transformPlan.listFields(Stream.ofNullable(transformPlan.precedingFilter())),
                "where",
                transformPlan.listFields(Stream.ofNullable(transformPlan.filter())));
    }

    public boolean readsCurrentTime() {
        return readsCurrentTime;
    }

    /// Creates a transformer for one chunk, in which each extra column has its default value.
    public RowTransformer createTransformer() {
        return createTransformer(
                (column, vector, _, rowCount) -> new DefaultWriter(column, vector).fillRows(0, rowCount));
    }

    public RowTransformer createTransformer(RowTransformer.ExtraColumnSource extraColumnSource) {
        return new RowTransformer(
                transformPlan,
                converter,
                extraColumnSource,
                changeLayout,
                partitionKeys.isEmpty() ? null : new PartitionFilter(schema, partitionKeys));
    }
}

package io.cinder.query.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.schema.Column;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.Pushdown;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.view.ViewPlan;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A materialized view whose expressions refer to *base columns*, so that they compare with those of any query.
///
/// A reference to a base column has a negative index, which encodes the column's ID.
record BoundView(MaterializedView view, ViewPlan plan) {
    static BoundView bindView(MaterializedView view) {
        ViewPlan stored = ViewPlan.decodePlan(view.encodedPlan());
        return new BoundView(view, stored.mapExpressions(expression -> bindColumns(expression, view.sourceColumns())));
    }

    /// Turns the references to `columns` into references to base columns.
    static Expression bindColumns(Expression expression, List<Column> columns) {
        return expression.replaceReferences(reference ->
                new Expression.Reference(~columns.get(reference.columnIndex()).id(), reference.type()));
    }

    /// The inverse of [#bindColumns].
    static Expression unbindColumns(Expression expression, List<Column> columns) {
        List<Integer> columnIds = Lists.transform(columns, Column::id);
        return expression.replaceReferences(
                reference -> new Expression.Reference(columnIds.indexOf(getColumnId(reference)), reference.type()));
    }

    static int getColumnId(Expression.Reference baseColumn) {
        return ~baseColumn.columnIndex();
    }

    static boolean readsBaseColumn(Expression expression) {
        return expression instanceof Expression.Call call
                ? Iterables.any(call.arguments(), BoundView::readsBaseColumn)
                : expression instanceof Expression.Reference reference && reference.columnIndex() < 0;
    }

    /// Returns nothing for an aggregate that no view can store.
    static Optional<ViewPlan.Kind> findMeasureKind(Aggregation.Kind kind) {
        return Stream.of(ViewPlan.Kind.values())
                .filter(candidate -> createCall(candidate, Expression.Constant.TRUE, /* combinesMeasures= */ false)
                                .kind()
                        == kind)
                .findFirst();
    }

    /// Returns the measure that counts the values of `argument` that are not NULL.
    ///
    /// @param columns include the base columns of `argument`
    static ViewPlan.Measure createCount(Expression argument, List<Column> columns) {
        boolean isNeverNull = switch (argument) {
            case Expression.Constant constant -> constant.text() != null;
            case Expression.Reference reference ->
                columns.stream().anyMatch(column -> column.id() == getColumnId(reference) && !column.nullable());
            case Expression.Call _ -> false;
        };
        return isNeverNull ? ViewPlan.Measure.ROW_COUNT : new ViewPlan.Measure(ViewPlan.Kind.COUNT, argument);
    }

    static String formatValue(Expression expression, List<Column> baseColumns) {
        return switch (expression) {
            case Expression.Call call ->
                call.arguments().stream()
                        .map(argument -> formatValue(argument, baseColumns))
                        .collect(Collectors.joining(", ", call.function() + "(", ")"));
            case Expression.Reference reference
            when reference.columnIndex() < 0 ->
                baseColumns.stream()
                        .filter(column -> column.id() == getColumnId(reference))
                        .findFirst()
                        .orElseThrow()
                        .name();
            default -> expression.toString();
        };
    }

    int getKeyCount() {
        return plan.keys().size();
    }

    /// Returns the index of the view's column, or -1.
    int findMeasureColumn(ViewPlan.Measure measure) {
        int index = plan.measures().indexOf(measure);
        return index < 0 ? -1 : getKeyCount() + index;
    }

    ViewPlan.Measure getMeasure(int columnIndex) {
        return plan.measures().get(columnIndex - getKeyCount());
    }

    /// Returns the call that combines the values of a measure's column in several rows of the view.
    Aggregation combineMeasure(int columnIndex, Expression values) {
        return createCall(getMeasure(columnIndex).kind(), values, /* combinesMeasures= */ true);
    }

    /// Aggregates base rows on their replicas.
    ///
    /// @param scan over `scanColumns`, which include the source columns
    /// @param columnIndexes the columns of the view to compute, ascending
    PlanNode aggregateBaseRows(PlanNode scan, List<Column> scanColumns, List<Integer> columnIndexes) {
        return aggregateColumns(
                Pushdown.addProject(scan, listInputs(scanColumns, columnIndexes)),
                columnIndexes,
                /* combinesMeasures= */ false);
    }

    /// Aggregates the base rows whose deltas go to one bucket of `partition`, into all columns of the view.
    ///
    /// @param scan a `Gather` over `scanColumns`, whose last is the transaction
    PlanNode aggregateBucketRows(PlanNode scan, List<Column> scanColumns, PartitionDescriptor partition, int bucket) {
        List<Integer> columnIndexes =
                IntStream.range(0, plan.getTypes().size()).boxed().toList();
        var inputs = (PlanNode.Gather) Pushdown.addProject(
                scan,
                Stream.concat(
                                listInputs(scanColumns, columnIndexes).stream(),
                                Stream.of(scan.createReferences().getLast()))
                        .toList());
        PlanNode selected = inputs.withFragment(new PlanNode.SelectViewBucket(
                inputs.fragment(),
                view.schema().hashColumnIds().size(),
                requireNonNull(partition.viewCoverage()).routing().spreads(),
                bucket,
                partition.bucketCount()));
        return aggregateColumns(
                Pushdown.addProject(
                        selected, List.copyOf(selected.createReferences().subList(0, columnIndexes.size()))),
                columnIndexes,
                /* combinesMeasures= */ false);
    }

    /// Returns the keys and the arguments of the measures.
    private List<Expression> listInputs(List<Column> scanColumns, List<Integer> columnIndexes) {
        return columnIndexes.stream()
                .map(index -> index < getKeyCount()
                        ? plan.keys().get(index)
                        : getMeasure(index).argument())
                .map(value -> unbindColumns(value, scanColumns))
                .toList();
    }

    /// Groups rows of the view on their replicas.
    ///
    /// @param rows has the view's columns with `columnIndexes`, which ascend
    PlanNode combineRows(PlanNode rows, List<Integer> columnIndexes) {
        return aggregateColumns(rows, columnIndexes, /* combinesMeasures= */ true);
    }

    private PlanNode aggregateColumns(PlanNode input, List<Integer> columnIndexes, boolean combinesMeasures) {
        List<Expression> values = input.createReferences();
        int keyCount = (int)
                columnIndexes.stream().filter(index -> index < getKeyCount()).count();
        List<Aggregation> calls = IntStream.range(keyCount, values.size())
                .mapToObj(index ->
                        createCall(getMeasure(columnIndexes.get(index)).kind(), values.get(index), combinesMeasures))
                .toList();
        // Without any key, an aggregate returns a row even if its input has none.
        List<Expression> keys = keyCount == 0 ? List.of(Expression.Constant.TRUE) : values.subList(0, keyCount);
        PlanNode groups = Pushdown.addPartialAggregate(input, List.copyOf(keys), calls);
        List<Expression> columns = groups.createReferences();
        return Pushdown.addProject(
                groups, List.copyOf(columns.subList(columns.size() - values.size(), columns.size())));
    }

    private static Aggregation createCall(ViewPlan.Kind kind, Expression values, boolean combinesMeasures) {
        Aggregation.Kind callKind = switch (kind) {
            case COUNT -> Aggregation.Kind.COUNT;
            case SUM -> Aggregation.Kind.SUM;
            case MIN -> Aggregation.Kind.MIN;
            case MAX -> Aggregation.Kind.MAX;
            case APPROX_COUNT_DISTINCT -> Aggregation.Kind.APPROXIMATE_COUNT_DISTINCT;
        };
        Aggregation call = Aggregation.of(callKind, List.of(values), false);
        return combinesMeasures ? call.withInput(call.arguments(), Aggregation.Phase.FINAL) : call;
    }
}

package io.cinder.sql.planner;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.sql.planner.Scalar.ColumnReference;
import io.cinder.sql.planner.Scalar.SortKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// One operator of a logical plan. Immutable.
///
/// An expression names a column by its ID. The columns of an operator's inputs have different IDs, and any other ID
/// belongs to an outer query. So an operator can occur twice in a plan if the operators above it rename its columns.
public sealed interface Relation {

    /// @param columnIndexes by column ID, the index in [SourceTable#columns]
    /// @param definer the user of the enclosing view, whose rows a system table returns; null outside a view
    record Scan(
            SourceTable table,
            SequencedMap<Integer, Integer> columnIndexes,
            @Nullable String definer) implements Relation {}

    /// One row with no columns.
    record SingleRow() implements Relation {}

    /// @param conditions each is evaluated only for the rows that pass those before it
    record Filter(Relation input, List<Scalar> conditions) implements Relation {}

    record Project(Relation input, SequencedMap<Integer, Scalar> outputs) implements Relation {}

    /// @param keepsLeft whether left rows without a match are returned, as in a LEFT JOIN
    /// @param isLookup whether `right` is the result of a subquery, with at most one match for each left row
    record Join(
            Relation left,
            Relation right,
            List<Scalar> conditions,
            boolean keepsLeft,
            boolean keepsRight,
            boolean isLookup)
            implements Relation {}

    /// Returns the keys, then the calls. Without keys it returns exactly one row.
    ///
    /// @param groupingSets the IDs of the keys of each set; empty for a plain grouping
    /// @param calls each is a [Scalar.AggregateCall]
    record Aggregate(
            Relation input,
            SequencedMap<Integer, Scalar> keys,
            List<Set<Integer>> groupingSets,
            SequencedMap<Integer, Scalar> calls)
            implements Relation {

        static Aggregate of(Relation input, SequencedMap<Integer, Scalar> keys, SequencedMap<Integer, Scalar> calls) {
            return new Aggregate(input, keys, List.of(), calls);
        }

        /// Returns whether each result row is a group of input rows that all have its keys.
        boolean hasPlainGroups() {
            return !keys.isEmpty() && groupingSets.isEmpty();
        }
    }

    /// Appends columns to its input.
    ///
    /// @param calls each is a [Scalar.WindowCall]
    record Window(Relation input, SequencedMap<Integer, Scalar> calls) implements Relation {}

    /// Repeats each row for the elements of its arrays, and appends a column for each array.
    ///
    /// @param arrays by the ID of the column with its elements
    /// @param ordinalColumnId a last column that numbers the elements from 1; null if there is none
    /// @param keepsEmpty whether a row without elements is returned once, with NULL
    record Unnest(
            Relation input,
            SequencedMap<Integer, Scalar> arrays,
            @Nullable Integer ordinalColumnId,
            boolean keepsEmpty) implements Relation {}

    /// @param keys each is a column of `input`
    record Sort(Relation input, List<SortKey> keys, long offset, long limit) implements Relation {
        static final long NO_LIMIT = Long.MAX_VALUE;
    }

    /// @param inputColumnIds for each input, the column that it gives to each of `columnIds`
    record SetOperation(Kind kind, List<Relation> inputs, List<List<Integer>> inputColumnIds, List<Integer> columnIds)
            implements Relation {
        public enum Kind {
            UNION_ALL,
            UNION,
            INTERSECT,
            EXCEPT
        }
    }

    /// An input that the plan reads several times. All operators with one `sharingId` must return the same rows.
    record Shared(Relation input, int sharingId) implements Relation {}

    /// The rows of a restricted view. An expression of its reader must not be evaluated below this, because its failure
    /// would reveal a row that the view excludes.
    record Barrier(Relation input) implements Relation {}

    /// Returns a projection that only copies `columnIds`.
    static SequencedMap<Integer, Scalar> copyColumns(Collection<Integer> columnIds) {
        SequencedMap<Integer, Scalar> outputs = new LinkedHashMap<>();
        columnIds.forEach(columnId -> outputs.put(columnId, new ColumnReference(columnId)));
        return outputs;
    }

    /// Adds columns, or replaces those with the same ID.
    default Relation addColumns(Map<Integer, Scalar> columns) {
        if (columns.isEmpty()) {
            return this;
        }
        SequencedMap<Integer, Scalar> outputs = copyColumns(getColumnIds());
        outputs.putAll(columns);
        return new Project(this, outputs);
    }

    default List<Integer> getColumnIds() {
        return switch (this) {
            case Scan scan -> List.copyOf(scan.columnIndexes().keySet());
            case Project project -> List.copyOf(project.outputs().keySet());
            case Aggregate step ->
                concatenate(step.keys().keySet(), step.calls().keySet());
            case Window window ->
                concatenate(window.input().getColumnIds(), window.calls().keySet());
            case Unnest step ->
                concatenate(
                        concatenate(step.input().getColumnIds(), step.arrays().keySet()),
                        step.ordinalColumnId() == null ? List.of() : List.of(step.ordinalColumnId()));
            case SetOperation operation -> operation.columnIds();
            case SingleRow _, Filter _, Join _, Sort _, Shared _, Barrier _ -> getInputColumnIds();
        };
    }

    default List<Integer> getInputColumnIds() {
        List<Integer> columnIds = new ArrayList<>();
        for (Relation input : getInputs()) {
            columnIds.addAll(input.getColumnIds());
        }
        return columnIds;
    }

    default List<Relation> getInputs() {
        return switch (this) {
            case Scan _, SingleRow _ -> List.of();
            case Filter filter -> List.of(filter.input());
            case Project project -> List.of(project.input());
            case Join join -> List.of(join.left(), join.right());
            case Aggregate aggregate -> List.of(aggregate.input());
            case Window window -> List.of(window.input());
            case Unnest step -> List.of(step.input());
            case Sort sort -> List.of(sort.input());
            case SetOperation operation -> operation.inputs();
            case Shared shared -> List.of(shared.input());
            case Barrier barrier -> List.of(barrier.input());
        };
    }

    /// Returns the expressions of this operator, without those of its inputs.
    default List<Scalar> getExpressions() {
        return switch (this) {
            case Scan _, SingleRow _, SetOperation _, Shared _, Barrier _ -> List.of();
            case Filter filter -> filter.conditions();
            case Project project -> List.copyOf(project.outputs().values());
            case Join join -> join.conditions();
            case Aggregate step ->
                concatenate(step.keys().values(), step.calls().values());
            case Window window -> List.copyOf(window.calls().values());
            case Unnest step -> List.copyOf(step.arrays().values());
            case Sort sort -> Lists.transform(sort.keys(), SortKey::value);
        };
    }

    /// Returns this operator over other inputs, with `mapping` applied to each of [#getExpressions].
    default Relation copyOperator(List<Relation> inputs, UnaryOperator<Scalar> mapping) {
        return switch (this) {
            case Scan _, SingleRow _ -> this;
            case Filter filter ->
                new Filter(
                        inputs.getFirst(),
                        filter.conditions().stream().map(mapping).toList());
            case Project project -> new Project(inputs.getFirst(), mapValues(project.outputs(), mapping));
            case Join join ->
                new Join(
                        inputs.getFirst(),
                        inputs.getLast(),
                        join.conditions().stream().map(mapping).toList(),
                        join.keepsLeft(),
                        join.keepsRight(),
                        join.isLookup());
            case Aggregate step ->
                new Aggregate(
                        inputs.getFirst(),
                        mapValues(step.keys(), mapping),
                        step.groupingSets(),
                        mapValues(step.calls(), mapping));
            case Window window -> new Window(inputs.getFirst(), mapValues(window.calls(), mapping));
            case Unnest step ->
                new Unnest(
                        inputs.getFirst(),
                        mapValues(step.arrays(), mapping),
                        step.ordinalColumnId(),
                        step.keepsEmpty());
            case Sort sort ->
                new Sort(
                        inputs.getFirst(),
                        sort.keys().stream()
                                .map(key -> key.withValue(mapping.apply(key.value())))
                                .toList(),
                        sort.offset(),
                        sort.limit());
            case SetOperation step -> new SetOperation(step.kind(), inputs, step.inputColumnIds(), step.columnIds());
            case Shared shared -> new Shared(inputs.getFirst(), shared.sharingId());
            case Barrier _ -> new Barrier(inputs.getFirst());
        };
    }

    default Relation withInputs(List<Relation> inputs) {
        return copyOperator(inputs, UnaryOperator.identity());
    }

    /// Applies `mapping` to the expressions of this operator and of all below it.
    default Relation mapAllExpressions(UnaryOperator<Scalar> mapping) {
        List<Relation> inputs = new ArrayList<>();
        for (Relation input : getInputs()) {
            inputs.add(input.mapAllExpressions(mapping));
        }
        return copyOperator(inputs, mapping);
    }

    /// Returns the columns of outer queries that this operator and those below it read.
    default Set<Integer> findOuterColumnIds() {
        Set<Integer> columnIds = Scalar.findColumnIds(getExpressions());
        if (!columnIds.isEmpty()) {
            getInputColumnIds().forEach(columnIds::remove);
        }
        for (Relation input : getInputs()) {
            columnIds.addAll(input.findOuterColumnIds());
        }
        return columnIds;
    }

    /// Returns whether this is a subquery that reads a column of `outer`.
    default boolean isCorrelatedWith(Relation outer) {
        return !Collections.disjoint(findOuterColumnIds(), outer.getColumnIds());
    }

    static SequencedMap<Integer, Scalar> mapValues(Map<Integer, Scalar> columns, UnaryOperator<Scalar> mapping) {
        SequencedMap<Integer, Scalar> mapped = new LinkedHashMap<>();
        columns.forEach((columnId, value) -> mapped.put(columnId, mapping.apply(value)));
        return mapped;
    }

    private static <T> List<T> concatenate(Collection<T> first, Collection<T> second) {
        return ImmutableList.copyOf(Iterables.concat(first, second));
    }
}

package io.cinder.sql.planner;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.cinder.sql.planner.Scalar.ColumnReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;

/// A correlated subquery, computed for all outer rows at once. Its result for one outer row is the rows of `relation`
/// whose keys match that row. These rows all have the same values in the key columns.
record Decorrelated(Relation relation, List<CorrelationKey> keys) {

    /// @param outerValue an expression over the outer row
    /// @param outerColumnId the column of the outer rows that has, or gets, `outerValue`
    /// @param matchesNulls whether NULL matches NULL
    record CorrelationKey(Scalar outerValue, int outerColumnId, int innerColumnId, boolean matchesNulls) {
        Scalar createCondition() {
            return Scalar.createCall(
                    matchesNulls ? "is not distinct from" : "=",
                    new ColumnReference(outerColumnId),
                    new ColumnReference(innerColumnId));
        }
    }

    List<Integer> getKeyColumnIds() {
        return Lists.transform(keys, CorrelationKey::innerColumnId);
    }

    /// Applies `operator`, which has one input, separately to the rows of each outer row. It must return no rows for an
    /// empty input, and read no outer column.
    Decorrelated addOperator(PlanContext context, Relation operator) {
        SequencedMap<Integer, Scalar> keyColumns = Relation.copyColumns(getKeyColumnIds());
        List<Scalar> partitionKeys = List.copyOf(keyColumns.values());
        Relation result = switch (operator) {
            case Relation.Filter filter -> new FilterPushdown(context).addFilter(relation, filter.conditions());
            case Relation.Project project -> new Relation.Project(relation, concatenate(project.outputs(), keyColumns));
            case Relation.Aggregate step ->
                Relation.Aggregate.of(relation, concatenate(step.keys(), keyColumns), step.calls());
            case Relation.Window window ->
                new Relation.Window(
                        relation,
                        Relation.mapValues(
                                window.calls(), call -> partitionCall((Scalar.WindowCall) call, partitionKeys)));
            case Relation.Unnest step -> step.withInputs(List.of(relation));
            case Relation.Sort sort -> limitEachPartition(context, sort, partitionKeys);
            default ->
                throw new IllegalArgumentException(
                        "Unexpected operator=" + operator.getClass().getSimpleName());
        };
        return new Decorrelated(result, keys);
    }

    private static Scalar partitionCall(Scalar.WindowCall call, List<Scalar> partitionKeys) {
        return new Scalar.WindowCall(
                call.function(),
                call.arguments(),
                Stream.concat(partitionKeys.stream(), call.partitionKeys().stream())
                        .toList(),
                call.orderKeys(),
                call.frame());
    }

    private Relation limitEachPartition(PlanContext context, Relation.Sort sort, List<Scalar> partitionKeys) {
        if (sort.offset() == 0 && sort.limit() == Relation.Sort.NO_LIMIT) {
            return sort.withInputs(List.of(relation));
        }
        var rowNumber = new ColumnReference(context.createId());
        SequencedMap<Integer, Scalar> calls = new LinkedHashMap<>(Map.of(
                rowNumber.columnId(),
                new Scalar.WindowCall("row_number", List.of(), partitionKeys, sort.keys(), Scalar.Frame.DEFAULT)));
        return new Relation.Filter(
                new Relation.Window(relation, calls),
                List.of(
                        Scalar.createCall(">", rowNumber, Scalar.Literal.of(sort.offset())),
                        Scalar.createCall(
                                "<=",
                                rowNumber,
                                Scalar.Literal.of(LongMath.saturatedAdd(sort.offset(), sort.limit())))));
    }

    private static SequencedMap<Integer, Scalar> concatenate(Map<Integer, Scalar> first, Map<Integer, Scalar> second) {
        SequencedMap<Integer, Scalar> columns = new LinkedHashMap<>(first);
        columns.putAll(second);
        return columns;
    }
}

package io.cinder.sql.planner;

import io.cinder.sql.expression.DoubleGuard;
import io.cinder.sql.planner.Scalar.AggregateCall;
import io.cinder.sql.planner.Scalar.ColumnReference;
import io.cinder.sql.planner.Scalar.Literal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/// Passes the errors that [DoubleGuard] estimates from one operator to the next, each in a column beside its value. A
/// column without an error column counts as exact. A window function gets none, which would buffer all rows again.
///
/// @param inputColumnIds of one operator, with the error columns that its inputs already have
public record ErrorColumns(Set<Integer> inputColumnIds) {
    /// Precedes the name of an aggregate function of errors, which need not run for constant arguments.
    public static final String AGGREGATE_PREFIX = "$error_";

    private static final Set<String> ADDITIVE_FUNCTIONS = Set.of("sum", "avg");

    static ErrorColumns of(Relation node) {
        return new ErrorColumns(Set.copyOf(node.getInputColumnIds()));
    }

    /// Returns `value` with the errors of its columns.
    Scalar attachErrors(Scalar value) {
        return value.replaceParts(part -> part instanceof ColumnReference
                ? findError(part)
                        .map(error -> Scalar.createCall(DoubleGuard.ATTACH_ERROR, part, error))
                        .orElse(part)
                : null);
    }

    /// Returns `node` with an error column for each of `values` that can be inexact.
    ///
    /// @param values the definitions of some columns of `node`, by column ID
    Relation addColumns(Relation node, SequencedMap<Integer, Scalar> values) {
        SequencedMap<Integer, Scalar> errors = new LinkedHashMap<>();
        values.forEach(
                (columnId, value) -> findError(value).ifPresent(error -> errors.put(getErrorId(columnId), error)));
        return switch (node) {
            case Relation.Project project ->
                new Relation.Project(project.input(), mergeColumns(project.outputs(), errors));
            case Relation.Aggregate step -> {
                errors.replaceAll((_, error) ->
                        error instanceof AggregateCall ? error : createAggregate("max", error, Literal.TRUE));
                yield new Relation.Aggregate(
                        step.input(), step.keys(), step.rollupSets(), mergeColumns(step.calls(), errors));
            }
            case Relation.SetOperation union -> addToUnion(union, values.keySet());
            default -> node;
        };
    }

    private Relation addToUnion(Relation.SetOperation union, Set<Integer> columnIds) {
        List<Integer> indexes = columnIds.stream()
                .map(union.columnIds()::indexOf)
                .filter(index -> union.inputColumnIds().stream()
                        .anyMatch(ids -> inputColumnIds.contains(getErrorId(ids.get(index)))))
                .toList();
        List<Relation> inputs = new ArrayList<>();
        for (Relation input : union.inputs()) {
            List<Integer> ids = union.inputColumnIds().get(inputs.size());
            SequencedMap<Integer, Scalar> nulls = new LinkedHashMap<>();
            indexes.forEach(index -> nulls.put(getErrorId(ids.get(index)), Literal.NULL));
            input.getColumnIds().forEach(nulls::remove);
            inputs.add(input.addColumns(nulls));
        }
        return new Relation.SetOperation(
                union.kind(),
                inputs,
                union.inputColumnIds().stream()
                        .map(ids -> appendErrorIds(ids, indexes))
                        .toList(),
                appendErrorIds(union.columnIds(), indexes));
    }

    private Optional<Scalar> findError(Scalar value) {
        return switch (value) {
            case ColumnReference(int columnId)
            when inputColumnIds.contains(getErrorId(columnId)) ->
                Optional.of(new ColumnReference(getErrorId(columnId)));
            case Scalar.Call _ -> Optional.of(createError(value, /* isAddend= */ false));
            case AggregateCall call
            when ExactColumns.keepsDigits(call.function(), call.arguments()) ->
                Optional.of(createAggregate(
                        ADDITIVE_FUNCTIONS.contains(call.function()) ? call.function() : "max",
                        createError(call.arguments().getFirst(), ADDITIVE_FUNCTIONS.contains(call.function())),
                        call.filter()));
            default -> Optional.empty();
        };
    }

    private Scalar createError(Scalar value, boolean isAddend) {
        return Scalar.createCall(
                DoubleGuard.ESTIMATE_ERROR, attachErrors(value), isAddend ? Literal.TRUE : Literal.FALSE);
    }

    private static Scalar createAggregate(String function, Scalar error, Scalar filter) {
        return new AggregateCall(AGGREGATE_PREFIX + function, false, List.of(error), filter);
    }

    private static List<Integer> appendErrorIds(List<Integer> columnIds, List<Integer> indexes) {
        return Stream.concat(columnIds.stream(), indexes.stream().map(index -> getErrorId(columnIds.get(index))))
                .toList();
    }

    private static SequencedMap<Integer, Scalar> mergeColumns(
            SequencedMap<Integer, Scalar> first, SequencedMap<Integer, Scalar> second) {
        SequencedMap<Integer, Scalar> merged = new LinkedHashMap<>(first);
        merged.putAll(second);
        return merged;
    }

    /// [PlanContext#createId] returns no negative ID.
    private static int getErrorId(int columnId) {
        return -1 - columnId;
    }
}

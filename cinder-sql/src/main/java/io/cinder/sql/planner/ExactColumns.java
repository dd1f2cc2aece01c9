package io.cinder.sql.planner;

import io.cinder.sql.expression.DoubleGuard;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// Traces the values that a statement stores in integer and DECIMAL columns down its query, and applies [DoubleGuard]
/// to each expression that computes their digits.
public final class ExactColumns {
    /// The binder reduces these to a cast or to functions of [DoubleGuard#preservesDigits].
    private static final Set<String> PRESERVING_FORMS = Set.of(SyntaxNodes.CAST, "if", "ifnull", "nvl", "nullif");

    private static final Set<String> COUNTING_FUNCTIONS = Set.of("count", "ndv");

    private final Set<Integer> inputColumnIds = new HashSet<>();
    private final Set<Scalar> guardedCalls = new HashSet<>();
    private final Set<Scalar> addends = new HashSet<>();

    private ExactColumns() {}

    /// @param columnIds the outputs of `node` whose digits are stored
    public static Relation addGuards(Relation node, Set<Integer> columnIds) {
        if (columnIds.isEmpty()) {
            return node;
        }
        var columns = new ExactColumns();
        node.getColumnIds().stream().filter(columnIds::contains).forEach(id -> columns.traceColumn(node, id));
        List<Relation> inputs = new ArrayList<>();
        for (Relation input : node.getInputs()) {
            inputs.add(addGuards(input, columns.inputColumnIds));
        }
        return node.copyOperator(inputs, columns::addGuard);
    }

    private void traceColumn(Relation node, int columnId) {
        Scalar copy = new Scalar.ColumnReference(columnId);
        switch (node) {
            case Relation.Project project -> traceValue(project.outputs().getOrDefault(columnId, copy));
            case Relation.Window window -> traceValue(window.calls().getOrDefault(columnId, copy));
            case Relation.Aggregate aggregate ->
                traceValue(aggregate
                        .keys()
                        .getOrDefault(columnId, aggregate.calls().getOrDefault(columnId, copy)));
            case Relation.SetOperation operation -> {
                int index = operation.columnIds().indexOf(columnId);
                operation.inputColumnIds().forEach(ids -> inputColumnIds.add(ids.get(index)));
            }
            default -> traceValue(copy);
        }
    }

    private void traceValue(Scalar value) {
        switch (value) {
            case Scalar.ColumnReference column -> inputColumnIds.add(column.columnId());
            case Scalar.Call call -> {
                guardedCalls.add(call);
                if (DoubleGuard.preservesDigits(call.function()) || PRESERVING_FORMS.contains(call.function())) {
                    call.arguments().forEach(this::traceValue);
                }
            }
            case Scalar.AggregateCall call -> traceAggregation(call.function(), call.arguments());
            case Scalar.WindowCall call -> traceAggregation(call.function(), call.arguments());
            default -> {}
        }
    }

    private void traceAggregation(String function, List<Scalar> arguments) {
        if (function.equals("sum")) {
            addends.addAll(arguments);
        }
        if (!COUNTING_FUNCTIONS.contains(function) && !arguments.isEmpty()) {
            traceValue(arguments.getFirst());
            // The second argument is an order or an offset, and the third the default of LAG or LEAD.
            arguments.stream().skip(2).forEach(this::traceValue);
        }
    }

    private Scalar addGuard(Scalar value) {
        if (value instanceof Scalar.AggregateCall || value instanceof Scalar.WindowCall) {
            return value.mapOperands(this::addGuard);
        }
        if (addends.contains(value)) {
            return Scalar.createCall(DoubleGuard.GUARD_ADDEND, value);
        }
        return guardedCalls.contains(value) ? Scalar.createCall(DoubleGuard.GUARD_OPERANDS, value) : value;
    }
}

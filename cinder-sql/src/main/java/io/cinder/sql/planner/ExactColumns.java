package io.cinder.sql.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cinder.core.error.CinderException;
import io.cinder.sql.expression.DoubleGuard;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Tolerances;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;

/// Traces the values that a statement stores in integer and DECIMAL columns down its query, and applies [DoubleGuard]
/// to each expression that computes their digits.
public final class ExactColumns {
    private static final Set<String> COUNTING_FUNCTIONS = Set.of("count", "ndv");

    private final ScalarTranslator translator;

    /// The values of these two maps are the smallest [Tolerances] of their keys.
    private final Map<Integer, Double> inputTolerances = new HashMap<>();

    private final Map<Scalar, Double> valueTolerances = new HashMap<>();
    private final Set<Scalar> addends = new HashSet<>();

    private ExactColumns(ScalarTranslator translator) {
        this.translator = translator;
    }

    /// @param translator evaluates the constants of the query
    /// @param columnIds the outputs of `node` whose digits are stored
    public static Relation addGuards(ScalarTranslator translator, Relation node, Set<Integer> columnIds) {
        return guardColumns(translator, node, Maps.toMap(columnIds, _ -> 0.0));
    }

    private static Relation guardColumns(ScalarTranslator translator, Relation node, Map<Integer, Double> tolerances) {
        if (tolerances.isEmpty()) {
            return node;
        }
        var columns = new ExactColumns(translator);
        node.getColumnIds().stream()
                .filter(tolerances::containsKey)
                .forEach(id -> columns.traceColumn(node, id, requireNonNull(tolerances.get(id))));
        List<Relation> inputs = new ArrayList<>();
        for (Relation input : node.getInputs()) {
            inputs.add(guardColumns(translator, input, columns.inputTolerances));
        }
        return node.copyOperator(inputs, columns::addGuard);
    }

    private void traceColumn(Relation node, int columnId, double tolerance) {
        Scalar copy = new Scalar.ColumnReference(columnId);
        switch (node) {
            case Relation.Project project -> traceValue(project.outputs().getOrDefault(columnId, copy), tolerance);
            case Relation.Window window -> traceValue(window.calls().getOrDefault(columnId, copy), tolerance);
            case Relation.Aggregate aggregate ->
                traceValue(
                        aggregate
                                .keys()
                                .getOrDefault(columnId, aggregate.calls().getOrDefault(columnId, copy)),
                        tolerance);
            case Relation.SetOperation operation -> {
                int index = operation.columnIds().indexOf(columnId);
                operation.inputColumnIds().forEach(ids -> inputTolerances.merge(ids.get(index), tolerance, Math::min));
            }
            default -> traceValue(copy, tolerance);
        }
    }

    private void traceValue(Scalar value, double tolerance) {
        if (Double.isInfinite(tolerance)) {
            return;
        }
        valueTolerances.merge(value, tolerance, Math::min);
        switch (value) {
            case Scalar.ColumnReference column -> inputTolerances.merge(column.columnId(), tolerance, Math::min);
            case Scalar.Call call -> {
                for (int index = 0; index < call.arguments().size(); index++) {
                    traceValue(call.arguments().get(index), deriveTolerance(call, index, tolerance));
                }
            }
            case Scalar.AggregateCall call -> traceAggregation(call.function(), call.arguments(), tolerance);
            case Scalar.WindowCall call -> traceAggregation(call.function(), call.arguments(), tolerance);
            default -> {}
        }
    }

    private double deriveTolerance(Scalar.Call call, int index, double tolerance) {
        List<Scalar> operands = call.arguments();
        if (call.function().equals(SyntaxNodes.CAST)) {
            return evaluateConstant(operands.getLast())
                    .map(target -> Tolerances.deriveForCast(target.type(), tolerance))
                    .orElse(tolerance);
        }
        return Tolerances.deriveForOperand(
                call.function(),
                index,
                operands.size(),
                other -> evaluateConstant(operands.get(other))
                        .map(Tolerances::findConstant)
                        .orElseGet(OptionalDouble::empty),
                tolerance);
    }

    private Optional<Expression> evaluateConstant(Scalar value) {
        try {
            return value.findColumnIds().isEmpty()
                    ? Optional.of(translator.translateExpression(value))
                    : Optional.empty();
        } catch (CinderException deferred) {
            // It may be in a branch that no row takes.
            return Optional.empty();
        }
    }

    private void traceAggregation(String function, List<Scalar> arguments, double tolerance) {
        if (function.equals("sum")) {
            addends.addAll(arguments);
        }
        if (!COUNTING_FUNCTIONS.contains(function) && !arguments.isEmpty()) {
            traceValue(arguments.getFirst(), tolerance);
            // The second argument is an order or an offset, and the third the default of LAG or LEAD.
            arguments.stream().skip(2).forEach(argument -> traceValue(argument, tolerance));
        }
    }

    private Scalar addGuard(Scalar value) {
        if (value instanceof Scalar.AggregateCall || value instanceof Scalar.WindowCall) {
            return value.mapOperands(this::addGuard);
        }
        Double tolerance = valueTolerances.get(value);
        boolean isAddend = addends.contains(value);
        if (tolerance == null || !(isAddend || value instanceof Scalar.Call)) {
            return value;
        }
        return Scalar.createCall(
                isAddend ? DoubleGuard.GUARD_ADDEND : DoubleGuard.GUARD_OPERANDS,
                value,
                new Scalar.Literal(Expression.Constant.of(tolerance)));
    }
}

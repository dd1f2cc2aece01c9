package io.cinder.sql.planner;

import com.google.common.collect.Maps;
import io.cinder.core.error.CinderException;
import io.cinder.sql.expression.DoubleGuard;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Tolerances;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/// Traces the values that a statement stores in integer and DECIMAL columns down its query, and applies [DoubleGuard]
/// to each expression that computes their digits.
public final class ExactColumns {
    private static final Set<String> COUNTING_FUNCTIONS = Set.of("count", "ndv", "grouping", "ntile");

    private final ScalarTranslator translator;

    /// The values of these two maps are the smallest [Tolerances] of their keys.
    private final Map<Integer, Double> inputTolerances = new HashMap<>();

    private final Map<Scalar, Double> valueTolerances = new HashMap<>();
    private final Set<Scalar> addends = new HashSet<>();

    /// The input columns that need [ErrorColumns], because their tolerances depend on the row.
    private final Set<Integer> estimatedInputIds = new HashSet<>();

    private ExactColumns(ScalarTranslator translator) {
        this.translator = translator;
    }

    /// @param translator evaluates the constants of the query
    /// @param columnIds the outputs of `node` whose digits are stored
    public static Relation addGuards(ScalarTranslator translator, Relation node, Set<Integer> columnIds) {
        return guardColumns(translator, node, Maps.toMap(columnIds, _ -> 0.0), Set.of());
    }

    /// @param estimatedIds the columns of `node` that need [ErrorColumns]
    private static Relation guardColumns(
            ScalarTranslator translator, Relation node, Map<Integer, Double> tolerances, Set<Integer> estimatedIds) {
        if (tolerances.isEmpty() && estimatedIds.isEmpty()) {
            return node;
        }
        var columns = new ExactColumns(translator);
        SequencedMap<Integer, Scalar> estimatedValues = new LinkedHashMap<>();
        for (int columnId : node.getColumnIds()) {
            List<Scalar> sources = listSources(node, columnId);
            double tolerance = tolerances.getOrDefault(columnId, Tolerances.UNLIMITED);
            sources.forEach(source -> columns.traceValue(source, tolerance));
            if (estimatedIds.contains(columnId) && canAddColumns(node)) {
                sources.forEach(columns::traceError);
                estimatedValues.put(columnId, sources.getFirst());
            } else if (estimatedIds.contains(columnId)) {
                sources.forEach(source -> columns.traceValue(source, 0));
            }
        }
        List<Relation> inputs = new ArrayList<>();
        for (Relation input : node.getInputs()) {
            Relation guarded = guardColumns(translator, input, columns.inputTolerances, columns.estimatedInputIds);
            inputs.add(
                    canAddColumns(node) || guarded.getColumnIds().equals(input.getColumnIds())
                            ? guarded
                            : new Relation.Project(guarded, Relation.copyColumns(input.getColumnIds())));
        }
        var errors = ErrorColumns.of(node.withInputs(inputs));
        return errors.addColumns(node.copyOperator(inputs, value -> columns.addGuard(value, errors)), estimatedValues);
    }

    /// An error column would change which rows are equal, differ between the uses of a shared input, or reveal the
    /// hidden operands of a view.
    private static boolean canAddColumns(Relation node) {
        return switch (node) {
            case Relation.SetOperation operation -> operation.kind() == Relation.SetOperation.Kind.UNION_ALL;
            case Relation.Shared _, Relation.Barrier _ -> false;
            default -> true;
        };
    }

    /// Returns the expressions from which `node` takes a column: one, or for a set operation one per input.
    private static List<Scalar> listSources(Relation node, int columnId) {
        Scalar copy = new Scalar.ColumnReference(columnId);
        return switch (node) {
            case Relation.Project project -> List.of(project.outputs().getOrDefault(columnId, copy));
            case Relation.Window window -> List.of(window.calls().getOrDefault(columnId, copy));
            case Relation.Aggregate step ->
                List.of(step.keys().getOrDefault(columnId, step.calls().getOrDefault(columnId, copy)));
            case Relation.SetOperation operation -> {
                int index = operation.columnIds().indexOf(columnId);
                yield operation.inputColumnIds().stream()
                        .<Scalar>map(ids -> new Scalar.ColumnReference(ids.get(index)))
                        .toList();
            }
            default -> List.of(copy);
        };
    }

    /// Finds the input columns whose errors reach `value`.
    private void traceError(Scalar value) {
        switch (value) {
            case Scalar.ColumnReference column -> estimatedInputIds.add(column.columnId());
            case Scalar.Call call -> {
                for (int index = 0; index < call.arguments().size(); index++) {
                    if (Double.isFinite(deriveTolerance(call, index, 0))) {
                        traceError(call.arguments().get(index));
                    }
                }
            }
            case Scalar.AggregateCall call ->
                listAggregatedValues(call.function(), call.arguments()).forEach(this::traceError);
            case Scalar.WindowCall call ->
                listAggregatedValues(call.function(), call.arguments()).forEach(this::traceError);
            default -> {}
        }
    }

    private void traceValue(Scalar value, double tolerance) {
        if (Double.isInfinite(tolerance)) {
            return;
        }
        valueTolerances.merge(value, tolerance, Math::min);
        switch (value) {
            case Scalar.ColumnReference column -> inputTolerances.merge(column.columnId(), tolerance, Math::min);
            case Scalar.Call(String function, List<Scalar> operands)
            when Tolerances.dependOnRow(
                    function, operands.size(), index -> findNumber(operands.get(index)), tolerance) ->
                traceError(value);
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
                call.function(), index, operands.size(), other -> findNumber(operands.get(other)), tolerance);
    }

    private OptionalDouble findNumber(Scalar value) {
        return evaluateConstant(value).map(Tolerances::findConstant).orElseGet(OptionalDouble::empty);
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
        listAggregatedValues(function, arguments).forEach(argument -> traceValue(argument, tolerance));
    }

    /// Returns whether the digits of the first of `arguments` reach the result of an aggregate or window function.
    static boolean keepsDigits(String function, List<Scalar> arguments) {
        return !COUNTING_FUNCTIONS.contains(function) && !arguments.isEmpty();
    }

    private static List<Scalar> listAggregatedValues(String function, List<Scalar> arguments) {
        // The second argument is an order or an offset, and the third the default of LAG or LEAD.
        return keepsDigits(function, arguments)
                ? Stream.concat(
                                Stream.of(arguments.getFirst()),
                                arguments.stream().skip(2))
                        .toList()
                : List.of();
    }

    private Scalar addGuard(Scalar value, ErrorColumns errors) {
        if (value instanceof Scalar.AggregateCall || value instanceof Scalar.WindowCall) {
            return value.mapOperands(operand -> addGuard(operand, errors));
        }
        Double tolerance = valueTolerances.get(value);
        boolean isAddend = addends.contains(value);
        if (tolerance == null || !(isAddend || value instanceof Scalar.Call)) {
            return value;
        }
        return Scalar.createCall(
                isAddend ? DoubleGuard.GUARD_ADDEND : DoubleGuard.GUARD_OPERANDS,
                errors.attachErrors(value),
                new Scalar.Literal(Expression.Constant.of(tolerance)));
    }
}

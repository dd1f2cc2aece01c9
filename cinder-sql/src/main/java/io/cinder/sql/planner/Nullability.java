package io.cinder.sql.planner;

import static io.cinder.sql.planner.Conditions.isConnective;

import io.cinder.sql.planner.Scalar.Call;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/// Derives where NULL occurs. Each result errs only towards a possible NULL, or towards a condition that may be true.
final class Nullability {

    /// The result of these is NULL exactly if an operand is.
    private static final Set<String> NULL_PRESERVING_FUNCTIONS =
            Set.of("=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "not", "like");

    private static final Set<String> COUNTING_FUNCTIONS =
            Set.of("count", "grouping", "row_number", "rank", "dense_rank");

    private Nullability() {}

    /// Returns the columns of `relation` that are never NULL.
    static Set<Integer> findNonNullColumns(Relation relation) {
        List<Set<Integer>> inputs = relation.getInputs().stream()
                .map(Nullability::findNonNullColumns)
                .toList();
        Set<Integer> columnIds = new HashSet<>();
        switch (relation) {
            case Relation.Scan scan ->
                scan.columnIndexes().forEach((columnId, index) -> {
                    if (!scan.table().columns().get(index).nullable()) {
                        columnIds.add(columnId);
                    }
                });
            case Relation.Project project -> addNonNullColumns(project.outputs(), inputs.getFirst(), columnIds);
            case Relation.Aggregate aggregate -> {
                addNonNullColumns(aggregate.keys(), inputs.getFirst(), columnIds);
                aggregate.groupingSets().forEach(columnIds::retainAll);
                addNonNullColumns(aggregate.calls(), inputs.getFirst(), columnIds);
            }
            case Relation.Window window -> {
                columnIds.addAll(inputs.getFirst());
                addNonNullColumns(window.calls(), inputs.getFirst(), columnIds);
            }
            case Relation.Join join -> {
                columnIds.addAll(join.keepsRight() ? Set.of() : inputs.getFirst());
                columnIds.addAll(join.keepsLeft() ? Set.of() : inputs.getLast());
            }
            case Relation.SetOperation operation ->
                IntStream.range(0, operation.columnIds().size())
                        .filter(column -> IntStream.range(0, inputs.size())
                                .allMatch(input -> inputs.get(input)
                                        .contains(operation
                                                .inputColumnIds()
                                                .get(input)
                                                .get(column))))
                        .forEach(column -> columnIds.add(operation.columnIds().get(column)));
            case Relation.SingleRow _,
                    Relation.Filter _,
                    Relation.Sort _,
                    Relation.Shared _,
                    Relation.Barrier _,
                    Relation.Unnest _ -> inputs.forEach(columnIds::addAll);
        }
        return columnIds;
    }

    static boolean isNeverNull(Scalar expression, Set<Integer> nonNullColumnIds) {
        return switch (expression) {
            case Scalar.ColumnReference column -> nonNullColumnIds.contains(column.columnId());
            case Scalar.Literal literal -> literal.value().text() != null;
            case Scalar.AggregateCall call -> COUNTING_FUNCTIONS.contains(call.function());
            case Scalar.WindowCall call -> COUNTING_FUNCTIONS.contains(call.function());
            case Call call when call.function().startsWith("is ") -> true;
            case Call(String function, List<Scalar> arguments) -> {
                boolean isCase = function.equals("case");
                boolean isNeverNull = isCase || isConnective(function) || NULL_PRESERVING_FUNCTIONS.contains(function);
                for (int index = 0; isNeverNull && index < arguments.size(); index++) {
                    boolean isBranchCondition = isCase && index % 2 == 0 && index < arguments.size() - 1;
                    isNeverNull = isBranchCondition || isNeverNull(arguments.get(index), nonNullColumnIds);
                }
                yield isNeverNull;
            }
            case Scalar.Parameter _, Scalar.ComparisonKey _, Scalar.Subquery _ -> false;
        };
    }

    /// Returns whether `condition` cannot be true for a row in which all of `nullColumnIds` are NULL.
    static boolean rejectsNulls(Scalar condition, Set<Integer> nullColumnIds) {
        if (!(condition instanceof Call(String function, List<Scalar> operands))) {
            return isAlwaysNull(condition, nullColumnIds);
        }
        return switch (function) {
            case "and" -> operands.stream().anyMatch(operand -> rejectsNulls(operand, nullColumnIds));
            case "or" -> operands.stream().allMatch(operand -> rejectsNulls(operand, nullColumnIds));
            case "is not null", "is true", "is false" -> isAlwaysNull(operands.getFirst(), nullColumnIds);
            default -> isAlwaysNull(condition, nullColumnIds);
        };
    }

    private static boolean isAlwaysNull(Scalar expression, Set<Integer> nullColumnIds) {
        if (!(expression instanceof Call(String function, List<Scalar> operands))) {
            return expression instanceof Scalar.ColumnReference column && nullColumnIds.contains(column.columnId());
        }
        if (isConnective(function)) {
            return operands.stream().allMatch(operand -> isAlwaysNull(operand, nullColumnIds));
        }
        if (NULL_PRESERVING_FUNCTIONS.contains(function) || function.equals("/")) {
            for (Scalar operand : operands) {
                if (isAlwaysNull(operand, nullColumnIds)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static void addNonNullColumns(Map<Integer, Scalar> columns, Set<Integer> inputs, Set<Integer> columnIds) {
        columns.forEach((columnId, value) -> {
            if (isNeverNull(value, inputs)) {
                columnIds.add(columnId);
            }
        });
    }
}

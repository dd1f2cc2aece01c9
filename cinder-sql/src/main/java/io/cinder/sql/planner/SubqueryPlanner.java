package io.cinder.sql.planner;

import static io.cinder.sql.planner.Scalar.createCall;

import io.cinder.sql.expression.ScalarSubqueries;
import io.cinder.sql.planner.Decorrelated.CorrelationKey;
import io.cinder.sql.planner.KeyDecorrelator.Equality;
import io.cinder.sql.planner.Relation.Aggregate;
import io.cinder.sql.planner.Scalar.AggregateCall;
import io.cinder.sql.planner.Scalar.Call;
import io.cinder.sql.planner.Scalar.ColumnReference;
import io.cinder.sql.planner.Scalar.Literal;
import io.cinder.sql.planner.Scalar.Subquery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.UnaryOperator;

/// Replaces the subqueries in the expressions over one relation by joins, which add columns to that relation. Each
/// subquery is aggregated to at most one row for each outer row, so the joins repeat no rows. Not thread-safe.
final class SubqueryPlanner {

    /// @param guards the conditions under which `CASE`, `IF` and `COALESCE` reach the subquery
    private record Use(Subquery subquery, List<Scalar> guards) {}

    private final PlanContext context;
    private final OuterRows outer;
    private final Map<Use, Scalar> results = new HashMap<>();

    SubqueryPlanner(PlanContext context, Relation relation) {
        this.context = context;
        outer = new OuterRows(context, relation);
    }

    Relation getRelation() {
        return outer.getRelation();
    }

    /// @param operator keeps the columns of its input
    void addOperator(UnaryOperator<Relation> operator) {
        outer.addOperator(operator);
    }

    /// Applies the conjuncts without subqueries first, so that subqueries are computed for fewer rows.
    void addFilter(Scalar condition) {
        List<Scalar> conjuncts = Conditions.splitConjuncts(condition);
        applyConditions(conjuncts.stream()
                .filter(conjunct -> !conjunct.containsSubquery())
                .toList());
        for (Scalar conjunct : conjuncts) {
            if (conjunct.containsSubquery()) {
                applyConditions(Conditions.splitConjuncts(replaceInCondition(conjunct)));
            }
        }
    }

    /// Returns an equivalent expression over [#getRelation].
    Scalar replaceSubqueries(Scalar expression) {
        return context.checkSize(replaceSubqueries(expression, List.of()));
    }

    /// Returns the value of each counting call after an outer join, which makes it NULL for an empty group.
    static Map<Integer, Scalar> completeCounts(Map<Integer, Scalar> calls) {
        Map<Integer, Scalar> counts = new LinkedHashMap<>();
        calls.forEach((columnId, call) -> {
            if (Set.of("count", "ndv").contains(((AggregateCall) call).function())) {
                counts.put(columnId, createCall("coalesce", new ColumnReference(columnId), Literal.of(0)));
            }
        });
        return counts;
    }

    private void applyConditions(List<Scalar> conditions) {
        outer.addOperator(input -> new FilterPushdown(context).addFilter(input, conditions));
    }

    /// Below only `AND` and `OR`, an `IN` need not tell NULL from FALSE.
    private Scalar replaceInCondition(Scalar condition) {
        return switch (condition) {
            case Call call when Conditions.isConnective(call.function()) -> call.mapOperands(this::replaceInCondition);
            case Subquery subquery
            when subquery.kind() == Subquery.Kind.IN ->
                findMatch(
                        outer.decorrelate(subquery.relation(), List.of()),
                        (Subquery) subquery.mapOperands(this::replaceSubqueries),
                        List.of());
            default -> replaceSubqueries(condition);
        };
    }

    private Scalar replaceSubqueries(Scalar expression, List<Scalar> guards) {
        if (!expression.containsSubquery()) {
            return expression;
        }
        if (expression instanceof Call call
                && Set.of("case", "if", "coalesce", "ifnull", "nvl").contains(call.function())) {
            return replaceInBranches(call, guards);
        }
        Scalar replaced = expression.mapOperands(operand -> replaceSubqueries(operand, guards));
        if (!(replaced instanceof Subquery subquery)) {
            return replaced;
        }
        return results.computeIfAbsent(
                new Use(subquery, guards),
                _ -> context.checkSize(
                        switch (subquery.kind()) {
                            case SCALAR ->
                                planValue(
                                        subquery.relation(),
                                        new ColumnReference(subquery.columnIds().getFirst()),
                                        guards);
                            case EXISTS -> planExists(subquery.relation(), guards);
                            case IN -> planMembership(subquery, guards);
                        }));
    }

    private Scalar replaceInBranches(Call call, List<Scalar> outerGuards) {
        boolean hasConditions =
                call.function().equals("case") || call.function().equals("if");
        List<Scalar> guards = new ArrayList<>(outerGuards);
        List<Scalar> operands = new ArrayList<>();
        for (Scalar operand : call.arguments()) {
            operands.add(operand.containsSubquery() ? replaceSubqueries(operand, List.copyOf(guards)) : operand);
            if (!hasConditions) {
                guards.add(createCall("is null", operands.getLast()));
            } else if (operands.size() % 2 == 1) {
                guards.add(operands.getLast());
            } else {
                guards.add(createCall("is not true", guards.removeLast()));
            }
        }
        return call.withOperands(operands);
    }

    /// Returns `value` for the only row of `subquery`, or NULL if it has none. The select list and the error for a
    /// second
    /// row become part of the outer expression, so they are evaluated only for the outer rows that need them.
    private Scalar planValue(Relation subquery, Scalar value, List<Scalar> guards) {
        if (subquery instanceof Relation.Project project) {
            return planValue(project.input(), context.inlineColumns(value, project.outputs()), guards);
        }
        if (subquery instanceof Relation.SingleRow) {
            return value;
        }
        if (subquery instanceof Aggregate aggregate && aggregate.keys().isEmpty() && !readsOuterRow(aggregate)) {
            SequencedMap<Integer, Scalar> calls = new LinkedHashMap<>();
            Map<Integer, Scalar> columns = Relation.mapValues(aggregate.calls(), call -> addColumn(calls, call));
            return aggregateRows(outer.decorrelate(aggregate.input(), guards), calls, value.replaceColumns(columns));
        }
        SequencedMap<Integer, Scalar> calls = new LinkedHashMap<>();
        Map<Integer, Scalar> columns = new HashMap<>();
        Set<Integer> usedColumnIds = value.findColumnIds();
        for (int columnId : subquery.getColumnIds()) {
            if (usedColumnIds.contains(columnId)) {
                columns.put(columnId, addColumn(calls, createAggregate("any_value", new ColumnReference(columnId))));
            }
        }
        Scalar hasRow = createCall(ScalarSubqueries.HAS_SINGLE_ROW, addColumn(calls, createAggregate("count")));
        return aggregateRows(
                outer.decorrelate(subquery, guards),
                calls,
                createCall("if", hasRow, value.replaceColumns(columns), Literal.NULL));
    }

    private boolean readsOuterRow(Aggregate aggregate) {
        return Scalar.findColumnIds(aggregate.getExpressions()).stream()
                .anyMatch(Set.copyOf(outer.getRelation().getColumnIds())::contains);
    }

    private Scalar planExists(Relation subquery, List<Scalar> guards) {
        boolean keepsEmptiness = subquery instanceof Relation.Project
                || (subquery instanceof Relation.Sort sort && sort.offset() == 0 && sort.limit() > 0);
        return keepsEmptiness
                ? planExists(subquery.getInputs().getFirst(), guards)
                : findRow(outer.decorrelate(subquery, guards));
    }

    /// `IN` is TRUE if a row is equal, and otherwise NULL if the comparison with a row is NULL.
    private Scalar planMembership(Subquery subquery, List<Scalar> guards) {
        List<Scalar> operands = subquery.operands();
        Set<Integer> nonNullColumnIds = Nullability.findNonNullColumns(outer.getRelation());
        if (operands.stream().allMatch(operand -> Nullability.isNeverNull(operand, nonNullColumnIds))
                && Nullability.findNonNullColumns(subquery.relation()).containsAll(subquery.columnIds())) {
            return findMatch(outer.decorrelate(subquery.relation(), guards), subquery, guards);
        }
        Scalar isMember;
        Scalar isUnknown;
        if (operands.size() == 1) {
            Decorrelated result = outer.decorrelate(subquery.relation(), guards);
            var rows = new Decorrelated(SharedInputs.shareUnstableInputs(context, result.relation()), result.keys());
            isMember = findMatch(rows, subquery, guards);
            isUnknown = findNullComparison(
                    rows, operands.getFirst(), listValues(subquery).getFirst());
        } else {
            Relation rows = SharedInputs.shareUnstableInputs(context, subquery.relation());
            isMember = findMatch(outer.decorrelate(rows, guards), subquery, guards);
            isUnknown = findNullRowComparison(rows, operands, listValues(subquery), guards);
        }
        return createCall("case", isMember, Literal.TRUE, isUnknown, Literal.NULL, Literal.FALSE);
    }

    /// Returns whether one of `rows` equals the operands of `subquery`.
    private Scalar findMatch(Decorrelated rows, Subquery subquery, List<Scalar> guards) {
        List<Scalar> values = listValues(subquery);
        List<Scalar> conditions = new ArrayList<>();
        List<Equality> equalities = new ArrayList<>();
        for (int index = 0; index < values.size(); index++) {
            Scalar operand = subquery.operands().get(index);
            if (operand instanceof Scalar.Parameter) {
                conditions.add(createCall("=", operand, values.get(index)));
            } else {
                equalities.add(new Equality(values.get(index), operand));
            }
        }
        Decorrelated filtered = rows.addOperator(context, new Relation.Filter(rows.relation(), conditions));
        return findRow(outer.addKeys(filtered, equalities, guards));
    }

    private Scalar findNullComparison(Decorrelated rows, Scalar operand, Scalar value) {
        SequencedMap<Integer, Scalar> calls = new LinkedHashMap<>();
        Scalar rowCount = addColumn(calls, createAggregate("count"));
        Scalar valueCount = addColumn(calls, createAggregate("count", value));
        Scalar nullableRowCount = createCall("if", createCall("is null", operand), Literal.of(0), valueCount);
        return aggregateRows(rows, calls, createCall(">", rowCount, nullableRowCount));
    }

    /// Such a comparison has no key, so it is made only for the pairs of rows in which one side has a NULL.
    private Scalar findNullRowComparison(
            Relation rows, List<Scalar> operands, List<Scalar> values, List<Scalar> guards) {
        Scalar isUnknown = createCall("is null", Conditions.compareRows(operands, values));
        List<Scalar> alternatives = new ArrayList<>();
        for (List<Scalar> side : List.of(operands, values)) {
            Scalar hasNull = Conditions.connectOperands(
                    "or",
                    side.stream().map(value -> createCall("is null", value)).toList());
            alternatives.add(planExists(new Relation.Filter(rows, List.of(hasNull, isUnknown)), guards));
        }
        return new Call("or", alternatives);
    }

    /// Returns whether an outer row has any of `rows`.
    private Scalar findRow(Decorrelated rows) {
        SequencedMap<Integer, Scalar> marker = new LinkedHashMap<>();
        Scalar isPresent = addColumn(marker, Literal.TRUE);
        if (rows.keys().isEmpty()) {
            var firstRow = new Relation.Project(new Relation.Sort(rows.relation(), List.of(), 0, 1), marker);
            outer.joinRows(new Decorrelated(firstRow, List.of()), true, true);
        } else {
            Decorrelated groups = groupByKeys(rows, new LinkedHashMap<>());
            outer.joinRows(new Decorrelated(groups.relation().addColumns(marker), groups.keys()), true, true);
        }
        return createCall("is not null", isPresent);
    }

    /// Computes `calls` over the `rows` of each outer row, and returns `value`, which reads their columns.
    private Scalar aggregateRows(Decorrelated rows, SequencedMap<Integer, Scalar> calls, Scalar value) {
        boolean hasKeys = !rows.keys().isEmpty();
        outer.joinRows(groupByKeys(rows, calls), hasKeys, true);
        return hasKeys ? value.replaceColumns(completeCounts(calls)) : value;
    }

    private Decorrelated groupByKeys(Decorrelated rows, SequencedMap<Integer, Scalar> calls) {
        SequencedMap<Integer, Scalar> groupKeys = new LinkedHashMap<>();
        List<CorrelationKey> keys = new ArrayList<>();
        for (CorrelationKey key : rows.keys()) {
            int columnId = addColumn(groupKeys, new ColumnReference(key.innerColumnId()))
                    .columnId();
            keys.add(new CorrelationKey(key.outerValue(), key.outerColumnId(), columnId, key.matchesNulls()));
        }
        return new Decorrelated(Aggregate.of(rows.relation(), groupKeys, calls), keys);
    }

    private ColumnReference addColumn(Map<Integer, Scalar> columns, Scalar value) {
        int columnId = context.createId();
        columns.put(columnId, value);
        return new ColumnReference(columnId);
    }

    private static Scalar createAggregate(String function, Scalar... arguments) {
        return new AggregateCall(function, false, List.of(arguments), Literal.TRUE);
    }

    private static List<Scalar> listValues(Subquery subquery) {
        return subquery.columnIds().stream().<Scalar>map(ColumnReference::new).toList();
    }
}

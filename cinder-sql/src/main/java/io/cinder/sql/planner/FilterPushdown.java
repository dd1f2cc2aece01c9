package io.cinder.sql.planner;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.cinder.sql.planner.Relation.Filter;
import io.cinder.sql.planner.Relation.Join;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Adds filters and joins to a plan, and moves each condition as close to the tables as its meaning allows.
///
/// A condition that reads an outer query stays above the joins of its own query, where a [KeyDecorrelator] finds it.
record FilterPushdown(PlanContext context) {

    /// @param conditions without subqueries
    Relation addFilter(Relation input, List<Scalar> conditions) {
        if (conditions.isEmpty()) {
            return input;
        }
        context.checkActive();
        if (input instanceof Filter filter) {
            return addFilter(
                    filter.input(),
                    ImmutableSet.copyOf(Iterables.concat(filter.conditions(), conditions))
                            .asList());
        }
        List<Scalar> remaining = new ArrayList<>(conditions);
        Relation filtered = switch (input) {
            case Relation.Project project -> pushBelow(project, project.outputs(), remaining);
            case Relation.Aggregate aggregate
            when aggregate.hasPlainGroups() -> pushBelow(aggregate, aggregate.keys(), remaining);
            case Relation.Unnest step -> pushBelow(step, Relation.copyColumns(step.getInputColumnIds()), remaining);
            case Join join -> pushIntoJoin(join, remaining);
            case Relation.Barrier barrier -> pushHints(barrier, conditions);
            default -> input;
        };
        return remaining.isEmpty() ? filtered : new Filter(filtered, remaining);
    }

    /// Returns `join` with the conditions of one side moved into that side.
    Relation pushJoinConditions(Join join) {
        return join.keepsLeft() || join.keepsRight()
                ? pushIntoJoin(join, new ArrayList<>())
                : addFilter(
                        new Join(join.left(), join.right(), List.of(), false, false, join.isLookup()),
                        join.conditions());
    }

    /// The conditions stay above the barrier. Their copies still skip partitions and blocks, unless they can fail.
    private Relation pushHints(Relation.Barrier barrier, List<Scalar> conditions) {
        List<Scalar> hints = removeConditions(new ArrayList<>(conditions), Set.copyOf(barrier.getColumnIds())).stream()
                .map(FilterHints::createHint)
                .toList();
        return new Relation.Barrier(addFilter(barrier.input(), hints));
    }

    /// Moves the `conditions` that read only `columns` to the input of `operator`, and removes them from the list.
    private Relation pushBelow(Relation operator, Map<Integer, Scalar> columns, List<Scalar> conditions) {
        List<Scalar> inlined = removeConditions(conditions, columns.keySet()).stream()
                .flatMap(condition -> Conditions.splitConjuncts(context.inlineColumns(condition, columns)).stream())
                .toList();
        return operator.withInputs(List.of(addFilter(operator.getInputs().getFirst(), inlined)));
    }

    /// Removes the moved conditions from `filters`, which apply to the result of `join`.
    private Relation pushIntoJoin(Join join, List<Scalar> filters) {
        Set<Integer> leftIds = Set.copyOf(join.left().getColumnIds());
        Set<Integer> rightIds = Set.copyOf(join.right().getColumnIds());
        boolean keepsLeft = join.keepsLeft() && !rejectsNulls(filters, rightIds);
        boolean keepsRight = join.keepsRight() && !rejectsNulls(filters, leftIds);
        List<Scalar> conditions = new ArrayList<>(join.conditions());
        if (!keepsLeft && !keepsRight) {
            filters.addAll(0, conditions);
            conditions = removeConditions(filters, Set.copyOf(join.getColumnIds()));
        }
        List<Scalar> leftFilters = keepsLeft ? new ArrayList<>() : removeConditions(conditions, leftIds);
        List<Scalar> rightFilters = keepsRight ? new ArrayList<>() : removeConditions(conditions, rightIds);
        leftFilters.addAll(keepsRight ? List.of() : removeConditions(filters, leftIds));
        rightFilters.addAll(keepsLeft ? List.of() : removeConditions(filters, rightIds));
        Set<Integer> keyIds = Scalar.findColumnIds(join.conditions());
        keyIds.retainAll(leftIds);
        Relation right = keepsRight || leftFilters.isEmpty() || keyIds.isEmpty()
                ? join.right()
                : filterDomain(join.right(), keyIds, leftFilters);
        return new Join(
                addFilter(join.left(), leftFilters),
                addFilter(right, rightFilters),
                conditions,
                keepsLeft,
                keepsRight,
                join.isLookup());
    }

    /// Repeats the `filters` of the outer rows in the domain of their subquery, which reads a copy of these rows.
    ///
    /// @param operator a part of the decorrelated subquery
    /// @param outerKeyIds the outer columns on which the subquery is joined
    private Relation filterDomain(Relation operator, Set<Integer> outerKeyIds, List<Scalar> filters) {
        if (operator instanceof Relation.Aggregate domain && isDomainOf(domain, outerKeyIds)) {
            Set<Integer> sourceIds = Set.copyOf(domain.input().getColumnIds());
            return domain.withInputs(
                    List.of(addFilter(domain.input(), removeConditions(new ArrayList<>(filters), sourceIds))));
        }
        return operator instanceof Relation.Shared
                ? operator
                : operator.withInputs(operator.getInputs().stream()
                        .map(input -> filterDomain(input, outerKeyIds, filters))
                        .toList());
    }

    private boolean isDomainOf(Relation.Aggregate aggregate, Set<Integer> outerKeyIds) {
        return aggregate.keys().entrySet().stream()
                .anyMatch(key -> context.isDomainColumn(key.getKey())
                        && key.getValue() instanceof Scalar.ColumnReference(int columnId)
                        && columnId != key.getKey()
                        && outerKeyIds.contains(columnId));
    }

    private static boolean rejectsNulls(List<Scalar> conditions, Set<Integer> nullColumnIds) {
        return conditions.stream().anyMatch(condition -> Nullability.rejectsNulls(condition, nullColumnIds));
    }

    /// Removes and returns the conditions that read only `columnIds`.
    private static List<Scalar> removeConditions(List<Scalar> conditions, Set<Integer> columnIds) {
        List<Scalar> removed = new ArrayList<>();
        conditions.removeIf(condition -> columnIds.containsAll(condition.findColumnIds()) && removed.add(condition));
        return removed;
    }
}

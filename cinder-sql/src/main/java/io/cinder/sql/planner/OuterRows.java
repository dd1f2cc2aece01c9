package io.cinder.sql.planner;

import io.cinder.sql.planner.Decorrelated.CorrelationKey;
import io.cinder.sql.planner.KeyDecorrelator.Equality;
import io.cinder.sql.planner.Relation.Join;
import io.cinder.sql.planner.Scalar.ColumnReference;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/// The rows of a query, to which the results of its subqueries are joined. Not thread-safe.
final class OuterRows {

    /// @param outer equivalent to the outer rows
    /// @param source a part of `outer`, with at least its values of some columns
    private record DomainSource(Relation outer, Relation source) {}

    /// A domain repeats the filters of the outer rows by earlier subqueries. If those have domains too, each repetition
    /// doubles the plan, so their domains may have only this many operators.
    private static final int MAX_REPEATED_OPERATOR_COUNT = 64;

    private final PlanContext context;

    private Relation relation;

    OuterRows(PlanContext context, Relation relation) {
        this.context = context;
        this.relation = relation;
    }

    Relation getRelation() {
        return relation;
    }

    /// @param operator keeps the columns of its input
    void addOperator(UnaryOperator<Relation> operator) {
        relation = context.checkSize(operator.apply(relation));
    }

    /// Prepares `subquery` for [#joinRows]. It still reads the columns of queries further out.
    ///
    /// @param guards the result is needed only for the outer rows for which all of these are true
    Decorrelated decorrelate(Relation subquery, List<Scalar> guards) {
        Decorrelated result = createKeyDecorrelator().tryDecorrelate(subquery).orElseGet(() -> {
            Set<Integer> columnIds = subquery.findOuterColumnIds();
            columnIds.retainAll(Set.copyOf(relation.getColumnIds()));
            DomainSource split = findDomainSource(relation, columnIds, /* omitsFilters= */ false);
            if (countDomainOperators(split.source()) > MAX_REPEATED_OPERATOR_COUNT) {
                split = findDomainSource(relation, columnIds, /* omitsFilters= */ true);
            }
            relation = split.outer();
            return new DomainDecorrelator(context, split.source(), columnIds).decorrelate(subquery);
        });
        addKeyColumns(result.keys(), guards);
        return result;
    }

    /// Restricts `rows` to those for which `equalities` are true.
    Decorrelated addKeys(Decorrelated rows, List<Equality> equalities, List<Scalar> guards) {
        Decorrelated result = createKeyDecorrelator().addKeys(rows, equalities);
        addKeyColumns(result.keys().subList(rows.keys().size(), result.keys().size()), guards);
        return result;
    }

    /// See [Join] for the flags.
    void joinRows(Decorrelated rows, boolean keepsLeft, boolean isLookup) {
        List<Scalar> conditions =
                rows.keys().stream().map(CorrelationKey::createCondition).toList();
        addOperator(outer -> new Join(outer, rows.relation(), conditions, keepsLeft, false, isLookup));
    }

    private KeyDecorrelator createKeyDecorrelator() {
        return new KeyDecorrelator(context, Set.copyOf(relation.getColumnIds()));
    }

    /// A key is NULL where a guard is not true, so that it raises no error in a branch that the row does not take.
    private void addKeyColumns(List<CorrelationKey> keys, List<Scalar> guards) {
        Map<Integer, Scalar> columns = new LinkedHashMap<>();
        for (CorrelationKey key : keys) {
            if (!key.outerValue().equals(new ColumnReference(key.outerColumnId()))) {
                Scalar value = key.outerValue();
                for (Scalar guard : guards.reversed()) {
                    value = Scalar.createCall("if", guard, value, Scalar.Literal.NULL);
                }
                columns.put(key.outerColumnId(), value);
            }
        }
        addOperator(outer -> outer.addColumns(columns));
    }

    private static int countOperators(Relation relation) {
        return 1
                + relation.getInputs().stream()
                        .mapToInt(OuterRows::countOperators)
                        .sum();
    }

    private int countDomainOperators(Relation rows) {
        return rows instanceof Relation.Aggregate step
                        && step.keys().keySet().stream().anyMatch(context::isDomainColumn)
                ? countOperators(rows)
                : rows.getInputs().stream().mapToInt(this::countDomainOperators).sum();
    }

    /// Omits the earlier subqueries where possible. Otherwise each subquery would double the size of the plan.
    ///
    /// @param omitsFilters whether to omit also those that remove rows, from the first one with a domain;
    ///     the subquery is then computed for such rows
    private DomainSource findDomainSource(Relation outer, Set<Integer> columnIds, boolean omitsFilters) {
        boolean omitsFilter = omitsFilters && countDomainOperators(outer) > 0;
        boolean hasColumnsInFirstInput = switch (outer) {
            case Join join ->
                join.isLookup()
                        && (omitsFilter || join.keepsLeft())
                        && join.left().getColumnIds().containsAll(columnIds);
            case Relation.Window window -> Collections.disjoint(window.calls().keySet(), columnIds);
            case Relation.Project project ->
                columnIds.stream()
                        .allMatch(columnId -> new ColumnReference(columnId)
                                .equals(project.outputs().get(columnId)));
            case Relation.Filter filter -> omitsFilter && filter.input() instanceof Join join && join.isLookup();
            default -> false;
        };
        if (!hasColumnsInFirstInput) {
            Relation shared = SharedInputs.shareUnstableInputs(context, outer);
            return new DomainSource(shared, shared);
        }
        DomainSource split = findDomainSource(outer.getInputs().getFirst(), columnIds, omitsFilters);
        return new DomainSource(
                outer.withInputs(
                        outer instanceof Join join ? List.of(split.outer(), join.right()) : List.of(split.outer())),
                split.source());
    }
}

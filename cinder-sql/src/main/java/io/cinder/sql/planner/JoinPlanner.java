package io.cinder.sql.planner;

import io.cinder.sql.planner.Relation.Join;
import io.cinder.sql.planner.Scalar.Subquery;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/// Plans a join whose condition may have subqueries, or whose right side may be `LATERAL`. The result has at least the
/// columns of both sides.
record JoinPlanner(PlanContext context) {

    Relation joinRelations(Relation left, Relation right, Scalar condition, boolean keepsLeft, boolean keepsRight) {
        if (right.isCorrelatedWith(left)) {
            if (keepsRight) {
                throw PlanContext.createError("A LATERAL query cannot read the left side of its RIGHT or FULL JOIN");
            }
            return keepsLeft
                    ? joinRowByRow(left, right, condition)
                    : addFilter(joinLateral(left, right, false), condition);
        }
        if (!keepsLeft && !keepsRight) {
            context.recordJoinCondition(condition);
            return addFilter(new Join(left, right, List.of(), false, false, false), condition);
        }
        if (!hasSubqueryOfBothSides(condition, left, right)) {
            return joinWithSubqueries(left, right, condition, keepsLeft, keepsRight);
        }
        if (keepsLeft && keepsRight) {
            return joinFullyRowByRow(left, right, condition);
        }
        return keepsLeft ? joinRowByRow(left, right, condition) : joinRowByRow(right, left, condition);
    }

    /// Computes each subquery with the side that it reads.
    private Relation joinWithSubqueries(
            Relation left, Relation right, Scalar condition, boolean keepsLeft, boolean keepsRight) {
        var leftRows = new SubqueryPlanner(context, left);
        var rightRows = new SubqueryPlanner(context, right);
        Scalar replaced = condition.replaceParts(part -> part instanceof Subquery
                ? (readsColumnOf(part, right) ? rightRows : leftRows).replaceSubqueries(part)
                : null);
        return new FilterPushdown(context)
                .pushJoinConditions(new Join(
                        leftRows.getRelation(),
                        rightRows.getRelation(),
                        Conditions.splitConjuncts(replaced),
                        keepsLeft,
                        keepsRight,
                        false));
    }

    /// Plans an outer join as one whose `other` side is a correlated subquery with `condition` as its `WHERE`.
    private Relation joinRowByRow(Relation kept, Relation other, Scalar condition) {
        return joinLateral(kept, addFilter(other, condition), true);
    }

    /// Unites the left join with the right rows that have no match.
    private Relation joinFullyRowByRow(Relation left, Relation right, Scalar condition) {
        Relation sharedLeft = SharedInputs.shareUnstableInputs(context, left);
        Relation sharedRight = SharedInputs.shareUnstableInputs(context, right);
        var hasMatch = new Subquery(Subquery.Kind.EXISTS, List.of(), addFilter(sharedLeft, condition), List.of());
        Map<Integer, Scalar> nulls = new LinkedHashMap<>();
        left.getColumnIds().forEach(columnId -> nulls.put(columnId, Scalar.Literal.NULL));
        List<Integer> columnIds = Stream.concat(left.getColumnIds().stream(), right.getColumnIds().stream())
                .toList();
        return new Relation.SetOperation(
                Relation.SetOperation.Kind.UNION_ALL,
                List.of(
                        joinRowByRow(sharedLeft, sharedRight, condition),
                        addFilter(sharedRight, Scalar.createCall("not", hasMatch))
                                .addColumns(nulls)),
                List.of(columnIds, columnIds),
                columnIds);
    }

    private Relation joinLateral(Relation left, Relation right, boolean keepsLeft) {
        var rows = new OuterRows(context, left);
        rows.joinRows(rows.decorrelate(right, List.of()), keepsLeft, false);
        return rows.getRelation();
    }

    Relation addFilter(Relation input, Scalar condition) {
        var rows = new SubqueryPlanner(context, input);
        rows.addFilter(condition);
        return rows.getRelation();
    }

    private static boolean hasSubqueryOfBothSides(Scalar expression, Relation left, Relation right) {
        return expression instanceof Subquery
                ? readsColumnOf(expression, left) && readsColumnOf(expression, right)
                : expression.getOperands().stream().anyMatch(operand -> hasSubqueryOfBothSides(operand, left, right));
    }

    private static boolean readsColumnOf(Scalar expression, Relation relation) {
        Set<Integer> columnIds = expression.findColumnIds();
        return !Collections.disjoint(columnIds, relation.getColumnIds());
    }
}

package io.cinder.query.plan;

import io.cinder.core.schema.DataType;
import io.cinder.query.plan.PlanNode.Gather;
import io.cinder.sql.expression.Coercions;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.TypeRules;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/// Adds [PlanNode.TopGroups] to each `GROUP BY ... ORDER BY total DESC LIMIT n` of one table.
///
/// @param countNodes returns the number of nodes that run a fragment
/// @param readsOneViewTablet whether a fragment runs on exactly one tablet of a materialized view
/// @param readsOneViewKey whether a fragment reads one value of the hash columns of a view, in any partitions
/// @param isZeroTest whether a condition is false only for groups whose total is 0
public record TopGroupsPlanner(
        ToIntFunction<Gather> countNodes,
        Predicate<Gather> readsOneViewTablet,
        Predicate<Gather> readsOneViewKey,
        Predicate<Expression> isZeroTest) {
    /// Above this, replicas would omit few of their groups.
    private static final int MAX_LIMIT = 2_000;

    public PlanNode addTopGroups(PlanNode node) {
        if (node instanceof Gather) {
            return node;
        }
        List<PlanNode> inputs =
                node.getInputs().stream().map(this::addTopGroups).toList();
        if (node instanceof PlanNode.Sort sort && sort.limit() > 0 && sort.limit() <= MAX_LIMIT) {
            OrderKey key = sort.keys().getFirst();
            if (key.descending() && !key.nullsFirst()) {
                return sort.withInputs(List.of(limitGroups(inputs.getFirst(), key.columnIndex(), (int) sort.limit())));
            }
        }
        return node.withInputs(inputs);
    }

    private PlanNode limitGroups(PlanNode node, int columnIndex, int limit) {
        if (node instanceof PlanNode.Project project) {
            return removeIntegerCast(removeZeroTest(project.expressions().get(columnIndex)))
                            instanceof Expression.Reference column
                    ? project.withInputs(List.of(limitGroups(project.input(), column.columnIndex(), limit)))
                    : node;
        }
        if (node instanceof PlanNode.Filter filter
                && filter.conditions().stream().allMatch(isZeroTest)) {
            return filter.withInputs(List.of(limitGroups(filter.input(), columnIndex, limit)));
        }
        if (!(node instanceof PlanNode.Aggregate aggregate
                && aggregate.input() instanceof Gather gather
                && isMergedSum(aggregate, columnIndex)
                && gather.listSteps().stream().noneMatch(PlanNode.Join.class::isInstance))) {
            return node;
        }
        boolean hasSketch = aggregate.aggregations().stream().anyMatch(Aggregation::hasSketch);
        if (!readsOneViewTablet.test(gather) || hasSketch) {
            return new PlanNode.TopGroups(
                    aggregate,
                    columnIndex,
                    limit,
                    countNodes.applyAsInt(gather),
                    !hasSketch && readsOneViewKey.test(gather));
        }
        Aggregation total =
                aggregate.aggregations().get(columnIndex - aggregate.keys().size());
        int partialIndex = ((Expression.Reference) total.arguments().getFirst()).columnIndex();
        return convertStates(
                aggregate,
                gather.withFragment(
                        new PlanNode.CachedTopGroups(gather.fragment(), partialIndex, limit, /* hasBounds= */ false)));
    }

    /// Returns the result of `merge` for an `input` that has each group once. The state of a count, a sum, a
    /// minimum or a maximum is then its result.
    private static PlanNode convertStates(PlanNode.Aggregate merge, Gather input) {
        List<Expression> outputs = new ArrayList<>(merge.keys());
        merge.aggregations()
                .forEach(call ->
                        outputs.add(Coercions.castExpression(call.arguments().getFirst(), call.getType())));
        return outputs.equals(input.createReferences()) ? input : new PlanNode.Project(input, outputs);
    }

    /// Groups are omitted only if the totals within the limit are positive, so 0 and NULL are interchangeable.
    private Expression removeZeroTest(Expression expression) {
        return expression instanceof Expression.Call call
                        && call.function().equals("case")
                        && isZeroTest.test(call.arguments().getFirst())
                ? call.arguments().get(1)
                : expression;
    }

    /// The sum of BIGINT sums is a DECIMAL, which is cast back.
    private static Expression removeIntegerCast(Expression expression) {
        return expression instanceof Expression.Call call
                        && call.function().equals("cast")
                        && call.type().equals(DataType.BIGINT)
                        && call.arguments().getFirst().type().scale() == 0
                ? call.arguments().getFirst()
                : expression;
    }

    /// With DISTINCT, the replicas' groups are finer than the merged ones.
    private static boolean isMergedSum(PlanNode.Aggregate aggregate, int columnIndex) {
        int keyCount = aggregate.keys().size();
        if (keyCount == 0
                || columnIndex < keyCount
                || aggregate.aggregations().stream().anyMatch(Aggregation::distinct)) {
            return false;
        }
        Aggregation call = aggregate.aggregations().get(columnIndex - keyCount);
        return call.phase() == Aggregation.Phase.FINAL
                && (call.kind() == Aggregation.Kind.COUNT || call.kind() == Aggregation.Kind.SUM)
                && TypeRules.isExact(call.getType());
    }
}

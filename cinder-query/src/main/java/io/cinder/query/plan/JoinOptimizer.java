package io.cinder.query.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.cinder.query.plan.PlanNode.Join;
import io.cinder.query.plan.PlanNode.JoinKey;
import io.cinder.query.plan.PlanNode.Project;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.ExpressionBinder;
import java.util.List;

/// Reorders the joins of a physical plan, in which literals and pruned partitions are known, unlike in a cached one.
public record JoinOptimizer(ExpressionBinder binder, RowEstimator estimator, Runnable checkActive) {
    public PlanNode optimizePlan(PlanNode node) {
        checkActive.run();
        return switch (node) {
            case PlanNode.Gather _ -> node;
            case Join join -> estimator.hasRowCounts() ? reorderJoin(join) : join;
            default ->
                node.withInputs(
                        node.getInputs().stream().map(this::optimizePlan).toList());
        };
    }

    private PlanNode reorderJoin(Join join) {
        var graph = new JoinGraph(binder, estimator, checkActive);
        List<Expression> outputs = addJoin(graph, join);
        return graph.buildPlan(outputs);
    }

    /// Returns the columns of `join` as columns of `graph`.
    private List<Expression> addJoin(JoinGraph graph, Join join) {
        boolean isInner = isInnerJoin(join);
        List<Expression> left =
                isInner ? addTree(graph, join.left()) : graph.addInput(optimizePlan(join.left()), join.keepsLeft());
        List<Expression> right =
                isInner ? addTree(graph, join.right()) : graph.addInput(optimizePlan(join.right()), join.keepsRight());
        List<Expression> columns = ImmutableList.copyOf(Iterables.concat(left, right));
        for (JoinKey key : join.keys()) {
            graph.addKey(new JoinKey(mapColumns(key.left(), left), mapColumns(key.right(), right), key.matchesNulls()));
        }
        join.conditions().forEach(condition -> graph.addCondition(mapColumns(condition, columns)));
        return columns;
    }

    private List<Expression> addTree(JoinGraph graph, PlanNode node) {
        if (!isInnerJoin(node)) {
            return graph.addInput(optimizePlan(node), false);
        }
        if (node instanceof Project project) {
            List<Expression> columns = addTree(graph, project.input());
            return project.expressions().stream()
                    .map(output -> mapColumns(output, columns))
                    .toList();
        }
        return addJoin(graph, (Join) node);
    }

    /// Ignores projections that only select columns.
    private static boolean isInnerJoin(PlanNode node) {
        return switch (node) {
            case Join join -> !join.keepsLeft() && !join.keepsRight();
            case Project project ->
                project.expressions().stream().allMatch(Expression.Reference.class::isInstance)
                        && isInnerJoin(project.input());
            default -> false;
        };
    }

    private static Expression mapColumns(Expression expression, List<Expression> columns) {
        return expression.replaceReferences(column -> columns.get(column.columnIndex()));
    }
}

package io.cinder.sql.planner;

import io.cinder.sql.expression.Expression;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.calcite.plan.hep.HepRelVertex;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNodeList;

/// Measures syntax trees, relational algebra and expressions. Their nodes can be shared, but every later step visits a
/// node once for each of its parents.
final class PlanTrees {
    private PlanTrees() {}

    /// Returns the size of `root` without sharing. It stops, and returns `maxCount`, once the size reaches that.
    static long countNodes(Object root, long maxCount) {
        Deque<Object> unvisited = new ArrayDeque<>(List.of(root));
        long count = 0;
        for (; !unvisited.isEmpty() && count < maxCount; count++) {
            for (Object child : listChildren(unvisited.pop())) {
                if (child != null) {
                    unvisited.push(child);
                }
            }
        }
        return count;
    }

    private static List<?> listChildren(Object node) {
        return switch (node) {
            case SqlCall call -> call.getOperandList();
            case SqlNodeList list -> list;
            case HepRelVertex vertex -> listChildren(vertex.getCurrentRel());
            case Project project -> concatenate(project.getInputs(), project.getProjects());
            case Filter filter -> List.of(filter.getInput(), filter.getCondition());
            case Join join -> List.of(join.getLeft(), join.getRight(), join.getCondition());
            case RelNode relation -> relation.getInputs();
            case RexSubQuery subquery -> concatenate(List.of(subquery.rel), subquery.getOperands());
            case RexCall call -> call.getOperands();
            case Expression.Call call -> call.arguments();
            default -> List.of();
        };
    }

    private static List<Object> concatenate(List<RelNode> relations, List<RexNode> expressions) {
        List<Object> children = new ArrayList<>(relations);
        children.addAll(expressions);
        return children;
    }
}

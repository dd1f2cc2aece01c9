package io.cinder.sql.planner;

import io.cinder.sql.expression.Expression;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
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

    static List<?> listChildren(Object node) {
        return switch (node) {
            case SqlCall call -> call.getOperandList();
            case SqlNodeList list -> list;
            case Relation relation -> concatenate(relation.getInputs(), relation.getExpressions());
            case Scalar.Subquery subquery -> concatenate(List.of(subquery.relation()), subquery.operands());
            case Scalar expression -> expression.getOperands();
            case Expression.Call call -> call.arguments();
            default -> List.of();
        };
    }

    private static List<Object> concatenate(List<Relation> relations, List<Scalar> expressions) {
        List<Object> children = new ArrayList<>(relations);
        children.addAll(expressions);
        return children;
    }
}

package io.cinder.sql.planner;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.cinder.sql.expression.ChangedFunctions;
import io.cinder.sql.statement.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;

/// Finds the functions, operators and clauses that release 0.3.0 lacks.
///
/// Views and load jobs store their SQL text, a `DELETE` stores its bound condition, and queries send theirs to
/// replicas.
/// All start as a syntax tree, so this one test serves them all.
public final class AddedSyntax {
    private static final Set<SqlKind> LIST_USERS = ImmutableSet.of(
            SqlKind.EQUALS, SqlKind.NOT_EQUALS, SqlKind.IS_NOT_DISTINCT_FROM, SqlKind.IN, SqlKind.NOT_IN);

    private AddedSyntax() {}

    /// Returns the name of the first such part of `query`, including its views.
    public static Optional<String> findName(ParsedQuery query, PlanningBudget budget) {
        // A tree with shared nodes can have an exponential size.
        budget.checkTree(query.tree());
        return query.constants().stream()
                .filter(constant -> constant.type().isNested())
                .map(constant -> "Type " + constant.type().kind())
                .findFirst()
                .or(() -> Streams.stream(Traverser.<Object>forTree(AddedSyntax::listChildren)
                                .depthFirstPreOrder(query.tree()))
                        .flatMap(node -> describeIfAdded(node).stream())
                        .findFirst());
    }

    /// Like [#findName(ParsedQuery, PlanningBudget)], for a scalar expression.
    public static Optional<String> findName(String expression) {
        var tokens = new TokenCursor(expression);
        PlanningBudget budget = PlanningBudget.createStandalone(tokens);
        return findName(QueryParser.parseExpression(tokens, budget, UnaryOperator.identity()), budget);
    }

    private static Iterable<Object> listChildren(Object node) {
        boolean comparesLists = node instanceof SqlCall call && call.isA(LIST_USERS);
        List<Object> children = new ArrayList<>();
        for (Object child : PlanTrees.listChildren(node)) {
            // As an operand of a comparison, `ROW(a, b)` is the list of earlier releases, and no STRUCT.
            if (comparesLists && child instanceof SqlNode operand) {
                (operand instanceof SqlNodeList members ? members : List.of(operand))
                        .forEach(member -> children.addAll(ScalarBinder.listRowElements(member)));
            } else if (child != null) {
                children.add(child);
            }
        }
        return children;
    }

    private static Optional<String> describeIfAdded(Object node) {
        if (node instanceof SqlSelect select) {
            return Optional.ofNullable(select.getQualify()).map(_ -> "QUALIFY");
        }
        if (!(node instanceof SqlCall call)) {
            return Optional.empty();
        }
        String name = ScalarBinder.getFunctionName(call);
        boolean isAdded = call.getKind() == SqlKind.CUBE
                || call.getKind() == SqlKind.GROUPING_SETS
                || name.equals(SyntaxNodes.UNNEST)
                || AggregateBinder.isAdded(call)
                || ChangedFunctions.isAdded(name);
        return isAdded
                ? Optional.of(name.replace("$", "")
                        .replace("grouping_sets", "grouping sets")
                        .toUpperCase(Locale.ROOT))
                : Optional.empty();
    }
}

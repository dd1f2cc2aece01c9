package io.cinder.sql.planner;

import static io.cinder.sql.planner.PlanContext.createError;

import io.cinder.sql.planner.Scalar.AggregateCall;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/// Binds the call of an aggregate function, with its `FILTER`.
record AggregateBinder(PlanContext context, Scope scope) {

    private static final Set<String> FUNCTIONS = Set.of(
            "count",
            "sum",
            "avg",
            "min",
            "max",
            "any_value",
            "min_by",
            "max_by",
            "var_pop",
            "var_samp",
            "stddev_pop",
            "stddev_samp",
            "ndv",
            "percentile_approx",
            "grouping",
            GroupConcatSyntax.FUNCTION_NAME);

    /// Those that release 0.3.0 lacks.
    private static final Set<String> ADDED_FUNCTIONS =
            Set.of("median", "percentile_cont", "percentile_disc", GroupConcatSyntax.ARRAY_FUNCTION_NAME);

    private static final Map<String, String> SYNONYMS = Map.of(
            "approx_count_distinct",
            "ndv",
            "variance",
            "var_pop",
            "stddev",
            "stddev_pop",
            "std",
            "stddev_pop",
            "percentile",
            "percentile_cont");

    static boolean isAggregate(SqlCall call) {
        return call.getKind() == SqlKind.FILTER || FUNCTIONS.contains(getFunctionName(call)) || isAdded(call);
    }

    static boolean isAdded(SqlCall call) {
        return ADDED_FUNCTIONS.contains(getFunctionName(call));
    }

    /// Adds the call to the query that computes it, and returns its column.
    Scalar bindAggregate(SqlCall node) {
        AggregateCall call = new AggregateBinder(context, scope.withAliases(scope.aliases(), _ -> true)).bindCall(node);
        return scope.findAggregatingQuery(call.findColumnIds())
                .orElseThrow(() -> createError("Aggregate '%s' is allowed only in the select list, HAVING and ORDER BY"
                        .formatted(call.function())))
                .addAggregate(call);
    }

    /// Also accepts the functions that require a window.
    AggregateCall bindCall(SqlCall node) {
        var binder = new ScalarBinder(context, scope);
        if (node.getKind() == SqlKind.FILTER) {
            if (!(node.operand(0) instanceof SqlCall filtered && isAggregate(filtered))) {
                throw createError("FILTER requires an aggregate function");
            }
            AggregateCall call = bindCall(filtered);
            return new AggregateCall(
                    call.function(), call.isDistinct(), call.arguments(), binder.bindExpression(node.operand(1)));
        }
        String name = getFunctionName(node);
        List<SqlNode> operands = node.getOperandList();
        if (operands.isEmpty() && isAggregate(node)) {
            throw createError("Aggregate '%s' requires an argument".formatted(name));
        }
        boolean countsRows = name.equals("count") && operands.getFirst() instanceof SqlIdentifier star && star.isStar();
        return new AggregateCall(
                name,
                node.getFunctionQuantifier() != null,
                countsRows ? List.of() : binder.bindExpressions(operands),
                Scalar.Literal.TRUE);
    }

    private static String getFunctionName(SqlCall call) {
        String name = ScalarBinder.getFunctionName(call);
        return SYNONYMS.getOrDefault(name, name);
    }
}

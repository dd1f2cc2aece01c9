package io.cinder.sql.planner;

import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.util.SqlShuttle;
import org.jspecify.annotations.Nullable;

/// Rewrites `NDV(x)` as `COALESCE(NDV(x), 0)`. Calcite turns a correlated subquery into an outer join, and assumes that
/// every aggregate of no rows except `COUNT` is NULL.
final class EstimateDefaults extends SqlShuttle {
    @Override
    public @Nullable SqlNode visit(SqlCall call) {
        if (isDistinctEstimate(call)) {
            return QueryValidator.createCall(
                    "coalesce", call, SqlLiteral.createExactNumeric("0", call.getParserPosition()));
        }
        return call.getKind() == SqlKind.OVER && isDistinctEstimate(call.operand(0)) ? call : super.visit(call);
    }

    private static boolean isDistinctEstimate(SqlNode node) {
        if (!(node instanceof SqlCall call)) {
            return false;
        }
        String name = call.getOperator().getName();
        return call.getKind() == SqlKind.FILTER
                ? isDistinctEstimate(call.operand(0))
                : name.equalsIgnoreCase("ndv") || name.equalsIgnoreCase("approx_count_distinct");
    }
}

package io.cinder.sql.planner;

import static io.cinder.sql.planner.SyntaxNodes.createCall;

import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.DateUnit;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.statement.TokenCursor;
import java.util.Arrays;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;

/// `INTERVAL count unit`. It is no value, but only an operand of a date's addition.
record Interval(SqlNode count, DateUnit unit) {
    static Interval parse(TokenCursor tokens, ScalarParser scalars) {
        tokens.expect("INTERVAL");
        return new Interval(scalars.parseExpression(), parseUnit(tokens));
    }

    static DateUnit parseUnit(TokenCursor tokens) {
        DateUnit unit = DateUnit.findUnit(Keywords.peekWord(tokens))
                .orElseThrow(() -> tokens.createError("one of " + Arrays.toString(DateUnit.values())));
        tokens.takeToken();
        return unit;
    }

    SqlNode addTo(SqlNode time, long sign, ParseContext context) {
        SqlNode signedCount = createCall(
                SqlStdOperatorTable.MULTIPLY, context.addConstant(Constant.of(sign, DataType.TINYINT)), count);
        return createCall("timestampadd", context.addConstant(Constant.of(unit.name())), signedCount, time);
    }
}

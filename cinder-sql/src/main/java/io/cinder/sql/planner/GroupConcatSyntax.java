package io.cinder.sql.planner;

import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.statement.TokenCursor;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/// A plan has `GROUP_CONCAT` and `ARRAY_AGG` as aggregates with plain arguments. The last is a string with one
/// character for the
/// role of each other argument.
public final class GroupConcatSyntax {
    public static final String FUNCTION_NAME = "$group_concat";
    public static final String ARRAY_FUNCTION_NAME = "$array_agg";
    public static final char SEPARATOR = 's';
    public static final char DESCENDING_KEY = 'd';
    private static final char ASCENDING_KEY = 'a';
    private static final char VALUE = 'v';

    private GroupConcatSyntax() {}

    /// Parses `value [, separator] [ORDER BY key [ASC | DESC], ...] [SEPARATOR separator]`.
    static List<SqlNode> parseArguments(TokenCursor tokens, ParseContext context, ScalarParser scalars) {
        List<SqlNode> arguments = tokens.parseList(scalars::parseExpression);
        var roles = new StringBuilder().append(VALUE).repeat(SEPARATOR, arguments.size() - 1);
        if (tokens.accept("ORDER BY")) {
            do {
                arguments.add(scalars.parseExpression());
                roles.append(!tokens.accept("ASC") && tokens.accept("DESC") ? DESCENDING_KEY : ASCENDING_KEY);
            } while (tokens.accept(","));
        }
        if (tokens.accept("SEPARATOR")) {
            arguments.add(scalars.parseExpression());
            roles.append(SEPARATOR);
        }
        arguments.add(context.addConstant(Constant.of(roles.toString())));
        return arguments;
    }
}

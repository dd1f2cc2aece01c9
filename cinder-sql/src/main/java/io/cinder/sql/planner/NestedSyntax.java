package io.cinder.sql.planner;

import static io.cinder.sql.planner.SyntaxNodes.createCall;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.NestedForms;
import io.cinder.sql.statement.ColumnParser;
import io.cinder.sql.statement.Token;
import io.cinder.sql.statement.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/// Parses the literals and the postfix operators of nested values, as calls of functions.
///
///     literal := [ARRAY [<type>]] '[' value, ... ']' | [MAP] '{' key : value, ... '}' | '{' field, ... '}'
///     postfix := '[' index ']' | . field | -> path | ->> path
record NestedSyntax(TokenCursor tokens, ParseContext context, ScalarParser scalars) {
    /// Bounds the lookahead. A longer type needs a cast.
    private static final int MAX_TYPE_TOKEN_COUNT = 200;

    boolean isAtLiteral() {
        return tokens.isAt("[")
                || tokens.isAt("{")
                || tokens.isAt("ARRAY [")
                || tokens.isAt("MAP {")
                || isAtTypedArray();
    }

    SqlNode parseLiteral() {
        if (isAtTypedArray()) {
            var type = new Constant(null, ColumnParser.parseType(tokens));
            return createCall(SyntaxNodes.CAST, parseLiteral(), context.addConstant(type));
        }
        tokens.accept("ARRAY", "MAP");
        if (tokens.accept("[")) {
            List<SqlNode> elements = tokens.isAt("]") ? List.of() : tokens.parseList(scalars::parseExpression);
            tokens.expect("]");
            return createCall("array", null, elements);
        }
        tokens.expect("{");
        List<SqlNode> parts = new ArrayList<>();
        boolean isMap = true;
        while (!tokens.accept("}")) {
            if (!parts.isEmpty()) {
                tokens.expect(",", "}");
            }
            parts.add(scalars.parseExpression());
            isMap = parts.size() == 1 ? tokens.isAt(":") : isMap;
            if (isMap) {
                tokens.expect(":");
                parts.add(scalars.parseExpression());
            }
        }
        return createCall(isMap ? "map" : "struct", null, parts);
    }

    SqlNode parsePostfixOperators(SqlNode operand) {
        SqlNode value = operand;
        while (tokens.peekToken().kind() == Token.Kind.SYMBOL) {
            if (tokens.accept("[")) {
                value = createCall(NestedForms.SUBSCRIPT, value, scalars.parseExpression());
                tokens.expect("]");
            } else if (tokens.accept(".")) {
                value = createCall(
                        NestedForms.FIELD, value, context.addConstant(Constant.of(tokens.parseIdentifier())));
            } else if (tokens.acceptOperator("->>")) {
                value = createCall("get_json_string", value, parsePath());
            } else if (tokens.acceptOperator("->")) {
                value = createCall("json_query", value, parsePath());
            } else {
                break;
            }
        }
        return value;
    }

    private SqlNode parsePath() {
        Token.Kind kind = tokens.peekToken().kind();
        if (kind != Token.Kind.STRING && kind != Token.Kind.NUMBER && !tokens.isAt("?") && !tokens.isAt("NULL")) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "-> needs a constant JSON path. Lambda functions are not supported: use UNNEST");
        }
        return scalars.parseOperand();
    }

    /// `array < x` compares a column.
    private boolean isAtTypedArray() {
        if (!tokens.isAt("ARRAY <")) {
            return false;
        }
        int distance = 2;
        for (int depth = 1; depth > 0; distance++) {
            Token token = tokens.peekToken(distance);
            if (token.kind() == Token.Kind.END || distance > MAX_TYPE_TOKEN_COUNT) {
                return false;
            }
            depth += token.matches("<") ? 1 : token.matches(">") ? -1 : 0;
        }
        return tokens.peekToken(distance).matches("[");
    }
}

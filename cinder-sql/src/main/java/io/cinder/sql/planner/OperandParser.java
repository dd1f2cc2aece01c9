package io.cinder.sql.planner;

import static io.cinder.sql.planner.SyntaxNodes.POSITION;
import static io.cinder.sql.planner.SyntaxNodes.createCall;
import static io.cinder.sql.planner.SyntaxNodes.createList;

import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Casts;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.HexLiterals;
import io.cinder.sql.statement.SessionParser;
import io.cinder.sql.statement.Token;
import io.cinder.sql.statement.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;

/// Parses an expression without operators: a literal, a column, a call, a `CASE`, or one in parentheses.
record OperandParser(TokenCursor tokens, ParseContext context, QueryParser queries, ScalarParser scalars) {
    SqlNode parseOperand() {
        String text = tokens.peekToken().text();
        return switch (tokens.peekToken().kind()) {
            case STRING -> context.addValue(tokens.takeToken(), Constant::of);
            case NUMBER -> context.addValue(tokens.takeToken(), digits -> Constant.of(Casts.parseNumber(digits)));
            case HEXADECIMAL -> takeLiteral(new Constant(text, HexLiterals.TYPE));
            case SYSTEM_VARIABLE ->
                takeLiteral(context.getEnvironment()
                        .sessionValues()
                        .getVariable(SessionParser.normalizeVariableName(text)));
            case WORD, QUOTED_IDENTIFIER, SYMBOL, END -> parseByKeyword(Keywords.peekWord(tokens));
        };
    }

    /// Parses `(query)` or `(expression, ...)`.
    List<SqlNode> parseParenthesized() {
        return tokens.parseParenthesizedList(() -> {
            if (queries.isAtQuery() && tokens.peekToken(-1).matches("(")) {
                return queries.parseQuery();
            }
            SqlNode element = scalars.parseExpression();
            return element.isA(SqlKind.QUERY) ? queries.continueQuery(element) : element;
        });
    }

    private SqlNode takeLiteral(Constant value) {
        return context.addLiteral(tokens.takeToken(), value);
    }

    private SqlNode parseByKeyword(String word) {
        Token next = tokens.peekToken(1);
        return switch (word) {
            case "?" -> context.addConstant(context.takeParameter(tokens));
            case "NULL" -> takeLiteral(Constant.NULL);
            case "TRUE", "FALSE" -> SqlLiteral.createBoolean(tokens.takeToken().matches("TRUE"), POSITION);
            case "DATE", "TIMESTAMP" -> next.kind() == Token.Kind.STRING ? parseTimeLiteral() : parseColumnOrCall();
            case "CURRENT_TIMESTAMP", "CURRENT_DATE", "LOCALTIMESTAMP" ->
                next.matches("(")
                        ? parseColumnOrCall()
                        : createCall(tokens.takeToken().text());
            case "CASE" -> parseCase();
            case "EXISTS" -> parseExists();
            case "(", "ROW" -> {
                tokens.accept("ROW");
                List<SqlNode> elements = parseParenthesized();
                if (word.equals("ROW")) {
                    yield SyntaxNodes.STRUCT_ROW.createCall(POSITION, elements);
                }
                yield elements.size() == 1
                        ? elements.getFirst()
                        : SqlStdOperatorTable.ROW.createCall(POSITION, elements);
            }
            default -> parseColumnOrCall();
        };
    }

    private SqlNode parseTimeLiteral() {
        DataType type = tokens.takeToken().matches("DATE") ? DataType.DATE : DataType.DATETIME;
        return context.addValue(tokens.takeToken(), text -> Constant.of(Casts.castValue(text, type)));
    }

    private SqlNode parseExists() {
        tokens.expect("EXISTS (");
        SqlNode query = queries.parseQuery();
        tokens.expect(")");
        return createCall(SqlStdOperatorTable.EXISTS, query);
    }

    private SqlNode parseCase() {
        tokens.expect("CASE");
        SqlNode value = tokens.isAt("WHEN") ? null : scalars.parseExpression();
        List<SqlNode> conditions = new ArrayList<>();
        List<SqlNode> results = new ArrayList<>();
        tokens.expect("WHEN");
        do {
            conditions.add(scalars.parseExpression());
            tokens.expect("THEN");
            results.add(scalars.parseExpression());
        } while (tokens.accept("WHEN"));
        SqlNode defaultResult = tokens.accept("ELSE") ? scalars.parseExpression() : null;
        tokens.expect("END");
        return SqlCase.createSwitched(POSITION, value, createList(conditions), createList(results), defaultResult);
    }

    private SqlNode parseColumnOrCall() {
        if (!Keywords.isAtName(tokens)) {
            throw tokens.createError("an expression");
        }
        if (tokens.peekToken(1).matches("(")) {
            return new CallParser(tokens, context, scalars).parseCall();
        }
        List<String> components = new ArrayList<>();
        do {
            components.add(tokens.parseIdentifier());
        } while (tokens.accept("."));
        return context.createColumnName(components);
    }
}

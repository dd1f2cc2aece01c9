package io.cinder.sql.planner;

import static io.cinder.sql.planner.SyntaxNodes.createCall;
import static io.cinder.sql.planner.SyntaxNodes.createList;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.sql.statement.Token;
import io.cinder.sql.statement.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;

/// Parses the operators of expressions, with MySQL's precedence. Each line binds more tightly than the one above it.
///
///     OR ||
///     AND &&
///     NOT
///     = <> != < <= > >= <=> IS
///     IN BETWEEN LIKE REGEXP RLIKE
///     + -
///     * / % DIV MOD
///     unary + -
///     [] . -> ->>
final class ScalarParser {
    /// Each symbol precedes its prefixes.
    private static final List<Map.Entry<String, SqlOperator>> COMPARISONS = List.of(
            Map.entry("=", SqlStdOperatorTable.EQUALS),
            Map.entry("<=>", SqlStdOperatorTable.IS_NOT_DISTINCT_FROM),
            Map.entry("<=", SqlStdOperatorTable.LESS_THAN_OR_EQUAL),
            Map.entry(">=", SqlStdOperatorTable.GREATER_THAN_OR_EQUAL),
            Map.entry("<>", SqlStdOperatorTable.NOT_EQUALS),
            Map.entry("!=", SqlStdOperatorTable.NOT_EQUALS),
            Map.entry("<", SqlStdOperatorTable.LESS_THAN),
            Map.entry(">", SqlStdOperatorTable.GREATER_THAN));

    private static final Set<String> PREDICATE_KEYWORDS = Set.of("NOT", "IN", "BETWEEN", "LIKE", "REGEXP", "RLIKE");

    /// MySQL's highest limit, 2^64 - 1, has 20 digits, and means the same as the highest `long`.
    private static final Pattern INTEGER = Pattern.compile("\\d{1,20}");

    private final TokenCursor tokens;
    private final ParseContext context;
    private final OperandParser operands;
    private final NestedSyntax nested;

    ScalarParser(TokenCursor tokens, ParseContext context, QueryParser queries) {
        this.tokens = tokens;
        this.context = context;
        operands = new OperandParser(tokens, context, queries, this);
        nested = new NestedSyntax(tokens, context, this);
    }

    static OptionalLong findInteger(Token token) {
        return token.kind() == Token.Kind.NUMBER
                        && INTEGER.matcher(token.text()).matches()
                ? OptionalLong.of(requireNonNullElse(Longs.tryParse(token.text()), Long.MAX_VALUE))
                : OptionalLong.empty();
    }

    SqlNode parseExpression() {
        List<SqlNode> operands = new ArrayList<>();
        do {
            operands.add(parseConjunction());
        } while (tokens.accept("OR") || tokens.acceptOperator("||"));
        return connectOperands(SqlStdOperatorTable.OR, operands);
    }

    /// Parses `[ASC | DESC] [NULLS {FIRST | LAST}]`.
    SqlNode parseDirection(SqlNode key) {
        SqlNode directed =
                !tokens.accept("ASC") && tokens.accept("DESC") ? createCall(SqlStdOperatorTable.DESC, key) : key;
        if (tokens.accept("NULLS FIRST")) {
            return createCall(SqlStdOperatorTable.NULLS_FIRST, directed);
        }
        return tokens.accept("NULLS LAST") ? createCall(SqlStdOperatorTable.NULLS_LAST, directed) : directed;
    }

    /// Parses a limit or an offset, which is part of the plan.
    SqlNode parseRowCount() {
        Token token = tokens.peekToken();
        OptionalLong literal = findInteger(token);
        if (literal.isPresent()) {
            tokens.takeToken();
            return context.addNumber(literal.getAsLong());
        }
        if (tokens.isAt("?") && context.takeParameter(tokens).getValue() instanceof Long count && count >= 0) {
            return context.addNumber(count);
        }
        throw tokens.createError(token, "a non-negative integer");
    }

    /// Returns a balanced tree, because planning recurses over it.
    private static SqlNode connectOperands(SqlOperator connective, List<SqlNode> operands) {
        if (operands.size() == 1) {
            return operands.getFirst();
        }
        int middle = Math.ceilDiv(operands.size(), 2);
        return createCall(
                connective,
                connectOperands(connective, operands.subList(0, middle)),
                connectOperands(connective, operands.subList(middle, operands.size())));
    }

    private SqlNode parseConjunction() {
        List<SqlNode> operands = new ArrayList<>();
        do {
            operands.add(parseNegation());
        } while (tokens.accept("AND") || tokens.acceptOperator("&&"));
        return connectOperands(SqlStdOperatorTable.AND, operands);
    }

    private SqlNode parseNegation() {
        return tokens.accept("NOT")
                ? createCall(SqlStdOperatorTable.NOT, parseNegation())
                : parseComparisons(parsePredicates());
    }

    private SqlNode parseComparisons(SqlNode left) {
        if (tokens.accept("IS")) {
            return parseComparisons(parseTest(left));
        }
        for (Map.Entry<String, SqlOperator> comparison : COMPARISONS) {
            if (tokens.acceptOperator(comparison.getKey())) {
                if (tokens.peekToken(1).matches("(")) {
                    tokens.refuse("use IN, EXISTS, MIN or MAX", "ANY", "SOME", "ALL");
                }
                return parseComparisons(createCall(
                        comparison.getValue(), left, tokens.isAt("NOT") ? parseNegation() : parsePredicates()));
            }
        }
        return left;
    }

    private SqlNode parseTest(SqlNode operand) {
        boolean isNegated = tokens.accept("NOT");
        String word = Keywords.peekWord(tokens);
        tokens.expect("NULL", "TRUE", "FALSE", "DISTINCT FROM");
        return switch (word) {
            case "NULL" ->
                createCall(isNegated ? SqlStdOperatorTable.IS_NOT_NULL : SqlStdOperatorTable.IS_NULL, operand);
            case "TRUE" ->
                createCall(isNegated ? SqlStdOperatorTable.IS_NOT_TRUE : SqlStdOperatorTable.IS_TRUE, operand);
            case "FALSE" ->
                createCall(isNegated ? SqlStdOperatorTable.IS_NOT_FALSE : SqlStdOperatorTable.IS_FALSE, operand);
            default ->
                createCall(
                        isNegated ? SqlStdOperatorTable.IS_NOT_DISTINCT_FROM : SqlStdOperatorTable.IS_DISTINCT_FROM,
                        operand,
                        parsePredicates());
        };
    }

    private SqlNode parsePredicates() {
        SqlNode expression = parseSum();
        while (PREDICATE_KEYWORDS.contains(Keywords.peekWord(tokens))) {
            expression = parsePredicate(expression);
        }
        return expression;
    }

    private SqlNode parsePredicate(SqlNode operand) {
        boolean isNegated = tokens.accept("NOT");
        String word = Keywords.peekWord(tokens);
        tokens.expect("IN", "BETWEEN", "LIKE", "REGEXP", "RLIKE");
        return switch (word) {
            case "IN" -> {
                List<SqlNode> values = operands.parseParenthesized();
                boolean isSubquery = values.size() == 1 && values.getFirst().isA(SqlKind.QUERY);
                yield createCall(
                        isNegated ? SqlStdOperatorTable.NOT_IN : SqlStdOperatorTable.IN,
                        operand,
                        isSubquery ? values.getFirst() : createList(values));
            }
            case "BETWEEN" -> {
                SqlNode lower = parseSum();
                tokens.expect("AND");
                yield createCall(
                        isNegated ? SqlStdOperatorTable.NOT_BETWEEN : SqlStdOperatorTable.BETWEEN,
                        operand,
                        lower,
                        parseSum());
            }
            case "LIKE" -> {
                SqlOperator like = isNegated ? SqlStdOperatorTable.NOT_LIKE : SqlStdOperatorTable.LIKE;
                SqlNode pattern = parseSum();
                yield tokens.accept("ESCAPE")
                        ? createCall(like, operand, pattern, parseSum())
                        : createCall(like, operand, pattern);
            }
            default -> {
                SqlNode match = createCall("regexp_like", operand, parseSum());
                yield isNegated ? createCall(SqlStdOperatorTable.NOT, match) : match;
            }
        };
    }

    SqlNode parseSum() {
        SqlNode sum = tokens.isAt("INTERVAL") ? parseLeadingInterval() : parseProduct();
        while (tokens.isAt("+") || tokens.isAt("-")) {
            boolean isAddition = tokens.takeToken().matches("+");
            sum = tokens.isAt("INTERVAL")
                    ? Interval.parse(tokens, this).addTo(sum, isAddition ? 1 : -1, context)
                    : createCall(
                            isAddition ? SqlStdOperatorTable.PLUS : SqlStdOperatorTable.MINUS, sum, parseProduct());
        }
        return sum;
    }

    private SqlNode parseLeadingInterval() {
        Interval interval = Interval.parse(tokens, this);
        if (!tokens.accept("+")) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY, "An INTERVAL must be added to or subtracted from a date");
        }
        return interval.addTo(parseProduct(), 1, context);
    }

    private SqlNode parseProduct() {
        SqlNode product = parseSignedOperand();
        for (String word = Keywords.peekWord(tokens);
                tokens.accept("*", "/", "%", "MOD", "DIV");
                word = Keywords.peekWord(tokens)) {
            SqlNode right = parseSignedOperand();
            product = switch (word) {
                case "*" -> createCall(SqlStdOperatorTable.MULTIPLY, product, right);
                case "/" -> createCall(SqlStdOperatorTable.DIVIDE, product, right);
                case "DIV" -> createCall("div", product, right);
                default -> createCall(SqlStdOperatorTable.PERCENT_REMAINDER, product, right);
            };
        }
        return product;
    }

    private SqlNode parseSignedOperand() {
        if (tokens.accept("-")) {
            return createCall(SqlStdOperatorTable.UNARY_MINUS, parseSignedOperand());
        }
        return tokens.accept("+")
                ? createCall(SqlStdOperatorTable.UNARY_PLUS, parseSignedOperand())
                : nested.parsePostfixOperators(parseOperand());
    }

    SqlNode parseOperand() {
        return nested.isAtLiteral() ? nested.parseLiteral() : operands.parseOperand();
    }
}

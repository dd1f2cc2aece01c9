package io.cinder.sql.planner;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Casts;
import io.cinder.sql.expression.DateUnit;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.HexLiterals;
import io.cinder.sql.statement.SqlText;
import io.cinder.sql.statement.SqlTokenizer;
import io.cinder.sql.statement.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Rewrites MySQL tokens, one by one, into text for Calcite's parser.
///
/// All names are quoted, because Calcite reserves common ones such as `value` and `time`. Literals, and syntax that
/// Calcite lacks, become calls of the internal functions below, which [RexTranslator] resolves.
final class QueryNormalizer {
    static final String CONSTANT = "$constant";
    static final String CAST = "$cast";
    static final String CONDITION = "$condition";
    static final String INTERVAL = "$interval";

    /// `a DIV b` becomes `a % $div() % b`, which has the same precedence.
    static final String DIV = "$div";

    private static final Set<String> KEYWORDS = Set.of(
            ("ALL AND AS ASC BETWEEN BY CASE CROSS DESC DISTINCT ELSE END ESCAPE EXCEPT EXISTS FALSE FOLLOWING FROM "
                            + "GROUP HAVING IN INNER INTERSECT IS JOIN LATERAL LIKE LIMIT NATURAL NOT ON OR ORDER OUTER OVER "
                            + "PARTITION PRECEDING RANGE RECURSIVE ROW ROWS SELECT THEN TRUE UNBOUNDED UNION USING WHEN WHERE "
                            + "WINDOW WITH")
                    .split(" "));

    /// What the innermost open parenthesis or INTERVAL belongs to.
    private enum Scope {
        PLAIN,
        /// GROUP BY, ORDER BY or LIMIT, where an integer is part of the plan.
        ORDINALS,
        CAST,
        INTERVAL,
        GROUP_CONCAT,
        /// A function whose arguments may be separated by keywords, such as `SUBSTRING(a FROM b FOR c)`.
        KEYWORD_ARGUMENTS
    }

    private final String sql;
    private final List<Token> tokens;
    private final Iterator<? extends @Nullable Object> parameters;
    private final Map<Constant, Integer> constantIndexes = new LinkedHashMap<>();
    private final Deque<Scope> scopes = new ArrayDeque<>(List.of(Scope.PLAIN));
    private final Deque<GroupConcatSyntax> groupConcatCalls = new ArrayDeque<>();
    private final List<String> lines = new ArrayList<>();
    private final List<AsOfClause> asOfClauses = new ArrayList<>();

    /// The count of following tokens that the current token's replacement stands for too.
    private int consumedCount;

    QueryNormalizer(String sql, List<? extends @Nullable Object> parameters) {
        this.sql = sql;
        this.tokens = SqlTokenizer.tokenize(sql);
        this.parameters = parameters.iterator();
    }

    NormalizedQuery normalizeQuery() {
        while (lines.size() < tokens.size()) {
            lines.add(rewriteToken(peekToken(0)));
            lines.addAll(Collections.nCopies(consumedCount, ""));
            consumedCount = 0;
        }
        return new NormalizedQuery(
                sql, tokens, String.join("\n", lines), List.copyOf(constantIndexes.keySet()), asOfClauses);
    }

    private Token peekToken(int distance) {
        return tokens.get(Math.clamp(lines.size() + (long) distance, 0, tokens.size() - 1));
    }

    private boolean matchesAny(int distance, String... texts) {
        return Arrays.stream(texts).anyMatch(peekToken(distance)::matches);
    }

    private String consumeTokens(int count, String replacement) {
        consumedCount = count;
        return replacement;
    }

    private String rewriteToken(Token token) {
        String clause = scopes.peek() == Scope.GROUP_CONCAT ? rewriteGroupConcatClause(token) : null;
        if (clause != null) {
            return clause;
        }
        if (token.isIdentifier()
                && peekToken(1).matches("FOR")
                && matchesAny(2, "VERSION", "TIME")
                && matchesAny(3, "AS")
                && matchesAny(4, "OF")) {
            return rewriteAsOfClause(token.text());
        }
        return switch (token.kind()) {
            case WORD -> matchesAny(-1, ".") ? quoteName(token.text()) : rewriteWord(token);
            case QUOTED_IDENTIFIER -> quoteName(token.text());
            case STRING -> matchesAny(-1, "AS", ")") ? quoteName(token.text()) : addConstant(Constant.of(token.text()));
            case NUMBER -> isPartOfPlan() ? token.text() : addConstant(Constant.of(Casts.parseNumber(token.text())));
            case HEXADECIMAL -> addConstant(new Constant(token.text(), HexLiterals.TYPE));
            case SYMBOL -> rewriteSymbol(token);
            case SYSTEM_VARIABLE -> throw createError("a system variable is not allowed here");
            case END -> "";
        };
    }

    private String rewriteAsOfClause(String tableName) {
        Token value = peekToken(5);
        if (value.kind() != Token.Kind.STRING && value.kind() != Token.Kind.NUMBER) {
            throw SqlTokenizer.createSyntaxError(sql, value.startOffset(), "AS OF takes a number or a quoted string");
        }
        var clause = new AsOfClause(asOfClauses.size(), tableName, matchesAny(2, "TIME"), value.text());
        asOfClauses.add(clause);
        Token next = peekToken(6);
        boolean hasAlias = next.matches("AS")
                || next.kind() == Token.Kind.QUOTED_IDENTIFIER
                || (next.kind() == Token.Kind.WORD && !isKeyword(next.text().toUpperCase(Locale.ROOT), 6));
        // No query without this clause has the comment, so none shares the cached plan.
        return consumeTokens(
                5,
                "/* AS OF */ " + SqlText.quoteIdentifier(AsOfClause.addSuffix(tableName, clause.index()))
                        + (hasAlias ? "" : " AS " + SqlText.quoteIdentifier(tableName)));
    }

    private @Nullable String rewriteGroupConcatClause(Token token) {
        if (!token.matches(")")) {
            return groupConcatCalls.element().rewriteToken(token, peekToken(1));
        }
        scopes.pop();
        return ", " + addConstant(Constant.of(groupConcatCalls.pop().getRoles())) + ")";
    }

    private String openGroupConcat() {
        groupConcatCalls.push(new GroupConcatSyntax());
        return consumeTokens(1, openCall(GroupConcatSyntax.FUNCTION_NAME, Scope.GROUP_CONCAT));
    }

    private String quoteName(String name) {
        if (name.startsWith("$") && matchesAny(1, "(")) {
            throw createError("a function name cannot start with $");
        }
        return SqlText.quoteIdentifier(name);
    }

    private boolean isPartOfPlan() {
        return matchesAny(1, "PRECEDING", "FOLLOWING")
                || (scopes.peek() == Scope.ORDINALS
                        && matchesAny(-1, "BY", ",", "LIMIT", "OFFSET")
                        && (peekToken(1).kind() != Token.Kind.SYMBOL || matchesAny(1, ",", ")")));
    }

    /// Equal literals share an index, so that Calcite can match a select item with a GROUP BY expression.
    private String addConstant(Constant constant) {
        return "(`" + CONSTANT + "`(" + constantIndexes.computeIfAbsent(constant, _ -> constantIndexes.size()) + "))";
    }

    private String rewriteSymbol(Token token) {
        if (sql.startsWith("<=>", token.startOffset())) {
            return consumeTokens(2, "IS NOT DISTINCT FROM");
        }
        String pair = sql.substring(token.startOffset(), Math.min(sql.length(), token.startOffset() + 2));
        return switch (pair) {
            case "<=", ">=", "<>" -> consumeTokens(1, pair);
            case "!=" -> consumeTokens(1, "<>");
            case "&&" -> consumeTokens(1, "AND");
            case "||" -> consumeTokens(1, "OR");
            default -> rewriteCharacter(token);
        };
    }

    private String rewriteCharacter(Token token) {
        if (token.matches("?")) {
            if (!parameters.hasNext()) {
                throw createError("the parameter has no value");
            }
            Constant value = Constant.of(parameters.next());
            boolean isRowCount = matchesAny(-1, "LIMIT", "OFFSET") || (matchesAny(-1, ",") && matchesAny(-3, "LIMIT"));
            return isRowCount ? formatRowCount(value) : addConstant(value);
        }
        if (token.matches("(")) {
            Scope callScope = matchesAny(-1, "SUBSTRING", "SUBSTR", "POSITION") ? Scope.KEYWORD_ARGUMENTS : Scope.PLAIN;
            scopes.push(matchesAny(-1, "CAST") ? Scope.CAST : callScope);
        } else if (token.matches(")") && scopes.size() > 1) {
            scopes.pop();
        }
        return token.text();
    }

    private String formatRowCount(Constant value) {
        if (value.getValue() instanceof Long rowCount && rowCount >= 0) {
            return rowCount.toString();
        }
        throw createError("LIMIT and OFFSET require a non-negative integer, but value=%.40s".formatted(value));
    }

    private String rewriteWord(Token token) {
        String word = token.text().toUpperCase(Locale.ROOT);
        if (DateUnit.findUnit(word).isPresent() && !matchesAny(1, "(")) {
            if (scopes.peek() == Scope.INTERVAL && !matchesAny(-1, "INTERVAL")) {
                scopes.pop();
                return ", " + addConstant(Constant.of(word)) + ")";
            }
            if (matchesAny(-2, "TIMESTAMPDIFF", "TIMESTAMPADD")) {
                return addConstant(Constant.of(word));
            }
        }
        if (scopes.peek() == Scope.KEYWORD_ARGUMENTS && matchesAny(0, "FROM", "FOR", "IN")) {
            return ",";
        }
        if (matchesAny(0, "SELECT", "BY", "LIMIT")) {
            scopes.pop();
            scopes.push(token.matches("SELECT") ? Scope.PLAIN : Scope.ORDINALS);
        }
        if (matchesAny(0, "ANY", "SOME", "ALL") && matchesAny(-1, "=", "<", ">") && matchesAny(1, "(")) {
            // Calcite's rewrite of these confuses its own fields with columns named c, d or m.
            throw new CinderException(ErrorCode.UNSUPPORTED, word + " is not supported; use IN, EXISTS, MIN or MAX");
        }
        String replacement = rewriteSpecialSyntax(word);
        if (replacement != null) {
            return replacement;
        }
        return isKeyword(word, 0) ? word : quoteName(token.text());
    }

    private @Nullable String rewriteSpecialSyntax(String word) {
        return switch (word) {
            case "EXPLAIN" -> lines.isEmpty() ? consumeTokens(matchesAny(1, "ANALYZE") ? 1 : 0, "") : null;
            case "NULL" ->
                matchesAny(-1, "IS") || (matchesAny(-1, "NOT") && matchesAny(-2, "IS"))
                        ? word
                        : addConstant(Constant.NULL);
            case "DIV" -> "% `" + DIV + "`() %";
            case "MOD" -> matchesAny(1, "(") ? null : "%";
            case "CURRENT_TIMESTAMP", "CURRENT_DATE", "LOCALTIMESTAMP" ->
                matchesAny(1, "(") ? null : quoteName(word) + "()";
            case "DATE", "TIMESTAMP" ->
                peekToken(1).kind() == Token.Kind.STRING
                        ? rewriteTypedLiteral(word.equals("DATE") ? DataType.DATE : DataType.DATETIME)
                        : null;
            case "CAST" -> matchesAny(1, "(") ? SqlText.quoteIdentifier(CAST) : null;
            case "AS" -> scopes.peek() == Scope.CAST ? rewriteCastType() : null;
            case "EXTRACT" ->
                matchesAny(1, "(") && matchesAny(3, "FROM")
                        ? consumeTokens(3, openCall(peekToken(2).text(), Scope.PLAIN))
                        : null;
            case "GROUP_CONCAT" -> matchesAny(1, "(") ? openGroupConcat() : null;
            case "REGEXP", "RLIKE" -> "SIMILAR TO";
            case "TRIM" -> matchesAny(1, "(") && hasFromArgument() ? rewriteTrim() : null;
            case "INTERVAL" -> openCall(INTERVAL, Scope.INTERVAL);
            default -> null;
        };
    }

    private boolean hasFromArgument() {
        for (int distance = 2, depth = 1; depth > 0 && peekToken(distance).kind() != Token.Kind.END; distance++) {
            if (depth == 1 && matchesAny(distance, "FROM")) {
                return true;
            }
            depth += NormalizedQuery.getDepthChange(peekToken(distance));
        }
        return false;
    }

    private String rewriteTrim() {
        boolean hasSide = matchesAny(2, "BOTH", "LEADING", "TRAILING");
        String side = hasSide ? peekToken(2).text().toLowerCase(Locale.ROOT) : "both";
        int sideTokenCount = matchesAny(3, "FROM") ? 2 : 1;
        return consumeTokens(hasSide ? 1 + sideTokenCount : 1, openCall("$trim_" + side, Scope.KEYWORD_ARGUMENTS));
    }

    private String openCall(String function, Scope scope) {
        scopes.push(scope);
        return SqlText.quoteIdentifier(function) + "(";
    }

    private String rewriteTypedLiteral(DataType type) {
        return consumeTokens(
                1, addConstant(Constant.of(Casts.castValue(peekToken(1).text(), type))));
    }

    /// Passes the target type as a NULL of that type.
    private String rewriteCastType() {
        int length = matchesAny(2, "INT", "INTEGER") ? 2 : 1;
        List<Integer> arguments = new ArrayList<>();
        while (matchesAny(length + 1, "(", ",") && peekToken(length + 2).text().matches("\\d{1,9}")) {
            length += 2;
            arguments.add(Integer.parseInt(peekToken(length).text()));
        }
        if (!arguments.isEmpty() && !matchesAny(++length, ")")) {
            throw createError("the type has no closing parenthesis");
        }
        DataType type = switch (peekToken(1).text().toUpperCase(Locale.ROOT)) {
            case "BOOLEAN" -> DataType.BOOLEAN;
            case "TINYINT" -> DataType.TINYINT;
            case "SMALLINT" -> DataType.SMALLINT;
            case "INT", "INTEGER" -> DataType.INT;
            case "BIGINT", "SIGNED", "UNSIGNED" -> DataType.BIGINT;
            case "FLOAT" -> DataType.FLOAT;
            case "DOUBLE" -> DataType.DOUBLE;
            case "DECIMAL", "NUMERIC" ->
                arguments.isEmpty()
                        ? DataType.ofDecimal(DataType.MAX_DECIMAL_PRECISION, 9)
                        : DataType.ofDecimal(arguments.getFirst(), arguments.size() > 1 ? arguments.get(1) : 0);
            case "DATE" -> DataType.DATE;
            case "DATETIME", "TIMESTAMP" ->
                arguments.isEmpty() ? DataType.DATETIME : DataType.ofDateTime(arguments.getFirst());
            case "CHAR", "VARCHAR", "STRING", "TEXT" -> DataType.STRING;
            default ->
                throw createError(
                        "cannot cast to type '%s'".formatted(peekToken(1).text()));
        };
        return consumeTokens(length, ", " + addConstant(new Constant(null, type)));
    }

    private boolean isKeyword(String word, int distance) {
        return switch (word) {
            case "LEFT", "RIGHT", "FULL" -> matchesAny(distance + 1, "JOIN", "OUTER");
            case "ROLLUP" -> matchesAny(distance - 2, "GROUP") && matchesAny(distance + 1, "(");
            case "FILTER" -> matchesAny(distance + 1, "(");
            case "OFFSET" -> peekToken(distance + 1).kind() == Token.Kind.NUMBER || matchesAny(distance + 1, "?");
            case "CURRENT" -> matchesAny(distance + 1, "ROW");
            case "NULLS" -> matchesAny(distance + 1, "FIRST", "LAST");
            case "FIRST", "LAST" -> matchesAny(distance - 1, "NULLS");
            default -> KEYWORDS.contains(word);
        };
    }

    private CinderException createError(String problem) {
        return SqlTokenizer.createSyntaxError(sql, peekToken(0).startOffset(), problem);
    }
}

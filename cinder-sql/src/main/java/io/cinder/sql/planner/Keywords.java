package io.cinder.sql.planner;

import io.cinder.sql.statement.Token;
import io.cinder.sql.statement.TokenCursor;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/// The words that cannot be unquoted names in a query. Common names such as `value` and `time` are not among them.
public final class Keywords {
    private static final Set<String> RESERVED = Set.of(
            ("ALL AND AS ASC BETWEEN BY CASE CROSS DESC DISTINCT DIV ELSE END ESCAPE EXCEPT EXISTS FALSE FOLLOWING "
                            + "FROM GROUP HAVING IN INNER INTERSECT INTERVAL IS JOIN LATERAL LIKE LIMIT NATURAL NOT NULL ON OR "
                            + "ORDER OUTER OVER PARTITION PRECEDING RANGE RECURSIVE REGEXP RLIKE ROW ROWS SELECT THEN TRUE "
                            + "UNBOUNDED UNION USING WHEN WHERE WINDOW WITH")
                    .split(" "));

    private static final Set<String> WORDS_AFTER_ALIAS = Set.of(
            ("CROSS EXCEPT FROM FULL GROUP HAVING INNER INTERSECT JOIN LEFT LIMIT NATURAL OFFSET ON ORDER QUALIFY RIGHT "
                            + "UNION USING WHERE WINDOW")
                    .split(" "));

    private Keywords() {}

    public static List<String> listReservedWords() {
        return RESERVED.stream().sorted().toList();
    }

    /// Returns whether the next token is the name of a column, a table, an alias or a function.
    static boolean isAtName(TokenCursor tokens) {
        Token token = tokens.peekToken();
        if (token.kind() != Token.Kind.WORD) {
            return token.kind() == Token.Kind.QUOTED_IDENTIFIER;
        }
        Token next = tokens.peekToken(1);
        String word = peekWord(tokens);
        return switch (word) {
            case "LEFT", "RIGHT", "FULL" -> !next.matches("JOIN") && !next.matches("OUTER");
            case "OFFSET" -> next.kind() != Token.Kind.NUMBER && !next.matches("?");
            default -> !RESERVED.contains(word);
        };
    }

    static String parseName(TokenCursor tokens) {
        if (!isAtName(tokens)) {
            throw tokens.createError("a name");
        }
        return tokens.takeToken().text();
    }

    /// Parses `[[AS] alias]`. A string after a word or a string is no alias, because it would hide a mistake.
    static Optional<String> parseAlias(TokenCursor tokens) {
        boolean hasAlias = tokens.accept("AS")
                || (isAtName(tokens) && !isAtQualify(tokens))
                || (tokens.peekToken().kind() == Token.Kind.STRING
                        && tokens.peekToken(-1).matches(")"));
        return hasAlias ? Optional.of(tokens.parseIdentifierOrString()) : Optional.empty();
    }

    /// The word is not reserved, so it starts a clause only if a condition follows it.
    private static boolean isAtQualify(TokenCursor tokens) {
        if (!tokens.isAt("QUALIFY")) {
            return false;
        }
        Token next = tokens.peekToken(1);
        return switch (next.kind()) {
            case END -> false;
            case SYMBOL -> next.matches("(") || next.matches("?");
            case WORD -> !WORDS_AFTER_ALIAS.contains(next.text().toUpperCase(Locale.ROOT));
            default -> true;
        };
    }

    /// Returns the next token in upper case if it is an unquoted word or a symbol, and otherwise an empty string.
    static String peekWord(TokenCursor tokens) {
        Token token = tokens.peekToken();
        return token.kind() == Token.Kind.WORD || token.kind() == Token.Kind.SYMBOL
                ? token.text().toUpperCase(Locale.ROOT)
                : "";
    }
}

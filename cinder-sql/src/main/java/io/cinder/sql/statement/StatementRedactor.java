package io.cinder.sql.statement;

import com.google.common.base.Ascii;
import java.util.List;

/// Removes secrets, row values and comments from a statement, so that it can be stored and shown.
///
/// A literal becomes `?` unless it is known to be harmless, so a new kind of statement discloses nothing.
public final class StatementRedactor {
    private static final int MAX_LENGTH = 4_000;

    /// The literals of these statements are names, labels, types and settings, up to the start of a query.
    private static final List<String> PUBLIC_STATEMENTS = List.of(
            "CREATE TABLE", "ALTER TABLE", "ALTER SYSTEM", "DROP", "RECOVER", "REVERT", "CANCEL", "GRANT", "REVOKE");

    /// The words before a list of properties. In other parentheses, a string before `=` can be a row value.
    private static final List<String> PROPERTY_INTRODUCERS = List.of("PROPERTIES", "KAFKA", "S3", "FILES");

    private static final List<String> NAME_INTRODUCERS = List.of("USER", "EXISTS", "FOR", "@", "LABEL");

    private final TokenCursor tokens;
    private final boolean isPublicStatement;
    private final boolean changesGrants;
    private boolean hasReachedRowValues;
    private boolean isInPropertyList;

    /// Set after a property's key, because its value may be a bare word.
    private boolean expectsPropertyValue;

    private StatementRedactor(String sql) {
        tokens = new TokenCursor(sql);
        isPublicStatement = PUBLIC_STATEMENTS.stream().anyMatch(tokens::isAt);
        changesGrants = tokens.isAt("GRANT") || tokens.isAt("REVOKE");
    }

    public static String redactStatement(String sql) {
        return new StatementRedactor(sql).formatTokens(sql);
    }

    private String formatTokens(String sql) {
        var text = new StringBuilder();
        Token previous = tokens.peekToken();
        while (!tokens.isAtEnd() && text.length() <= MAX_LENGTH) {
            Token token = tokens.takeToken();
            if (token.startOffset() > previous.endOffset()) {
                text.append(' ');
            }
            text.append(isConfidential(token, previous) ? "?" : sql.substring(token.startOffset(), token.endOffset()));
            hasReachedRowValues |= startsRowValues(token);
            if (token.matches("(") || token.matches(")")) {
                isInPropertyList =
                        token.matches("(") && PROPERTY_INTRODUCERS.stream().anyMatch(previous::matches);
            }
            expectsPropertyValue = previous.kind() == Token.Kind.STRING && token.matches("=");
            previous = token;
        }
        return Ascii.truncate(text, MAX_LENGTH, "...");
    }

    /// `SELECT` is also a privilege, and `value` a common name of a column.
    private boolean startsRowValues(Token token) {
        return (token.matches("SELECT") && !changesGrants)
                || token.matches("VALUES")
                || (token.matches("VALUE") && tokens.isAt("("))
                || (token.matches("WHERE") && !isPublicStatement);
    }

    private boolean isConfidential(Token token, Token previous) {
        if (isPublicStatement && !hasReachedRowValues) {
            return false;
        }
        return switch (token.kind()) {
            case STRING ->
                hasReachedRowValues
                        || !((isInPropertyList && tokens.isAt("="))
                                || NAME_INTRODUCERS.stream().anyMatch(previous::matches));
            case NUMBER, HEXADECIMAL -> true;
            default -> expectsPropertyValue;
        };
    }
}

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

    private static final List<String> QUERY_KEYWORDS = List.of("SELECT", "VALUES", "VALUE");
    private static final List<String> NAME_INTRODUCERS = List.of("USER", "EXISTS", "FOR", "@", "LABEL");

    private final TokenCursor tokens;
    private final boolean isPublicStatement;
    private boolean hasReachedRowValues;

    /// Set after a property's key, because its value may be a bare word.
    private boolean expectsPropertyValue;

    private StatementRedactor(String sql) {
        tokens = new TokenCursor(sql);
        isPublicStatement = PUBLIC_STATEMENTS.stream().anyMatch(tokens::isAt);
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
            hasReachedRowValues |=
                    QUERY_KEYWORDS.stream().anyMatch(token::matches) || (!isPublicStatement && token.matches("WHERE"));
            expectsPropertyValue = previous.kind() == Token.Kind.STRING && token.matches("=");
            previous = token;
        }
        return Ascii.truncate(text, MAX_LENGTH, "...");
    }

    private boolean isConfidential(Token token, Token previous) {
        if (isPublicStatement && !hasReachedRowValues) {
            return false;
        }
        return switch (token.kind()) {
            case STRING ->
                hasReachedRowValues
                        || !(tokens.isAt("=") || NAME_INTRODUCERS.stream().anyMatch(previous::matches));
            case NUMBER, HEXADECIMAL -> true;
            default -> expectsPropertyValue;
        };
    }
}

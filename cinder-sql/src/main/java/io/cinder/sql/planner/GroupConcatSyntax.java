package io.cinder.sql.planner;

import io.cinder.sql.statement.Token;
import org.jspecify.annotations.Nullable;

/// Rewrites the clauses of one `GROUP_CONCAT` call as plain arguments, and records the role of each as one character.
/// The string of these becomes the call's last argument.
public final class GroupConcatSyntax {
    public static final String FUNCTION_NAME = "$group_concat";
    public static final char SEPARATOR = 's';
    public static final char DESCENDING_KEY = 'd';
    private static final char ASCENDING_KEY = 'a';
    private static final char VALUE = 'v';

    private final StringBuilder roles = new StringBuilder().append(VALUE);
    private boolean isInOrderClause;

    GroupConcatSyntax() {}

    String getRoles() {
        return roles.toString();
    }

    /// Returns the replacement of a token directly within the call's parentheses, or null if it is part of an argument.
    @Nullable
    String rewriteToken(Token token, Token nextToken) {
        if (token.matches("ORDER") && nextToken.matches("BY")) {
            isInOrderClause = true;
            return "";
        }
        if (token.matches("SEPARATOR") && (nextToken.kind() == Token.Kind.STRING || nextToken.matches("?"))) {
            isInOrderClause = false;
            return startArgument();
        }
        if (isInOrderClause && (token.matches("ASC") || token.matches("DESC"))) {
            roles.setCharAt(roles.length() - 1, token.matches("ASC") ? ASCENDING_KEY : DESCENDING_KEY);
            return "";
        }
        return token.matches(",") || (isInOrderClause && token.matches("BY")) ? startArgument() : null;
    }

    private String startArgument() {
        roles.append(isInOrderClause ? ASCENDING_KEY : SEPARATOR);
        return ",";
    }
}

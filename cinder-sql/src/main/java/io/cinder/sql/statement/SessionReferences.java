package io.cinder.sql.statement;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/// Replaces a query's references to its session, such as `@@time_zone` and `DATABASE()`, with literals. The query
/// engine then needs no session state, and its plan cache cannot leak one session's values into another.
public final class SessionReferences {
    private static final List<String> SELECT_LIST_TERMINATORS =
            List.of("FROM", "WHERE", "GROUP", "HAVING", "ORDER", "LIMIT", "UNION", "EXCEPT", "INTERSECT");

    /// Supplies the SQL text of the replacements. Names are lower case.
    public interface Resolver {
        String getVariableLiteral(String name);

        /// Returns empty for a function that does not depend on the session.
        Optional<String> findFunctionLiteral(String name);
    }

    private final String sql;
    private final List<Token> tokens;
    private final StringBuilder result = new StringBuilder();
    /// Whether the current position is in a select list, by parenthesis depth.
    private final BitSet inSelectList = new BitSet();

    private int depth;
    private int copiedOffset;

    private SessionReferences(String sql) {
        this.sql = sql;
        this.tokens = SqlTokenizer.tokenize(sql);
    }

    public static String replaceReferences(String sql, Resolver resolver) {
        var references = new SessionReferences(sql);
        for (int index = 0; index < references.tokens.size() - 1; index++) {
            references.visitToken(index, resolver);
        }
        return references
                .result
                .append(sql, references.copiedOffset, sql.length())
                .toString();
    }

    private void visitToken(int index, Resolver resolver) {
        Token token = tokens.get(index);
        if (token.kind() == Token.Kind.SYSTEM_VARIABLE) {
            replaceTokens(index, index, resolver.getVariableLiteral(SessionParser.normalizeVariableName(token.text())));
        } else if (token.kind() == Token.Kind.WORD
                && tokens.get(index + 1).matches("(")
                && tokens.get(index + 2).matches(")")) {
            resolver.findFunctionLiteral(token.text().toLowerCase(Locale.ROOT))
                    .ifPresent(literal -> replaceTokens(index, index + 2, literal));
        } else if (token.matches("(")) {
            inSelectList.clear(++depth);
        } else if (token.matches(")")) {
            depth = Math.max(0, depth - 1);
        } else if (token.matches("SELECT") || endsSelectList(token)) {
            inSelectList.set(depth, token.matches("SELECT"));
        }
    }

    /// A reference that is a whole select item keeps its text as the column name, as in MySQL.
    private void replaceTokens(int firstIndex, int lastIndex, String literal) {
        int startOffset = tokens.get(firstIndex).startOffset();
        result.append(sql, copiedOffset, startOffset)
                .append('(')
                .append(literal)
                .append(')');
        copiedOffset = tokens.get(lastIndex).endOffset();
        if (inSelectList.get(depth) && isWholeItem(tokens.get(firstIndex - 1), tokens.get(lastIndex + 1))) {
            result.append(" AS ").append(SqlText.quoteIdentifier(sql.substring(startOffset, copiedOffset)));
        }
    }

    private static boolean isWholeItem(Token previous, Token next) {
        return (previous.matches("SELECT") || previous.matches(","))
                && (next.matches(",") || next.matches(")") || next.kind() == Token.Kind.END || endsSelectList(next));
    }

    private static boolean endsSelectList(Token token) {
        return token.kind() == Token.Kind.WORD
                && SELECT_LIST_TERMINATORS.contains(token.text().toUpperCase(Locale.ROOT));
    }
}

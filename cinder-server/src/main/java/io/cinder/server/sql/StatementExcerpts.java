package io.cinder.server.sql;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.cinder.sql.statement.Token;
import io.cinder.sql.statement.TokenCursor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
/// The forms in which listings and logs show a statement. Both end before anything that may be a credential.

final class StatementExcerpts {
    private static final int MAX_LENGTH = 2_048;
    private static final Pattern CREDENTIAL_KEYWORD =
            Pattern.compile("(?i)identified|password|secret|jaas|token|[._]key\\b");

    private StatementExcerpts() {}

    static String formatRunningStatement(String sql) {
        String prefix = Ascii.truncate(sql, MAX_LENGTH, "...");
        Matcher keyword = CREDENTIAL_KEYWORD.matcher(prefix);
        return keyword.find() ? prefix.substring(0, keyword.end()) + "..." : prefix;
    }

    /// Returns one line with `?` for each literal, because a log outlives the rows that `DELETE` erases.
    static String formatEndedStatement(TokenCursor tokens) {
        var text = new StringBuilder();
        tokens.rewind();
        while (!tokens.isAtEnd() && text.length() <= MAX_LENGTH) {
            Token token = tokens.takeToken();
            text.append(
                    switch (token.kind()) {
                        case STRING, NUMBER, HEXADECIMAL -> "?";
                        default -> token.text();
                    });
            if (CREDENTIAL_KEYWORD.matcher(token.text()).find()) {
                text.append("...");
                break;
            }
            if (tokens.peekToken().startOffset() > token.endOffset()) {
                text.append(' ');
            }
        }
        return CharMatcher.javaIsoControl().replaceFrom(Ascii.truncate(text.toString(), MAX_LENGTH, "..."), ' ');
    }
}

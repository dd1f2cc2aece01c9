package io.cinder.sql.statement;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// A statement with `?` parameter markers. Immutable.
public final class StatementTemplate {
    private static final List<String> RESULT_KEYWORDS =
            List.of("SELECT", "WITH", "(", "EXPLAIN", "SHOW", "DESCRIBE", "DESC");

    private final String sql;
    private final int[] markerOffsets;

    public StatementTemplate(String sql) {
        this.sql = sql;
        this.markerOffsets = SqlTokenizer.tokenize(sql).stream()
                .filter(token -> token.matches("?"))
                .mapToInt(Token::startOffset)
                .toArray();
    }

    public int getParameterCount() {
        return markerOffsets.length;
    }

    public int getTextLength() {
        return sql.length();
    }

    /// Returns a statement without side effects that has the result columns of this one, or nothing if this one returns
    /// no rows. Its parameters are NULL, or 0 where the syntax requires a row count.
    public Optional<String> createProbeStatement() {
        List<Token> tokens = SqlTokenizer.tokenize(sql);
        if (RESULT_KEYWORDS.stream().noneMatch(tokens.getFirst()::matches)) {
            return Optional.empty();
        }
        List<@Nullable Object> values = new ArrayList<>();
        for (int index = 1; index < tokens.size(); index++) {
            if (tokens.get(index).matches("?")) {
                Token keyword =
                        tokens.get(Math.max(0, index - (tokens.get(index - 1).matches(",") ? 3 : 1)));
                values.add(keyword.matches("LIMIT") || keyword.matches("OFFSET") ? 0 : null);
            }
        }
        return Optional.of(bindParameters(values));
    }

    /// Returns the statement with a literal in place of each marker.
    public String bindParameters(List<@Nullable Object> values) {
        checkArgument(
                values.size() == markerOffsets.length,
                "Expected %s values, got %s",
                markerOffsets.length,
                values.size());
        var bound = new StringBuilder();
        int offset = 0;
        for (int index = 0; index < markerOffsets.length; index++) {
            // The spaces keep a literal from merging with an adjacent token.
            bound.append(sql, offset, markerOffsets[index]);
            bound.append(' ').append(SqlText.formatLiteral(values.get(index))).append(' ');
            offset = markerOffsets[index] + 1;
        }
        return bound.append(sql, offset, sql.length()).toString();
    }
}

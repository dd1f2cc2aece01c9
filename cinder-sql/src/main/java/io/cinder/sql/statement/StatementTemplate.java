package io.cinder.sql.statement;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// A statement with `?` parameter markers. Immutable.
public final class StatementTemplate {
    private final String sql;
    private final int[] markerOffsets;

    public StatementTemplate(String sql) {
        this.sql = sql;
        this.markerOffsets = Tokenizer.tokenize(sql).stream()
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

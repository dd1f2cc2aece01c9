package io.cinder.sql.planner;

import io.cinder.sql.expression.Expression;
import io.cinder.sql.statement.SqlTokenizer;
import io.cinder.sql.statement.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A query in Calcite's syntax, with its literals removed.
///
/// @param text has one line per token; equal for queries that differ only in literals, so it is the key of a plan
/// @param constants the literals and parameters, by the index with which `text` refers to them
public record NormalizedQuery(
        String sql,
        List<Token> tokens,
        String text,
        List<Expression.Constant> constants,
        List<AsOfClause> asOfClauses) {
    private static final Set<String> SELECT_LIST_ENDS =
            Set.of("FROM", "WHERE", "GROUP", "HAVING", "ORDER", "LIMIT", "UNION", "INTERSECT", "EXCEPT");

    public static NormalizedQuery of(String sql, List<? extends @Nullable Object> parameters) {
        return new QueryNormalizer(sql, parameters).normalizeQuery();
    }

    /// Returns at least one text, also if `sql` is no valid query.
    public static List<String> listSelectItems(String sql) {
        return new NormalizedQuery(sql, SqlTokenizer.tokenize(sql), "", List.of(), List.of()).getSelectItemTexts();
    }

    public boolean isExplain() {
        return tokens.getFirst().matches("EXPLAIN");
    }

    public boolean isAnalyze() {
        return isExplain() && tokens.get(1).matches("ANALYZE");
    }

    public boolean containsIdentifier(String name) {
        return tokens.stream()
                .anyMatch(token -> token.isIdentifier() && token.text().equalsIgnoreCase(name));
    }

    /// Returns the source text of each item of the outermost select list, which MySQL uses as its default name.
    List<String> getSelectItemTexts() {
        List<String> texts = new ArrayList<>();
        int start = findSelectList();
        int depth = 0;
        for (int index = start; ; index++) {
            Token token = tokens.get(index);
            Token previous = tokens.get(Math.max(0, index - 1));
            depth += getDepthChange(token);
            boolean isListEnd = depth < 0
                    || token.kind() == Token.Kind.END
                    || (depth == 0
                            && !previous.matches("DISTINCT")
                            && SELECT_LIST_ENDS.stream().anyMatch(token::matches));
            if (isListEnd || (depth == 0 && token.matches(","))) {
                texts.add(index == start ? "" : sql.substring(tokens.get(start).startOffset(), previous.endOffset()));
                start = index + 1;
            }
            if (isListEnd) {
                return texts;
            }
        }
    }

    private int findSelectList() {
        int start = 0;
        int minDepth = Integer.MAX_VALUE;
        for (int index = 0, depth = 0; index < tokens.size(); index++) {
            depth += getDepthChange(tokens.get(index));
            if (depth < minDepth && tokens.get(index).matches("SELECT")) {
                minDepth = depth;
                start = index + 1;
            }
        }
        return tokens.get(start).matches("DISTINCT") || tokens.get(start).matches("ALL") ? start + 1 : start;
    }

    static int getDepthChange(Token token) {
        return Boolean.compare(token.matches("("), token.matches(")"));
    }
}

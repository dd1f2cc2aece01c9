package io.cinder.server.correction;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.correction.DeleteRows;
import io.cinder.query.QueryResult;
import io.cinder.sql.statement.SqlText;
import io.cinder.sql.statement.Token;
import io.cinder.sql.statement.TokenCursor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/// Replaces each `IN (SELECT ...)` of a `DELETE` condition by the list of its values, because later scans evaluate the
/// stored condition by themselves.
record SubqueryInliner(Function<String, QueryResult> startQuery) {
    private static final int MAX_VALUE_COUNT = 100_000;

    /// It blocks.
    String inlineSubqueries(String condition) {
        var cursor = new TokenCursor(condition);
        List<Token> tokens = cursor.getTokens();
        var output = new StringBuilder();
        int copyIndex = 0;
        for (int index = 1; index < tokens.size(); index++) {
            int closeIndex = isSubqueryAt(tokens, index) ? findClosingParenthesis(tokens, index + 1) : -1;
            if (closeIndex < 0) {
                if (tokens.get(index).matches("SELECT")) {
                    throw new CinderException(
                            ErrorCode.UNSUPPORTED,
                            "The condition of a DELETE can have a subquery only in the form column IN (SELECT ...)");
                }
                continue;
            }
            Set<String> literals = readLiterals(cursor.getText(tokens.get(index + 2), tokens.get(closeIndex - 1)));
            output.append(cursor.getText(tokens.get(copyIndex), tokens.get(index)));
            if (literals.isEmpty()) {
                // A list cannot be empty, and no value is in an empty set, not even NULL.
                output.append(tokens.get(index - 1).matches("NOT") ? " (NULL) IS NOT FALSE " : " (NULL) IS TRUE ");
            } else {
                output.append(" (").append(String.join(", ", literals)).append(") ");
            }
            index = closeIndex;
            copyIndex = closeIndex + 1;
        }
        return copyIndex == 0
                ? condition
                : output.append(cursor.getText(tokens.get(copyIndex), tokens.getLast()))
                        .toString();
    }

    private static boolean isSubqueryAt(List<Token> tokens, int index) {
        // The last token is END, so both successors exist.
        return tokens.get(index).matches("IN")
                && tokens.get(index + 1).matches("(")
                && (tokens.get(index + 2).matches("SELECT")
                        || tokens.get(index + 2).matches("WITH"));
    }

    /// Returns -1 if there is none.
    private static int findClosingParenthesis(List<Token> tokens, int openIndex) {
        int depth = 0;
        for (int index = openIndex; index < tokens.size(); index++) {
            if (tokens.get(index).matches("(")) {
                depth++;
            } else if (tokens.get(index).matches(")") && --depth == 0) {
                return index;
            }
        }
        return -1;
    }

    private Set<String> readLiterals(String query) {
        Set<String> literals = new LinkedHashSet<>();
        long length = 0;
        try (QueryResult result = startQuery.apply(query)) {
            if (result.getColumns().size() != 1) {
                throw new CinderException(
                        ErrorCode.INVALID_QUERY,
                        "The subquery of IN has columnCount=%d, but a DELETE needs 1"
                                .formatted(result.getColumns().size()));
            }
            for (ColumnBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
                for (int row = 0; row < batch.getRowCount(); row++) {
                    String literal = SqlText.formatLiteral(batch.getVector(0).getObject(row));
                    length += literals.add(literal) ? literal.length() : 0;
                    if (literals.size() > MAX_VALUE_COUNT || length > DeleteRows.MAX_CONDITION_BYTES) {
                        throw new CinderException(
                                ErrorCode.LIMIT_EXCEEDED,
                                "The subquery of a DELETE returns more than %d distinct values or %d bytes; nothing was deleted"
                                        .formatted(MAX_VALUE_COUNT, DeleteRows.MAX_CONDITION_BYTES));
                    }
                }
            }
        }
        return literals;
    }
}

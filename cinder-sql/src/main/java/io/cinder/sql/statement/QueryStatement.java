package io.cinder.sql.statement;

import java.util.Optional;
import java.util.stream.Stream;

/// A query or the `EXPLAIN` of one, as text for the query engine.
public record QueryStatement(String sql) {
    public static Optional<QueryStatement> parseStatement(TokenCursor tokens) {
        String prefix = "";
        if (tokens.accept("EXPLAIN VERBOSE", "EXPLAIN", "DESCRIBE", "DESC")) {
            prefix = tokens.accept("ANALYZE") ? "EXPLAIN ANALYZE " : "EXPLAIN ";
        }
        if (Stream.of("SELECT", "WITH", "VALUES", "(").noneMatch(tokens::isAt)) {
            return Optional.empty();
        }
        return Optional.of(new QueryStatement(prefix + tokens.takeRemainingText()));
    }

    public boolean isExplain() {
        return sql.startsWith("EXPLAIN");
    }
}

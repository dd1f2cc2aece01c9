package io.cinder.sql.statement;

import java.util.Optional;
import java.util.stream.Stream;

/// A query or the `EXPLAIN` of one, as text for the query engine.
public record QueryStatement(boolean explain, String sql) {
    public static Optional<QueryStatement> parseStatement(TokenCursor tokens) {
        boolean explain = tokens.accept("EXPLAIN VERBOSE", "EXPLAIN", "DESCRIBE", "DESC");
        if (Stream.of("SELECT", "WITH", "VALUES", "(").noneMatch(tokens::isAt)) {
            return Optional.empty();
        }
        return Optional.of(new QueryStatement(explain, tokens.takeRemainingText()));
    }
}

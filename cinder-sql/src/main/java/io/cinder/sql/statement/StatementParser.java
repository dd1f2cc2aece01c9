package io.cinder.sql.statement;

import java.util.Optional;

/// Parses one family of statements.
@FunctionalInterface
public interface StatementParser<S> {
    /// Returns empty if the statement is of another family, and throws if it is of this one but invalid. The caller
    /// rewinds `tokens` in the first case, and rejects any tokens that remain after a statement.
    Optional<S> parseStatement(TokenCursor tokens);
}

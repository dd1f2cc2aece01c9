package io.cinder.server.sql;

/// Runs the statements of one family. It is called on many virtual threads, may block, and checks privileges itself.
@FunctionalInterface
public interface StatementExecutor<S> {
    StatementResult executeStatement(S statement, StatementContext context);
}

package io.cinder.sql.statement;

import java.util.Optional;

/// A statement that lists or changes the members of the coordinator group, or raises its feature level.
public sealed interface CoordinatorStatement {
    /// `ALTER SYSTEM ADD COORDINATOR 'name' AT 'host:port'`.
    record Add(String name, String address) implements CoordinatorStatement {}

    /// `ALTER SYSTEM DROP COORDINATOR 'name'`.
    record Drop(String name) implements CoordinatorStatement {}

    /// `ALTER SYSTEM FINALIZE UPGRADE`.
    record FinalizeUpgrade() implements CoordinatorStatement {}

    /// `SHOW COORDINATORS`.
    record Show() implements CoordinatorStatement {}

    static Optional<CoordinatorStatement> parseStatement(TokenCursor tokens) {
        if (tokens.accept("ALTER SYSTEM ADD COORDINATOR")) {
            String name = tokens.parseIdentifierOrString();
            tokens.expect("AT");
            return Optional.of(new Add(name, tokens.parseString()));
        }
        if (tokens.accept("ALTER SYSTEM DROP COORDINATOR")) {
            return Optional.of(new Drop(tokens.parseIdentifierOrString()));
        }
        if (tokens.accept("ALTER SYSTEM FINALIZE UPGRADE")) {
            return Optional.of(new FinalizeUpgrade());
        }
        return tokens.accept("SHOW COORDINATORS") ? Optional.of(new Show()) : Optional.empty();
    }
}

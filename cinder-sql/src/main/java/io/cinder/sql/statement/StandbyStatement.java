package io.cinder.sql.statement;

import java.util.Map;
import java.util.Optional;

/// A statement about a standby database or its source.
///
///     {ENABLE | DISABLE} STANDBY FOR database
///     CREATE STANDBY database FROM 'host:port, ...' [PROPERTIES (...)]
///     ALTER STANDBY database FROM 'host:port, ...'
///     PROMOTE STANDBY database [FORCE]
///     DROP STANDBY database
///     SHOW STANDBY [WHERE ...]
public sealed interface StandbyStatement {
    record SetSource(String databaseName, boolean isEnabled) implements StandbyStatement {}

    record Create(String databaseName, String addresses, Map<String, String> properties) implements StandbyStatement {}

    record Alter(String databaseName, String addresses) implements StandbyStatement {}

    record Promote(String databaseName, boolean force) implements StandbyStatement {}

    record Drop(String databaseName) implements StandbyStatement {}

    record Show(RowFilter filter) implements StandbyStatement {}

    static Optional<StandbyStatement> parseStatement(TokenCursor tokens) {
        boolean isEnabled = tokens.isAt("ENABLE");
        StandbyStatement statement = null;
        if (tokens.accept("ENABLE STANDBY", "DISABLE STANDBY")) {
            tokens.expect("FOR");
            statement = new SetSource(tokens.parseIdentifier(), isEnabled);
        } else if (tokens.accept("CREATE STANDBY")) {
            String name = tokens.parseIdentifier();
            DdlParser.checkObjectName("database", name);
            statement = new Create(
                    name, parseAddresses(tokens), tokens.accept("PROPERTIES") ? tokens.parseProperties() : Map.of());
        } else if (tokens.accept("ALTER STANDBY")) {
            statement = new Alter(tokens.parseIdentifier(), parseAddresses(tokens));
        } else if (tokens.accept("PROMOTE STANDBY")) {
            statement = new Promote(tokens.parseIdentifier(), tokens.accept("FORCE"));
        } else if (tokens.accept("DROP STANDBY")) {
            statement = new Drop(tokens.parseIdentifier());
        } else if (tokens.accept("SHOW STANDBY", "SHOW STANDBYS")) {
            statement = new Show(RowFilter.parse(tokens));
        }
        return Optional.ofNullable(statement);
    }

    private static String parseAddresses(TokenCursor tokens) {
        tokens.expect("FROM");
        return tokens.parseString();
    }
}

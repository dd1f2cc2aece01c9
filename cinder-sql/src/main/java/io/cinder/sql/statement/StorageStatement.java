package io.cinder.sql.statement;

import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// A statement about the object stores for old rows.
///
///     CREATE [EXTERNAL] RESOURCE [IF NOT EXISTS] name PROPERTIES (...)
///     CREATE STORAGE POLICY [IF NOT EXISTS] name PROPERTIES (...)
///     ALTER {RESOURCE | STORAGE POLICY} name [SET] PROPERTIES (...)
///     DROP {RESOURCE | STORAGE POLICY} [IF EXISTS] name
///     SHOW {RESOURCES | STORAGE POLICY} [WHERE ...]
///     SHOW STORAGE POLICY USING [FOR name]
public sealed interface StorageStatement {
    record CreateResource(String name, boolean ifNotExists, Map<String, String> properties)
            implements StorageStatement {}

    record AlterResource(String name, Map<String, String> properties) implements StorageStatement {}

    record DropResource(String name, boolean ifExists) implements StorageStatement {}

    record ShowResources(RowFilter filter) implements StorageStatement {}

    record CreatePolicy(String name, boolean ifNotExists, Map<String, String> properties) implements StorageStatement {}

    record AlterPolicy(String name, Map<String, String> properties) implements StorageStatement {}

    record DropPolicy(String name, boolean ifExists) implements StorageStatement {}

    record ShowPolicies(RowFilter filter) implements StorageStatement {}

    /// @param name null for all policies
    record ShowPolicyTables(@Nullable String name) implements StorageStatement {}

    static Optional<StorageStatement> parseStatement(TokenCursor tokens) {
        boolean isPolicy = tokens.peekToken(1).matches("STORAGE");
        StorageStatement statement = null;
        if (tokens.accept("CREATE RESOURCE", "CREATE EXTERNAL RESOURCE", "CREATE STORAGE POLICY")) {
            boolean ifNotExists = tokens.accept("IF NOT EXISTS");
            String name = tokens.parseIdentifierOrString();
            DdlParser.checkObjectName(isPolicy ? "storage policy" : "resource", name);
            statement = isPolicy
                    ? new CreatePolicy(name, ifNotExists, parseProperties(tokens))
                    : new CreateResource(name, ifNotExists, parseProperties(tokens));
        } else if (tokens.accept("ALTER RESOURCE", "ALTER STORAGE POLICY")) {
            String name = tokens.parseIdentifierOrString();
            var _ = tokens.accept("SET");
            statement = isPolicy
                    ? new AlterPolicy(name, parseProperties(tokens))
                    : new AlterResource(name, parseProperties(tokens));
        } else if (tokens.accept("DROP RESOURCE", "DROP STORAGE POLICY")) {
            boolean ifExists = tokens.accept("IF EXISTS");
            String name = tokens.parseIdentifierOrString();
            statement = isPolicy ? new DropPolicy(name, ifExists) : new DropResource(name, ifExists);
        } else if (tokens.accept("SHOW RESOURCES")) {
            statement = new ShowResources(RowFilter.parse(tokens));
        } else if (tokens.accept("SHOW STORAGE POLICY USING")) {
            statement = new ShowPolicyTables(tokens.accept("FOR") ? tokens.parseIdentifierOrString() : null);
        } else if (tokens.accept("SHOW STORAGE POLICY", "SHOW STORAGE POLICIES")) {
            statement = new ShowPolicies(RowFilter.parse(tokens));
        }
        return Optional.ofNullable(statement);
    }

    private static Map<String, String> parseProperties(TokenCursor tokens) {
        tokens.expect("PROPERTIES");
        return tokens.parseProperties();
    }
}

package io.cinder.sql.statement;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// A statement about materialized views.
///
///     CREATE MATERIALIZED VIEW [IF NOT EXISTS] view [DISTRIBUTED BY HASH (column, ...) [BUCKETS n]] AS query
///     DROP MATERIALIZED VIEW [IF EXISTS] view [ON table]
///     FLUSH MATERIALIZED VIEW view [ON table]
///     SHOW MATERIALIZED VIEWS [FROM database] [filter]
public sealed interface MaterializedViewStatement {
    /// @param hashColumnNames empty for the default distribution
    /// @param bucketCount 0 for the default
    record Create(QualifiedName view, boolean ifNotExists, List<String> hashColumnNames, int bucketCount, String sql)
            implements MaterializedViewStatement {}

    record Drop(QualifiedName view, @Nullable QualifiedName table, boolean ifExists)
            implements MaterializedViewStatement {}

    record Flush(QualifiedName view, @Nullable QualifiedName table) implements MaterializedViewStatement {}

    record Show(@Nullable String databaseName, RowFilter filter) implements MaterializedViewStatement {}

    static Optional<MaterializedViewStatement> parseStatement(TokenCursor tokens) {
        if (tokens.accept("SHOW MATERIALIZED VIEWS")) {
            String databaseName = tokens.accept("FROM", "IN") ? tokens.parseIdentifier() : null;
            return Optional.of(new Show(databaseName, RowFilter.parse(tokens)));
        }
        if (tokens.accept("FLUSH MATERIALIZED VIEW")) {
            QualifiedName view = tokens.parseQualifiedName();
            return Optional.of(new Flush(view, tokens.accept("ON") ? tokens.parseQualifiedName() : null));
        }
        if (tokens.accept("DROP MATERIALIZED VIEW")) {
            boolean ifExists = tokens.accept("IF EXISTS");
            QualifiedName view = tokens.parseQualifiedName();
            return Optional.of(new Drop(view, tokens.accept("ON") ? tokens.parseQualifiedName() : null, ifExists));
        }
        tokens.refuse("a materialized view commits with each load, and is never stale", "REFRESH MATERIALIZED VIEW");
        tokens.refuse("drop the view, and create it again", "ALTER MATERIALIZED VIEW");
        return tokens.accept("CREATE MATERIALIZED VIEW") ? Optional.of(parseCreate(tokens)) : Optional.empty();
    }

    private static Create parseCreate(TokenCursor tokens) {
        boolean ifNotExists = tokens.accept("IF NOT EXISTS");
        QualifiedName view = tokens.parseQualifiedName();
        DdlParser.checkObjectName("view", view.name());
        List<String> hashColumnNames = List.of();
        int bucketCount = 0;
        if (tokens.accept("DISTRIBUTED BY")) {
            tokens.expect("HASH");
            hashColumnNames = tokens.parseParenthesizedList(tokens::parseIdentifier);
            if (tokens.accept("BUCKETS") && !tokens.accept("AUTO")) {
                Token count = tokens.peekToken();
                bucketCount = tokens.parseInteger();
                if (bucketCount < 1) {
                    throw tokens.createError(count, "a positive bucket count");
                }
            }
        }
        tokens.refuse("a materialized view commits with each load, and has no schedule", "REFRESH", "BUILD");
        tokens.refuse(
                "a materialized view has the partitions and properties of its table", "PARTITION BY", "PROPERTIES");
        tokens.expect("AS");
        if (!tokens.isAt("SELECT")) {
            throw tokens.createError("SELECT");
        }
        return new Create(view, ifNotExists, hashColumnNames, bucketCount, tokens.takeRemainingText());
    }
}

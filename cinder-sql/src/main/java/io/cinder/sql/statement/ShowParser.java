package io.cinder.sql.statement;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Parses [ShowStatement]s.
public final class ShowParser {
    private ShowParser() {}

    public static Optional<ShowStatement> parseStatement(TokenCursor tokens) {
        if (tokens.accept("DESCRIBE", "DESC")) {
            return Optional.of(new ShowStatement.Columns(false, tokens.parseQualifiedName(), RowFilter.parse(tokens)));
        }
        return tokens.accept("SHOW") ? Optional.ofNullable(parseSubject(tokens)) : Optional.empty();
    }

    private static @Nullable ShowStatement parseSubject(TokenCursor tokens) {
        boolean full = tokens.accept("FULL");
        if (tokens.accept("DATABASES", "SCHEMAS")) {
            return new ShowStatement.Databases(RowFilter.parse(tokens));
        }
        if (tokens.accept("TABLES")) {
            return new ShowStatement.Tables(full, parseDatabaseClause(tokens), RowFilter.parse(tokens));
        }
        if (tokens.accept("TABLE STATUS")) {
            return new ShowStatement.TableStatus(parseDatabaseClause(tokens), RowFilter.parse(tokens));
        }
        if (tokens.accept("DATA")) {
            return new ShowStatement.Data(
                    tokens.isAt("FROM") ? parseTableClause(tokens) : null, RowFilter.parse(tokens));
        }
        if (tokens.accept("COLUMNS", "FIELDS")) {
            return new ShowStatement.Columns(full, parseTableClause(tokens), RowFilter.parse(tokens));
        }
        if (tokens.accept("INDEX", "INDEXES", "KEYS")) {
            return new ShowStatement.Indexes(parseTableClause(tokens), RowFilter.parse(tokens));
        }
        if (tokens.accept("CREATE TABLE")) {
            return new ShowStatement.CreateTable(tokens.parseQualifiedName(), RowFilter.parse(tokens));
        }
        if (tokens.accept("PARTITIONS")) {
            return new ShowStatement.Partitions(parseTableClause(tokens), RowFilter.parse(tokens));
        }
        if (tokens.accept("TABLETS", "TABLET")) {
            return new ShowStatement.Tablets(parseTableClause(tokens), RowFilter.parse(tokens));
        }
        if (tokens.accept("ALTER TABLE COLUMN")) {
            return new ShowStatement.ColumnChanges(parseDatabaseClause(tokens), RowFilter.parse(tokens));
        }
        if (tokens.accept("ENGINES", "STORAGE ENGINES")) {
            return new ShowStatement.Engines(RowFilter.parse(tokens));
        }
        if (tokens.accept("CHARSET", "CHARACTER SET")) {
            return new ShowStatement.CharacterSets(RowFilter.parse(tokens));
        }
        if (tokens.accept("COLLATION")) {
            return new ShowStatement.Collations(RowFilter.parse(tokens));
        }
        return tokens.accept("BACKENDS", "NODES") ? new ShowStatement.Backends(RowFilter.parse(tokens)) : null;
    }

    /// Parses `[FROM database]`.
    static @Nullable String parseDatabaseClause(TokenCursor tokens) {
        return tokens.accept("FROM", "IN") ? tokens.parseIdentifier() : null;
    }

    private static QualifiedName parseTableClause(TokenCursor tokens) {
        tokens.expect("FROM", "IN");
        QualifiedName table = tokens.parseQualifiedName();
        String databaseName = parseDatabaseClause(tokens);
        return databaseName == null ? table : new QualifiedName(databaseName, table.name());
    }
}

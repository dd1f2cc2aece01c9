package io.cinder.sql.statement;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// Parses [DdlStatement]s.
public final class DdlParser {
    /// Names appear in URL paths, metrics and grants, so they exclude the characters that are special there.
    private static final Pattern OBJECT_NAME = Pattern.compile("[\\p{L}\\p{N}_$-]{1,64}");

    private DdlParser() {}

    public static Optional<DdlStatement> parseStatement(TokenCursor tokens) {
        if (tokens.accept("CREATE DATABASE", "CREATE SCHEMA")) {
            boolean ifNotExists = tokens.accept("IF NOT EXISTS");
            String name = tokens.parseIdentifier();
            checkObjectName("database", name);
            return Optional.of(new DdlStatement.CreateDatabase(name, ifNotExists));
        }
        if (tokens.accept("DROP DATABASE", "DROP SCHEMA")) {
            boolean ifExists = tokens.accept("IF EXISTS");
            return Optional.of(
                    new DdlStatement.DropDatabase(tokens.parseIdentifier(), ifExists, tokens.accept("FORCE")));
        }
        if (tokens.accept("CREATE TABLE")) {
            return Optional.of(parseCreateTable(tokens));
        }
        if (tokens.accept("DROP TABLE")) {
            boolean ifExists = tokens.accept("IF EXISTS");
            return Optional.of(
                    new DdlStatement.DropTable(tokens.parseQualifiedName(), ifExists, tokens.accept("FORCE")));
        }
        if (tokens.accept("TRUNCATE TABLE", "TRUNCATE")) {
            return Optional.of(new DdlStatement.TruncateTable(
                    tokens.parseQualifiedName(), parsePartitionNames(tokens), tokens.accept("FORCE")));
        }

        if (tokens.accept("RENAME TABLE")) {
            QualifiedName table = tokens.parseQualifiedName();
            tokens.expect("TO");
            return Optional.of(parseRename(tokens, table, /* swaps= */ false));
        }
        return tokens.accept("ALTER TABLE") ? parseAlterTable(tokens) : Optional.empty();
    }

    private static DdlStatement parseCreateTable(TokenCursor tokens) {
        boolean ifNotExists = tokens.accept("IF NOT EXISTS");
        QualifiedName table = tokens.parseQualifiedName();
        checkObjectName("table", table.name());
        return tokens.accept("LIKE")
                ? new DdlStatement.CreateTableLike(table, ifNotExists, tokens.parseQualifiedName())
                : new CreateTableParser(tokens).parseDefinition(table, ifNotExists);
    }

    static List<String> parsePartitionNames(TokenCursor tokens) {
        if (!tokens.accept("PARTITION", "PARTITIONS")) {
            return List.of();
        }
        return tokens.isAt("(")
                ? tokens.parseParenthesizedList(tokens::parseIdentifier)
                : tokens.parseList(tokens::parseIdentifier);
    }

    private static Optional<DdlStatement> parseAlterTable(TokenCursor tokens) {
        QualifiedName table = tokens.parseQualifiedName();
        if (tokens.accept("SET")) {
            return Optional.of(new DdlStatement.SetProperties(table, tokens.parseProperties()));
        }

        tokens.refuse("only tables and columns can be renamed", "RENAME PARTITION", "RENAME ROLLUP");
        if (Stream.of("ADD COLUMN", "DROP COLUMN", "MODIFY COLUMN", "RENAME COLUMN")
                .anyMatch(tokens::isAt)) {
            return Optional.of(parseAlterColumns(tokens, table));
        }
        if (tokens.accept("RENAME TO", "RENAME AS", "RENAME")) {
            return Optional.of(parseRename(tokens, table, /* swaps= */ false));
        }
        if (tokens.accept("MODIFY DISTRIBUTION DISTRIBUTED BY", "DISTRIBUTED BY")) {
            return Optional.of(parseDistribution(tokens, table));
        }
        if (tokens.accept("SWAP WITH")) {
            return Optional.of(parseRename(tokens, table, /* swaps= */ true));
        }
        if (!tokens.accept("DROP PARTITION")) {
            return Optional.empty();
        }
        boolean ifExists = tokens.accept("IF EXISTS");
        return Optional.of(
                new DdlStatement.DropPartition(table, tokens.parseIdentifier(), ifExists, tokens.accept("FORCE")));
    }

    private static DdlStatement parseDistribution(TokenCursor tokens, QualifiedName table) {
        List<String> columnNames = List.of();
        if (!tokens.accept("RANDOM")) {
            tokens.expect("HASH", "RANDOM");
            columnNames = tokens.parseParenthesizedList(tokens::parseIdentifier);
        }
        tokens.expect("BUCKETS", "DEFAULT BUCKETS");
        return new DdlStatement.SetBucketCount(table, columnNames, tokens.parseInteger());
    }

    private static DdlStatement parseRename(TokenCursor tokens, QualifiedName table, boolean swaps) {
        QualifiedName newName = tokens.parseQualifiedName();
        checkObjectName("table", newName.name());
        return new DdlStatement.RenameTable(
                table,
                newName,
                swaps,
                LabelClause.parseClause(tokens, swaps ? List.of(table.name(), newName.name()) : List.of()));
    }

    private static DdlStatement parseAlterColumns(TokenCursor tokens, QualifiedName table) {
        List<DdlStatement.ColumnChange> changes = tokens.parseList(() -> parseColumnChanges(tokens)).stream()
                .flatMap(List::stream)
                .toList();
        // The change is complete when the statement returns, so the timeout of a StarRocks job has no effect.
        if (tokens.accept("PROPERTIES") && !tokens.parseProperties().keySet().equals(Set.of("timeout"))) {
            throw new CinderException(ErrorCode.UNSUPPORTED, "A column change takes no property other than timeout");
        }
        return new DdlStatement.AlterColumns(table, changes);
    }

    private static List<DdlStatement.ColumnChange> parseColumnChanges(TokenCursor tokens) {
        if (tokens.accept("RENAME COLUMN")) {
            String name = tokens.parseIdentifier();
            tokens.accept("TO");
            return List.of(new DdlStatement.RenameColumn(name, ColumnParser.parseName(tokens)));
        }
        if (tokens.accept("MODIFY COLUMN")) {
            return List.of(parseModifiedColumn(tokens));
        }
        if (tokens.accept("DROP COLUMN")) {
            boolean ifExists = tokens.accept("IF EXISTS");
            return List.of(new DdlStatement.DropColumn(tokens.parseIdentifier(), ifExists));
        }
        tokens.expect("ADD COLUMN", "DROP COLUMN", "MODIFY COLUMN");
        boolean ifNotExists = tokens.accept("IF NOT EXISTS");
        return tokens.isAt("(")
                ? tokens.parseParenthesizedList(() -> parseAddedColumn(tokens, ifNotExists))
                : List.of(parseAddedColumn(tokens, ifNotExists));
    }

    private static DdlStatement.ColumnChange parseModifiedColumn(TokenCursor tokens) {
        String name = ColumnParser.parseName(tokens);
        DataType type = ColumnParser.parseType(tokens);
        boolean hasAttributes = Stream.of("NULL", "NOT", "DEFAULT").anyMatch(tokens::isAt);
        Column column = ColumnParser.parseAttributes(tokens, 0, name, type);
        return new DdlStatement.ModifyColumn(
                column, hasAttributes, tokens.accept("COMMENT") ? tokens.parseString() : null);
    }

    private static DdlStatement.ColumnChange parseAddedColumn(TokenCursor tokens, boolean ifNotExists) {
        var change = new DdlStatement.AddColumn(
                ColumnParser.parseColumn(tokens, 0),
                tokens.accept("COMMENT") ? tokens.parseString() : null,
                ifNotExists);
        tokens.refuse("a column is added last, so that the fields of CSV loads keep their columns", "FIRST", "AFTER");
        return change;
    }

    static void checkObjectName(String kind, String name) {
        if (!OBJECT_NAME.matcher(name).matches()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Invalid %s name '%s': expected 1 to 64 letters, digits, '_', '$' or '-'".formatted(kind, name));
        }
    }
}

package io.cinder.sql.statement;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// A statement about repositories and their snapshots.
///
///     CREATE [READ ONLY] REPOSITORY name WITH {S3 | LOCAL} ON LOCATION "uri" [PROPERTIES (...)]
///     DROP REPOSITORY name
///     SHOW REPOSITORIES
///     BACKUP SNAPSHOT [database.]name TO repository [ON (table, ...)] [PROPERTIES (...)]
///     RESTORE SNAPSHOT [database.]name FROM repository [ON (table [AS name], ...)] [{REPLACE | KEEP} LABELS]
///         [PROPERTIES (...)]
///     DROP SNAPSHOT [IF EXISTS] name ON repository
///     SHOW SNAPSHOT ON repository [WHERE ...]
///     SHOW {BACKUP | RESTORE} [FROM database] [WHERE ...]
///     CANCEL {BACKUP | RESTORE} [FROM database]
public sealed interface BackupStatement {
    record CreateRepository(
            String name, boolean isReadOnly, boolean isLocal, String location, Map<String, String> properties)
            implements BackupStatement {}

    record DropRepository(String name) implements BackupStatement {}

    record ShowRepositories() implements BackupStatement {}

    /// @param tableNames empty for all tables
    record Backup(
            QualifiedName snapshot, String repositoryName, List<String> tableNames, Map<String, String> properties)
            implements BackupStatement {}

    /// @param tables empty for all tables
    record Restore(
            QualifiedName snapshot,
            String repositoryName,
            List<RestoredTable> tables,
            @Nullable LabelClause labels,
            Map<String, String> properties)
            implements BackupStatement {}

    record RestoredTable(String name, String newName) {}

    record DropSnapshot(boolean ifExists, String name, String repositoryName) implements BackupStatement {}

    record ShowSnapshots(String repositoryName, RowFilter filter) implements BackupStatement {}

    record ShowJobs(boolean isRestore, @Nullable String databaseName, RowFilter filter) implements BackupStatement {}

    record CancelJobs(boolean isRestore, @Nullable String databaseName) implements BackupStatement {}

    static Optional<BackupStatement> parseStatement(TokenCursor tokens) {
        boolean isRestore = tokens.peekToken(1).matches("RESTORE");
        boolean isReadOnly = tokens.isAt("CREATE READ ONLY");
        BackupStatement statement = null;
        if (tokens.accept("CREATE REPOSITORY", "CREATE READ ONLY REPOSITORY")) {
            statement = parseCreateRepository(tokens, isReadOnly);
        } else if (tokens.accept("DROP REPOSITORY")) {
            statement = new DropRepository(tokens.parseIdentifier());
        } else if (tokens.accept("SHOW REPOSITORIES", "SHOW REPOSITORY")) {
            statement = new ShowRepositories();
        } else if (tokens.accept("BACKUP")) {
            statement = new Backup(
                    parseSnapshotName(tokens, "TO"),
                    tokens.parseIdentifier(),
                    parseTables(tokens, () -> parseTableName(tokens)),
                    parseProperties(tokens));
        } else if (tokens.accept("RESTORE")) {
            statement = new Restore(
                    parseSnapshotName(tokens, "FROM"),
                    tokens.parseIdentifier(),
                    parseTables(tokens, () -> parseRestoredTable(tokens)),
                    LabelClause.parseClause(tokens, List.of()),
                    parseProperties(tokens));
        } else if (tokens.accept("DROP SNAPSHOT")) {
            boolean ifExists = tokens.accept("IF EXISTS");
            String name = tokens.parseIdentifier();
            tokens.expect("ON");
            statement = new DropSnapshot(ifExists, name, tokens.parseIdentifier());
        } else if (tokens.accept("SHOW SNAPSHOT")) {
            tokens.expect("ON");
            statement = new ShowSnapshots(tokens.parseIdentifier(), RowFilter.parse(tokens));
        } else if (tokens.accept("SHOW BACKUP", "SHOW RESTORE")) {
            statement = new ShowJobs(isRestore, ShowParser.parseDatabaseClause(tokens), RowFilter.parse(tokens));
        } else if (tokens.accept("CANCEL BACKUP", "CANCEL RESTORE")) {
            statement = new CancelJobs(isRestore, ShowParser.parseDatabaseClause(tokens));
        }
        return Optional.ofNullable(statement);
    }

    private static CreateRepository parseCreateRepository(TokenCursor tokens, boolean isReadOnly) {
        String name = tokens.parseIdentifier();
        tokens.refuse("use WITH S3 or WITH LOCAL", "WITH HDFS", "WITH BROKER");
        boolean isLocal = tokens.isAt("WITH LOCAL");
        tokens.expect("WITH S3", "WITH LOCAL");
        tokens.expect("ON LOCATION");
        return new CreateRepository(name, isReadOnly, isLocal, tokens.parseString(), parseProperties(tokens));
    }

    private static QualifiedName parseSnapshotName(TokenCursor tokens, String nextKeyword) {
        tokens.expect("SNAPSHOT");
        QualifiedName name = tokens.parseQualifiedName();
        if (name.databaseName() != null) {
            DdlParser.checkObjectName("database", name.databaseName());
        }
        tokens.expect(nextKeyword);
        return name;
    }

    private static <T> List<T> parseTables(TokenCursor tokens, Supplier<T> tableParser) {
        tokens.refuse("list the included tables with ON", "EXCLUDE");
        return tokens.accept("ON") ? tokens.parseParenthesizedList(tableParser) : List.of();
    }

    private static RestoredTable parseRestoredTable(TokenCursor tokens) {
        String name = parseTableName(tokens);
        String newName = tokens.accept("AS") ? tokens.parseIdentifier() : name;
        DdlParser.checkObjectName("table", newName);
        return new RestoredTable(name, newName);
    }

    private static String parseTableName(TokenCursor tokens) {
        String name = tokens.parseIdentifier();
        tokens.refuse("labels and offsets belong to a whole table", "PARTITION", "PARTITIONS");
        return name;
    }

    private static Map<String, String> parseProperties(TokenCursor tokens) {
        return tokens.accept("PROPERTIES") ? tokens.parseProperties() : Map.of();
    }
}

package io.cinder.sql.statement;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// A statement that removes rows.
///
///     REVERT LOAD [FROM database] WHERE LABEL = "label" [AND TABLE_NAME = "table"]
///     REVERT LOAD [FROM database] WHERE LABEL LIKE "pattern" [AND TABLE_NAME = "table"]
///         [AND COMMIT_TIME >= "time"] [AND COMMIT_TIME < "time"]
///     DELETE FROM table [WITH LABEL label] WHERE condition
///     ADMIN PURGE TABLE table
public sealed interface CorrectionStatement {
    record RevertLabel(
            @Nullable String databaseName,
            Label label,
            @Nullable String tableName) implements CorrectionStatement {}

    /// @param endTime exclusive
    record RevertPattern(
            @Nullable String databaseName,
            String pattern,
            @Nullable String tableName,
            @Nullable String startTime,
            @Nullable String endTime)
            implements CorrectionStatement {}

    record Delete(QualifiedName table, @Nullable Label label, String condition) implements CorrectionStatement {}

    record Purge(QualifiedName table) implements CorrectionStatement {}

    static Optional<CorrectionStatement> parseStatement(TokenCursor tokens) {
        if (tokens.accept("ADMIN PURGE TABLE")) {
            return Optional.of(new Purge(tokens.parseQualifiedName()));
        }
        if (tokens.accept("REVERT")) {
            return Optional.of(parseRevert(tokens));
        }
        return tokens.accept("DELETE") ? Optional.of(parseDelete(tokens)) : Optional.empty();
    }

    private static CorrectionStatement parseRevert(TokenCursor tokens) {
        tokens.expect("LOAD");
        String databaseName = tokens.accept("FROM") ? tokens.parseIdentifier() : null;
        tokens.expect("WHERE LABEL");
        if (!tokens.accept("LIKE")) {
            tokens.expect("=", "LIKE");
            return new RevertLabel(databaseName, Label.parse(tokens.parseString()), parseTableName(tokens));
        }
        return new RevertPattern(
                databaseName,
                tokens.parseString(),
                parseTableName(tokens),
                tokens.accept("AND COMMIT_TIME > =") ? tokens.parseString() : null,
                tokens.accept("AND COMMIT_TIME <") ? tokens.parseString() : null);
    }

    private static @Nullable String parseTableName(TokenCursor tokens) {
        return tokens.accept("AND TABLE_NAME =") ? tokens.parseString() : null;
    }

    private static Delete parseDelete(TokenCursor tokens) {
        tokens.expect("FROM");
        QualifiedName table = tokens.parseQualifiedName();
        Label label = tokens.accept("WITH LABEL") ? Label.parse(tokens.parseIdentifierOrString()) : null;
        tokens.refuse("select the rows with WHERE alone", "PARTITION", "PARTITIONS", "USING");
        if (tokens.isAtEnd()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED, "DELETE is not supported without WHERE: use TRUNCATE TABLE");
        }
        tokens.expect("WHERE");
        String condition = tokens.parseExpressionText("ORDER BY", "LIMIT");
        tokens.refuse("DELETE removes every row that satisfies its condition", "ORDER BY", "LIMIT");
        return new Delete(table, label, condition);
    }
}

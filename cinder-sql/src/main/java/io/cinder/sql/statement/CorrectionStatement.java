package io.cinder.sql.statement;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// A statement that removes or changes rows.
///
///     REVERT LOAD [FROM database] WHERE LABEL = "label" [AND TABLE_NAME = "table"]
///     REVERT LOAD [FROM database] WHERE LABEL LIKE "pattern" [AND TABLE_NAME = "table"]
///         [AND COMMIT_TIME >= "time"] [AND COMMIT_TIME < "time"]
///     DELETE FROM table [WITH LABEL label] WHERE condition
///     UPDATE table [WITH LABEL label] SET column = expression, ... WHERE condition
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

    record Update(QualifiedName table, @Nullable Label label, List<Assignment> assignments, String condition)
            implements CorrectionStatement {}

    record Assignment(String columnName, String expression) {}

    record Purge(QualifiedName table) implements CorrectionStatement {}

    static Optional<CorrectionStatement> parseStatement(TokenCursor tokens) {
        if (tokens.accept("ADMIN PURGE TABLE")) {
            return Optional.of(new Purge(tokens.parseQualifiedName()));
        }
        if (tokens.accept("REVERT")) {
            return Optional.of(parseRevert(tokens));
        }
        if (tokens.accept("UPDATE")) {
            return Optional.of(parseUpdate(tokens));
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

    private static Update parseUpdate(TokenCursor tokens) {
        QualifiedName table = tokens.parseQualifiedName();
        Label label = tokens.accept("WITH LABEL") ? Label.parse(tokens.parseIdentifierOrString()) : null;
        tokens.refuse("read other tables in subqueries", ",", "JOIN", "INNER", "LEFT");
        tokens.expect("SET");
        List<Assignment> assignments = new ArrayList<>();
        do {
            QualifiedName column = tokens.parseQualifiedName();
            if (column.databaseName() != null && !column.databaseName().equalsIgnoreCase(table.name())) {
                throw new CinderException(
                        ErrorCode.INVALID_QUERY, "UPDATE cannot set a column of '%s'".formatted(column.databaseName()));
            }
            tokens.expect("=");
            assignments.add(new Assignment(column.name(), tokens.parseExpressionText("WHERE", "FROM")));
        } while (tokens.accept(","));
        tokens.refuse("read other tables in subqueries", "FROM");
        if (tokens.isAtEnd()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED, "UPDATE is not supported without WHERE: add WHERE TRUE to change every row");
        }
        tokens.expect("WHERE");
        String condition = tokens.parseExpressionText("ORDER BY", "LIMIT");
        tokens.refuse("UPDATE changes every row that satisfies its condition", "ORDER BY", "LIMIT");
        return new Update(table, label, assignments, condition);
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

package io.cinder.sql.statement;

import io.cinder.core.id.TransactionId;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// `SHOW TRANSACTION [FROM database] WHERE {id = number | label = 'text' | label LIKE 'pattern'}`.
///
/// @param transactionId null if the statement selects by label
/// @param labelPrefix every selected label starts with it
/// @param isExactLabel whether every selected label equals `labelPrefix`
public record ShowTransactionStatement(
        @Nullable String databaseName,
        @Nullable TransactionId transactionId,
        String labelPrefix,
        boolean isExactLabel,
        Predicate<String> labelFilter) {
    public static Optional<ShowTransactionStatement> parseStatement(TokenCursor tokens) {
        if (!tokens.accept("SHOW TRANSACTION")) {
            return Optional.empty();
        }
        String databaseName = ShowParser.parseDatabaseClause(tokens);
        if (tokens.accept("WHERE ID =")) {
            return Optional.of(new ShowTransactionStatement(
                    databaseName, new TransactionId(tokens.parseLong()), "", false, _ -> true));
        }
        if (tokens.accept("WHERE LABEL =")) {
            String label = tokens.parseString();
            return Optional.of(new ShowTransactionStatement(databaseName, null, label, true, label::equals));
        }
        if (!tokens.accept("WHERE LABEL LIKE")) {
            throw tokens.createError("WHERE id =, WHERE label = or WHERE label LIKE");
        }
        String pattern = tokens.parseString();
        return Optional.of(new ShowTransactionStatement(
                databaseName,
                null,
                pattern.split("[%_\\\\]", 2)[0],
                false,
                RowFilter.compileLikePattern(pattern, 0).asMatchPredicate()));
    }
}

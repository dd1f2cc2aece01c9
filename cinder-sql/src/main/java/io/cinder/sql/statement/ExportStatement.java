package io.cinder.sql.statement;

import java.util.Map;
import java.util.Optional;

/// `INSERT INTO FILES (properties) query`.
public record ExportStatement(Map<String, String> properties, QueryStatement query) {
    public static Optional<ExportStatement> parseStatement(TokenCursor tokens) {
        tokens.refuse("use INSERT INTO FILES (...) SELECT", "EXPORT TABLE");
        // A table can have this name, and then a list of columns.
        if (!tokens.accept("INSERT INTO FILES")
                || !tokens.isAt("(")
                || tokens.peekToken(1).kind() != Token.Kind.STRING) {
            return Optional.empty();
        }
        Map<String, String> properties = tokens.parseProperties();
        return Optional.of(new ExportStatement(
                properties,
                QueryStatement.parseStatement(tokens)
                        .filter(query -> !query.isExplain())
                        .orElseThrow(() -> tokens.createError("a query"))));
    }
}

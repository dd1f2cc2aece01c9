package io.cinder.sql.statement;

import java.util.Optional;
/// `CREATE INDEX` or `DROP INDEX`. Both have no effect, because no query result depends on a secondary index.

public record IndexStatement(String indexName, QualifiedName table) {
    public static Optional<IndexStatement> parseStatement(TokenCursor tokens) {
        boolean isCreate = tokens.accept("CREATE INDEX IF NOT EXISTS", "CREATE INDEX");
        if (!isCreate && !tokens.accept("DROP INDEX IF EXISTS", "DROP INDEX")) {
            return Optional.empty();
        }
        String indexName = tokens.parseIdentifier();
        tokens.expect("ON");
        QualifiedName table = tokens.parseQualifiedName();
        if (isCreate) {
            StorageHints.skipIndexDefinition(tokens);
        }
        return Optional.of(new IndexStatement(indexName, table));
    }
}

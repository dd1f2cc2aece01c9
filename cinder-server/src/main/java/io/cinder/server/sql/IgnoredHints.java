package io.cinder.server.sql;

import io.cinder.sql.statement.IndexStatement;
import java.util.List;
/// Reports the parts of a definition that Cinder accepts although they have no effect.

public final class IgnoredHints {
    private IgnoredHints() {}

    public static StatementResult executeStatement(IndexStatement statement, StatementContext context) {
        context.readTable(statement.table());
        return reportHints(List.of("INDEX " + statement.indexName()), context);
    }

    static StatementResult reportHints(List<String> hints, StatementContext context) {
        return hints.isEmpty()
                ? StatementResult.DONE
                : context.reportWarning("These have no effect: " + String.join(", ", hints));
    }
}

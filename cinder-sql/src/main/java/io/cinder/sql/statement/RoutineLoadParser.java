package io.cinder.sql.statement;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// Parses [RoutineLoadStatement]s, in the syntax of Doris and StarRocks.
public final class RoutineLoadParser {
    private RoutineLoadParser() {}

    public static Optional<RoutineLoadStatement> parseStatement(TokenCursor tokens) {
        if (tokens.accept("CREATE ROUTINE LOAD")) {
            QualifiedName job = tokens.parseQualifiedName();
            tokens.expect("ON");
            return Optional.of(
                    new RoutineLoadStatement.Create(job, tokens.parseQualifiedName(), parseSettings(tokens)));
        }
        if (tokens.accept("ALTER ROUTINE LOAD")) {
            return Optional.of(new RoutineLoadStatement.Alter(parseJobName(tokens), parseSettings(tokens)));
        }
        if (tokens.accept("PAUSE ROUTINE LOAD")) {
            return Optional.of(new RoutineLoadStatement.Pause(parseJobName(tokens)));
        }
        if (tokens.accept("RESUME ROUTINE LOAD")) {
            return Optional.of(new RoutineLoadStatement.Resume(parseJobName(tokens)));
        }
        if (tokens.accept("STOP ROUTINE LOAD")) {
            return Optional.of(new RoutineLoadStatement.Stop(parseJobName(tokens)));
        }
        if (tokens.accept("SHOW ROUTINE LOAD ERRORS")) {
            return Optional.of(new RoutineLoadStatement.ShowErrors(parseJobName(tokens), RowFilter.parse(tokens)));
        }
        if (tokens.accept("SHOW ROUTINE LOAD OFFSETS")) {
            return Optional.of(new RoutineLoadStatement.ShowOffsets(parseJobName(tokens), RowFilter.parse(tokens)));
        }
        boolean includesStopped = tokens.accept("SHOW ALL ROUTINE LOAD");
        return includesStopped || tokens.accept("SHOW ROUTINE LOAD")
                ? Optional.of(parseShow(tokens, includesStopped))
                : Optional.empty();
    }

    private static QualifiedName parseJobName(TokenCursor tokens) {
        tokens.expect("FOR");
        return tokens.parseQualifiedName();
    }

    private static RoutineLoadStatement parseShow(TokenCursor tokens, boolean includesStopped) {
        if (tokens.isAt("FOR")) {
            QualifiedName job = parseJobName(tokens);
            return new RoutineLoadStatement.Show(
                    job.databaseName(), job.name(), includesStopped, RowFilter.parse(tokens));
        }
        String databaseName = ShowParser.parseDatabaseClause(tokens);
        return new RoutineLoadStatement.Show(databaseName, null, includesStopped, RowFilter.parse(tokens));
    }

    private static RoutineLoadStatement.Settings parseSettings(TokenCursor tokens) {
        tokens.accept("WITH APPEND");
        Map<String, String> properties = new LinkedHashMap<>();
        while (!tokens.isAtEnd() && !tokens.isAt("FROM")) {
            parseClause(tokens).forEach((name, value) -> {
                if (properties.put(name, value) != null) {
                    throw new CinderException(ErrorCode.INVALID_ARGUMENT, "Option %s is set twice".formatted(name));
                }
            });
            tokens.accept(",");
        }
        if (tokens.isAtEnd()) {
            return new RoutineLoadStatement.Settings(properties, Map.of());
        }
        tokens.expect("FROM KAFKA");
        return new RoutineLoadStatement.Settings(properties, tokens.parseProperties());
    }

    private static Map<String, String> parseClause(TokenCursor tokens) {
        for (String mergeType : List.of("MERGE", "DELETE")) {
            if (tokens.accept("WITH " + mergeType)) {
                return Map.of("merge_type", mergeType);
            }
        }
        if (tokens.accept("DELETE ON")) {
            return Map.of("delete", parseCondition(tokens));
        }
        if (tokens.accept("ORDER BY")) {
            return Map.of(CreateTableParser.SEQUENCE_PROPERTY, tokens.parseIdentifier());
        }
        if (tokens.accept("COLUMNS TERMINATED BY")) {
            return Map.of("column_separator", tokens.parseString());
        }
        if (tokens.accept("ROWS TERMINATED BY", "LINES TERMINATED BY")) {
            return Map.of("line_delimiter", tokens.parseString());
        }
        if (tokens.accept("COLUMNS")) {
            return Map.of("columns", String.join(", ", tokens.parseParenthesizedList(tokens::parseExpressionText)));
        }
        if (tokens.accept("PRECEDING FILTER")) {
            return Map.of("preceding_filter", parseCondition(tokens));
        }
        if (tokens.accept("WHERE")) {
            return Map.of("where", parseCondition(tokens));
        }
        if (tokens.accept("PARTITION", "PARTITIONS")) {
            return Map.of("partitions", String.join(",", tokens.parseParenthesizedList(tokens::parseIdentifier)));
        }
        if (!tokens.accept("PROPERTIES")) {
            throw tokens.createError("COLUMNS, PRECEDING FILTER, WHERE, PARTITION, PROPERTIES or FROM KAFKA");
        }
        return tokens.parseProperties();
    }

    private static String parseCondition(TokenCursor tokens) {
        return tokens.parseExpressionText(
                "WHERE", "DELETE ON", "ORDER BY", "PARTITION (", "PROPERTIES (", "FROM KAFKA");
    }
}

package io.cinder.sql.statement;

import com.google.common.collect.Streams;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PhysicalType;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/// `CREATE TABLE table [(columns)] [clauses] AS query`.
///
/// @param columnNames empty for the names of the query's columns
/// @param clauses as written, because they refer to columns that only the query defines
public record CreateTableAsStatement(
        QualifiedName table, boolean ifNotExists, List<String> columnNames, String clauses, QueryStatement query) {

    public static Optional<CreateTableAsStatement> parseStatement(TokenCursor tokens) {
        if (!tokens.accept("CREATE TABLE")) {
            return Optional.empty();
        }
        boolean ifNotExists = tokens.accept("IF NOT EXISTS");
        QualifiedName table = tokens.parseQualifiedName();
        DdlParser.checkObjectName("table", table.name());
        boolean hasNames = tokens.isAt("(")
                && (tokens.peekToken(2).matches(",") || tokens.peekToken(2).matches(")"));
        if (!hasNames && (tokens.isAt("(") || tokens.isAt("LIKE"))) {
            return Optional.empty();
        }
        List<String> columnNames = hasNames ? tokens.parseParenthesizedList(tokens::parseIdentifier) : List.of();
        String clauses = tokens.isAt("AS") || tokens.isAtEnd() ? "" : tokens.parseExpressionText("AS");
        if (!tokens.accept("AS")) {
            return Optional.empty();
        }
        QueryStatement query = QueryStatement.parseStatement(tokens)
                .filter(parsed -> !parsed.isExplain())
                .orElseThrow(() -> tokens.createError("a query"));
        return Optional.of(new CreateTableAsStatement(table, ifNotExists, columnNames, clauses, query));
    }

    /// Returns the `CREATE TABLE` for a query whose columns have these names and types. All columns are nullable.
    public DdlStatement.CreateTable defineTable(List<String> resultNames, List<DataType> types) {
        List<String> names = columnNames.isEmpty() ? resultNames : columnNames;
        if (names.size() != types.size()) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "CREATE TABLE names %d columns, but the query has %d".formatted(names.size(), types.size()));
        }
        String columns = Streams.zip(
                        names.stream(),
                        types.stream(),
                        (name, type) -> SqlText.quoteIdentifier(name) + " " + selectStoredType(type))
                .collect(Collectors.joining(", ", "(", ") "));
        return new CreateTableParser(new TokenCursor(columns + clauses)).parseDefinition(table, ifNotExists);
    }

    /// An empty string has a length of 0, which no column can have.
    private static DataType selectStoredType(DataType type) {
        if (!type.fields().isEmpty()) {
            List<DataType.Field> fields = type.fields().stream()
                    .map(field -> new DataType.Field(field.name(), selectStoredType(field.type())))
                    .toList();
            return new DataType(type.kind(), type.precision(), type.scale(), fields);
        }
        return type.getPhysicalType() == PhysicalType.STRING && type.precision() == 0 ? DataType.STRING : type;
    }
}

package io.cinder.sql.statement;

import io.cinder.sql.statement.InsertStatement.Item;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// Parses [InsertStatement]s.
///
/// Constants bypass the query engine. It would unify the types of a `VALUES` column, which can round its numbers, and
/// it would plan each statement anew.
public final class InsertParser {
    private InsertParser() {}

    public static Optional<InsertStatement> parseStatement(TokenCursor tokens) {
        tokens.refuse("a repeated key adds or replaces a row, and an invalid row fails its statement", "INSERT IGNORE");
        boolean overwrites = tokens.accept("INSERT OVERWRITE TABLE", "INSERT OVERWRITE");
        if (!overwrites && !tokens.accept("INSERT INTO", "INSERT")) {
            return Optional.empty();
        }
        QualifiedName table = tokens.parseQualifiedName();
        InsertStatement.OverwriteTarget target = overwrites ? parseTarget(tokens) : null;
        tokens.refuse("each row goes to the partition of its own value", "PARTITION");
        String label = tokens.accept("WITH LABEL") ? tokens.parseIdentifierOrString() : null;
        boolean hasColumnList =
                tokens.isAt("(") && Stream.of("( SELECT", "( WITH", "( (").noneMatch(tokens::isAt);
        List<String> columnNames = hasColumnList ? tokens.parseParenthesizedList(tokens::parseIdentifier) : List.of();
        return Optional.of(new InsertStatement(table, target, label, columnNames, parseSource(tokens)));
    }

    private static InsertStatement.OverwriteTarget parseTarget(TokenCursor tokens) {
        return tokens.accept("PARTITION ( * )")
                ? new InsertStatement.OverwriteTarget(List.of(), true)
                : new InsertStatement.OverwriteTarget(DdlParser.parsePartitionNames(tokens), false);
    }

    private static InsertStatement.Source parseSource(TokenCursor tokens) {
        if (tokens.accept("VALUES", "VALUE")) {
            List<List<Item>> rows = tokens.parseList(() -> tokens.parseParenthesizedList(() -> parseItem(tokens)));
            tokens.refuse(
                    "in a PRIMARY KEY or UNIQUE KEY table, a plain INSERT replaces the whole row", "ON DUPLICATE KEY");
            return new InsertStatement.ValuesSource(rows);
        }
        return new InsertStatement.QuerySource(QueryStatement.parseStatement(tokens)
                .filter(query -> !query.isExplain())
                .orElseThrow(() -> tokens.createError("VALUES or a query")));
    }

    private static Item parseItem(TokenCursor tokens) {
        int signLength = tokens.peekToken().matches("-") ? 1 : 0;
        Token value = tokens.peekToken(signLength);
        Token next = tokens.peekToken(signLength + 1);
        if (next.matches(",") || next.matches(")")) {
            if (value.kind() == Token.Kind.NUMBER || value.kind() == Token.Kind.STRING) {
                String text = tokens.parseConstant();
                return value.kind() == Token.Kind.NUMBER
                        ? new InsertStatement.Numeral(text)
                        : new InsertStatement.Constant(text);
            }
            if (tokens.peekToken().kind() == Token.Kind.HEXADECIMAL) {
                return new InsertStatement.Hexadecimal(tokens.takeToken().text());
            }
            if (tokens.accept("NULL", "TRUE", "FALSE")) {
                return new InsertStatement.Constant(value.matches("NULL") ? null : value.matches("TRUE"));
            }
            if (tokens.accept("DEFAULT")) {
                return new InsertStatement.ColumnDefault();
            }
        }
        return new InsertStatement.Computed(tokens.parseExpressionText());
    }
}

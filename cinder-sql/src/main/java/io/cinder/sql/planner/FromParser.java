package io.cinder.sql.planner;

import static io.cinder.sql.planner.SyntaxNodes.POSITION;
import static io.cinder.sql.planner.SyntaxNodes.createCall;
import static io.cinder.sql.planner.SyntaxNodes.createList;
import static io.cinder.sql.planner.SyntaxNodes.createName;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.ViewDefinition;
import io.cinder.sql.statement.QualifiedName;
import io.cinder.sql.statement.Token;
import io.cinder.sql.statement.TokenCursor;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.jspecify.annotations.Nullable;

/// Parses a `FROM` clause. It authorizes and qualifies each table, and replaces each view by its query.
///
///     tables := joins, ...
///     joins  := table [[NATURAL] [INNER | CROSS | {LEFT | RIGHT | FULL} [OUTER]] JOIN table
///               [ON condition | USING (column, ...)] ...]
///     table  := (tables) | {[database.]name [FOR {VERSION | TIME} AS OF value] | [LATERAL] (query)}
///               [[AS] alias [(column, ...)]]
///
/// An [UnnestParser] parses table functions and `LATERAL VIEW`.
///
/// @param enclosingViews the views that are being expanded, of which the last has `tokens`
record FromParser(
        TokenCursor tokens,
        ParseContext context,
        QueryParser queries,
        ScalarParser scalars,
        List<ViewDefinition> enclosingViews) {
    SqlNode parseTables() {
        return continueTables(parseTable());
    }

    private SqlNode continueTables(SqlNode firstTable) {
        SqlNode tables = parseJoins(firstTable);
        while (tokens.accept(",")) {
            SqlNode table = parseTable();
            tables = joinByComma(tables, parseJoins(table), table);
        }
        return tables;
    }

    /// A comma binds less tightly than `JOIN`. Where the result is the same, it is applied first, so that `ON` can also
    /// name the tables before the comma.
    private static SqlNode joinByComma(SqlNode left, SqlNode joins, SqlNode firstJoinedTable) {
        if (joins instanceof SqlJoin join
                && !joins.equals(firstJoinedTable)
                && join.getConditionType() == JoinConditionType.ON
                && !join.getJoinType().generatesNullsOnLeft()) {
            join.setLeft(joinByComma(left, join.getLeft(), firstJoinedTable));
            return join;
        }
        return createJoin(left, false, JoinType.COMMA, joins, null);
    }

    private SqlNode parseJoins(SqlNode firstTable) {
        SqlNode joins = firstTable;
        while (Stream.of("JOIN", "INNER", "CROSS", "LEFT", "RIGHT", "FULL", "NATURAL", "LATERAL VIEW")
                .anyMatch(tokens::isAt)) {
            joins = tokens.isAt("LATERAL VIEW") ? parseLateralView(joins) : parseJoin(joins);
        }
        return joins;
    }

    private SqlNode parseLateralView(SqlNode left) {
        UnnestParser.LateralView view = new UnnestParser(tokens, context, queries, scalars).parseLateralView();
        JoinType type = view.keepsEmpty() ? JoinType.LEFT : JoinType.INNER;
        return createJoin(left, false, type, view.table(), SqlLiteral.createBoolean(true, POSITION));
    }

    private SqlNode parseJoin(SqlNode left) {
        boolean isNatural = tokens.accept("NATURAL");
        JoinType type = parseJoinType();
        SqlNode right = parseTable();
        if (isNatural) {
            context.recordNaturalJoin();
            return createJoin(left, true, type, right, null);
        }
        if (tokens.accept("USING")) {
            return createJoin(left, false, type, right, createList(queries.parseColumnNames()));
        }
        if (type == JoinType.INNER && !tokens.isAt("ON")) {
            return createJoin(left, false, JoinType.CROSS, right, null);
        }
        tokens.expect("ON", "USING");
        return createJoin(left, false, type, right, scalars.parseExpression());
    }

    private JoinType parseJoinType() {
        if (tokens.accept("JOIN", "INNER JOIN", "CROSS JOIN")) {
            return JoinType.INNER;
        }
        String side = Keywords.peekWord(tokens);
        tokens.expect("JOIN", "LEFT", "RIGHT", "FULL");
        tokens.expect("JOIN", "OUTER JOIN");
        return JoinType.valueOf(side);
    }

    /// @param condition an expression, or the list of a `USING` clause
    private static SqlJoin createJoin(
            SqlNode left, boolean isNatural, JoinType type, SqlNode right, @Nullable SqlNode condition) {
        JoinConditionType conditionType = switch (condition) {
            case null -> JoinConditionType.NONE;
            case SqlNodeList _ -> JoinConditionType.USING;
            default -> JoinConditionType.ON;
        };
        return new SqlJoin(
                POSITION,
                left,
                SqlLiteral.createBoolean(isNatural, POSITION),
                type.symbol(POSITION),
                right,
                conditionType.symbol(POSITION),
                condition);
    }

    private SqlNode parseTable() {
        var functions = new UnnestParser(tokens, context, queries, scalars);
        if (functions.isAtFunction()) {
            return functions.parseFunction();
        }
        if (tokens.accept("LATERAL (")) {
            SqlNode query = queries.parseQuery();
            tokens.expect(")");
            return parseAlias(createCall(SqlStdOperatorTable.LATERAL, query), null);
        }
        if (!tokens.accept("(")) {
            return parseNamedTable();
        }
        SqlNode content = parseParenthesizedContent();
        tokens.expect(")");
        return content.isA(SqlKind.QUERY) ? parseAlias(content, null) : content;
    }

    private SqlNode parseParenthesizedContent() {
        if (queries.isAtQuery()) {
            return queries.parseQuery();
        }
        SqlNode first = parseTable();
        return continueTables(first.isA(SqlKind.QUERY) ? queries.continueQuery(first) : first);
    }

    private SqlNode parseNamedTable() {
        if (!Keywords.isAtName(tokens)) {
            throw tokens.createError("a table");
        }
        QualifiedName table = tokens.parseQualifiedName();
        String name = table.name();
        ViewDefinition enclosingView = enclosingViews.isEmpty() ? null : enclosingViews.getLast();
        String databaseName = table.databaseName();
        if (databaseName == null) {
            Optional<String> commonTable = queries.findCommonTable(name);
            if (commonTable.isPresent()) {
                return parseAlias(createName(commonTable.get()), null);
            }
            databaseName =
                    enclosingView == null ? context.getEnvironment().database() : enclosingView.defaultDatabase();
        }
        // A name that remains unqualified is no stored table.
        if (databaseName == null) {
            return parseAlias(createName(name), null);
        }
        Optional<ViewDefinition> view =
                context.getEnvironment().tables().resolveTable(databaseName, name, enclosingView);
        if (enclosingView != null
                && context.getEnvironment().tables().isRestricted(databaseName, name, enclosingView)) {
            context.recordRestrictedTable();
        }
        if (view.isPresent()) {
            tokens.refuse("'%s' is a view".formatted(name), "FOR VERSION AS OF", "FOR TIME AS OF");
            context.recordImplicitAlias(databaseName, name);
            return parseAlias(expandView(databaseName, view.get()), name);
        }
        return tokens.accept("FOR VERSION", "FOR TIME")
                ? parseAlias(
                        createName(
                                databaseName,
                                AsOfClause.addSuffix(name, parseAsOfClause(name).index())),
                        name)
                : parseAlias(createName(databaseName, name), null);
    }

    private AsOfClause parseAsOfClause(String tableName) {
        boolean isTime = tokens.peekToken(-1).matches("TIME");
        tokens.expect("AS OF");
        Token.Kind kind = tokens.peekToken().kind();
        if (kind != Token.Kind.STRING && kind != Token.Kind.NUMBER) {
            throw tokens.createError("a number or a quoted string");
        }
        return context.addAsOfClause(tableName, isTime, tokens.takeToken());
    }

    private SqlNode expandView(String databaseName, ViewDefinition view) {
        if (enclosingViews.contains(view)) {
            throw new CinderException(ErrorCode.INVALID_QUERY, "View '%s' refers to itself".formatted(view.name()));
        }
        var viewTokens = TokenCursor.ofStoredText(view.sql());
        context.getBudget()
                .addTokens(viewTokens.getTokens().size() + view.columns().size());
        List<ViewDefinition> views =
                Stream.concat(enclosingViews.stream(), Stream.of(view)).toList();
        int earlierCount = context.getRestrictedTableCount();
        SqlNode query = new QueryParser(viewTokens, context, views).parseViewQuery();
        boolean isRestricted = context.getRestrictedTableCount() > earlierCount;
        List<SqlNode> columns = view.columns().stream()
                .map(column -> SyntaxNodes.addAlias(createName(view.name(), column.sourceName()), column.name()))
                .toList();
        return createCall(
                SyntaxNodes.VIEW,
                SyntaxNodes.createSelect(false, columns, SyntaxNodes.addAlias(query, view.name())),
                context.addView(new ExpandedView(databaseName, view, isRestricted)));
    }

    private SqlNode parseAlias(SqlNode table, @Nullable String defaultAlias) {
        Optional<String> alias = Keywords.parseAlias(tokens);
        if (alias.isEmpty()) {
            return defaultAlias == null ? table : SyntaxNodes.addAlias(table, defaultAlias);
        }
        List<SqlNode> operands = Lists.newArrayList(table, createName(alias.get()));
        if (tokens.isAt("(")) {
            operands.addAll(queries.parseColumnNames());
        }
        return SqlStdOperatorTable.AS.createCall(POSITION, operands);
    }
}

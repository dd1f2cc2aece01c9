package io.cinder.sql.planner;

import static io.cinder.sql.planner.SyntaxNodes.POSITION;
import static io.cinder.sql.planner.SyntaxNodes.createCall;
import static io.cinder.sql.planner.SyntaxNodes.createList;
import static io.cinder.sql.planner.SyntaxNodes.createName;
import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.schema.ViewDefinition;
import io.cinder.sql.statement.Token;
import io.cinder.sql.statement.TokenCursor;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.validate.SqlValidatorUtil;

/// Parses a query, or that of a view, into Calcite's syntax tree.
///
///     query   := [WITH name [(column, ...)] AS (query), ...] operand [{UNION | INTERSECT | EXCEPT} [ALL] operand ...]
///                [ORDER BY key, ...] [LIMIT [offset,] count] [OFFSET offset]
///     operand := (query) | SELECT [DISTINCT] item, ... [FROM tables] [WHERE condition]
///                [GROUP BY [{ROLLUP | CUBE | GROUPING SETS} (key, ...),] key, ...] [HAVING condition]
///                [WINDOW name AS (window), ...] [QUALIFY condition]
public final class QueryParser {
    private final TokenCursor tokens;
    private final ParseContext context;
    private final ScalarParser scalars;
    private final FromParser tables;

    /// The names of the `WITH` queries in scope.
    private final List<String> commonTableNames = new ArrayList<>();

    private final IdentityHashMap<SqlNode, Supplier<String>> itemTexts = new IdentityHashMap<>();

    /// @param enclosingViews the views that are being expanded, of which the last has `tokens`
    QueryParser(TokenCursor tokens, ParseContext context, List<ViewDefinition> enclosingViews) {
        this.tokens = tokens;
        this.context = context;
        scalars = new ScalarParser(tokens, context, this);
        tables = new FromParser(tokens, context, this, scalars, enclosingViews);
    }

    /// Parses `[EXPLAIN [ANALYZE]] query`, from the start of `tokens`.
    public static ParsedQuery parseStatement(TokenCursor tokens, QueryEnvironment environment, PlanningBudget budget) {
        tokens.rewind();
        ParsedQuery.Mode mode = ParsedQuery.Mode.EXECUTE;
        if (tokens.accept("EXPLAIN")) {
            mode = tokens.accept("ANALYZE") ? ParsedQuery.Mode.EXPLAIN_ANALYZE : ParsedQuery.Mode.EXPLAIN;
        }
        var parser = new QueryParser(tokens, new ParseContext(environment, budget), List.of());
        SqlNode tree = parser.parseToEnd(parser::parseQuery);
        return parser.context.createResult(
                tokens,
                mode,
                tree,
                getSelectItems(tree).stream().map(parser::getItemText).toList());
    }

    /// Returns the source text of each select item of `sql`, or one empty text if it cannot be parsed by itself.
    public static List<String> listSelectItems(String sql) {
        try {
            var tokens = new TokenCursor(sql);
            return parseStatement(tokens, QueryEnvironment.ofDatabase(null), PlanningBudget.createStandalone(tokens))
                    .selectItemTexts();
        } catch (CinderException _) {
            return List.of("");
        }
    }

    /// Parses a scalar expression, and returns the query that `createQuery` makes of it.
    static ParsedQuery parseExpression(TokenCursor tokens, PlanningBudget budget, UnaryOperator<SqlNode> createQuery) {
        var parser = new QueryParser(tokens, new ParseContext(QueryEnvironment.ofDatabase(null), budget), List.of());
        SqlNode tree = createQuery.apply(parser.parseToEnd(parser.scalars::parseExpression));
        return parser.context.createResult(tokens, ParsedQuery.Mode.EXECUTE, tree, List.of());
    }

    /// Returns the select list that names the columns of `query`.
    static SqlNodeList getSelectItems(SqlNode query) {
        return switch (query) {
            case SqlSelect select -> select.getSelectList();
            case SqlOrderBy orderBy -> getSelectItems(orderBy.query);
            case SqlWith with -> getSelectItems(with.body);
            default -> getSelectItems(((SqlCall) query).operand(0));
        };
    }

    /// Parses the query of a view. An item without a name is named by its text, as in a result.
    SqlNode parseViewQuery() {
        SqlNode query = parseToEnd(this::parseQuery);
        SqlNodeList items = getSelectItems(query);
        for (int index = 0; index < items.size(); index++) {
            SqlNode item = items.get(index);
            if (SqlValidatorUtil.alias(item) == null) {
                items.set(index, SyntaxNodes.addAlias(item, getItemText(item)));
            }
        }
        return query;
    }

    boolean isAtQuery() {
        return tokens.isAt("SELECT") || tokens.isAt("WITH");
    }

    /// Returns the declared spelling of a `WITH` query's name, because a [Scope] matches it by letter case.
    Optional<String> findCommonTable(String name) {
        return commonTableNames.reversed().stream()
                .filter(name::equalsIgnoreCase)
                .findFirst();
    }

    SqlNode parseQuery() {
        if (!tokens.accept("WITH")) {
            return continueQuery(parseOperand());
        }
        tokens.refuse("a WITH query can read only those before it", "RECURSIVE");
        int outerNameCount = commonTableNames.size();
        SqlNodeList commonTables = createList(tokens.parseList(this::parseCommonTable));
        SqlNode query = parseOrderAndLimit(new SqlWith(POSITION, commonTables, parseUnions(parseOperand())));
        commonTableNames.subList(outerNameCount, commonTableNames.size()).clear();
        return query;
    }

    /// Parses what follows the first operand of a query.
    SqlNode continueQuery(SqlNode firstOperand) {
        return parseOrderAndLimit(parseUnions(firstOperand));
    }

    List<SqlIdentifier> parseColumnNames() {
        List<String> names = tokens.parseParenthesizedList(() -> Keywords.parseName(tokens));
        names.forEach(context::recordColumnName);
        return names.stream().map(SyntaxNodes::createName).toList();
    }

    private SqlNode parseToEnd(Supplier<SqlNode> parseNode) {
        SqlNode node;
        try {
            node = parseNode.get();
        } catch (StackOverflowError overflow) {
            throw PlanningBudget.createNestingError(overflow);
        }
        if (!tokens.isAtEnd()) {
            throw tokens.createError("the end of the statement");
        }
        return node;
    }

    private SqlNode parseCommonTable() {
        String name = Keywords.parseName(tokens);
        SqlNodeList columns = tokens.isAt("(") ? createList(parseColumnNames()) : null;
        tokens.expect("AS (");
        SqlNode query = parseQuery();
        tokens.expect(")");
        commonTableNames.add(name);
        return new SqlWithItem(POSITION, createName(name), columns, query, SqlLiteral.createBoolean(false, POSITION));
    }

    private SqlNode parseUnions(SqlNode firstOperand) {
        SqlNode query = parseIntersections(firstOperand);
        while (tokens.isAt("UNION") || tokens.isAt("EXCEPT")) {
            SqlOperator operator = tokens.takeToken().matches("UNION")
                    ? parseQuantifier(SqlStdOperatorTable.UNION, SqlStdOperatorTable.UNION_ALL)
                    : parseQuantifier(SqlStdOperatorTable.EXCEPT, SqlStdOperatorTable.EXCEPT_ALL);
            query = createCall(operator, query, parseIntersections(parseOperand()));
        }
        return query;
    }

    private SqlNode parseIntersections(SqlNode firstOperand) {
        SqlNode query = firstOperand;
        while (tokens.accept("INTERSECT")) {
            query = createCall(
                    parseQuantifier(SqlStdOperatorTable.INTERSECT, SqlStdOperatorTable.INTERSECT_ALL),
                    query,
                    parseOperand());
        }
        return query;
    }

    private SqlOperator parseQuantifier(SqlOperator distinctOperator, SqlOperator allOperator) {
        return !tokens.accept("DISTINCT") && tokens.accept("ALL") ? allOperator : distinctOperator;
    }

    private SqlNode parseOperand() {
        if (!tokens.accept("(")) {
            return parseSelect();
        }
        SqlNode query = parseQuery();
        tokens.expect(")");
        return query;
    }

    private SqlSelect parseSelect() {
        tokens.expect("SELECT");
        boolean isDistinct = !tokens.accept("ALL") && tokens.accept("DISTINCT");
        tokens.accept("SQL_NO_CACHE");
        List<SqlNode> items = tokens.parseList(this::parseSelectItem);
        SqlSelect select =
                SyntaxNodes.createSelect(isDistinct, items, tokens.accept("FROM") ? tables.parseTables() : null);
        if (tokens.accept("WHERE")) {
            select.setWhere(scalars.parseExpression());
        }
        if (tokens.accept("GROUP BY")) {
            select.setGroupBy(createList(tokens.parseList(this::parseGroupKey)));
            tokens.refuse("write GROUP BY ROLLUP (key, ...)", "WITH ROLLUP");
        }
        if (tokens.accept("HAVING")) {
            select.setHaving(scalars.parseExpression());
        }
        if (tokens.accept("WINDOW")) {
            select.getWindowList().addAll(tokens.parseList(new WindowParser(tokens, scalars)::parseDeclaration));
        }
        if (tokens.accept("QUALIFY")) {
            select.setQualify(scalars.parseExpression());
        }
        return select;
    }

    private SqlNode parseSelectItem() {
        Token first = tokens.peekToken();
        SqlNode item = isAtStar() ? parseStar() : parseAliasedExpression();
        Token last = tokens.peekToken(-1);
        itemTexts.put(item, () -> tokens.getText(first, last));
        return item;
    }

    private SqlNode parseAliasedExpression() {
        SqlNode expression = scalars.parseExpression();
        return Keywords.parseAlias(tokens)
                .map(alias -> SyntaxNodes.addAlias(expression, alias))
                .orElse(expression);
    }

    private boolean isAtStar() {
        int distance = 0;
        while (tokens.peekToken(distance).isIdentifier()
                && tokens.peekToken(distance + 1).matches(".")) {
            distance += 2;
        }
        return tokens.peekToken(distance).matches("*");
    }

    private SqlNode parseStar() {
        List<String> components = new ArrayList<>();
        while (!tokens.accept("*")) {
            components.add(tokens.parseIdentifier());
            tokens.expect(".");
        }
        // Calcite represents the star as an empty name.
        components.add("");
        return context.createColumnName(components);
    }

    private String getItemText(SqlNode item) {
        return requireNonNull(itemTexts.get(item)).get();
    }

    private SqlNode parseGroupKey() {
        if (!tokens.peekToken(-1).matches("BY")) {
            tokens.refuse("it must be the first element of GROUP BY", "ROLLUP (", "CUBE (", "GROUPING SETS");
        } else if (tokens.isAt("ROLLUP (") || tokens.isAt("CUBE (")) {
            SqlOperator operator =
                    tokens.takeToken().matches("CUBE") ? SqlStdOperatorTable.CUBE : SqlStdOperatorTable.ROLLUP;
            return operator.createCall(POSITION, tokens.parseParenthesizedList(this::parseKey));
        } else if (tokens.accept("GROUPING SETS")) {
            return SqlStdOperatorTable.GROUPING_SETS.createCall(
                    POSITION, tokens.parseParenthesizedList(this::parseKeyOrEmptySet));
        }
        return parseKeyOrEmptySet();
    }

    private SqlNode parseKeyOrEmptySet() {
        return tokens.accept("( )") ? createList(List.of()) : parseKey();
    }

    /// Parses an expression or an ordinal.
    private SqlNode parseKey() {
        Token first = tokens.peekToken();
        SqlNode key = scalars.parseExpression();
        OptionalLong ordinal = ScalarParser.findInteger(first);
        return ordinal.isPresent() && first.equals(tokens.peekToken(-1)) ? context.addNumber(ordinal.getAsLong()) : key;
    }

    private SqlNode parseOrderAndLimit(SqlNode query) {
        List<SqlNode> keys =
                tokens.accept("ORDER BY") ? tokens.parseList(() -> scalars.parseDirection(parseKey())) : List.of();
        SqlNode limit = !tokens.accept("LIMIT ALL") && tokens.accept("LIMIT") ? scalars.parseRowCount() : null;
        SqlNode offset = null;
        if (limit != null && tokens.accept(",")) {
            offset = limit;
            limit = scalars.parseRowCount();
        } else if (tokens.accept("OFFSET")) {
            offset = scalars.parseRowCount();
            tokens.accept("ROW", "ROWS");
        }
        if (keys.isEmpty() && limit == null && offset == null) {
            return query;
        }
        return new SqlOrderBy(POSITION, query, createList(keys), offset, limit);
    }
}

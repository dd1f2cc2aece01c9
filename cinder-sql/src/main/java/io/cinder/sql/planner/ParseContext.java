package io.cinder.sql.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.statement.Token;
import io.cinder.sql.statement.TokenCursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/// What the parsers of a query and of its views collect beside the syntax tree.
final class ParseContext {
    private final QueryEnvironment environment;
    private final PlanningBudget budget;
    private final Iterator<? extends @Nullable Object> parameters;
    private final Map<Constant, Integer> constantIndexes = new LinkedHashMap<>();
    private final List<AsOfClause> asOfClauses = new ArrayList<>();
    private final List<ExpandedView> views = new ArrayList<>();
    private final Set<Token> literalTokens = Sets.newIdentityHashSet();
    private final List<LiteralPattern.Literal> literals = new ArrayList<>();
    private final BitSet sharedConstantIndexes = new BitSet();

    /// The numbers in the tree, which the tokens without their literals do not determine.
    private final StringBuilder treeNumbers = new StringBuilder();

    private final List<SqlIdentifier> qualifiedColumns = new ArrayList<>();
    private final Set<String> implicitAliases = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private boolean namesTransactionColumn;
    private boolean hasNaturalJoin;
    private int restrictedTableCount;

    ParseContext(QueryEnvironment environment, PlanningBudget budget) {
        this.environment = environment;
        this.budget = budget;
        parameters = environment.parameters().iterator();
    }

    QueryEnvironment getEnvironment() {
        return environment;
    }

    PlanningBudget getBudget() {
        return budget;
    }

    /// Equal constants share an index, so that a select item can match a GROUP BY expression.
    SqlNode addConstant(Constant constant) {
        int knownCount = constantIndexes.size();
        int index = constantIndexes.computeIfAbsent(constant, _ -> knownCount);
        sharedConstantIndexes.set(index, index < knownCount);
        treeNumbers.append('$');
        return SyntaxNodes.createCall(SyntaxNodes.CONSTANT, addNumber(index));
    }

    /// Like [#addConstant], and omits the text of `token` from the plan's key.
    SqlNode addLiteral(Token token, Constant constant) {
        literalTokens.add(token);
        return addConstant(constant);
    }

    /// Like [#addLiteral], for a string or a number whose value depends on nothing but its text.
    SqlNode addValue(Token token, Function<String, Constant> parseValue) {
        Constant constant = parseValue.apply(token.text());
        SqlNode node = addLiteral(token, constant);
        literals.add(new LiteralPattern.Literal(token, requireNonNull(constantIndexes.get(constant)), parseValue));
        return node;
    }

    /// Returns an integer that is part of the plan, such as an ordinal or a limit.
    SqlNode addNumber(long number) {
        treeNumbers.append(number).append(' ');
        return SqlLiteral.createExactNumeric(Long.toString(number), SyntaxNodes.POSITION);
    }

    /// Returns the index of `view` in [ParsedQuery#views].
    SqlNode addView(ExpandedView view) {
        views.add(view);
        treeNumbers.append(view.isRestricted() ? 'R' : 'V');
        return addNumber(views.size() - 1);
    }

    AsOfClause addAsOfClause(String tableName, boolean isTime, Token value) {
        literalTokens.add(value);
        asOfClauses.add(new AsOfClause(asOfClauses.size(), tableName, isTime, value.text()));
        return asOfClauses.getLast();
    }

    /// Consumes a parameter marker, and returns its value.
    Constant takeParameter(TokenCursor tokens) {
        if (!parameters.hasNext()) {
            throw tokens.createError("a value, because no parameter is bound,");
        }
        tokens.expect("?");
        return Constant.of(parameters.next());
    }

    void recordColumnName(String name) {
        namesTransactionColumn |= name.equalsIgnoreCase(ParsedQuery.TRANSACTION_COLUMN_NAME);
    }

    SqlIdentifier createColumnName(List<String> components) {
        recordColumnName(components.getLast());
        var name = new SqlIdentifier(components, SyntaxNodes.POSITION);
        if (components.size() == 3) {
            qualifiedColumns.add(name);
        }
        return name;
    }

    /// Records a view, which the syntax tree has only under an alias that is its unqualified name.
    void recordImplicitAlias(String databaseName, String name) {
        implicitAliases.add(databaseName + "." + name);
    }

    void recordRestrictedTable() {
        restrictedTableCount++;
    }

    int getRestrictedTableCount() {
        return restrictedTableCount;
    }

    void recordNaturalJoin() {
        hasNaturalJoin = true;
    }

    ParsedQuery createResult(TokenCursor tokens, ParsedQuery.Mode mode, SqlNode tree, List<String> selectItemTexts) {
        if (namesTransactionColumn && hasNaturalJoin) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED, "A query that names _txn_id cannot have a NATURAL join; use ON or USING");
        }
        for (SqlIdentifier column : qualifiedColumns) {
            if (implicitAliases.contains(String.join(".", column.names.subList(0, 2)))) {
                column.setNames(column.names.subList(1, 3), null);
            }
        }
        return new ParsedQuery(
                mode,
                tree,
                formatPlanKey(tokens),
                List.copyOf(constantIndexes.keySet()),
                literals.stream()
                        .filter(literal -> !sharedConstantIndexes.get(literal.constantIndex()))
                        .toList(),
                asOfClauses,
                selectItemTexts,
                namesTransactionColumn,
                views);
    }

    private String formatPlanKey(TokenCursor tokens) {
        var key = new StringBuilder(treeNumbers);
        for (Token token : tokens.getTokens()) {
            if (literalTokens.contains(token)) {
                key.append('?');
                continue;
            }
            String text = token.text();
            // With the length, no quoted name can imitate other tokens.
            key.append(token.kind() == Token.Kind.WORD || token.kind() == Token.Kind.SYMBOL ? '|' : '`')
                    .append(text.length())
                    .append(':')
                    .append(text);
        }
        return key.toString();
    }
}

package io.cinder.sql.planner;

import io.cinder.sql.expression.Expression.Constant;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/// A query as a syntax tree of Calcite, with its views expanded and its literals removed.
///
/// @param planKey equal for queries that differ only in literals, given the same database and catalog
/// @param constants the literals, parameters and session values, by the index with which `tree` refers to them
/// @param selectItemTexts the source text of each item of the outermost select list
public record ParsedQuery(
        Mode mode,
        SqlNode tree,
        String planKey,
        List<Constant> constants,
        List<LiteralPattern.Literal> literals,
        List<AsOfClause> asOfClauses,
        List<String> selectItemTexts,
        boolean namesTransactionColumn,
        List<ExpandedView> views) {
    public static final String TRANSACTION_COLUMN_NAME = "_txn_id";

    /// Returns this query with other values of its literals.
    public ParsedQuery withConstants(List<Constant> newConstants) {
        return new ParsedQuery(
                mode,
                tree,
                planKey,
                newConstants,
                literals,
                asOfClauses,
                selectItemTexts,
                namesTransactionColumn,
                views);
    }

    public enum Mode {
        EXECUTE,
        EXPLAIN,
        EXPLAIN_ANALYZE
    }
}

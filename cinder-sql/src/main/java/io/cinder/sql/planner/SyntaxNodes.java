package io.cinder.sql.planner;

import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.fun.SqlRowOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/// Creates the nodes of Calcite's syntax tree.
final class SyntaxNodes {
    /// The parser reports syntax errors itself, and the binders' errors quote the names that they concern.
    static final SqlParserPos POSITION = SqlParserPos.ZERO;

    /// `$constant(index)` is one of [ParsedQuery#constants].
    static final String CONSTANT = "$constant";

    /// `$cast(value, constant)` converts `value` to the type of `constant`.
    static final String CAST = "$cast";

    /// `$view(query, index)` is one of [ParsedQuery#views]. Its query cannot read the queries around it.
    static final String VIEW = "$view";

    /// `$unnest(numbering, array, ...)` is a table; see [UnnestParser].
    static final String UNNEST = "$unnest";

    /// `ROW(a, b)`. It is a list like `(a, b)` where that is allowed, and otherwise a STRUCT.
    static final SqlOperator STRUCT_ROW = new SqlRowOperator("struct");

    /// `$missing_column(message)` stands for a column that a view has lost. It fails a query that reads it.
    static final String MISSING_COLUMN = "$missing_column";

    private SyntaxNodes() {}

    static SqlCall createCall(String function, SqlNode... operands) {
        return createCall(function, null, List.of(operands));
    }

    /// @param quantifier `DISTINCT`, or null
    static SqlCall createCall(String function, @Nullable SqlLiteral quantifier, List<SqlNode> operands) {
        return new SqlUnresolvedFunction(
                        createName(function), null, null, null, null, SqlFunctionCategory.USER_DEFINED_FUNCTION)
                .createCall(quantifier, POSITION, operands);
    }

    static SqlCall createCall(SqlOperator operator, SqlNode... operands) {
        return operator.createCall(POSITION, operands);
    }

    static SqlIdentifier createName(String... components) {
        return new SqlIdentifier(List.of(components), POSITION);
    }

    static SqlNodeList createList(List<? extends SqlNode> elements) {
        return new SqlNodeList(elements, POSITION);
    }

    static SqlNode addAlias(SqlNode node, String alias) {
        return createCall(SqlStdOperatorTable.AS, node, createName(alias));
    }

    static SqlSelect createSelect(boolean isDistinct, List<SqlNode> items, @Nullable SqlNode from) {
        SqlNodeList keywords = createList(isDistinct ? List.of(SqlSelectKeyword.DISTINCT.symbol(POSITION)) : List.of());
        return new SqlSelect(
                POSITION, keywords, createList(items), from, null, null, null, null, null, null, null, null, null);
    }
}

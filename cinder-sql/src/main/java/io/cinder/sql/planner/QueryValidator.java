package io.cinder.sql.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.runtime.CalciteException;
import org.apache.calcite.schema.Wrapper;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.AggregatingSelectScope;
import org.apache.calcite.sql.validate.SelectNamespace;
import org.apache.calcite.sql.validate.SqlMonotonicity;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/// Adds hidden columns and a [PlanningBudget] to Calcite's validation of one query.
final class QueryValidator extends SqlValidatorImpl {

    private final PlanningBudget budget;

    private long expandedColumnCount;

    QueryValidator(CalciteCatalogReader catalog, Config config, PlanningBudget budget) {

        super(new OpaqueOperatorTable(), catalog, catalog.getTypeFactory(), config);

        this.budget = budget;
    }

    /// Validation replaces each use of an alias with its expression.
    @Override
    protected void validateSelect(SqlSelect select, RelDataType targetRowType) {
        super.validateSelect(select, targetRowType);
        budget.checkTree(select);
    }

    @Override
    public RelDataType deriveType(SqlValidatorScope scope, SqlNode expression) {
        budget.checkActive();
        return super.deriveType(scope, expression);
    }

    @Override
    protected void validateNamespace(SqlValidatorNamespace namespace, RelDataType targetRowType) {
        budget.checkActive();
        super.validateNamespace(namespace, targetRowType);
    }

    /// Calcite loses the frame of a window that extends a named one.
    @Override
    public SqlWindow resolveWindow(SqlNode windowOrName, SqlValidatorScope scope) {
        SqlWindow resolved = super.resolveWindow(windowOrName, scope);
        SqlWindow written =
                windowOrName instanceof SqlIdentifier name ? getWindowByName(name, scope) : (SqlWindow) windowOrName;
        if (written.getLowerBound() != null) {
            resolved.setRows(SqlLiteral.createBoolean(written.isRows(), SyntaxNodes.POSITION));
            resolved.setLowerBound(written.getLowerBound());
            resolved.setUpperBound(written.getUpperBound());
        }
        return resolved;
    }

    /// Calcite derives monotonicity, which no plan here uses, in time exponential in the depth of subqueries.
    @Override
    protected SelectNamespace createSelectNamespace(SqlSelect select, SqlNode enclosingNode) {
        return new SelectNamespace(this, select, enclosingNode) {
            @Override
            public SqlMonotonicity getMonotonicity(String columnName) {
                return SqlMonotonicity.NOT_MONOTONIC;
            }
        };
    }

    @Override
    protected RelDataType validateSelectList(SqlNodeList items, SqlSelect select, RelDataType targetRowType) {
        var visibleItems = new SqlNodeList(items.getParserPosition());
        for (SqlNode item : items) {
            boolean isStar = item instanceof SqlIdentifier identifier && identifier.isStar();
            visibleItems.addAll(isStar ? excludeHiddenColumns(item, select) : List.of(item));
        }
        return super.validateSelectList(visibleItems, select, targetRowType);
    }

    private List<SqlNode> excludeHiddenColumns(SqlNode star, SqlSelect select) {
        SqlNodeList columns = expandStar(SqlNodeList.of(star), select, false);
        expandedColumnCount += columns.size();
        budget.ensureNodeCount(expandedColumnCount);
        List<SqlNode> visibleColumns =
                columns.stream().filter(column -> !isHidden(column, select)).toList();
        return visibleColumns.size() == columns.size() ? List.of(star) : visibleColumns;
    }

    private boolean isHidden(SqlNode column, SqlSelect select) {
        if (!(SqlUtil.stripAs(column) instanceof SqlIdentifier identifier)) {
            return false;
        }
        SqlValidatorNamespace namespace = getSelectScope(select).fullyQualify(identifier).namespace;
        Wrapper table = namespace == null ? null : namespace.getTable();
        return table != null && SourceTable.of(table).hasHiddenColumn(identifier.names.getLast());
    }

    /// In `SUM(amount) AS amount ... ORDER BY SUM(amount)`, the argument is the column and not the alias.
    @Override
    protected void validateOrderList(SqlSelect select) {
        SqlNodeList orderList = select.getOrderList();
        if (orderList != null) {
            SqlNodeList keys = requireNonNull((SqlNodeList)
                    orderList.accept(new ColumnQualifier(getWhereScope(select), findSelectedColumns(select))));
            select.setOrderBy(keys);
        }
        super.validateOrderList(select);
    }

    /// Returns the lowercase names that the select list uses only for the table columns of those names.
    private static Set<String> findSelectedColumns(SqlSelect select) {
        Map<Boolean, Set<String>> names = select.getSelectList().stream()
                .collect(Collectors.partitioningBy(
                        item -> SqlUtil.stripAs(item) instanceof SqlIdentifier column
                                && getName(column).equals(getName(item)),
                        Collectors.mapping(QueryValidator::getName, Collectors.toSet())));
        return Sets.difference(requireNonNull(names.get(true)), requireNonNull(names.get(false)));
    }

    private static String getName(SqlNode item) {
        return Ascii.toLowerCase(SqlValidatorUtil.alias(item, 0));
    }

    /// Adds the table name to each column within an aggregate, and to selected ones, because Calcite finds a
    /// column ambiguous if it is selected twice.
    private static final class ColumnQualifier extends SqlShuttle {
        private final SqlValidatorScope scope;
        private final Set<String> selectedColumns;
        private int aggregateDepth;

        ColumnQualifier(SqlValidatorScope scope, Set<String> selectedColumns) {
            this.selectedColumns = selectedColumns;
            this.scope = scope;
        }

        @Override
        public @Nullable SqlNode visit(SqlCall call) {
            int depthChange = call.getOperator().isAggregator() ? 1 : 0;
            aggregateDepth += depthChange;
            SqlNode result = call.isA(SqlKind.QUERY) ? call : super.visit(call);
            aggregateDepth -= depthChange;
            return result;
        }

        @Override
        public SqlNode visit(SqlIdentifier identifier) {
            try {
                return identifier.isSimple() && (aggregateDepth > 0 || selectedColumns.contains(getName(identifier)))
                        ? scope.fullyQualify(identifier).identifier
                        : identifier;
            } catch (CalciteException notColumn) {
                return identifier;
            }
        }
    }

    @Override
    protected void validateGroupClause(SqlSelect select) {
        super.validateGroupClause(select);
        checkRollupKeys(select);
    }

    /// Calcite's plan has equal grouping sets only once, which would omit rows.
    private void checkRollupKeys(SqlSelect select) {
        SqlNodeList keys = select.getGroup();
        if (keys != null
                && !keys.isEmpty()
                && keys.getFirst() instanceof SqlCall rollup
                && rollup.getKind() == SqlKind.ROLLUP
                && getSelectScope(select) instanceof AggregatingSelectScope scope
                && scope.resolved.get().groupSets.stream().distinct().count() <= rollup.operandCount()) {
            throw new CinderException(ErrorCode.UNSUPPORTED, "A GROUP BY with ROLLUP cannot repeat a key");
        }
    }
}

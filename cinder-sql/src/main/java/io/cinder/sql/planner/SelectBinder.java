package io.cinder.sql.planner;

import static io.cinder.sql.planner.PlanContext.createError;

import com.google.common.collect.Lists;
import io.cinder.sql.planner.BoundQuery.Field;
import io.cinder.sql.planner.BoundQuery.Item;
import io.cinder.sql.planner.FromBinder.Source;
import io.cinder.sql.planner.Scalar.AggregateCall;
import io.cinder.sql.planner.Scalar.ColumnReference;
import io.cinder.sql.planner.Scalar.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.validate.SqlValidatorUtil;

/// Binds one `SELECT` with its `ORDER BY`, once.
///
/// If a name is both a column and the alias of a select item, it means:
///
/// | Position | Meaning |
/// |---|---|
/// | A whole `ORDER BY` key | The alias |
/// | Within an `ORDER BY` key | The column, unless `GROUP BY` or `DISTINCT` makes that invalid |
/// | `HAVING`, outside aggregates | The column if it is a `GROUP BY` key, and otherwise the alias |
/// | Elsewhere | The column |
final class SelectBinder {

    private final PlanContext context;
    private final SqlSelect select;
    private final Source source;
    private final Scope rowScope;
    private final List<Field> inputFields;
    private final SelectCalls calls;
    private final Grouping grouping;
    private final Grouping distinct;
    private final List<Item> items = new ArrayList<>();

    SelectBinder(PlanContext context, Scope outer, SqlSelect select) {
        this(context, outer, select, bindSource(context, outer, select));
    }

    private SelectBinder(PlanContext context, Scope outer, SqlSelect select, Source source) {
        this.context = context;
        this.select = select;
        this.source = source;
        rowScope = outer.nestTables(source.tables(), source.fields());
        inputFields = rowScope.streamAllFields().toList();
        calls = new SelectCalls(context, Lists.transform(select.getWindowList(), SqlWindow.class::cast));
        grouping = new Grouping(context);
        distinct = new Grouping(context);
    }

    private static Source bindSource(PlanContext context, Scope outer, SqlSelect select) {
        SqlNode from = select.getFrom();
        return from == null ? Source.NO_TABLES : new FromBinder(context, outer, outer).bindTables(from);
    }

    /// Orders a query by keys that can name only its result.
    static BoundQuery sortResult(PlanContext context, Scope outer, BoundQuery query, List<SqlNode> orderKeys) {
        var binder = new SelectBinder(
                context, outer, SyntaxNodes.createSelect(false, List.of(), null), Source.of(query, List.of()));
        binder.items.addAll(query.listItems());
        return binder.bindSelect(orderKeys);
    }

    BoundQuery bindSelect(List<SqlNode> orderKeys) {
        var rows = new SubqueryPlanner(context, source.relation());
        SqlNode where = select.getWhere();
        if (where != null) {
            rows.addFilter(new ScalarBinder(context, rowScope).bindExpression(where));
        }
        bindItems();
        if (select.isDistinct()) {
            items.forEach(item -> distinct.addKey(item.value()));
        }
        List<Set<Integer>> groupingSets = bindGroupKeys();
        Scalar having = bindHaving();
        SqlNode qualify = select.getQualify();
        Scalar windowFilter = qualify == null
                ? Scalar.Literal.TRUE
                : new ScalarBinder(context, createAliasScope()).bindExpression(qualify);
        boolean isAggregated = select.getGroup() != null
                || select.getHaving() != null
                || !calls.getAggregates().isEmpty();
        List<SortKey> order = orderKeys.stream()
                .map(key -> ScalarBinder.bindSortKey(key, value -> bindOrderValue(value, isAggregated)))
                .toList();
        if (isAggregated) {
            var groups = new SubqueryPlanner(context, addAggregate(rows, groupingSets));
            groups.addFilter(grouping.groupExpression(having, inputFields));
            return bindOutput(groups, value -> grouping.groupExpression(value, inputFields), windowFilter, order);
        }
        if (!calls.getAggregates().isEmpty()) {
            throw createError("An aggregate is not allowed in the ORDER BY of a query that does not aggregate");
        }
        if (!calls.getWindows().isEmpty()) {
            rows.addOperator(input -> BoundQuery.sortRows(input, source.order()));
        }
        // As in MySQL, a query that only filters and projects an ordered one keeps its order.
        return bindOutput(
                rows,
                UnaryOperator.identity(),
                windowFilter,
                order.isEmpty() && !select.isDistinct() ? source.order() : order);
    }

    private void bindItems() {
        var binder = new ScalarBinder(context, rowScope.withCalls(calls));
        Set<String> names = new HashSet<>();
        for (SqlNode node : select.getSelectList()) {
            if (node instanceof SqlIdentifier star && star.isStar()) {
                for (Field field : rowScope.expandStar(star.names.subList(0, star.names.size() - 1))) {
                    items.add(new Item(addUniqueName(names, field.name()), field.getValue()));
                }
            } else {
                String name = SqlValidatorUtil.alias(node, items.size());
                names.add(name);
                items.add(new Item(name, binder.bindExpression(SqlUtil.stripAs(node))));
            }
            context.checkNodeCount(items.size());
        }
    }

    /// `*` renames a second `id` to `id0`. Stored views refer to their columns by these names.
    private static String addUniqueName(Set<String> usedNames, String name) {
        String uniqueName = name;
        for (int suffix = 0; !usedNames.add(uniqueName); suffix++) {
            uniqueName = name + suffix;
        }
        return uniqueName;
    }

    /// Returns the keys of each grouping set, or no sets for a plain `GROUP BY`.
    private List<Set<Integer>> bindGroupKeys() {
        SqlNodeList group = select.getGroup();
        SqlKind setKind = null;
        List<List<Integer>> elements = new ArrayList<>();
        Set<Integer> plainKeys = new HashSet<>();
        for (SqlNode key : group == null ? List.<SqlNode>of() : group) {
            if (key instanceof SqlCall sets && sets.isA(GroupingSets.KINDS)) {
                setKind = sets.getKind();
                sets.getOperandList().forEach(element -> elements.add(addGroupKeys(element)));
            } else {
                plainKeys.addAll(addGroupKeys(key));
            }
        }
        return setKind == null ? List.of() : GroupingSets.expandSets(setKind, elements, plainKeys, context);
    }

    /// Returns the column IDs of one key, or of the keys in parentheses.
    private List<Integer> addGroupKeys(SqlNode node) {
        if (node instanceof SqlNodeList) {
            return List.of();
        }
        List<Integer> columnIds = new ArrayList<>();
        for (SqlNode element : ScalarBinder.listRowElements(node)) {
            Scalar key = element instanceof SqlNumericLiteral ordinal
                    ? getItemValue(ordinal)
                    : new ScalarBinder(context, createAliasScope()).bindExpression(element);
            calls.checkNoCalls(key, "GROUP BY");
            columnIds.add(grouping.addKey(key));
        }
        return columnIds;
    }

    private Scalar bindHaving() {
        SqlNode having = select.getHaving();
        if (having == null) {
            return Scalar.Literal.TRUE;
        }
        Scalar condition = new ScalarBinder(context, createGroupScope(grouping)).bindExpression(having);
        calls.checkNoWindows(condition, "HAVING");
        return condition;
    }

    private Scalar bindOrderValue(SqlNode node, boolean isAggregated) {
        context.checkActive();
        if (node instanceof SqlNumericLiteral ordinal) {
            return getItemValue(ordinal);
        }
        Scope scope = createAliasScope();
        if (node instanceof SqlIdentifier name && name.isSimple()) {
            return scope.findAlias(name.getSimple()).orElseGet(() -> scope.resolveName(name.names));
        }
        Set<Integer> earlierWindowIds = Set.copyOf(calls.getWindows().keySet());
        Scalar value = new ScalarBinder(context, scope).bindExpression(node);
        Grouping keys = select.isDistinct() ? distinct : grouping;
        if ((isAggregated || select.isDistinct())
                && keys.findUngroupedField(keys.replaceKeys(value).replaceColumns(calls.getWindows()), inputFields)
                        .isPresent()) {
            calls.getWindows().keySet().retainAll(earlierWindowIds);
            return new ScalarBinder(context, createGroupScope(keys)).bindExpression(node);
        }
        return value;
    }

    private Scope createAliasScope() {
        return rowScope.withCalls(calls).withAliases(items, _ -> true);
    }

    private Scope createGroupScope(Grouping keys) {
        return rowScope.withCalls(calls)
                .withAliases(items, columnId -> keys.containsKey(new ColumnReference(columnId)));
    }

    private Scalar getItemValue(SqlNumericLiteral literal) {
        long ordinal = literal.longValue(true);
        if (ordinal < 1 || ordinal > items.size()) {
            throw createError("Ordinal out of range: ordinal=%d, columnCount=%d".formatted(ordinal, items.size()));
        }
        return items.get((int) ordinal - 1).value();
    }

    private Relation addAggregate(SubqueryPlanner rows, List<Set<Integer>> groupingSets) {
        for (Scalar call : calls.getAggregates().values()) {
            if (call instanceof AggregateCall aggregate
                    && aggregate.function().equals("grouping")
                    && !aggregate.arguments().stream().allMatch(grouping::containsKey)) {
                throw createError("Each argument of GROUPING must be a key of GROUP BY");
            }
        }
        SequencedMap<Integer, Scalar> keys = Relation.mapValues(grouping.getKeys(), rows::replaceSubqueries);
        SequencedMap<Integer, Scalar> aggregates = Relation.mapValues(calls.getAggregates(), rows::replaceSubqueries);
        return context.checkSize(new Relation.Aggregate(rows.getRelation(), keys, groupingSets, aggregates));
    }

    /// Adds the window functions, `QUALIFY`, the select list and `DISTINCT`.
    ///
    /// @param mapping turns an expression over the tables into one over `rows`
    private BoundQuery bindOutput(
            SubqueryPlanner rows, UnaryOperator<Scalar> mapping, Scalar windowFilter, List<SortKey> order) {
        UnaryOperator<Scalar> planValue = value -> rows.replaceSubqueries(mapping.apply(value));
        SequencedMap<Integer, Scalar> windows = Relation.mapValues(calls.getWindows(), planValue);
        if (!windows.isEmpty()) {
            rows.addOperator(input -> new Relation.Window(input, windows));
        }
        if (select.getQualify() != null) {
            rows.addFilter(mapping.apply(windowFilter));
        }
        if (!select.isDistinct()) {
            return projectItems(rows, planValue, order);
        }
        SequencedMap<Integer, Scalar> keys = Relation.mapValues(distinct.getKeys(), planValue);
        Set<Integer> rowColumnIds = new HashSet<>(rows.getRelation().getColumnIds());
        inputFields.forEach(field -> rowColumnIds.add(field.columnId()));
        for (SortKey key : order) {
            if (!Collections.disjoint(
                    rowColumnIds, distinct.replaceKeys(key.value()).findColumnIds())) {
                throw createError("The ORDER BY of a SELECT DISTINCT can use only the values of its select list");
            }
        }
        var groups =
                new SubqueryPlanner(context, Relation.Aggregate.of(rows.getRelation(), keys, new LinkedHashMap<>()));
        return projectItems(groups, value -> groups.replaceSubqueries(distinct.replaceKeys(value)), order);
    }

    private BoundQuery projectItems(SubqueryPlanner rows, UnaryOperator<Scalar> planValue, List<SortKey> order) {
        List<Item> outputs = items.stream()
                .map(item -> new Item(item.name(), planValue.apply(item.value())))
                .toList();
        List<SortKey> keys = order.stream()
                .map(key -> key.withValue(planValue.apply(key.value())))
                .toList();
        return BoundQuery.projectItems(context, rows.getRelation(), outputs, keys);
    }
}

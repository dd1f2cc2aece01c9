package io.cinder.sql.planner;

import static io.cinder.sql.planner.PlanContext.createError;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.ViewDefinition;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.planner.BoundQuery.Field;
import io.cinder.sql.planner.Scalar.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/// Binds a `FROM` clause.
///
/// @param outer the names of the enclosing queries
/// @param lateral also has the tables to the left of the current one
record FromBinder(PlanContext context, Scope outer, Scope lateral) {

    /// @param fields the columns that need no table name, in the order of `*`
    /// @param order the `ORDER BY` of the only table, if that is a query
    record Source(Relation relation, List<Scope.Table> tables, List<Field> fields, List<SortKey> order) {
        static final Source NO_TABLES = new Source(new Relation.SingleRow(), List.of(), List.of(), List.of());

        static Source of(BoundQuery query, List<String> name) {
            return new Source(
                    query.relation(), List.of(new Scope.Table(name, query.fields())), query.fields(), query.order());
        }
    }

    Source bindTables(SqlNode node) {
        if (node instanceof SqlJoin join) {
            return bindJoin(join);
        }
        if (UnnestBinder.isUnnest(node)) {
            return new UnnestBinder(context, lateral).bindUnnest((SqlCall) node, new Relation.SingleRow(), false);
        }
        if (node instanceof SqlCall alias && alias.getKind() == SqlKind.AS) {
            BoundQuery table = bindTable(alias.operand(0));
            List<String> names = QueryBinder.listNames(alias.getOperandList().subList(1, alias.operandCount()));
            return Source.of(
                    names.size() == 1 ? table : table.renameFields(names.subList(1, names.size())),
                    names.subList(0, 1));
        }
        return Source.of(bindTable(node), node instanceof SqlIdentifier name ? name.names : List.of());
    }

    private BoundQuery bindTable(SqlNode node) {
        if (node instanceof SqlIdentifier name) {
            Optional<BoundQuery> commonTable =
                    name.isSimple() ? outer.findCommonTable(name.getSimple()) : Optional.empty();
            return commonTable
                    .map(query -> BoundQuery.projectItems(context, query.relation(), query.listItems(), query.order()))
                    .orElseGet(() -> scanTable(context.getTable(name.names)));
        }
        if (node instanceof SqlCall view && ScalarBinder.getFunctionName(view).equals(SyntaxNodes.VIEW)) {
            return bindView(
                    view.operand(0), context.getView(view.<SqlLiteral>operand(1).intValue(true)));
        }
        return node instanceof SqlCall call && call.getKind() == SqlKind.LATERAL
                ? new QueryBinder(context, lateral).bindQuery(call.operand(0))
                : new QueryBinder(context, outer).bindQuery(node);
    }

    private BoundQuery bindView(SqlNode query, ExpandedView view) {
        BoundQuery bound =
                context.bindWithinView(view.definition(), () -> new QueryBinder(context, Scope.EMPTY).bindQuery(query));
        if (view.isRestricted()) {
            bound = new BoundQuery(new Relation.Barrier(bound.relation()), bound.fields(), bound.order());
        }
        return RecordedColumns.selectColumns(
                context, bound, view.databaseName(), view.definition().name());
    }

    private BoundQuery scanTable(SourceTable table) {
        SequencedMap<Integer, Integer> columnIndexes = new LinkedHashMap<>();
        List<Field> fields = new ArrayList<>();
        for (Column column : table.columns()) {
            int columnId = context.createId();
            columnIndexes.put(columnId, fields.size());
            fields.add(new Field(column.name(), columnId, column.id() < 0));
        }
        var scan = new BoundQuery(
                new Relation.Scan(
                        table,
                        columnIndexes,
                        context.findEnclosingView().map(ViewDefinition::definer).orElse(null)),
                fields,
                List.of());
        return RecordedColumns.selectColumns(context, scan, table.databaseName(), table.name());
    }

    private Source bindJoin(SqlJoin join) {
        Source left = bindTables(join.getLeft());
        Scope rightScope = lateral.nestTables(left.tables(), left.fields());
        boolean expandsLeft = isExpansion(join);
        Source right = expandsLeft
                ? new UnnestBinder(context, rightScope)
                        .bindUnnest((SqlCall) join.getRight(), left.relation(), join.getJoinType() == JoinType.LEFT)
                : new FromBinder(context, outer, rightScope).bindTables(join.getRight());
        checkTableNames(left, right);
        List<Scope.Table> tables = concatenate(left.tables(), right.tables());
        if (join.isNatural()) {
            return joinOnColumns(left, right, join.getJoinType(), findCommonNames(left, right));
        }
        if (join.getCondition() instanceof SqlNodeList names) {
            return joinOnColumns(left, right, join.getJoinType(), QueryBinder.listNames(names));
        }
        List<Field> fields = concatenate(left.fields(), right.fields());
        SqlNode condition = join.getCondition();
        Scalar bound = condition == null
                ? Scalar.Literal.TRUE
                : new ScalarBinder(context, outer.nestTables(tables, fields)).bindExpression(condition);
        Relation rows = expandsLeft
                ? new JoinPlanner(context).addFilter(right.relation(), bound)
                : joinRelations(left, right, join.getJoinType(), bound);
        return new Source(rows, tables, fields, List.of());
    }

    /// Returns whether the join is an `UNNEST` of each left row, and then a filter. Any other join with an `UNNEST` is
    /// planned like one with a `LATERAL` query.
    private static boolean isExpansion(SqlJoin join) {
        SqlNode condition = join.getCondition();
        boolean isAlwaysTrue = condition instanceof SqlLiteral literal && Boolean.TRUE.equals(literal.getValue());
        return UnnestBinder.isUnnest(join.getRight())
                && !join.isNatural()
                && !(condition instanceof SqlNodeList)
                && !join.getJoinType().generatesNullsOnLeft()
                && (isAlwaysTrue || !join.getJoinType().generatesNullsOnRight());
    }

    private static void checkTableNames(Source left, Source right) {
        for (Scope.Table table : right.tables()) {
            if (!table.name().isEmpty()
                    && left.tables().stream()
                            .anyMatch(other ->
                                    other.matchesQualifier(List.of(table.name().getLast())))) {
                throw createError("Duplicate relation name '%s' in FROM clause"
                        .formatted(table.name().getLast()));
            }
        }
    }

    private List<String> findCommonNames(Source left, Source right) {
        return left.fields().stream()
                .filter(field -> !field.isHidden())
                .map(Field::name)
                .filter(name -> {
                    context.checkActive();
                    return Scope.findField(right.fields(), name).isPresent();
                })
                .toList();
    }

    /// Merges each pair of compared columns into one of their common type, which `*` lists first. Table names
    /// still select either.
    private Source joinOnColumns(Source left, Source right, JoinType type, List<String> names) {
        List<Scalar> equalities = new ArrayList<>();
        List<Field> mergedFields = new ArrayList<>();
        List<Field> otherFields = new ArrayList<>(concatenate(left.fields(), right.fields()));
        Map<Integer, Scalar> mergedValues = new LinkedHashMap<>();
        for (String name : names) {
            context.checkActive();
            Field leftField = getJoinField(left, name);
            Field rightField = getJoinField(right, name);
            if (!otherFields.removeAll(List.of(leftField, rightField))) {
                throw createError("USING names column '%s' twice".formatted(name));
            }
            equalities.add(Scalar.createCall("=", leftField.getValue(), rightField.getValue()));
            Field keptField = type == JoinType.RIGHT ? rightField : leftField;
            Optional<DataType> leftType = ColumnTypes.findType(left.relation(), leftField.columnId());
            Optional<DataType> rightType = ColumnTypes.findType(right.relation(), rightField.columnId());
            int columnId = keptField.columnId();
            if (type == JoinType.FULL || leftType.isEmpty() || rightType.isEmpty()) {
                columnId = context.createId();
                mergedValues.put(columnId, Scalar.createCall("coalesce", leftField.getValue(), rightField.getValue()));
            } else {
                // A value of only one side lets a condition on the merged column move into that side.
                DataType commonType = TypeRules.findCommonType(leftType.get(), rightType.get());
                if (!commonType.equals((type == JoinType.RIGHT ? rightType : leftType).get())) {
                    columnId = context.createId();
                    mergedValues.put(columnId, ColumnTypes.createCast(keptField.getValue(), commonType));
                }
            }
            mergedFields.add(new Field(leftField.name(), columnId, leftField.isHidden()));
        }
        return new Source(
                joinRelations(left, right, type, Conditions.connectOperands("and", equalities))
                        .addColumns(mergedValues),
                concatenate(left.tables(), right.tables()),
                Stream.concat(mergedFields.stream(), otherFields.stream()).toList(),
                List.of());
    }

    private static Field getJoinField(Source side, String name) {
        return Scope.findField(side.fields(), name)
                .orElseThrow(() -> createError("Column '%s' of USING not found in both tables".formatted(name)));
    }

    private Relation joinRelations(Source left, Source right, JoinType type, Scalar condition) {
        return context.checkSize(new JoinPlanner(context)
                .joinRelations(
                        left.relation(),
                        right.relation(),
                        condition,
                        /* keepsLeft= */ type.generatesNullsOnRight(),
                        /* keepsRight= */ type.generatesNullsOnLeft()));
    }

    private static <T> List<T> concatenate(List<T> first, List<T> second) {
        return ImmutableList.copyOf(Iterables.concat(first, second));
    }
}

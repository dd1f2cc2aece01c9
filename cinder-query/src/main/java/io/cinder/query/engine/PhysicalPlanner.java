package io.cinder.query.engine;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.query.plan.OrderKey;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.Pushdown;
import io.cinder.sql.expression.Coercions;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.planner.RexTranslator;
import io.cinder.sql.planner.SourceTable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.core.Values;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/// Turns a cached logical plan and the literals of one query into a typed physical plan.
///
/// @param snapshots by qualified name; the other tables are system tables
record PhysicalPlanner(
        ExpressionBinder binder,
        List<Constant> constants,
        Map<String, TableSnapshot> snapshots,
        Runnable checkActive,
        int featureLevel) {
    /// @param storedColumns the outputs of `node` that are stored unchanged, and are therefore computed exactly
    PlanNode translateNode(RelNode node, ImmutableBitSet storedColumns) {
        ImmutableBitSet storedInputs = StoredColumns.findInputColumns(node, storedColumns);
        List<PlanNode> inputs = node.getInputs().stream()
                .map(input -> translateNode(input, storedInputs))
                .toList();
        checkActive.run();
        var expressions = new RexTranslator(
                binder,
                constants,
                inputs.stream().flatMap(input -> input.getTypes().stream()).toList());
        return switch (node) {
            case TableScan scan -> translateScan(SourceTable.of(scan));
            case Values values ->
                uniteInputs(
                        values.getTuples().stream()
                                .<PlanNode>map(row -> new PlanNode.Project(
                                        new PlanNode.SingleRow(), expressions.translateExpressions(List.copyOf(row))))
                                .toList(),
                        values.getRowType().getFieldCount());
            case Filter filter ->
                Pushdown.addFilter(inputs.getFirst(), translateCondition(expressions, filter.getCondition()));
            case Project project ->
                new ProjectPlanner(binder, constants, inputs.getFirst()).translateProject(project, storedColumns);
            case Aggregate aggregate -> {
                List<PlanNode> plans = AggregatePlanner.translateGroupingSets(binder, inputs.getFirst(), aggregate);
                yield plans.size() == 1
                        ? plans.getFirst()
                        : uniteInputs(plans, node.getRowType().getFieldCount());
            }
            case Sort sort ->
                Pushdown.addSort(
                        inputs.getFirst(),
                        sort.getCollation().getFieldCollations().stream()
                                .map(key -> new OrderKey(
                                        key.getFieldIndex(),
                                        key.direction.isDescending(),
                                        key.nullDirection == RelFieldCollation.NullDirection.FIRST))
                                .toList(),
                        getRowCount(sort.offset, 0),
                        getRowCount(sort.fetch, PlanNode.NO_LIMIT));
            case Join join
            when join.getJoinType().projectsRight() ->
                translateJoin(join, inputs.getFirst(), inputs.getLast(), expressions);
            case SetOp operation ->
                translateSetOperation(
                        operation, uniteInputs(inputs, node.getRowType().getFieldCount()));
            default ->
                throw new CinderException(
                        ErrorCode.UNSUPPORTED, "The query needs the unsupported operator " + node.getRelTypeName());
        };
    }

    private PlanNode translateScan(SourceTable table) {
        TableSnapshot snapshot = snapshots.get(table.getQualifiedName());
        return snapshot == null
                ? new PlanNode.SystemScan(table.getQualifiedName(), table.columns(), List.of())
                : Pushdown.scanTable(table.getQualifiedName(), table.columns(), snapshot, featureLevel);
    }

    private static List<Expression> translateCondition(RexTranslator expressions, RexNode condition) {
        return Coercions.castExpression(expressions.translateExpression(condition), DataType.BOOLEAN)
                .splitConjuncts();
    }

    private static long getRowCount(@Nullable RexNode count, long defaultCount) {
        return count instanceof RexLiteral literal && literal.getValue() instanceof BigDecimal value
                ? value.min(BigDecimal.valueOf(PlanNode.NO_LIMIT)).longValue()
                : defaultCount;
    }

    private PlanNode translateJoin(Join join, PlanNode left, PlanNode right, RexTranslator expressions) {
        List<PlanNode.JoinKey> keys = new ArrayList<>();
        List<Expression> conditions = new ArrayList<>();
        for (RexNode conjunct : RelOptUtil.conjunctions(join.getCondition())) {
            Optional<PlanNode.JoinKey> key =
                    findJoinKey(conjunct, expressions, left.getTypes().size());
            if (key.isPresent()
                    && TypeRules.hasSameEncoding(
                            key.get().left().type(), key.get().right().type())) {
                keys.add(key.get());
            } else {
                key.map(PhysicalPlanner::approximateKey).ifPresent(keys::add);
                conditions.addAll(translateCondition(expressions, conjunct));
            }
        }
        JoinRelType type = join.getJoinType();
        return new PlanNode.Join(
                left, right, keys, conditions, type.generatesNullsOnRight(), type.generatesNullsOnLeft());
    }

    /// Equal numbers of any two types are equal as doubles, so these select the candidates for an exact comparison.
    private static PlanNode.JoinKey approximateKey(PlanNode.JoinKey key) {
        return new PlanNode.JoinKey(
                Coercions.castExpression(key.left(), DataType.DOUBLE),
                Coercions.castExpression(key.right(), DataType.DOUBLE),
                key.matchesNulls());
    }

    private Optional<PlanNode.JoinKey> findJoinKey(RexNode conjunct, RexTranslator expressions, int leftColumnCount) {
        boolean matchesNulls = conjunct.isA(SqlKind.IS_NOT_DISTINCT_FROM);
        if ((matchesNulls || conjunct.isA(SqlKind.EQUALS))
                && binder.bindCall("=", expressions.translateExpressions(((RexCall) conjunct).getOperands()))
                        instanceof Expression.Call equality) {
            for (List<Expression> sides :
                    List.of(equality.arguments(), equality.arguments().reversed())) {
                Expression left = sides.getFirst();
                Expression right = sides.getLast();
                if (left.streamColumnIndexes().allMatch(index -> index < leftColumnCount)
                        && right.streamColumnIndexes().allMatch(index -> index >= leftColumnCount)) {
                    return Optional.of(new PlanNode.JoinKey(
                            left,
                            right.replaceReferences(column ->
                                    new Expression.Reference(column.columnIndex() - leftColumnCount, column.type())),
                            matchesNulls));
                }
            }
        }
        return Optional.empty();
    }

    private static PlanNode.UnionAll uniteInputs(List<PlanNode> inputs, int columnCount) {
        List<DataType> types = IntStream.range(0, columnCount)
                .mapToObj(index -> inputs.stream()
                        .map(input -> input.getTypes().get(index))
                        .reduce(TypeRules.NULL_TYPE, TypeRules::findCommonType))
                .toList();
        return new PlanNode.UnionAll(
                inputs.stream().map(input -> Pushdown.castColumns(input, types)).toList(), types);
    }

    private PlanNode translateSetOperation(SetOp operation, PlanNode.UnionAll union) {
        if (operation.kind == SqlKind.UNION) {
            return operation.all ? union : removeDuplicates(union);
        }
        if (operation.all) {
            throw new CinderException(ErrorCode.UNSUPPORTED, operation.kind + " ALL is not supported");
        }
        return union.inputs().stream()
                .map(PhysicalPlanner::removeDuplicates)
                .reduce((left, right) -> filterByMembership(left, right, operation.kind == SqlKind.INTERSECT))
                .orElseThrow();
    }

    private static PlanNode removeDuplicates(PlanNode input) {
        return Pushdown.addAggregate(input, input.createReferences(), List.of());
    }

    /// Joins on all columns. An added right column is NULL exactly in the left rows that have no match.
    private PlanNode filterByMembership(PlanNode left, PlanNode right, boolean keepsMembers) {
        List<Expression> columns = left.createReferences();
        PlanNode marked = Pushdown.addProject(
                right, Stream.concat(columns.stream(), Stream.of(Constant.TRUE)).toList());
        var join = new PlanNode.Join(
                left,
                marked,
                columns.stream()
                        .map(column -> new PlanNode.JoinKey(column, column, true))
                        .toList(),
                List.of(),
                true,
                false);
        Expression condition = binder.bindCall(
                keepsMembers ? "is not null" : "is null",
                join.createReferences().getLast());
        return Pushdown.addProject(new PlanNode.Filter(join, List.of(condition)), columns);
    }
}

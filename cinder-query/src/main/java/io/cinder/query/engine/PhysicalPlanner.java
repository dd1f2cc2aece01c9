package io.cinder.query.engine;

import com.google.common.collect.Streams;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.DistinctList;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.Pushdown;
import io.cinder.query.view.ViewRewriter;
import io.cinder.sql.expression.Coercions;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.RoundingGuard;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.planner.Relation;
import io.cinder.sql.planner.Scalar;
import io.cinder.sql.planner.ScalarTranslator;
import io.cinder.sql.planner.SourceTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Turns a cached logical plan and the literals of one query into a typed physical plan.
///
/// @param snapshots by qualified name; the other tables are system tables
record PhysicalPlanner(
        ScalarTranslator translator, Map<String, TableSnapshot> snapshots, ViewRewriter views, int featureLevel) {
    /// Returns a step with the columns of `node`, in their order.
    ///
    /// @param storedColumnIds the outputs of `node` that are stored unchanged, and are therefore computed exactly
    PlanNode translateNode(Relation node, Set<Integer> storedColumnIds) {
        Set<Integer> storedInputIds = StoredColumns.findInputColumns(node, storedColumnIds);
        List<PlanNode> inputs = new ArrayList<>();
        List<DataType> inputTypes = new ArrayList<>();
        for (Relation input : node.getInputs()) {
            inputs.add(translateNode(input, storedInputIds));
            List<DataType> types = inputs.getLast().getTypes();
            Streams.forEachPair(input.getColumnIds().stream(), types.stream(), translator.columnTypes()::put);
            inputTypes.addAll(types);
        }
        translator.checkActive().run();
        ScalarTranslator expressions =
                translator.withInputs(node.getInputColumnIds(), Expression.createReferences(inputTypes));
        return switch (node) {
            case Relation.Scan scan -> translateScan(scan);
            case Relation.SingleRow _ -> new PlanNode.SingleRow();
            case Relation.Filter filter -> {
                List<Expression> conditions = filter.conditions().stream()
                        .flatMap(condition -> translateCondition(expressions, condition).stream())
                        .toList();
                yield conditions.isEmpty() ? inputs.getFirst() : Pushdown.addFilter(inputs.getFirst(), conditions);
            }
            case Relation.Project project ->
                new ProjectPlanner(expressions, inputs.getFirst()).translateProject(project, storedColumnIds);
            case Relation.Window window -> new ProjectPlanner(expressions, inputs.getFirst()).translateWindow(window);
            case Relation.Aggregate aggregate -> {
                List<PlanNode> plans =
                        AggregatePlanner.translateGroupingSets(expressions, inputs.getFirst(), aggregate, views);
                yield plans.size() == 1 ? plans.getFirst() : uniteInputs(plans);
            }
            case Relation.Sort sort -> new ProjectPlanner(expressions, inputs.getFirst()).translateSort(sort);
            case Relation.Unnest step -> translateUnnest(step, inputs.getFirst(), expressions);
            case Relation.Join join -> translateJoin(join, inputs.getFirst(), inputs.getLast(), expressions);
            case Relation.SetOperation operation -> translateSetOperation(operation, inputs);
            case Relation.Barrier barrier -> translateBarrier(barrier, inputs.getFirst());
            case Relation.Shared shared ->
                inputs.getFirst().listSteps().stream().anyMatch(PhysicalPlanner::dependsOnRowOrder)
                        ? new PlanNode.Shared(inputs.getFirst(), shared.sharingId())
                        : inputs.getFirst();
        };
    }

    private static boolean dependsOnRowOrder(PlanNode step) {
        return switch (step) {
            case PlanNode.Limit _, PlanNode.Window _, PlanNode.TopRows _ -> true;
            case PlanNode.Sort sort -> sort.limit() != PlanNode.NO_LIMIT;
            case PlanNode.Aggregate aggregate ->
                aggregate.aggregations().stream().anyMatch(Aggregation::dependsOnRowOrder);
            default -> false;
        };
    }

    private static PlanNode translateUnnest(Relation.Unnest step, PlanNode input, ScalarTranslator expressions) {
        List<Expression> arrays = new ArrayList<>();
        for (Expression array : expressions.translateExpressions(step.arrays().values())) {
            TypeKind kind = array.type().kind();
            if (kind != TypeKind.ARRAY && kind != TypeKind.JSON && !array.type().equals(TypeRules.NULL_TYPE)) {
                throw new CinderException(
                        ErrorCode.INVALID_QUERY,
                        "UNNEST needs an ARRAY, a JSON array, or a MAP with two column names, but has type="
                                + array.type());
            }
            arrays.add(kind == TypeKind.ARRAY ? array : Coercions.castExpression(array, DataType.JSON));
        }
        return Pushdown.addUnnest(
                input,
                new PlanNode.Unnest(input, List.copyOf(arrays), step.ordinalColumnId() != null, step.keepsEmpty()));
    }

    private PlanNode translateBarrier(Relation.Barrier barrier, PlanNode input) {
        PlanNode rows = Pushdown.addBarrier(input);
        if (rows.getTypes().stream().noneMatch(TypeRules::isUnbounded)) {
            return rows;
        }
        List<DataType> visibleTypes = translateNode(barrier.input(), Set.of()).getTypes();
        return Pushdown.addProject(
                rows,
                Streams.zip(
                                rows.createReferences().stream(),
                                visibleTypes.stream(),
                                (value, type) -> RoundingGuard.guardViewColumn(value, type, translator.binder()))
                        .toList());
    }

    private PlanNode translateScan(Relation.Scan scan) {
        SourceTable table = scan.table();
        TableSnapshot snapshot = snapshots.get(table.getQualifiedName());
        Stream<Integer> columnIndexes = scan.columnIndexes().values().stream();
        return snapshot == null
                ? new PlanNode.SystemScan(
                        table.getQualifiedName(),
                        columnIndexes.map(table.columns()::get).toList(),
                        List.of(),
                        scan.definer())
                : selectColumns(
                        Pushdown.scanTable(table.getQualifiedName(), table.columns(), snapshot, featureLevel),
                        columnIndexes);
    }

    private static PlanNode selectColumns(PlanNode input, Stream<Integer> columnIndexes) {
        return Pushdown.addProject(
                input, columnIndexes.map(input.createReferences()::get).toList());
    }

    private static List<Expression> translateCondition(ScalarTranslator expressions, Scalar condition) {
        return expressions.translateCondition(condition).splitConjuncts();
    }

    private PlanNode translateJoin(Relation.Join join, PlanNode left, PlanNode right, ScalarTranslator expressions) {
        List<PlanNode.JoinKey> keys = new ArrayList<>();
        List<Expression> conditions = new ArrayList<>();
        int leftColumnCount = left.getTypes().size();
        for (Scalar conjunct : join.conditions()) {
            Optional<PlanNode.JoinKey> key = findJoinKey(conjunct, expressions, leftColumnCount);
            if (key.isPresent()
                    && TypeRules.hasSameEncoding(
                            key.get().left().type(), key.get().right().type())) {
                keys.add(key.get());
            } else {
                key.map(PhysicalPlanner::approximateKey).ifPresent(keys::add);
                conditions.addAll(translateCondition(expressions, conjunct));
            }
        }
        return new PlanNode.Join(left, right, keys, conditions, join.keepsLeft(), join.keepsRight());
    }

    /// Equal numbers of any two types are equal as doubles, so these select the candidates for an exact comparison.
    private static PlanNode.JoinKey approximateKey(PlanNode.JoinKey key) {
        return new PlanNode.JoinKey(
                Coercions.castExpression(key.left(), DataType.DOUBLE),
                Coercions.castExpression(key.right(), DataType.DOUBLE),
                key.matchesNulls());
    }

    private Optional<PlanNode.JoinKey> findJoinKey(Scalar conjunct, ScalarTranslator expressions, int leftColumnCount) {
        String function = conjunct instanceof Scalar.Call call ? call.function() : "";
        boolean matchesNulls = function.equals("is not distinct from");
        if ((matchesNulls || function.equals("="))
                && expressions.translateExpression(new Scalar.Call("=", conjunct.getOperands()))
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

    private static PlanNode.UnionAll uniteInputs(List<PlanNode> inputs) {
        List<List<DataType>> inputTypes =
                inputs.stream().map(PlanNode::getTypes).toList();
        List<DataType> types = IntStream.range(0, inputTypes.getFirst().size())
                .mapToObj(index -> inputTypes.stream()
                        .map(columnTypes -> columnTypes.get(index))
                        .reduce(TypeRules.NULL_TYPE, TypeRules::findCommonType))
                .toList();
        return new PlanNode.UnionAll(
                inputs.stream().map(input -> Pushdown.castColumns(input, types)).toList(), types);
    }

    private PlanNode translateSetOperation(Relation.SetOperation operation, List<PlanNode> inputs) {
        List<PlanNode> operands = IntStream.range(0, inputs.size())
                .mapToObj(index -> selectColumns(
                        inputs.get(index),
                        operation.inputColumnIds().get(index).stream()
                                .map(DistinctList.copyOf(
                                        operation.inputs().get(index).getColumnIds())::getIndex)))
                .toList();
        List<PlanNode> group = new ArrayList<>();
        List<DataType> types = operands.getFirst().getTypes();
        for (PlanNode operand : operands) {
            List<DataType> commonTypes = Streams.zip(
                            types.stream(), operand.getTypes().stream(), TypeRules::findCommonType)
                    .toList();
            // The operator is left-associative, so a later operand must not change the types of an earlier result.
            if (group.size() > 1 && !commonTypes.equals(types)) {
                group = new ArrayList<>(List.of(combineInputs(operation.kind(), group)));
            }
            group.add(operand);
            types = commonTypes;
        }
        return combineInputs(operation.kind(), group);
    }

    private PlanNode combineInputs(Relation.SetOperation.Kind kind, List<PlanNode> inputs) {
        PlanNode.UnionAll union = uniteInputs(inputs);
        if (kind != Relation.SetOperation.Kind.UNION_ALL) {
            union.types().forEach(type -> TypeRules.checkComparable(type, kind.name()));
        }
        return switch (kind) {
            case UNION_ALL -> union;
            case UNION -> removeDuplicates(union);
            case INTERSECT -> filterFirstInput(union, true);
            case EXCEPT -> filterFirstInput(union, false);
        };
    }

    private PlanNode filterFirstInput(PlanNode.UnionAll union, boolean keepsMembers) {
        return union.inputs().stream()
                .map(PhysicalPlanner::removeDuplicates)
                .reduce((left, right) -> filterByMembership(left, right, keepsMembers))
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
        Expression condition = translator
                .binder()
                .bindCall(
                        keepsMembers ? "is not null" : "is null",
                        join.createReferences().getLast());
        return Pushdown.addProject(new PlanNode.Filter(join, List.of(condition)), columns);
    }
}

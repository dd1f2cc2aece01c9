package io.cinder.query.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.query.plan.PlanNode.Gather;
import io.cinder.query.plan.PlanNode.Project;
import io.cinder.query.plan.PlanNode.TabletScan;
import io.cinder.sql.expression.Coercions;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Expression.Constant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Adds steps to a plan, and moves as much of each as possible into the fragment that runs on the replicas.
///
/// A fragment is one projection of a filtered scan, and then any joins, unnestings, filters and projections, until an
/// aggregate or
/// a limit ends it. The step that completes these always lies above their [Gather], so nothing more is added to it.
public final class Pushdown {
    /// Above this, a top-N per replica uses much memory and removes few rows.
    private static final long MAX_TOP_ROW_COUNT = 100_000;

    /// Nested subqueries that each use a column twice would otherwise give a plan of exponential size.
    private static final long MAX_INLINED_NODE_COUNT = 50_000;

    /// Each row of [PlanNode.TopRows] is compared with up to this many others.
    private static final long MAX_ROWS_PER_PARTITION = 100;

    private Pushdown() {}

    public static TabletScan createScan(List<Column> columns, List<Expression> conditions, TableSnapshot snapshot) {
        return new TabletScan(columns, conditions, snapshot.removals(), snapshot.logIndex());
    }

    public static PlanNode scanTable(String tableName, List<Column> columns, TableSnapshot snapshot, int featureLevel) {
        TabletScan scan = createScan(columns, List.of(), snapshot);
        return new Gather(tableName, new Project(scan, scan.createReferences()), featureLevel);
    }

    public static PlanNode addFilter(PlanNode input, List<Expression> conditions) {
        return switch (input) {
            case Gather gather -> filterGather(gather, conditions);
            case Project project ->
                new Project(
                        addFilter(project.input(), inlineExpressions(conditions, project.expressions())),
                        project.expressions());
            case PlanNode.SystemScan scan ->
                new PlanNode.Filter(
                        new PlanNode.SystemScan(scan.tableName(), scan.columns(), conditions, scan.definer()),
                        conditions);
            case PlanNode.Window window -> new PlanNode.Filter(limitRowNumbers(window, conditions), conditions);
            default -> new PlanNode.Filter(input, conditions);
        };
    }

    /// Returns the rows of `input` such that later steps see no others. No step moves below a [PlanNode.Filter], but
    /// they
    /// can still follow it in the fragment.
    public static PlanNode addBarrier(PlanNode input) {
        List<Expression> conditions = List.of(Constant.TRUE);
        return input instanceof Gather gather
                ? gather.withFragment(new PlanNode.Filter(gather.fragment(), conditions))
                : new PlanNode.Filter(input, conditions);
    }

    private static PlanNode filterGather(Gather gather, List<Expression> conditions) {
        List<Expression> inlined = inlineIntoScan(gather, conditions);
        List<Expression> remoteConditions = new ArrayList<>();
        List<Expression> localConditions = new ArrayList<>();
        for (int index = 0; index < conditions.size(); index++) {
            if (gather.canEvaluate(inlined.get(index))) {
                remoteConditions.add(inlined.get(index));
            } else {
                localConditions.add(conditions.get(index));
            }
        }
        PlanNode fragment = gather.fragment() instanceof Project(TabletScan scan, List<Expression> outputs)
                ? new Project(
                        new TabletScan(
                                scan.columns(),
                                ImmutableList.copyOf(Iterables.concat(scan.conditions(), remoteConditions)),
                                scan.removals(),
                                scan.snapshotIndex()),
                        outputs)
                : new PlanNode.Filter(gather.fragment(), List.copyOf(remoteConditions));
        return localConditions.isEmpty()
                ? gather.withFragment(fragment)
                : new PlanNode.Filter(gather.withFragment(fragment), List.copyOf(localConditions));
    }

    /// Returns `expressions` over the columns of the scan, if the fragment is only a projection of it.
    private static List<Expression> inlineIntoScan(Gather gather, List<Expression> expressions) {
        return gather.fragment() instanceof Project(TabletScan _, List<Expression> outputs)
                ? inlineExpressions(expressions, outputs)
                : expressions;
    }

    /// Replaces a `ROW_NUMBER` that `conditions` limit, so that its input need not fit in memory.
    private static PlanNode limitRowNumbers(PlanNode.Window window, List<Expression> conditions) {
        List<Expression> columns = window.input().createReferences();
        Object upperBound = ColumnRange.deriveRange(conditions, columns.size())
                .map(ColumnRange::upper)
                .orElse(null);
        WindowCall call = window.call();
        if (call.kind() != WindowCall.Kind.ROW_NUMBER
                || !(upperBound instanceof Long limit)
                || limit > MAX_ROWS_PER_PARTITION) {
            return window;
        }
        List<Expression> partitionKeys = call.partitionKeys().stream()
                .map(key -> columns.get(key.columnIndex()))
                .toList();
        return addTopRows(window.input(), partitionKeys, call.orderKeys(), (int) Math.max(1, limit));
    }

    static PlanNode addTopRows(PlanNode input, List<Expression> partitionKeys, List<OrderKey> orderKeys, int limit) {
        PlanNode reduced = input instanceof Gather gather
                ? gather.withFragment(new PlanNode.TopRows(gather.fragment(), partitionKeys, orderKeys, limit, true))
                : input;
        return new PlanNode.TopRows(reduced, partitionKeys, orderKeys, limit, false);
    }

    public static PlanNode addProject(PlanNode input, List<Expression> expressions) {
        if (expressions.equals(input.createReferences())) {
            return input;
        }
        if (!(input instanceof Gather gather)) {
            return new Project(input, expressions);
        }
        List<Expression> inlined = inlineIntoScan(gather, expressions);
        if (!inlined.stream().allMatch(gather::canEvaluate)) {
            return addLocalProject(gather, expressions);
        }
        return gather.withFragment(
                gather.fragment() instanceof Project(TabletScan scan, List<Expression> _)
                        ? pruneColumns(scan, inlined)
                        : new Project(gather.fragment(), expressions));
    }

    /// Returns `step` over `input`.
    public static PlanNode addUnnest(PlanNode input, PlanNode.Unnest step) {
        return input instanceof Gather gather && step.arrays().stream().allMatch(gather::canEvaluate)
                ? gather.withFragment(step.withInputs(List.of(gather.fragment())))
                : step.withInputs(List.of(input));
    }

    /// The replicas group by the arguments of DISTINCT aggregations too, so those are deduplicated in the final step.
    /// For an exact percentile, they count the rows of each value.
    public static PlanNode addAggregate(PlanNode input, List<Expression> keys, List<Aggregation> aggregations) {
        if (!(input instanceof Gather gather)
                || !aggregations.stream().allMatch(Aggregation::isDistributable)
                || !Stream.concat(keys.stream(), aggregations.stream().flatMap(call -> call.arguments().stream()))
                        .allMatch(gather::canEvaluate)) {
            return new PlanNode.Aggregate(input, keys, aggregations, false);
        }
        List<Expression> partialKeys = Stream.concat(
                        keys.stream(),
                        aggregations.stream()
                                .filter(call -> call.distinct() || call.isExactPercentile())
                                .flatMap(call -> call.arguments().stream()))
                .distinct()
                .toList();
        List<Aggregation> partialCalls = aggregations.stream()
                .filter(call -> !call.distinct())
                .flatMap(call -> call.listPartialCalls().stream())
                .distinct()
                .toList();
        // Sketches are large, so they must not be repeated for each value of a DISTINCT argument.
        PlanNode partial = !keys.containsAll(partialKeys)
                        && aggregations.stream().noneMatch(Aggregation::isExactPercentile)
                        && partialCalls.stream().anyMatch(Aggregation::hasSketch)
                ? uniteSeparateAggregates(gather, keys, partialKeys, partialCalls)
                : createPartialAggregate(gather, partialKeys, partialCalls);

        List<Expression> partialColumns = partial.createReferences();
        var keyIndexes = DistinctList.copyOf(partialKeys);
        var callIndexes = DistinctList.copyOf(partialCalls);
        UnaryOperator<List<Expression>> findKeys = expressions -> expressions.stream()
                .map(key -> partialColumns.get(keyIndexes.getIndex(key)))
                .toList();
        UnaryOperator<Aggregation> completeCall = call -> {
            if (call.distinct()) {
                return call.withInput(findKeys.apply(call.arguments()), Aggregation.Phase.COMPLETE);
            }
            List<Expression> states = call.listPartialCalls().stream()
                    .map(part -> partialColumns.get(partialKeys.size() + callIndexes.getIndex(part)))
                    .toList();
            return call.isExactPercentile()
                    ? call.withInput(
                            List.of(findKeys.apply(call.arguments()).getFirst(), states.getFirst()),
                            Aggregation.Phase.COMPLETE)
                    : call.withInput(states, Aggregation.Phase.FINAL);
        };
        List<Aggregation> finalCalls = aggregations.stream().map(completeCall).toList();
        // A sum of sums can have a wider type than the sum.
        return castColumns(
                new PlanNode.Aggregate(partial, findKeys.apply(keys), finalCalls, false),
                new PlanNode.Aggregate(input, keys, aggregations, false).getTypes());
    }

    private static Gather createPartialAggregate(Gather gather, List<Expression> keys, List<Aggregation> calls) {
        return (Gather) addPartialAggregate(gather, keys, calls);
    }

    /// Returns the states of `calls`, possibly in several rows per group.
    public static PlanNode addPartialAggregate(PlanNode input, List<Expression> keys, List<Aggregation> calls) {
        return input instanceof Gather gather
                ? gather.withFragment(addPartialAggregate(gather.fragment(), keys, calls))
                : new PlanNode.Aggregate(
                        input,
                        keys,
                        calls.stream().map(Aggregation::toPartialCall).toList(),
                        true);
    }

    /// Has the columns of one aggregate by `partialKeys`, but computes `calls` in a second scan by `keys` alone. Each
    /// half has NULL in the columns of the other, which the final step skips.
    private static PlanNode uniteSeparateAggregates(
            Gather gather, List<Expression> keys, List<Expression> partialKeys, List<Aggregation> calls) {
        List<DataType> types =
                createPartialAggregate(gather, partialKeys, calls).getTypes();
        List<Expression> groupKeys = keys.stream().distinct().toList();
        Gather distinctValues = createPartialAggregate(gather, partialKeys, List.of());
        Gather states = createPartialAggregate(gather, groupKeys, calls);
        List<Expression> nulls = types.stream()
                .<Expression>map(type -> Expression.Constant.of(null, type))
                .toList();
        List<Expression> valueColumns = new ArrayList<>(distinctValues.createReferences());
        valueColumns.addAll(nulls.subList(partialKeys.size(), nulls.size()));
        List<Expression> stateColumns = new ArrayList<>(states.createReferences());
        stateColumns.addAll(groupKeys.size(), nulls.subList(groupKeys.size(), partialKeys.size()));
        return new PlanNode.UnionAll(
                List.of(
                        new Project(distinctValues, List.copyOf(valueColumns)),
                        new Project(states, List.copyOf(stateColumns))),
                types);
    }

    public static PlanNode castColumns(PlanNode input, List<DataType> types) {
        List<Expression> columns = input.createReferences();
        return addProject(
                input,
                IntStream.range(0, types.size())
                        .mapToObj(index -> Coercions.castExpression(columns.get(index), types.get(index)))
                        .toList());
    }

    public static PlanNode addSort(PlanNode input, List<OrderKey> keys, long offset, long limit) {
        long end = LongMath.saturatedAdd(offset, limit);
        UnaryOperator<PlanNode> takeFirstRows =
                node -> keys.isEmpty() ? new PlanNode.Limit(node, 0, end) : new PlanNode.Sort(node, keys, end);
        PlanNode sorted = takeFirstRows.apply(
                input instanceof Gather gather && (keys.isEmpty() || end <= MAX_TOP_ROW_COUNT)
                        ? gather.withFragment(takeFirstRows.apply(gather.fragment()))
                        : input);
        return offset == 0 ? sorted : new PlanNode.Limit(sorted, offset, end);
    }

    /// The replicas only select the columns that `expressions` use.
    private static Project addLocalProject(Gather input, List<Expression> expressions) {
        DistinctList<Expression> usedColumns = DistinctList.copyOf(expressions.stream()
                .flatMapToInt(Expression::streamColumnIndexes)
                .mapToObj(input.createReferences()::get)
                .toList());
        return new Project(
                addProject(input, usedColumns.listElements()),
                replaceReferences(
                        expressions, column -> new Expression.Reference(usedColumns.getIndex(column), column.type())));
    }

    private static List<Expression> inlineExpressions(List<Expression> expressions, List<Expression> inputs) {
        long[] inputSizes = inputs.stream().mapToLong(Pushdown::countNodes).toArray();
        long inlinedSize = expressions.stream()
                .flatMapToInt(Expression::streamColumnIndexes)
                .mapToLong(index -> inputSizes[index] - 1)
                .sum();
        if (inlinedSize - Arrays.stream(inputSizes).sum() > MAX_INLINED_NODE_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The columns of subqueries expand to more than maxNodeCount=%d expression nodes"
                            .formatted(MAX_INLINED_NODE_COUNT));
        }
        return replaceReferences(expressions, reference -> inputs.get(reference.columnIndex()));
    }

    private static long countNodes(Expression expression) {
        return expression instanceof Expression.Call call
                ? 1 + call.arguments().stream().mapToLong(Pushdown::countNodes).sum()
                : 1;
    }

    private static Project pruneColumns(TabletScan scan, List<Expression> outputs) {
        DistinctList<Integer> usedIndexes =
                DistinctList.copyOf(Stream.concat(scan.conditions().stream(), outputs.stream())
                        .flatMapToInt(Expression::streamColumnIndexes)
                        .boxed()
                        .toList());
        Function<Expression.Reference, Expression> renumber =
                reference -> new Expression.Reference(usedIndexes.getIndex(reference.columnIndex()), reference.type());
        var pruned = new TabletScan(
                usedIndexes.listElements().stream().map(scan.columns()::get).toList(),
                replaceReferences(scan.conditions(), renumber),
                scan.removals(),
                scan.snapshotIndex());
        return new Project(pruned, replaceReferences(outputs, renumber));
    }

    private static List<Expression> replaceReferences(
            List<Expression> expressions, Function<Expression.Reference, Expression> replacement) {
        return expressions.stream()
                .map(expression -> expression.replaceReferences(replacement))
                .toList();
    }
}

package io.cinder.query.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.query.plan.PlanNode.Gather;
import io.cinder.query.plan.PlanNode.Project;
import io.cinder.query.plan.PlanNode.TabletScan;
import io.cinder.sql.expression.Coercions;
import io.cinder.sql.expression.Expression;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Adds steps to a plan, and moves as much of each as possible into the fragment that runs on the replicas.
///
/// A fragment is one projection of a filtered scan until an aggregate or a limit ends it.
public final class Pushdown {
    /// Above this, a top-N per replica uses much memory and removes few rows.
    private static final long MAX_TOP_ROW_COUNT = 100_000;

    private Pushdown() {}

    public static PlanNode scanTable(String tableName, List<Column> columns) {
        var scan = new TabletScan(columns, List.of());
        return new Gather(tableName, new Project(scan, scan.createReferences()));
    }

    public static PlanNode addFilter(PlanNode input, List<Expression> conditions) {
        return switch (input) {
            case Gather(String tableName, Project(TabletScan scan, List<Expression> outputs)) -> {
                List<Expression> combined = ImmutableList.copyOf(
                        Iterables.concat(scan.conditions(), inlineExpressions(conditions, outputs)));
                yield new Gather(tableName, new Project(new TabletScan(scan.columns(), combined), outputs));
            }
            case Project project ->
                new Project(
                        addFilter(project.input(), inlineExpressions(conditions, project.expressions())),
                        project.expressions());
            case PlanNode.SystemScan scan ->
                new PlanNode.Filter(new PlanNode.SystemScan(scan.tableName(), scan.columns(), conditions), conditions);
            default -> new PlanNode.Filter(input, conditions);
        };
    }

    public static PlanNode addProject(PlanNode input, List<Expression> expressions) {
        if (expressions.equals(input.createReferences())) {
            return input;
        }
        if (input instanceof Gather(String tableName, Project(TabletScan scan, List<Expression> outputs))) {
            return new Gather(tableName, pruneColumns(scan, inlineExpressions(expressions, outputs)));
        }
        return new Project(input, expressions);
    }

    /// The replicas group by the arguments of DISTINCT aggregations too, so those are deduplicated in the final step.
    public static PlanNode addAggregate(PlanNode input, List<Expression> keys, List<Aggregation> aggregations) {
        if (!(input instanceof Gather gather)
                || aggregations.stream().anyMatch(call -> call.kind() == Aggregation.Kind.SINGLE_VALUE)) {
            return new PlanNode.Aggregate(input, keys, aggregations, false);
        }
        List<Expression> partialKeys = Stream.concat(
                        keys.stream(),
                        aggregations.stream().filter(Aggregation::distinct).flatMap(call -> call.arguments().stream()))
                .distinct()
                .toList();
        List<Aggregation> partialCalls =
                aggregations.stream().filter(call -> !call.distinct()).toList();
        var partial = new Gather(
                gather.tableName(), new PlanNode.Aggregate(gather.fragment(), partialKeys, partialCalls, true));

        List<Expression> partialColumns = partial.createReferences();
        UnaryOperator<List<Expression>> findKeys = expressions -> expressions.stream()
                .map(key -> partialColumns.get(partialKeys.indexOf(key)))
                .toList();
        List<Aggregation> finalCalls = aggregations.stream()
                .map(call -> call.distinct()
                        ? new Aggregation(call.kind(), findKeys.apply(call.arguments()), true)
                        : Aggregation.of(
                                call.kind() == Aggregation.Kind.COUNT ? Aggregation.Kind.MERGE_COUNTS : call.kind(),
                                partialColumns.get(partialKeys.size() + partialCalls.indexOf(call))))
                .toList();
        // A sum of sums can have a wider type than the sum.
        return castColumns(
                new PlanNode.Aggregate(partial, findKeys.apply(keys), finalCalls, false),
                new PlanNode.Aggregate(input, keys, aggregations, false).getTypes());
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
                input instanceof Gather gather && end <= MAX_TOP_ROW_COUNT
                        ? new Gather(gather.tableName(), takeFirstRows.apply(gather.fragment()))
                        : input);
        return offset == 0 ? sorted : new PlanNode.Limit(sorted, offset, end);
    }

    private static List<Expression> inlineExpressions(List<Expression> expressions, List<Expression> inputs) {
        return replaceReferences(expressions, reference -> inputs.get(reference.columnIndex()));
    }

    private static Project pruneColumns(TabletScan scan, List<Expression> outputs) {
        List<Integer> usedIndexes = Stream.concat(scan.conditions().stream(), outputs.stream())
                .flatMapToInt(Expression::streamColumnIndexes)
                .distinct()
                .boxed()
                .toList();
        Function<Expression.Reference, Expression> renumber =
                reference -> new Expression.Reference(usedIndexes.indexOf(reference.columnIndex()), reference.type());
        var pruned = new TabletScan(
                usedIndexes.stream().map(scan.columns()::get).toList(), replaceReferences(scan.conditions(), renumber));
        return new Project(pruned, replaceReferences(outputs, renumber));
    }

    private static List<Expression> replaceReferences(
            List<Expression> expressions, Function<Expression.Reference, Expression> replacement) {
        return expressions.stream()
                .map(expression -> expression.replaceReferences(replacement))
                .toList();
    }
}

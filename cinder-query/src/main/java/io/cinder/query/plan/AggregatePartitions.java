package io.cinder.query.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.cinder.query.plan.PlanNode.Aggregate;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Expression.Reference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/// Divides an aggregate whose state is too large for one node into partitions, by a hash of its keys.
///
/// Each partition has a *reducer*: a node that scans all tablets for the rows of that partition, and merges them. It
/// shares no state with the others, so any node can repeat it, and a partition that is too large can be divided again.
/// The price is that replicas read the key columns once for each partition.
///
/// @param merge the final step, whose input has the columns of `partial`
/// @param partial the last step on the replicas
/// @param consumers the steps above `merge`, from the nearest
/// @param dividesGroups whether the hash includes the arguments of DISTINCT, so that each partition has a part of each
///     group
public record AggregatePartitions(Aggregate merge, Aggregate partial, List<PlanNode> consumers, boolean dividesGroups) {
    /// Returns nothing unless `merge` can be divided.
    ///
    /// @param hasFewGroups whether the state is mostly the values of DISTINCT
    public static Optional<AggregatePartitions> divideAggregate(
            Aggregate merge, PlanNode fragment, List<PlanNode> consumers, boolean hasFewGroups) {
        if (!(fragment instanceof Aggregate partial)
                || !partial.partial()
                || merge.partial()
                || !merge.keys().stream()
                        .allMatch(key -> key instanceof Reference column
                                && column.columnIndex() < partial.keys().size())) {
            return Optional.empty();
        }
        boolean dividesGroups = hasFewGroups && canDivideGroups(merge);
        return dividesGroups || !merge.keys().isEmpty()
                ? Optional.of(new AggregatePartitions(merge, partial, consumers, dividesGroups))
                : Optional.empty();
    }

    /// Each distinct value of a group must be in one partition, and the results of the parts must combine.
    private static boolean canDivideGroups(Aggregate merge) {
        return merge.aggregations().stream()
                                .filter(Aggregation::distinct)
                                .map(Aggregation::arguments)
                                .distinct()
                                .count()
                        == 1
                && merge.aggregations().stream().allMatch(call -> switch (call.kind()) {
                    case COUNT, SUM, MIN, MAX -> true;
                    default -> false;
                });
    }

    /// Returns the fragment of a reducer. It has the columns of `merge`, and may omit groups that the consumers
    /// discard.
    public PlanNode createFragment(List<ScanTarget> targets, int index, int count, boolean isDivisible) {
        List<Expression> keys = dividesGroups
                ? partial.keys()
                : merge.keys().stream()
                        .map(key -> partial.keys().get(((Reference) key).columnIndex()))
                        .toList();
        // Reducers read the tablets in order, and must not all start with the same ones.
        List<ScanTarget> rotated = new ArrayList<>(targets);
        Collections.rotate(rotated, (int) ((long) targets.size() * index / count) + index);
        PlanNode states =
                partial.withInputs(List.of(new PlanNode.SelectPartition(partial.input(), keys, index, count)));
        PlanNode groups = merge.withInputs(List.of(new PlanNode.Exchange(states, rotated, isDivisible)));
        return dividesGroups ? groups : discardGroups(groups);
    }

    /// Returns the result of `merge` from `results`, which are those of all reducers.
    public PlanNode combineResults(PlanNode results) {
        if (!dividesGroups) {
            return results;
        }
        List<Expression> columns = results.createReferences();
        int keyCount = merge.keys().size();
        List<Aggregation> calls = Streams.zip(
                        merge.aggregations().stream(),
                        columns.stream().skip(keyCount),
                        (call, column) -> Aggregation.of(call.kind(), List.of(column), false)
                                .withInput(List.of(column), Aggregation.Phase.FINAL))
                .toList();
        return Pushdown.castColumns(
                new Aggregate(results, columns.subList(0, keyCount), calls, false), merge.getTypes());
    }

    /// Runs the consumers up to the first limit, with a copy of each group's columns after their own.
    private PlanNode discardGroups(PlanNode groups) {
        int columnCount = groups.getTypes().size();
        PlanNode reduced = groups;
        PlanNode step = groups;
        for (PlanNode consumer : consumers) {
            if (consumer instanceof PlanNode.Project project && canEvaluate(project.expressions())) {
                step = new PlanNode.Project(
                        step,
                        ImmutableList.copyOf(
                                Iterables.concat(project.expressions(), takeLastColumns(step, columnCount))));
            } else if (consumer instanceof PlanNode.Filter filter && canEvaluate(filter.conditions())) {
                step = filter.withInputs(List.of(step));
                reduced = step;
            } else if (!(consumer instanceof PlanNode.TopGroups)) {
                if (consumer instanceof PlanNode.Sort sort && sort.limit() != PlanNode.NO_LIMIT) {
                    reduced = sort.withInputs(List.of(step));
                } else if (consumer instanceof PlanNode.Limit limit) {
                    reduced = new PlanNode.Limit(step, 0, limit.end());
                }
                break;
            }
        }
        return Pushdown.addProject(reduced, takeLastColumns(reduced, columnCount));
    }

    private static boolean canEvaluate(List<Expression> expressions) {
        return expressions.stream()
                .allMatch(expression -> expression.computeDepth() <= PlanNode.Gather.MAX_EXPRESSION_DEPTH / 2);
    }

    private static List<Expression> takeLastColumns(PlanNode step, int count) {
        List<Expression> columns = step.createReferences();
        return List.copyOf(columns.subList(columns.size() - count, columns.size()));
    }
}

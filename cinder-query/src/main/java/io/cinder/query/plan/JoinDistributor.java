package io.cinder.query.plan;

import io.cinder.query.plan.PlanNode.Gather;
import java.util.List;
import java.util.function.ToIntFunction;
/// Moves the joins with small right inputs into the fragment of their left input, and then the steps above them.
///
/// @param countNodes returns the number of nodes that run a fragment
/// @param broadcastsGroups whether a [JoinedAggregate] may be computed completely, to be sent to the replicas

public record JoinDistributor(
        RowEstimator estimator,
        ToIntFunction<Gather> countNodes,
        ToIntFunction<Gather> countTablets,
        boolean broadcastsGroups) {
    /// This many rows add little to the cost of any request.
    private static final long MIN_ROW_LIMIT = 1 << 10;

    /// More rows exceed the size of a request, even with one column.
    private static final long MAX_ROW_LIMIT = 1 << 20;

    public static boolean hasBroadcastGroups(PlanNode root) {
        return root.listSteps().stream()
                .anyMatch(step -> step instanceof PlanNode.Join join
                        && join.right() instanceof PlanNode.Broadcast broadcast
                        && joinsGroups(join.withInputs(List.of(join.left(), broadcast.input()))));
    }

    private static boolean joinsGroups(PlanNode step) {
        return step instanceof PlanNode.Join join
                && JoinedAggregate.findAggregate(join).isPresent();
    }

    public PlanNode distributeJoins(PlanNode root) {
        return distributeJoins(root, /* isReduced= */ false);
    }

    /// @param isReduced whether a fragment that contains `node` ends with an aggregate or a limit
    private PlanNode distributeJoins(PlanNode node, boolean isReduced) {
        if (node instanceof Gather) {
            return node;
        }
        if (node instanceof PlanNode.Join join) {
            return distributeJoin(join, isReduced);
        }
        boolean isInputReduced = switch (node) {
            case PlanNode.Filter _, PlanNode.Project _, PlanNode.Unnest _ -> isReduced;
            case PlanNode.Aggregate _, PlanNode.Limit _ -> true;
            case PlanNode.Sort sort -> sort.limit() != PlanNode.NO_LIMIT;
            default -> false;
        };
        List<PlanNode> inputs = node.getInputs().stream()
                .map(input -> distributeJoins(input, isInputReduced))
                .toList();
        boolean hasInputMoved = inputs.size() == 1
                && inputs.getFirst() instanceof Gather
                && !(node.getInputs().getFirst() instanceof Gather);
        return hasInputMoved ? pushStep(node, inputs.getFirst()) : node.withInputs(inputs);
    }

    private PlanNode distributeJoin(PlanNode.Join join, boolean isReduced) {
        PlanNode left = distributeJoins(join.left(), isReduced && canBroadcast(join, MAX_ROW_LIMIT));
        PlanNode right = distributeJoins(join.right());
        if (left instanceof Gather gather && canEvaluateJoin(gather, join)) {
            // The copies must not outnumber the left rows. A large result takes a request, and so a copy, per tablet.
            int copyCount = Math.max(1, (isReduced ? countNodes : countTablets).applyAsInt(gather));
            long maxRowCount = Math.clamp(
                    (long) estimator.estimateRows(join.left()).rowCount() / copyCount, MIN_ROW_LIMIT, MAX_ROW_LIMIT);
            if (canBroadcast(join, maxRowCount)) {
                return gather.withFragment(
                        join.withInputs(List.of(gather.fragment(), new PlanNode.Broadcast(right, maxRowCount))));
            }
        }
        return join.withInputs(List.of(left, right));
    }

    private static boolean canEvaluateJoin(Gather gather, PlanNode.Join join) {
        return join.conditions().stream().allMatch(gather::canEvaluate)
                && join.keys().stream()
                        .allMatch(key -> gather.canEvaluate(key.left()) && gather.canEvaluate(key.right()));
    }

    /// No replica knows which right rows have no match. The size of a filtered input is a guess, so execution decides.
    private boolean canBroadcast(PlanNode.Join join, long maxRowCount) {
        RowEstimator.Estimate size = estimator.estimateRows(join.right());
        return !join.keepsRight()
                && (broadcastsGroups || !joinsGroups(join))
                && (size.rowCount() <= maxRowCount || size.rowCount() < size.unfilteredRowCount());
    }

    private static PlanNode pushStep(PlanNode step, PlanNode input) {
        return switch (step) {
            case PlanNode.Filter filter -> Pushdown.addFilter(input, filter.conditions());
            case PlanNode.Project project -> Pushdown.addProject(input, project.expressions());
            case PlanNode.Unnest unnest -> Pushdown.addUnnest(input, unnest);
            case PlanNode.Aggregate aggregate ->
                Pushdown.addAggregate(input, aggregate.keys(), aggregate.aggregations());
            case PlanNode.Sort sort -> Pushdown.addSort(input, sort.keys(), 0, sort.limit());
            case PlanNode.Limit limit -> Pushdown.addSort(input, List.of(), limit.start(), limit.end() - limit.start());
            case PlanNode.TopRows top -> Pushdown.addTopRows(input, top.partitionKeys(), top.orderKeys(), top.limit());
            default -> step.withInputs(List.of(input));
        };
    }
}

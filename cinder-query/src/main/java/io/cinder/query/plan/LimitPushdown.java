package io.cinder.query.plan;

import com.google.common.math.LongMath;
import io.cinder.query.plan.PlanNode.Gather;
import io.cinder.query.plan.PlanNode.Join;
import io.cinder.query.plan.PlanNode.Limit;
import java.util.ArrayList;
import java.util.List;

/// Copies each [Limit] below the steps that return at least one row for each input row. A tablet's whole result arrives
/// before its first row is read, so a reader that stops early saves nothing.
///
/// A limit ends a fragment, so this runs after all other steps have moved.
public final class LimitPushdown {
    private LimitPushdown() {}

    public static PlanNode pushLimits(PlanNode node) {
        List<PlanNode> inputs = new ArrayList<>();
        for (PlanNode input : node.getInputs()) {
            inputs.add(pushLimits(node instanceof Limit limit ? limitInputs(input, limit.end()) : input));
        }
        return node.withInputs(inputs);
    }

    /// Returns a step with at least `rowCount` of the rows of `node`, or with all of them.
    private static PlanNode limitInputs(PlanNode node, long rowCount) {
        return switch (node) {
            case Limit _ -> addLimit(node, rowCount);
            case Gather gather -> gather.withFragment(addLimit(gather.fragment(), rowCount));
            case PlanNode.Project _, PlanNode.UnionAll _ ->
                node.withInputs(node.getInputs().stream()
                        .map(input -> limitInputs(input, rowCount))
                        .toList());
            case Join join
            when join.keepsLeft() && !join.keepsRight() ->
                join.withInputs(List.of(addLimit(join.left(), rowCount), join.right()));
            case Join join
            when join.keepsRight() && !join.keepsLeft() ->
                join.withInputs(List.of(join.left(), addLimit(join.right(), rowCount)));
            default -> node;
        };
    }

    private static Limit addLimit(PlanNode node, long rowCount) {
        return node instanceof Limit(PlanNode input, long start, long end)
                ? new Limit(input, start, Math.min(end, LongMath.saturatedAdd(start, rowCount)))
                : new Limit(node, 0, rowCount);
    }
}

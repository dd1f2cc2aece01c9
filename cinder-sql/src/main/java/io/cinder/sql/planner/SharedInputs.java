package io.cinder.sql.planner;

import java.util.Set;

/// Prepares a relation for being read twice.
final class SharedInputs {

    /// The results of these do not depend on the order of the rows.
    private static final Set<String> STABLE_AGGREGATES = Set.of("count", "min", "max", "any_value", "grouping");

    private SharedInputs() {}

    /// Wraps each operator whose result may differ between two runs in a [Relation.Shared]: a `LIMIT` or a window
    /// chooses among ties, and a sum of floating-point numbers depends on their order.
    static Relation shareUnstableInputs(PlanContext context, Relation relation) {
        boolean isUnstable = switch (relation) {
            case Relation.Sort _, Relation.Window _ -> true;
            case Relation.Aggregate aggregate ->
                !aggregate.calls().values().stream()
                        .allMatch(call -> STABLE_AGGREGATES.contains(((Scalar.AggregateCall) call).function()));
            default -> false;
        };
        if (isUnstable) {
            return new Relation.Shared(relation, context.createId());
        }
        return relation instanceof Relation.Shared
                ? relation
                : relation.withInputs(relation.getInputs().stream()
                        .map(input -> shareUnstableInputs(context, input))
                        .toList());
    }
}

package io.cinder.query.engine;

import io.cinder.query.DivisibleResult;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.query.operator.OperatorFactory;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.planner.ParsedQuery;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/// One physical plan of a query, which runs or is explained.
record StatementPlan(
        Supplier<PlanNode> getRoot,
        ParsedQuery.Mode mode,
        QueryPlanner planner,
        BiFunction<QueryResources, ExecutionContext, OperatorFactory> createFactory)
        implements RunningQuery.Plan {
    @Override
    public Operator createRoot(QueryResources execution, ExecutionContext context) {
        OperatorFactory factory = createFactory.apply(execution, context);
        var explainer =
                new PlanExplainer(gather -> planner.selectTablets(gather).size(), planner.getViews()::listNotes);
        return switch (mode) {
            case EXECUTE -> factory.createOperator(getRoot.get());
            case EXPLAIN_ANALYZE ->
                explainer.explainExecution(factory.createOperator(getRoot.get()), context.profile());
            case EXPLAIN -> explainer.explainPlan(getRoot.get());
        };
    }

    @Override
    public Optional<DivisibleResult> divideResult(QueryResources execution, ExecutionContext context) {
        if (!(getRoot.get() instanceof PlanNode.Gather gather)
                || planner.getViews().readsView(gather)
                || planner.selectTablets(gather).isEmpty()) {
            return Optional.empty();
        }
        return createFactory
                .apply(execution, context)
                .resolveGather(gather)
                .map(resolved ->
                        new DivisibleResult(planner.describeColumns(gather), resolved, planner.selectTablets(gather)));
    }
}

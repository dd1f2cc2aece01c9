package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Expression;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/// Creates the operators of a plan.
///
/// @param sources creates the operator of a step that reads a table
/// @param runInParallel runs independent tasks, and returns after all of them
public record OperatorFactory(
        ExecutionContext context, Function<PlanNode, Operator> sources, Consumer<List<Runnable>> runInParallel) {
    public Operator createOperator(PlanNode node) {
        Operator operator = switch (node) {
            case PlanNode.TabletScan _, PlanNode.Gather _, PlanNode.SystemScan _ -> sources.apply(node);
            case PlanNode.SingleRow _ -> new SliceOperator(new ColumnBatch(List.of(), 1), new int[1]);
            case PlanNode.Filter filter -> mapBatches(filter.input(), filter.conditions(), Evaluator::filterBatch);
            case PlanNode.Project project ->
                mapBatches(project.input(), project.expressions(), Evaluator::projectBatch);
            case PlanNode.Aggregate aggregate
            when aggregate.input() instanceof PlanNode.Gather
                    && !aggregate.keys().isEmpty() ->
                new MergeAggregateOperator(createOperator(aggregate.input()), aggregate, context, runInParallel);
            case PlanNode.Aggregate aggregate ->
                new AggregateOperator(createOperator(aggregate.input()), aggregate, context);
            case PlanNode.Sort sort -> new SortOperator(createOperator(sort.input()), sort, context);
            case PlanNode.Limit limit -> new LimitOperator(createOperator(limit.input()), limit);
            case PlanNode.Join join ->
                new JoinOperator(createOperator(join.left()), createOperator(join.right()), join, context);
            case PlanNode.UnionAll union ->
                Operator.concatenateOperators(
                        union.inputs().stream().map(this::createOperator).toList());
            case PlanNode.Window window -> new WindowOperator(createOperator(window.input()), window, context);
        };
        return () -> {
            context.checkActive();
            return operator.readBatch();
        };
    }

    private Operator mapBatches(
            PlanNode inputNode,
            List<Expression> expressions,
            BiFunction<List<Evaluator>, ColumnBatch, ColumnBatch> mapping) {
        Operator input = createOperator(inputNode);
        List<Evaluator> evaluators = Evaluator.compileExpressions(expressions);
        return () -> {
            ColumnBatch batch = input.readBatch();
            return batch == null ? null : mapping.apply(evaluators, batch);
        };
    }
}

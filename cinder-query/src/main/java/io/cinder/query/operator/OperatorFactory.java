package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Evaluator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Creates the operators of a plan. Each has its own memory account, which closes after its last batch.
///
/// @param sources creates the operator of a step that reads a table
/// @param runInParallel runs independent tasks, and returns after all of them
public record OperatorFactory(
        ExecutionContext rootContext,
        BiFunction<PlanNode, ExecutionContext, Operator> sources,
        Consumer<List<Runnable>> runInParallel) {
    public Operator createOperator(PlanNode node) {
        ExecutionContext context = rootContext.openChild();
        context.memory().addBytes(getOutputBytes(node));
        return new ManagedOperator(createStep(node, context), context);
    }

    private Operator createStep(PlanNode node, ExecutionContext context) {
        return switch (node) {
            case PlanNode.TabletScan _, PlanNode.Gather _, PlanNode.SystemScan _ -> sources.apply(node, context);
            case PlanNode.SingleRow _ -> new SliceOperator(new ColumnBatch(List.of(), 1));
            case PlanNode.Filter filter ->
                mapBatches(filter.input(), context.compileExpressions(filter.conditions()), Evaluator::filterBatch);
            case PlanNode.Project project ->
                mapBatches(project.input(), context.compileExpressions(project.expressions()), Evaluator::projectBatch);
            case PlanNode.Aggregate aggregate
            when MergeAggregateOperator.supportsPlan(aggregate) ->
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
    }

    /// Returns the size of a full batch, unless the step allocates none or charges the actual size itself.
    private static long getOutputBytes(PlanNode node) {
        return switch (node) {
            case PlanNode.SingleRow _, PlanNode.Project _, PlanNode.UnionAll _, PlanNode.Gather _ -> 0;
            default ->
                node.getTypes().stream()
                        .mapToLong(type -> MemoryAccount.getVectorBytes(type, Operator.BATCH_ROW_COUNT))
                        .sum();
        };
    }

    private Operator mapBatches(
            PlanNode inputNode,
            List<Evaluator> evaluators,
            BiFunction<List<Evaluator>, ColumnBatch, ColumnBatch> mapping) {
        Operator input = createOperator(inputNode);
        return () -> {
            ColumnBatch batch = input.readBatch();
            return batch == null ? null : mapping.apply(evaluators, batch);
        };
    }

    private static final class ManagedOperator implements Operator {
        private final ExecutionContext context;
        private Operator delegate;

        ManagedOperator(Operator delegate, ExecutionContext context) {
            this.delegate = delegate;
            this.context = context;
        }

        @Override
        public @Nullable ColumnBatch readBatch() {
            context.checkActive();
            ColumnBatch batch = delegate.readBatch();
            if (batch == null) {
                delegate = EMPTY;
                context.memory().close();
            }
            return batch;
        }
    }
}

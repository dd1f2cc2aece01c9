package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Hash aggregation.
final class AggregateOperator implements Operator {
    /// A partial aggregation returns its groups at this size, which holds about 200,000 of them.
    private static final long MAX_PARTIAL_STATE_BYTES = 24 << 20;

    /// On a small heap it returns them sooner, so that the tasks of a scan together fit the query's memory.
    private static final int PARTIAL_STATES_PER_QUERY = 16;

    private final Operator input;
    private final PlanNode.Aggregate plan;
    private final ExecutionContext context;
    private final long maxStateBytes;
    private ExecutionContext stateContext;
    private Operator output = EMPTY;
    private boolean isInputFinished;

    AggregateOperator(Operator input, PlanNode.Aggregate plan, ExecutionContext context) {
        this.input = input;
        this.plan = plan;
        this.context = context;
        stateContext = context.openChild();
        maxStateBytes = plan.partial()
                ? Math.min(MAX_PARTIAL_STATE_BYTES, context.memory().getMaxQueryBytes() / PARTIAL_STATES_PER_QUERY)
                : Long.MAX_VALUE;
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        ColumnBatch batch = output.readBatch();
        while (batch == null && !isInputFinished) {
            output = EMPTY;
            stateContext.memory().close();
            stateContext = context.openChild();
            output = aggregateInput();
            batch = output.readBatch();
        }
        return batch;
    }

    private Operator aggregateInput() {
        var state = new AggregateState(plan, stateContext);
        do {
            ColumnBatch batch = input.readBatch();
            if (batch == null) {
                isInputFinished = true;
                break;
            }
            state.addBatch(batch);
        } while (stateContext.memory().getUsedBytes() < maxStateBytes);
        ColumnBatch groups = state.getResult();

        // The groups of a partial aggregation are encoded next, which divides them without a copy.
        return plan.partial() ? new ArrayDeque<>(List.of(groups))::poll : new SliceOperator(groups);
    }
}

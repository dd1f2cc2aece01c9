package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/// Hash aggregation.
final class AggregateOperator implements Operator {
    /// A partial aggregation returns its groups at this size, which holds about 200,000 of them.
    private static final long MAX_PARTIAL_STATE_BYTES = 24 << 20;

    private final Operator input;
    private final PlanNode.Aggregate plan;
    private final ExecutionContext context;
    private Operator output = () -> null;
    private boolean isInputFinished;

    AggregateOperator(Operator input, PlanNode.Aggregate plan, ExecutionContext context) {
        this.input = input;
        this.plan = plan;
        this.context = context;
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        ColumnBatch batch = output.readBatch();
        while (batch == null && !isInputFinished) {
            output = aggregateInput();
            batch = output.readBatch();
        }
        return batch;
    }

    private Operator aggregateInput() {
        var state = new AggregateState(plan);
        while (!plan.partial() || state.getSizeBytes() < MAX_PARTIAL_STATE_BYTES) {
            ColumnBatch batch = input.readBatch();
            if (batch == null) {
                isInputFinished = true;
                break;
            }
            state.addBatch(batch);
            context.setMemoryUsage(this, state.getSizeBytes());
        }
        return state.openResult();
    }
}

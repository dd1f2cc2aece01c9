package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.plan.PlanNode;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Reduces its input to a state per group, as hash aggregation does.
final class GroupingOperator implements Operator {
    /// A partial aggregation returns its groups at this size, which holds about 200,000 of them.
    private static final long MAX_PARTIAL_STATE_BYTES = 24 << 20;

    /// On a small heap it returns them sooner, so that the tasks of a scan together fit the query's memory.
    private static final int PARTIAL_STATES_PER_QUERY = 16;

    interface State {
        void addBatch(ColumnBatch batch);

        /// No batch may be added afterwards.
        ColumnBatch getResult();
    }

    private final Operator input;
    private final PlanNode plan;
    private final boolean isPartial;
    private final Function<ExecutionContext, State> createState;
    private final ExecutionContext context;
    private final long maxStateBytes;
    private ExecutionContext stateContext;
    private @Nullable State unfinishedState;
    private Operator output = EMPTY;
    private boolean isInputFinished;

    /// @param isPartial whether a large state is returned, as one batch, and replaced by an empty one
    GroupingOperator(
            Operator input,
            PlanNode plan,
            boolean isPartial,
            ExecutionContext context,
            Function<ExecutionContext, State> createState) {
        this.input = input;
        this.plan = plan;
        this.isPartial = isPartial;
        this.createState = createState;
        this.context = context;
        stateContext = context.openChild();
        maxStateBytes = isPartial
                ? Math.min(MAX_PARTIAL_STATE_BYTES, context.memory().getMaxQueryBytes() / PARTIAL_STATES_PER_QUERY)
                : Long.MAX_VALUE;
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        ColumnBatch batch = output.readBatch();
        while (batch == null && !isInputFinished) {
            output = EMPTY;
            output = aggregateInput();
            batch = output.readBatch();
        }
        return batch;
    }

    private Operator aggregateInput() {
        State state = unfinishedState == null ? openState() : unfinishedState;
        unfinishedState = null;
        do {
            ColumnBatch batch = input.readBatch();
            if (batch == null) {
                isInputFinished = true;
                break;
            }
            state.addBatch(batch);
            if (context.timeSlice().isExpired() && hasRoom()) {
                unfinishedState = state;
                return Operator.ofBatch(ColumnBatch.create(plan.getTypes(), 0));
            }
        } while (hasRoom());
        ColumnBatch groups = state.getResult();

        // The groups of a partial aggregation are encoded next, which divides them without a copy.
        return isPartial ? Operator.ofBatch(groups) : new SliceOperator(groups);
    }

    private State openState() {
        stateContext.memory().close();
        stateContext = context.openChild();
        return createState.apply(stateContext);
    }

    private boolean hasRoom() {
        return stateContext.memory().getUsedBytes() < maxStateBytes;
    }
}

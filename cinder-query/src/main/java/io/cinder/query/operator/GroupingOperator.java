package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import java.util.ArrayDeque;
import java.util.List;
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
    private final boolean isPartial;
    private final Function<ExecutionContext, State> createState;
    private final ExecutionContext context;
    private final long maxStateBytes;
    private ExecutionContext stateContext;
    private Operator output = EMPTY;
    private boolean isInputFinished;

    /// @param isPartial whether a large state is returned, as one batch, and replaced by an empty one
    GroupingOperator(
            Operator input,
            boolean isPartial,
            ExecutionContext context,
            Function<ExecutionContext, State> createState) {
        this.input = input;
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
            stateContext.memory().close();
            stateContext = context.openChild();
            output = aggregateInput();
            batch = output.readBatch();
        }
        return batch;
    }

    private Operator aggregateInput() {
        State state = createState.apply(stateContext);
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
        return isPartial ? new ArrayDeque<>(List.of(groups))::poll : new SliceOperator(groups);
    }
}

package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.DataType;
import io.cinder.query.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Sorts in memory. With a limit it holds at most twice that many rows and one batch.
final class SortOperator implements Operator {
    private final Operator input;
    private final List<DataType> types;
    private final RowOrder order;
    private final long limit;
    private final ExecutionContext context;
    private RowBuffer buffer;
    private boolean isTruncated;
    private @Nullable Operator output;

    SortOperator(Operator input, PlanNode.Sort sort, ExecutionContext context) {
        this.input = input;
        this.types = sort.getTypes();
        this.order = new RowOrder(sort.keys());
        this.limit = sort.limit();
        this.context = context;
        buffer = new RowBuffer(types, context);
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        while (output == null) {
            ColumnBatch batch = limit == 0 ? null : input.readBatch();
            if (batch == null) {
                output = new SliceOperator(buffer.getRows(), order.sortRows(buffer.getRows(), limit, context));
            } else {
                addBatch(batch);
                if (context.timeSlice().isExpired()) {
                    return ColumnBatch.create(types, 0);
                }
            }
        }
        return output.readBatch();
    }

    private void addBatch(ColumnBatch batch) {
        buffer.appendRows(
                batch,
                isTruncated
                        ? order.selectPrecedingRows(batch, buffer.getRows(), (int) limit - 1)
                        : order.selectCandidates(batch, limit));
        if (buffer.getRowCount() / 2 >= limit) {
            keepFirstRows();
            isTruncated = true;
        }
    }

    /// Replaces `buffer` by one with its first `limit` rows, in order.
    private void keepFirstRows() {
        try (RowBuffer previous = buffer) {
            buffer = new RowBuffer(types, context);
            buffer.appendRows(previous.getRows(), order.sortRows(previous.getRows(), limit, context));
        }
    }
}

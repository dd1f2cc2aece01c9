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
    private @Nullable Operator output;

    SortOperator(Operator input, PlanNode.Sort sort, ExecutionContext context) {
        this.input = input;
        this.types = sort.getTypes();
        this.order = new RowOrder(sort.keys());
        this.limit = sort.limit();
        this.context = context;
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        if (output == null) {
            output = sortInput();
        }
        return output.readBatch();
    }

    private Operator sortInput() {
        var buffer = new RowBuffer(types, context);
        boolean isTruncated = false;
        ColumnBatch batch;
        while (limit > 0 && (batch = input.readBatch()) != null) {
            if (isTruncated) {
                buffer.appendRows(batch, order.selectPrecedingRows(batch, buffer.getRows(), (int) limit - 1));
            } else {
                buffer.appendRows(batch, order.selectCandidates(batch, limit));
            }
            if (buffer.getRowCount() / 2 >= limit) {
                buffer = keepFirstRows(buffer);
                isTruncated = true;
            }
        }
        return new SliceOperator(buffer.getRows(), order.sortRows(buffer.getRows(), limit, context));
    }

    /// Replaces `buffer` by one with its first `limit` rows, in order.
    private RowBuffer keepFirstRows(RowBuffer buffer) {
        try (buffer) {
            var firstRows = new RowBuffer(types, context);
            firstRows.appendRows(buffer.getRows(), order.sortRows(buffer.getRows(), limit, context));
            return firstRows;
        }
    }
}

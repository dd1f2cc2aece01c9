package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.DataType;
import io.cinder.query.plan.PlanNode;
import java.util.List;
import java.util.stream.IntStream;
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
        var buffer = new RowBuffer(types);
        boolean isTruncated = false;
        ColumnBatch batch;
        while (limit > 0 && (batch = input.readBatch()) != null) {
            if (isTruncated) {
                buffer.appendRows(batch, selectCandidates(batch, buffer.getRows()));
            } else {
                buffer.appendBatch(batch);
            }
            if (buffer.getRowCount() / 2 >= limit) {
                ColumnBatch rows = buffer.getRows();
                buffer = new RowBuffer(types);
                buffer.appendRows(rows, order.sortRows(rows, limit, context));
                isTruncated = true;
            }
            context.setMemoryUsage(this, buffer.getSizeBytes());
        }
        return new SliceOperator(buffer.getRows(), order.sortRows(buffer.getRows(), limit, context));
    }

    /// Returns the rows that precede the last of the `limit` sorted rows with which `buffered` begins.
    private int[] selectCandidates(ColumnBatch batch, ColumnBatch buffered) {
        return IntStream.range(0, batch.getRowCount())
                .filter(row -> order.compareRows(batch, row, buffered, (int) limit - 1) < 0)
                .toArray();
    }
}

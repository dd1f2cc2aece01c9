package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Vectors;
import org.jspecify.annotations.Nullable;

/// Skips and limits rows, and stops reading its input at the limit.
final class LimitOperator implements Operator {
    private final Operator input;
    private final PlanNode.Limit limit;
    private long position;

    LimitOperator(Operator input, PlanNode.Limit limit) {
        this.input = input;
        this.limit = limit;
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        ColumnBatch batch = position < limit.end() ? input.readBatch() : null;
        if (batch == null) {
            return null;
        }
        int start = Math.clamp(limit.start() - position, 0, batch.getRowCount());
        int end = Math.clamp(limit.end() - position, 0, batch.getRowCount());
        position += batch.getRowCount();
        return end - start == batch.getRowCount() ? batch : Vectors.gatherRows(batch, Vectors.createRange(start, end));
    }
}

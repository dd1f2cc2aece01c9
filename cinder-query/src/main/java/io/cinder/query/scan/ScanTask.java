package io.cinder.query.scan;

import com.google.common.base.Suppliers;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.query.operator.OperatorFactory;
import io.cinder.query.plan.PlanNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/// Runs a fragment over some of a scan's tablets. One thread at a time.
final class ScanTask {
    private final int pageSizeBytes;

    private final ExecutionContext context;
    private final Supplier<Operator> operator;
    private boolean isFinished;

    ScanTask(
            PlanNode fragment,
            Queue<OpenTablet> unreadTablets,
            ChunkCache cache,
            ExecutionContext context,
            int pageSizeBytes) {
        this.context = context;
        this.pageSizeBytes = pageSizeBytes;
        var factory = new OperatorFactory(
                context,
                scan -> new TabletScanOperator((PlanNode.TabletScan) scan, unreadTablets, cache, context),
                tasks -> tasks.forEach(Runnable::run));
        this.operator = Suppliers.memoize(() -> factory.createOperator(fragment));
    }

    boolean isFinished() {
        return isFinished;
    }

    /// Blocks, so it belongs in a worker.
    List<ByteBuffer> readBatches() {
        List<ByteBuffer> batches = new ArrayList<>();
        long sizeBytes = 0;
        while (!isFinished && sizeBytes < pageSizeBytes) {
            ColumnBatch batch = operator.get().readBatch();
            isFinished = batch == null;
            if (batch != null && batch.getRowCount() > 0) {
                batches.add(BatchCodec.encodeBatch(batch));
                sizeBytes += batches.getLast().remaining();
            }
        }
        context.setMemoryUsage(this, sizeBytes);
        return batches;
    }

    void close() {
        context.close();
    }
}

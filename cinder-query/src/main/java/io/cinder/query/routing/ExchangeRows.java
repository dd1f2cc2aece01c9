package io.cinder.query.routing;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.EncodedBatches;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.query.operator.SpreadingAggregateOperator;
import io.cinder.query.operator.StepStatistics;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.scan.RemoteRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Passes the batches of a [DistributedScan] to a reducer. The event loop and a worker use it in turns.
final class ExchangeRows implements RemoteRows {
    private final PlanNode.Exchange plan;
    private final DistributedScan scan;
    private final MemoryAccount reducerMemory;
    private final MemoryAccount ownMemory;
    private final MemoryAccount batchMemory;
    private final List<StepStatistics> statistics = new ArrayList<>();
    private @Nullable Operator batches;
    private boolean hasLastBatches;

    /// @param ownMemory the child of `reducerMemory` that has the buffers of `scan`
    ExchangeRows(PlanNode.Exchange plan, DistributedScan scan, MemoryAccount reducerMemory, MemoryAccount ownMemory) {
        this.plan = plan;
        this.scan = scan;
        this.reducerMemory = reducerMemory;
        this.ownMemory = ownMemory;
        batchMemory = ownMemory.openChild();
    }

    @Override
    public Operator openOperator(ExecutionContext context) {
        context.profile().addFragment(plan.fragment());
        return () -> {
            context.profile().addFragmentStatistics(statistics);
            statistics.clear();
            ColumnBatch batch = batches == null ? null : batches.readBatch();
            if (batch != null) {
                checkStateSize();
                return batch;
            }
            if (hasLastBatches) {
                return null;
            }
            batches = null;
            context.timeSlice().expire();
            return ColumnBatch.create(plan.getTypes(), 0);
        };
    }

    @Override
    public CompletableFuture<Void> awaitRows() {
        return batches != null
                ? CompletableFuture.allOf()
                : scan.readBatches().thenAccept(next -> {
                    List<ByteBuffer> encoded = next.parts().stream()
                            .flatMap(part -> part.encoded().stream())
                            .toList();
                    batches = new EncodedBatches(encoded, plan.getTypes(), batchMemory);
                    statistics.addAll(next.statistics());
                    hasLastBatches = next.isLast();
                });
    }

    @Override
    public void close() {
        scan.close();
    }

    private void checkStateSize() {
        long maxBytes = SpreadingAggregateOperator.getMaxStateBytes(reducerMemory);
        if (plan.isDivisible() && reducerMemory.getUsedBytes() - ownMemory.getUsedBytes() > maxBytes) {
            throw SpreadingAggregateOperator.createOverflowError(reducerMemory);
        }
    }
}

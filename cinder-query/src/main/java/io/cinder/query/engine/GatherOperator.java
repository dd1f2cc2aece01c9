package io.cinder.query.engine;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.schema.DataType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.EncodedBatches;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.query.operator.StepProfile;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.routing.DistributedScan;
import io.cinder.query.routing.ScanRouter;
import io.cinder.query.routing.ScanTarget;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Hands the pages of a [DistributedScan] from the event loop to the query's thread.
final class GatherOperator implements Operator {
    private final Scheduler scheduler;
    private final List<DataType> types;
    private final QueryDeadline deadline;

    private final MemoryAccount batchMemory;
    private final StepProfile profile;
    private final CompletableFuture<DistributedScan> scan;
    private Operator batches = EMPTY;
    private boolean hasLastBatches;

    GatherOperator(
            Scheduler scheduler,
            ScanRouter router,
            PlanNode.Gather gather,
            List<ScanTarget> targets,
            QueryDeadline deadline,
            ExecutionContext context) {
        MemoryAccount memory = context.memory();
        profile = context.profile();
        profile.addFragment(gather.fragment());
        this.scheduler = scheduler;
        this.types = gather.getTypes();
        this.deadline = deadline;
        this.batchMemory = memory.openChild();
        Duration timeout = deadline.checkActive();
        this.scan = CompletableFuture.supplyAsync(
                () -> router.startScan(gather.fragment(), targets, timeout, memory, deadline.getCpuMeter()), scheduler);
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        ColumnBatch batch = batches.readBatch();
        while (batch == null && !hasLastBatches) {
            batches = EMPTY;
            DistributedScan.Batches next =
                    deadline.awaitResult(scan.thenComposeAsync(DistributedScan::readBatches, scheduler));
            batches = new EncodedBatches(next.encoded(), types, batchMemory);
            hasLastBatches = next.isLast();
            profile.addFragmentStatistics(next.statistics());
            batch = batches.readBatch();
        }
        return batch;
    }

    void close() {
        var _ = scan.thenAcceptAsync(DistributedScan::close, scheduler);
    }
}

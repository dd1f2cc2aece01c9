package io.cinder.query.engine;

import io.cinder.core.batch.BatchCodec;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.schema.DataType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.Operator;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.routing.DistributedScan;
import io.cinder.query.routing.ScanRouter;
import io.cinder.query.routing.ScanTarget;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Hands the pages of a [DistributedScan] from the event loop to the query's thread.
final class GatherOperator implements Operator {
    private final Scheduler scheduler;
    private final List<DataType> types;
    private final QueryDeadline deadline;

    private final MemoryAccount batchMemory;
    private final CompletableFuture<DistributedScan> scan;
    private Iterator<ByteBuffer> batches = Collections.emptyIterator();
    private boolean hasLastBatches;

    GatherOperator(
            Scheduler scheduler,
            ScanRouter router,
            PlanNode.Gather gather,
            List<ScanTarget> targets,
            QueryDeadline deadline,
            MemoryAccount memory) {
        this.scheduler = scheduler;
        this.types = gather.getTypes();
        this.deadline = deadline;
        this.batchMemory = memory.openChild();
        Duration timeout = deadline.checkActive();
        this.scan = CompletableFuture.supplyAsync(
                () -> router.startScan(gather.fragment(), targets, timeout, memory), scheduler);
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        while (!batches.hasNext()) {
            batches = Collections.emptyIterator();
            if (hasLastBatches) {
                return null;
            }
            DistributedScan.Batches next =
                    deadline.awaitResult(scan.thenComposeAsync(DistributedScan::readBatches, scheduler));
            batches = next.encoded().iterator();
            hasLastBatches = next.isLast();
        }
        ByteBuffer encoded = batches.next();
        // Decoding adds NULL flags and string codes.
        batchMemory.ensureSizeBytes(2L * encoded.remaining());
        return BatchCodec.decodeBatch(encoded, types);
    }

    void close() {
        var _ = scan.thenAcceptAsync(DistributedScan::close, scheduler);
    }
}

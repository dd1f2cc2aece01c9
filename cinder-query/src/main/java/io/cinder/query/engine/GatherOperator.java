package io.cinder.query.engine;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.membership.Feature;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.EncodedBatches;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.query.operator.RemoteOperator;
import io.cinder.query.operator.StepProfile;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.routing.DistributedScan;
import io.cinder.query.routing.ScanOwner;
import io.cinder.query.routing.ScanRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Hands the pages of a [DistributedScan] from the event loop to the query's thread.
final class GatherOperator implements RemoteOperator {
    /// An event loop merges and sorts this much in under a millisecond, without other threads.
    private static final int MAX_SMALL_RESULT_BYTES = 16 << 10;

    private final ScanRouter router;
    private final ScanOwner owner;
    private final PlanNode.Gather gather;
    private final List<ScanTarget> targets;
    private final MemoryAccount memory;
    private final List<GatherOperator> reducers = new ArrayList<>();
    private final Scheduler scheduler;
    private final List<DataType> types;
    private final QueryDeadline deadline;

    private final MemoryAccount batchMemory;
    private final StepProfile profile;
    private final CompletableFuture<DistributedScan> scan;
    private final MemoryAccount hashMemory;

    /// The hashes of a tablet replace the buffer that it had before it was accepted.
    private final long maxHashBytes;

    private final Map<TabletId, ReturnedRows> returnedRows = new HashMap<>();
    private Operator batches = EMPTY;
    private boolean hasLastBatches;
    private @Nullable CompletableFuture<DistributedScan.Batches> prefetchedBatches;

    GatherOperator(
            ScanRouter router,
            ScanOwner owner,
            PlanNode.Gather gather,
            List<ScanTarget> targets,
            QueryDeadline deadline,
            ExecutionContext context) {
        this(router, owner, gather, targets, deadline, context, 1);
    }

    /// @param concurrentCount the scans that share one limit of their buffers
    private GatherOperator(
            ScanRouter router,
            ScanOwner owner,
            PlanNode.Gather gather,
            List<ScanTarget> targets,
            QueryDeadline deadline,
            ExecutionContext context,
            int concurrentCount) {
        this.router = router;
        this.owner = owner;
        this.gather = gather;
        this.targets = targets;
        memory = context.memory();
        profile = context.profile();
        profile.addFragment(gather.fragment());
        this.scheduler = router.getScheduler();
        this.types = gather.getTypes();
        this.deadline = deadline;
        this.batchMemory = memory.openChild();
        this.hashMemory = memory.openChild();
        this.maxHashBytes = router.getMaxBufferedResultBytes();
        Duration timeout = deadline.checkActive();
        boolean isRepeatable = gather.fragment().listSteps().stream().allMatch(GatherOperator::isRepeatable);
        this.scan = CompletableFuture.supplyAsync(
                () -> {
                    DistributedScan started = router.startScan(gather.fragment(), targets, timeout, memory, owner);
                    started.shareBuffer(concurrentCount);
                    if (context.isOutputRetained()
                            || gather.fragment().listSteps().stream().anyMatch(PlanNode.Aggregate.class::isInstance)) {
                        started.combineReads();
                    }
                    if (context.isOutputRetained()) {
                        // Its reader needs the memory of the hashes, and returns no row before the scan ends.
                        started.setMaxSpooledBytes(memory.getMaxQueryBytes());
                    } else if (isRepeatable) {
                        started.allowRepetition();
                    }
                    return started;
                },
                scheduler);
    }

    /// Returns whether every run of `step` gives the same rows, unlike a limit or a partial aggregate.
    private static boolean isRepeatable(PlanNode step) {
        return switch (step) {
            case PlanNode.TabletScan _,
                    PlanNode.EncodedRows _,
                    PlanNode.Filter _,
                    PlanNode.Project _,
                    PlanNode.Unnest _ -> true;
            case PlanNode.Join join -> !join.keepsRight();
            default -> false;
        };
    }

    /// Requests the first batches, on the loop of the scans. The result completes there, with whether they are all, and
    /// are small. The next read throws any failure.
    CompletableFuture<Boolean> prefetchBatches() {
        prefetchedBatches = scan.thenCompose(DistributedScan::readBatches);
        return prefetchedBatches.handle((first, failure) ->
                failure == null && first.isLast() && first.getSizeBytes() <= MAX_SMALL_RESULT_BYTES);
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        ColumnBatch batch = batches.readBatch();
        while (batch == null && !hasLastBatches) {
            batches = EMPTY;
            DistributedScan.Batches next = deadline.awaitResult(
                    prefetchedBatches == null
                            ? scan.thenComposeAsync(DistributedScan::readBatches, scheduler)
                            : prefetchedBatches);
            prefetchedBatches = null;
            batches = Operator.concatenateOperators(next.parts().stream()
                    .map(part -> Operator.createLazily(() -> openPart(part)))
                    .toList());
            hasLastBatches = next.isLast();
            profile.addFragmentStatistics(next.statistics());
            batch = batches.readBatch();
        }
        return batch;
    }

    @Override
    public PlanNode.Gather getPlan() {
        return gather;
    }

    @Override
    public List<ScanTarget> getTargets() {
        return targets;
    }

    @Override
    public int countReducers() {
        return Feature.PARTITIONED_AGGREGATES.isEnabled(gather.featureLevel())
                ? router.listHealthyNodes().size()
                : 0;
    }

    @Override
    public RemoteOperator startReducer(
            PlanNode.Gather fragment, int slotIndex, int slotCount, ExecutionContext context) {
        ScanTarget target = router.chooseReducer(targets.getFirst().tableId(), owner, slotIndex);
        reducers.removeIf(reducer -> reducer.hasLastBatches);
        reducers.add(new GatherOperator(router, owner, fragment, List.of(target), deadline, context, slotCount));
        return reducers.getLast();
    }

    private Operator openPart(DistributedScan.Part part) {
        var input = new EncodedBatches(part.encoded(), types, batchMemory);
        TabletId tabletId = part.repeatableTabletId();
        if (tabletId == null) {
            return input;
        }
        ReturnedRows rows = returnedRows.computeIfAbsent(
                tabletId, _ -> new ReturnedRows(part.scanId(), hashMemory.openChild(), maxHashBytes));
        rows.selectScan(part.scanId());
        return () -> {
            ColumnBatch batch = input.readBatch();
            if (batch == null && part.isLast()) {
                returnedRows.remove(tabletId);
                rows.finishScan();
            }
            return batch == null ? null : rows.filterBatch(batch);
        };
    }

    void close() {
        reducers.forEach(GatherOperator::close);
        cancelScan();
    }

    @Override
    public void cancelScan() {
        batches = EMPTY;
        memory.close();
        // After its last batches, a scan holds only memory of this operator.
        if (!hasLastBatches) {
            var _ = scan.thenAcceptAsync(DistributedScan::close, scheduler);
        }
    }
}

package io.cinder.query.view;

import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.rpc.Empty;
import io.cinder.query.CpuMeter;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.routing.DistributedScan;
import io.cinder.query.routing.ScanRouter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// Runs scans that belong to no query, and blocks no thread.
///
/// @param routerScheduler the event loop of `router`
/// @param callerScheduler the event loop of the calls and the completions
public record BackgroundScanner(
        ScanRouter router, Scheduler routerScheduler, Scheduler callerScheduler, QueryMemoryPool memoryPool) {
    /// Passes the batches of `fragment` to `consumer`, one call at a time, until that returns false.
    public CompletableFuture<Empty> runScan(
            PlanNode fragment,
            List<ScanTarget> targets,
            Duration timeout,
            Function<List<ByteBuffer>, CompletableFuture<Boolean>> consumer) {
        MemoryAccount memory = memoryPool.openAccount("a background scan");
        return Futures.callOnEventLoop(routerScheduler, () -> {
                    DistributedScan scan = router.startScan(
                            fragment, targets, timeout, memory, new CpuMeter(0, routerScheduler::getNanoTime));
                    var result = new CompletableFuture<Empty>();
                    readNextBatches(scan, consumer, result);
                    return result.whenComplete((_, _) -> scan.close());
                })
                .whenCompleteAsync((_, _) -> memory.close(), callerScheduler);
    }

    private void readNextBatches(
            DistributedScan scan,
            Function<List<ByteBuffer>, CompletableFuture<Boolean>> consumer,
            CompletableFuture<Empty> result) {
        CompletableFuture<Boolean> hasMore = scan.readBatches()
                .thenComposeAsync(
                        batches -> consumer.apply(batches.parts().stream()
                                        .flatMap(part -> part.encoded().stream())
                                        .toList())
                                .thenApply(continues -> continues && !batches.isLast()),
                        callerScheduler)
                .whenCompleteAsync((_, _) -> {}, routerScheduler);
        Futures.addCallback(
                hasMore,
                routerScheduler,
                continues -> {
                    if (continues) {
                        readNextBatches(scan, consumer, result);
                    } else {
                        result.complete(Empty.INSTANCE);
                    }
                },
                result::completeExceptionally);
    }
}

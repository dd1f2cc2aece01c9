package io.cinder.bench.distributed;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.cinder.bench.workload.CheckedPush;
import io.cinder.bench.workload.ReceiptCursor;
import io.cinder.bench.workload.SalesBatch;
import io.cinder.bench.workload.SalesGenerator;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/// Pushes new batches to random nodes, and retries blindly until each is acknowledged. Thread-safe.
final class GatewayClient {
    /// The share of the batches that are sent again after their answer, as if it had been lost.
    private static final double DUPLICATE_RATIO = 0.02;

    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(20);
    private static final int MAX_ATTEMPT_COUNT = 20;
    private static final int MAX_IN_FLIGHT_COUNT = 4_000;

    private final ClientContext context;
    private final LiveDays days;

    /// Each keeps the native buffers of its batches, so an ended day's must go.
    private final LoadingCache<Integer, SalesGenerator> generatorsByDay;

    private final AtomicLong batchCount = new AtomicLong();
    private final Semaphore permits;

    GatewayClient(ClientContext context, LiveDays days) {
        this.context = context;
        this.days = days;
        generatorsByDay =
                CacheBuilder.newBuilder().maximumSize(1).build(CacheLoader.from(context.start()::createGenerator));
        generatorsByDay.refresh(0);
        // By default, the JVM allows as much native memory as heap.
        long maxBodyBytes = Runtime.getRuntime().maxMemory() * 3 / 4;
        permits = new Semaphore(Math.clamp(maxBodyBytes / context.start().batchBytes(), 1, MAX_IN_FLIGHT_COUNT));
    }

    Duration getLeadTime() {
        return Traffic.getLeadTime(context.start().batchBytes());
    }

    /// Blocks while the client has no memory for the batch. That wait counts as latency.
    void startPush(long scheduledNanos, TaskGroup tasks) {
        permits.acquireUninterruptibly();
        tasks.startTask(() -> {
            try {
                int dayIndex = days.getLiveIndex();
                SalesGenerator generator = generatorsByDay.getUnchecked(dayIndex);
                SalesBatch batch = generator.generateBatch(batchCount.getAndIncrement());
                pushBatch(batch, generator.openCursor(batch.getIndex()), dayIndex, scheduledNanos);
            } finally {
                permits.release();
            }
        });
    }

    private void pushBatch(SalesBatch batch, ReceiptCursor receipts, int dayIndex, long scheduledNanos) {
        String label = context.createName("push") + "_" + batch.getIndex();
        try (CheckedPush push = context.database().preparePush(SalesQuery.TABLE, label, batch)) {
            Waits.sleepUntil(scheduledNanos);
            List<String> errorCodes = new ArrayList<>();
            var lastByteNanos = new AtomicLong();
            while (true) {
                int nodeIndex = errorCodes.isEmpty()
                        ? context.choosePushNodeIndex(batch.getBody().remaining())
                        : context.drawNodeIndex();
                RawResponse response = push.sendStalledAttempt(
                        nodeIndex, 1, () -> lastByteNanos.set(System.nanoTime()), context.requestTimeout());
                context.recordResponse(nodeIndex, response);
                if (!response.allowsRetry() || errorCodes.size() == MAX_ATTEMPT_COUNT) {
                    response.requireSuccess("The push with label=" + label);
                    recordPush(
                            batch,
                            receipts,
                            dayIndex,
                            nodeIndex,
                            scheduledNanos,
                            lastByteNanos.get(),
                            response,
                            errorCodes);
                    break;
                }
                errorCodes.add(ClientContext.getErrorCode(response, "/ErrorCode"));
                Waits.sleepFor(FIRST_RETRY_DELAY.multipliedBy((long) errorCodes.size() * errorCodes.size()));
            }
            if (ThreadLocalRandom.current().nextDouble() < DUPLICATE_RATIO) {
                push.sendAttempt(context.drawNodeIndex(), context.requestTimeout());
            }
        }
    }

    private void recordPush(
            SalesBatch batch,
            ReceiptCursor receipts,
            int dayIndex,
            int nodeIndex,
            long scheduledNanos,
            long lastByteNanos,
            RawResponse response,
            List<String> errorCodes) {
        JsonNode answer = response.parseJson();
        long commitIndex = answer.required("CommitIndex").asLong();
        context.newestSnapshot().accumulateAndGet(commitIndex, Math::max);
        receipts.advanceReceipt();
        context.recentReceiptId().set(receipts.getReceiptId());
        RunLog log = context.log();
        log.appendEvent(new RunEvent.Push(
                log.toMicros(scheduledNanos),
                log.toMicros(lastByteNanos),
                log.toMicros(response.endNanos()),
                dayIndex,
                batch.getIndex(),
                batch.getTotal().rowCount(),
                batch.getBody().remaining(),
                commitIndex,
                context.database().getNodeUrl(nodeIndex).getAuthority(),
                new RunEvent.ServerMillis(
                        answer.path("BeginTxnTimeMs").asInt(),
                        answer.path("WriteDataTimeMs").asInt(),
                        answer.path("CommitAndPublishTimeMs").asInt()),
                errorCodes));
    }
}

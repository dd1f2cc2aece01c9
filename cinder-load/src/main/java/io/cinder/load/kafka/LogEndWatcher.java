package io.cinder.load.kafka;

import io.cinder.protocol.rpc.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/// Waits for records in the partitions of all idle tasks of one admin client, with one request per broker and interval.
/// Thread-safe.
final class LogEndWatcher {
    /// With the start of a consumer and one batch, the first record is still visible within a second.
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private record Watch(Map<TopicPartition, Long> offsets, CompletableFuture<Empty> result) {}

    private final Supplier<Admin> admin;

    /// Those without a running request. So a broker that does not answer delays only its own partitions' tasks.
    private List<Watch> dueWatches = new ArrayList<>();

    LogEndWatcher(Supplier<Admin> admin) {
        this.admin = admin;
    }

    /// Completes once a partition ends at another offset, or fails with a request. Cancelling the result ends the
    /// watch.
    CompletableFuture<Empty> watchOffsets(String topic, Map<Integer, Long> offsets) {
        var watch = new Watch(new HashMap<>(), new CompletableFuture<>());
        offsets.forEach((partition, offset) -> watch.offsets().put(new TopicPartition(topic, partition), offset));
        scheduleWatch(watch);
        return watch.result();
    }

    private synchronized void scheduleWatch(Watch watch) {
        if (dueWatches.isEmpty()) {
            CompletableFuture.delayedExecutor(
                            CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                    .execute(this::checkDueWatches);
        }
        dueWatches.add(watch);
    }

    private synchronized List<Watch> takeDueWatches() {
        List<Watch> watches = dueWatches;
        dueWatches = new ArrayList<>();
        watches.removeIf(watch -> watch.result().isDone());
        return watches;
    }

    private void checkDueWatches() {
        List<Watch> watches = takeDueWatches();
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        watches.forEach(
                watch -> watch.offsets().keySet().forEach(partition -> request.put(partition, OffsetSpec.latest())));
        try {
            ListOffsetsResult ends =
                    admin.get().listOffsets(request, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED));
            watches.forEach(watch -> compareOffsets(watch, ends));
        } catch (RuntimeException failure) {
            watches.forEach(watch -> watch.result().completeExceptionally(failure));
        }
    }

    private void compareOffsets(Watch watch, ListOffsetsResult ends) {
        var remainingCount = new AtomicInteger(watch.offsets().size());
        watch.offsets().forEach((partition, offset) -> {
            var _ = ends.partitionResult(partition).whenComplete((end, failure) -> {
                if (failure != null) {
                    watch.result().completeExceptionally(failure);
                } else if (end.offset() != offset) {
                    watch.result().complete(Empty.INSTANCE);
                } else if (remainingCount.decrementAndGet() == 0) {
                    scheduleWatch(watch);
                }
            });
        });
    }
}

package io.cinder.load.kafka;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.load.routine.EventBatch;
import io.cinder.load.routine.EventLog;
import io.cinder.load.routine.EventLog.OffsetQuery;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/// Reads some partitions in order with one consumer, and explains any break in their offsets. It blocks, and is
/// confined to one thread.
final class PartitionReader implements AutoCloseable {
    /// Five commits a second per task: well within a second from append to visible, and few versions to compact.
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(200);
    /// An idle reader contacts the brokers once a second, so that its task reports an outage.
    private static final int BATCHES_PER_IDLE_CHECK = 5;

    private final TopicAdmin admin;
    private final ConsumerMemory memory;
    private final ResumingConsumer consumer;
    private final TopicIdentityCheck identityCheck;
    private final Supplier<Long> tombstoneRetentionMillis = Suppliers.memoize(this::readTombstoneRetentionMillis);
    private TopicOffsets position;
    private long batchCount;
    private @Nullable OffsetOutOfRangeException discontinuity;

    PartitionReader(
            RoutineLoadSpec spec, TopicAdmin admin, TopicOffsets start, int maxFetchBytes, ConsumerMemory memory) {
        this.memory = memory;
        this.admin = admin;
        position = start;
        consumer = new ResumingConsumer(spec, start, maxFetchBytes, admin::findTombstoneRetention, memory);
        identityCheck = new TopicIdentityCheck(admin, consumer.getNetwork());
    }

    EventBatch readBatch(TopicOffsets start, int maxBytes) throws ExecutionException, InterruptedException {
        checkState(start.equals(position), "start=%s is not the end of the previous batch, %s", start, position);
        EventBatch batch = new EventBatch(start);
        batch.setReadTime(System.currentTimeMillis(), tombstoneRetentionMillis.get());
        memory.startBatch(maxBytes);
        long deadlineNanos = System.nanoTime() + BATCH_INTERVAL.toNanos();
        boolean reachedLogEnd = false;
        while (discontinuity == null
                && consumer.findOversizedRecord().isEmpty()
                && batch.getMemoryBytes() < maxBytes
                && deadlineNanos - System.nanoTime() > 0) {
            try {
                // The consumer rounds down to milliseconds, and a timeout of 0 would spin until the deadline.
                consumer.pollRecords(
                        Duration.ofNanos(Math.max(deadlineNanos - System.nanoTime(), 0))
                                .plusMillis(1),
                        batch,
                        maxBytes);
                reachedLogEnd = reachedLogEnd || !consumer.hasBacklog();
            } catch (OffsetOutOfRangeException exception) {
                discontinuity = exception;
            }
        }
        // The consumer learns its lag only from a whole response, which can take minutes on a slow link.
        if (!reachedLogEnd || (!batch.hasProgress() && consumer.getNetwork().isReceiving())) {
            batch.markBacklog();
        }
        batchCount++;
        identityCheck.checkProbe(start);
        if (batch.hasProgress()) {
            identityCheck.checkFetchedRecords(start);
        } else if (batchCount % BATCHES_PER_IDLE_CHECK == 0) {
            identityCheck.startProbe();
        }
        if (discontinuity != null && !batch.hasProgress()) {
            admin.describeTopic().checkIdentity(start);
            consumer.checkLeadersAreCurrent(discontinuity.partitions(), start);
            throw EventLog.createDiscontinuity(describeDiscontinuity(discontinuity));
        }
        Optional<String> oversizedRecord = consumer.findOversizedRecord();
        if (oversizedRecord.isPresent() && !batch.hasProgress()) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    oversizedRecord.get()
                            + ". Give the nodes a larger heap, or skip it with ALTER ROUTINE LOAD and \"force\" = \"true\", and resume");
        }
        consumer.findOutage().ifPresent(batch::setOutage);
        position = batch.getEnd();
        return batch;
    }

    @Override
    public void close() {
        try (memory) {
            consumer.close();
        }
    }

    private long readTombstoneRetentionMillis() {
        try {
            return admin.findTombstoneRetention().map(Duration::toMillis).orElse(Long.MAX_VALUE);
        } catch (CinderException | UncheckedExecutionException _) {
            // A job needs the topic's settings only once a loaded record is missing.
            return Long.MAX_VALUE;
        }
    }

    private String describeDiscontinuity(OffsetOutOfRangeException exception)
            throws ExecutionException, InterruptedException {
        Map.Entry<TopicPartition, Long> first =
                exception.offsetOutOfRangePartitions().entrySet().iterator().next();
        int partition = first.getKey().partition();
        long nextOffset = first.getValue();
        long firstOffset = admin.findOffsets(List.of(partition), new OffsetQuery.Beginning())
                .getOrDefault(partition, 0L);
        if (nextOffset < firstOffset) {
            return "Offset out of range in partition %d: offsets %d-%d were deleted before they were loaded"
                    .formatted(partition, nextOffset, firstOffset - 1);
        }
        OffsetAndMetadata divergence = exception instanceof LogTruncationException truncation
                ? truncation.divergentOffsets().get(first.getKey())
                : null;
        long truncationOffset = divergence != null
                ? divergence.offset()
                : admin.findOffsets(List.of(partition), new OffsetQuery.End()).getOrDefault(partition, 0L);
        return "The log of partition %d was truncated to offset %d after the offsets before %d were loaded"
                .formatted(partition, truncationOffset, nextOffset);
    }
}

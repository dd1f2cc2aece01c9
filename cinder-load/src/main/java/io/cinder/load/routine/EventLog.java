package io.cinder.load.routine;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.routine.RecordChecksum;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import java.time.Instant;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// A connection to one topic of a partitioned log. No call blocks, and futures complete on the event loop.
///
/// A failure is a [CinderException]. One that is not retryable pauses the job.
public interface EventLog {
    /// Connects lazily.
    @FunctionalInterface
    interface Connector {
        EventLog connect(RoutineLoadSpec spec);
    }

    record Topic(String id, int partitionCount) {
        /// Throws unless this is the topic to which `offsets` refer.
        public void checkIdentity(TopicOffsets offsets) {
            if (!id.equals(offsets.topicId())) {
                throw createDiscontinuity("The topic was deleted and recreated: its ID changed from %s to %s"
                        .formatted(offsets.topicId(), id));
            }
        }
    }

    /// Selects an offset in a partition.
    sealed interface OffsetQuery {
        record Beginning() implements OffsetQuery {}

        /// The offset after the last committed record or marker.
        record End() implements OffsetQuery {}

        /// The first record at or after `time`, or else the end.
        record AtTime(Instant time) implements OffsetQuery {}
    }

    /// Returns the error for a log that no longer continues at the stored offsets.
    static CinderException createDiscontinuity(String description) {
        return new CinderException(
                ErrorCode.LOG_DISCONTINUITY,
                description
                        + ". To continue, set new offsets with ALTER ROUTINE LOAD and \"force\" = \"true\", and resume");
    }

    CompletableFuture<Topic> describeTopic();

    CompletableFuture<Map<Integer, Long>> findOffsets(Collection<Integer> partitions, OffsetQuery query);

    /// Identifies the last record before each of `startOffsets`, with which [#fetchBatch] detects a rewritten log. A
    /// log that is never rewritten need not return any.
    default CompletableFuture<Map<Integer, RecordChecksum>> readPrecedingRecords(Map<Integer, Long> startOffsets) {
        return CompletableFuture.completedFuture(Map.of());
    }

    /// Reads committed records from `start` on, until they have `maxBytes` or a short time has passed.
    ///
    /// After the first call, `start` is the [EventBatch#getEnd] of the previous result, because the log reads
    /// ahead. The caller has released all results before that one.
    CompletableFuture<EventBatch> fetchBatch(TopicOffsets start, int maxBytes);

    /// Releases what [#fetchBatch] holds, and completes once a partition no longer ends at `position`.
    ///
    /// @param position the [EventBatch#getEnd] of the last batch, which was empty
    CompletableFuture<?> waitForRecords(TopicOffsets position);

    /// Copies offsets to a consumer group for lag monitors. Cinder never reads them back.
    CompletableFuture<?> mirrorOffsets(String groupId, TopicOffsets offsets);

    void close();
}

package io.cinder.simulation.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Environment;
import io.cinder.load.routine.EventBatch;
import io.cinder.load.routine.EventLog;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.rpc.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A partitioned log with offset gaps, invalid records and outages. Each record follows from its partition and
/// offset.
final class SimulatedTopic {
    static final String TOPIC_ID = "topic-1";

    private final List<Integer> endOffsets = new ArrayList<>(List.of(0, 0, 0));
    private final boolean hasReceipts;
    private boolean reachable = true;

    /// @param hasReceipts whether each record is JSON that also has its row as its only line
    SimulatedTopic(boolean hasReceipts) {
        this.hasReceipts = hasReceipts;
    }

    int getPartitionCount() {
        return endOffsets.size();
    }

    Map<Integer, Long> getEndOffsets() {
        return IntStream.range(0, endOffsets.size())
                .boxed()
                .collect(Collectors.toMap(partition -> partition, partition -> (long) endOffsets.get(partition)));
    }

    void addPartition() {
        endOffsets.add(0);
    }

    void appendOffsets(int partition, int count) {
        endOffsets.set(partition, endOffsets.get(partition) + count);
    }

    void setReachable(boolean reachable) {
        this.reachable = reachable;
    }

    /// Returns the rows of the valid records before `endOffset`.
    static Stream<Payload.Row> streamRows(int partition, long endOffset) {
        return IntStream.range(0, Math.toIntExact(endOffset))
                .filter(offset -> !isGap(offset) && !isInvalid(offset))
                .mapToObj(new Payload(partition, 0)::createRow);
    }

    static long countInvalidRecords(long endOffset) {
        return IntStream.range(0, Math.toIntExact(endOffset))
                .filter(offset -> !isGap(offset) && isInvalid(offset))
                .count();
    }

    EventLog connect(Environment environment) {
        return new Connection(environment);
    }

    private String formatValue(Payload payload, int offset) {
        if (hasReceipts) {
            return payload.formatReceipt(offset, offset + 1, !isInvalid(offset));
        }
        return isInvalid(offset) ? "invalid" : payload.formatCsv(offset, offset + 1);
    }

    private static boolean isGap(int offset) {
        return offset % 7 >= 5;
    }

    private static boolean isInvalid(int offset) {
        return offset % 11 == 3;
    }

    private final class Connection implements EventLog {
        private final Environment environment;
        private boolean isClosed;

        Connection(Environment environment) {
            this.environment = environment;
        }

        @Override
        public CompletableFuture<Topic> describeTopic() {
            return answerLater(() -> new Topic(TOPIC_ID, getPartitionCount()));
        }

        @Override
        public CompletableFuture<Map<Integer, Long>> findOffsets(Collection<Integer> partitions, OffsetQuery query) {
            checkArgument(query instanceof OffsetQuery.End, "Tasks do not need query=%s", query);
            return answerLater(SimulatedTopic.this::getEndOffsets);
        }

        @Override
        public CompletableFuture<EventBatch> fetchBatch(TopicOffsets start, int maxBytes) {
            return answerLater(() -> {
                var batch = new EventBatch(start);
                start.getOffsets()
                        .forEach((partition, offset) ->
                                readPartition(partition, Math.toIntExact(offset), batch, maxBytes));
                if (!getEndOffsets()
                        .entrySet()
                        .containsAll(batch.getEnd().getOffsets().entrySet())) {
                    batch.markBacklog();
                }
                return batch;
            });
        }

        @Override
        public CompletableFuture<?> waitForRecords(TopicOffsets position) {
            return answerLater(SimulatedTopic.this::getEndOffsets)
                    .thenCompose(ends -> !isClosed
                                    && ends.entrySet()
                                            .containsAll(position.getOffsets().entrySet())
                            ? waitForRecords(position).thenApply(_ -> Empty.INSTANCE)
                            : CompletableFuture.completedFuture(Empty.INSTANCE));
        }

        @Override
        public CompletableFuture<?> mirrorOffsets(String groupId, TopicOffsets offsets) {
            return answerLater(() -> Empty.INSTANCE);
        }

        @Override
        public void close() {
            isClosed = true;
        }

        private void readPartition(int partition, int firstOffset, EventBatch batch, int maxBytes) {
            for (int offset = firstOffset;
                    offset < endOffsets.get(partition) && batch.getMemoryBytes() < maxBytes;
                    offset++) {
                if (!isGap(offset)) {
                    String value = formatValue(new Payload(partition, 0), offset);
                    batch.addEvent(new EventBatch.Event(partition, offset, 0, 0), UTF_8.encode(value));
                }
                batch.advancePartition(partition, offset + 1L, 0);
            }
        }

        private <T> CompletableFuture<T> answerLater(Supplier<T> answer) {
            var result = new CompletableFuture<T>();
            environment
                    .scheduler()
                    .schedule(Duration.ofMillis(environment.random().nextInt(1, 300)), () -> {
                        if (reachable) {
                            result.complete(answer.get());
                        } else {
                            result.completeExceptionally(
                                    new CinderException(ErrorCode.SOURCE_UNAVAILABLE, "The broker is down"));
                        }
                    });
            return result;
        }
    }
}

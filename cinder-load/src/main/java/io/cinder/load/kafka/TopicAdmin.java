package io.cinder.load.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.load.routine.EventLog;
import io.cinder.load.routine.EventLog.OffsetQuery;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;

/// Blocking metadata requests for one topic. Thread-safe.
final class TopicAdmin {
    private final String topic;
    private final Admin admin;

    TopicAdmin(String topic, Admin admin) {
        this.topic = topic;
        this.admin = admin;
    }

    EventLog.Topic describeTopic() throws ExecutionException, InterruptedException {
        return convertDescription(requestDescription().get());
    }

    /// Like [#describeTopic], without waiting.
    Future<EventLog.Topic> startDescription() {
        return requestDescription().thenApply(this::convertDescription);
    }

    /// Returns how many brokers lead the partitions of `offsets`, and at least 1. Throws if the topic is another one.
    int countLeaders(TopicOffsets offsets) throws ExecutionException, InterruptedException {
        TopicDescription description = requestDescription().get();
        convertDescription(description).checkIdentity(offsets);
        return (int) Math.max(
                1,
                description.partitions().stream()
                        .filter(info -> offsets.positions().containsKey(info.partition()))
                        .map(TopicPartitionInfo::leader)
                        .distinct()
                        .count());
    }

    private KafkaFuture<TopicDescription> requestDescription() {
        return requireNonNull(
                admin.describeTopics(List.of(topic)).topicNameValues().get(topic));
    }

    private EventLog.Topic convertDescription(TopicDescription description) {
        int partitionCount = description.partitions().size();
        if (partitionCount > RoutineLoadSpec.MAX_PARTITION_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "Topic '%s' has %d partitions, but the limit is %d"
                            .formatted(topic, partitionCount, RoutineLoadSpec.MAX_PARTITION_COUNT));
        }
        return new EventLog.Topic(description.topicId().toString(), partitionCount);
    }

    /// Returns how long compaction keeps a tombstone, or empty if the topic is not compacted. Throws if the
    /// credentials may not read the topic's settings, because a guess could hide a truncation.
    Optional<Duration> findTombstoneRetention() {
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try {
            Config settings = Futures.getUnchecked(requireNonNull(
                    admin.describeConfigs(List.of(resource)).values().get(resource)));
            ConfigEntry policy = settings.get(TopicConfig.CLEANUP_POLICY_CONFIG);
            if (policy != null && TopicConfig.CLEANUP_POLICY_DELETE.equals(policy.value())) {
                return Optional.empty();
            }
            return Optional.of(Optional.ofNullable(settings.get(TopicConfig.DELETE_RETENTION_MS_CONFIG))
                    .map(ConfigEntry::value)
                    .map(Longs::tryParse)
                    .map(Duration::ofMillis)
                    .orElse(Duration.ZERO));
        } catch (UncheckedExecutionException failure) {
            if (failure.getCause() instanceof AuthorizationException) {
                throw new CinderException(
                        ErrorCode.LOG_DISCONTINUITY,
                        "A loaded record of topic '%s' is missing after a compaction or a truncation. To determine which, grant the job's Kafka user DescribeConfigs on the topic, and resume"
                                .formatted(topic));
            }
            throw failure;
        }
    }

    Map<Integer, Long> findOffsets(Collection<Integer> partitions, OffsetQuery query)
            throws ExecutionException, InterruptedException {
        return switch (query) {
            case OffsetQuery.Beginning _ -> listOffsets(partitions, OffsetSpec.earliest());
            case OffsetQuery.End _ -> listOffsets(partitions, OffsetSpec.latest());
            case OffsetQuery.AtTime(Instant time) -> {
                // The end is read first, so that a record that arrives between the two requests is not skipped.
                Map<Integer, Long> offsets = listOffsets(partitions, OffsetSpec.latest());
                offsets.putAll(listOffsets(partitions, OffsetSpec.forTimestamp(Math.max(time.toEpochMilli(), 0))));
                yield offsets;
            }
        };
    }

    void commitGroupOffsets(String groupId, Map<Integer, Long> offsets)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, OffsetAndMetadata> request = new HashMap<>();
        offsets.forEach((partition, offset) ->
                request.put(new TopicPartition(topic, partition), new OffsetAndMetadata(offset)));
        admin.alterConsumerGroupOffsets(groupId, request).all().get();
    }

    /// Omits the partitions in which `spec` selects nothing.
    private Map<Integer, Long> listOffsets(Collection<Integer> partitions, OffsetSpec spec)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        partitions.forEach(partition -> request.put(new TopicPartition(topic, partition), spec));
        Map<Integer, Long> offsets = new TreeMap<>();
        admin.listOffsets(request, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                .all()
                .get()
                .forEach((partition, result) -> offsets.put(partition.partition(), result.offset()));
        offsets.values().removeIf(offset -> offset < 0);
        return offsets;
    }
}

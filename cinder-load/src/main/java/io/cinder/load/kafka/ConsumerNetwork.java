package io.cinder.load.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.routine.RecordChecksum;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.CompletedFetch;
import org.apache.kafka.clients.consumer.internals.ConsumerNetworkClient;
import org.apache.kafka.clients.consumer.internals.RequestFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;

/// Sees the responses of a consumer of one topic before the consumer does. It bounds their memory, times out silent
/// connections, and knows which connection served each partition. It is confined to the consumer's thread.
final class ConsumerNetwork {
    /// Beyond the largest value: a fetch of the usual size, and the headers of all partitions.
    private static final int RESPONSE_MARGIN_BYTES = 8 << 20;

    private final String topic;
    private final ConsumerNetworkClient requests;
    private final KafkaClient networkClient;
    private final Metadata metadata;
    private final BrokerConnections connections;
    private final ConsumerMemory memory;
    private final Object fetchBuffer;
    private final Map<TopicPartition, BrokerConnections.Connection> connectionsByPartition = new HashMap<>();
    /// The leader epoch that the consumer knew at its last fetch response.
    private final Map<TopicPartition, Integer> fetchEpochsByPartition = new HashMap<>();

    private final Set<TopicPartition> reconnectedPartitions = new HashSet<>();

    private final Map<TopicPartition, Long> deletedOffsetsByPartition = new HashMap<>();
    private final Map<TopicPartition, Records> firstRecordsByPartition = new HashMap<>();

    private final Set<Uuid> fetchedTopicIds = new HashSet<>();
    private long throttleEndNanos = System.nanoTime();

    /// @param consumer has made no request yet
    ConsumerNetwork(KafkaConsumer<?, ?> consumer, String topic, ConsumerMemory memory) {
        this.memory = memory;
        connections =
                new BrokerConnections(ValueIterator.MAX_VALUE_BYTES + RESPONSE_MARGIN_BYTES, memory::reserveResponse);
        this.topic = topic;
        Object delegate = ClientInternals.readField(consumer, "delegate");
        Object fetcher = ClientInternals.readField(delegate, "fetcher");
        fetchBuffer = ClientInternals.readField(fetcher, "fetchBuffer");
        // The consumer sends no fetch to a broker in this set. While another consumer waits for its memory, it thus
        // only consumes its responses, and keeps its connections, whose position checks would need that memory.
        ClientInternals.replaceField(
                fetcher,
                "nodesWithPendingFetchRequests",
                Set.class,
                nodeIds -> ClientInternals.interceptMethod(
                        Set.class,
                        nodeIds,
                        "contains",
                        (_, _, arguments) -> memory.isBlockingOthers() || nodeIds.contains(arguments[0])));
        metadata = (Metadata) ClientInternals.readField(delegate, "metadata");
        requests = (ConsumerNetworkClient) ClientInternals.readField(delegate, "client");
        networkClient = (KafkaClient) ClientInternals.readField(requests, "client");
        ClientInternals.replaceField(requests, "client", KafkaClient.class, client -> {
            connections.attachTo(client);
            return ClientInternals.interceptMethod(
                    KafkaClient.class,
                    client,
                    "poll",
                    (_, _, arguments) -> pollResponses(client, (Long) arguments[0], (Long) arguments[1]));
        });
    }

    /// Returns the partitions whose fetches have moved to another connection since the last call.
    Set<TopicPartition> takeReconnectedPartitions() {
        Set<TopicPartition> partitions = Set.copyOf(reconnectedPartitions);
        reconnectedPartitions.clear();
        return partitions;
    }

    /// Precedes each poll. A partition's compressed records could keep the memory for a long time, so the rest is
    /// fetched again later. Each partition of a response still advances by at least one record.
    void discardStartedFetchIfBlocking() {
        if (memory.isBlockingOthers()
                && ClientInternals.readField(fetchBuffer, "nextInLineFetch") instanceof CompletedFetch current
                && (Integer) ClientInternals.readField(current, "recordsRead") > 0) {
            ClientInternals.invokeDeclaredMethod(current, "drain");
        }
    }

    /// Follows each poll. The consumer would keep its last response for as long as the topic is idle.
    void releaseConsumedResponses() {
        memory.checkNotRefused();
        if (!memory.hasCharge()
                || (ClientInternals.readField(fetchBuffer, "nextInLineFetch") instanceof CompletedFetch current
                        && !current.isConsumed())) {
            return;
        }
        ClientInternals.writeField(fetchBuffer, "nextInLineFetch", null);
        if (((Collection<?>) ClientInternals.readField(fetchBuffer, "completedFetches")).isEmpty()
                && !connections.isReceiving()
                && !hasUnhandledResponse()) {
            memory.releaseBuffers();
        }
    }

    /// Prepares [#takeDeletedRecord] for an `offset` before the start of the log.
    void watchDeletedRecord(TopicPartition partition, long offset) {
        deletedOffsetsByPartition.put(partition, offset);
        firstRecordsByPartition.remove(partition);
    }

    /// Returns the watched record if it has arrived. A broker sends whole batches, so the first one can begin before
    /// the start of the log. The consumer drops that part.
    Optional<RecordChecksum> takeDeletedRecord(TopicPartition partition) {
        Records records = firstRecordsByPartition.remove(partition);
        return records == null
                ? Optional.empty()
                : ValueIterator.findInFirstBatch(
                        records, requireNonNull(deletedOffsetsByPartition.remove(partition)), memory);
    }

    /// Returns the IDs in all fetch responses so far. That of a broker before Kafka 3.1 is zero.
    Set<Uuid> getFetchedTopicIds() {
        return fetchedTopicIds;
    }

    /// Returns whether a broker's quota has held back fetches at any time since `startNanos`.
    boolean wasThrottledSince(long startNanos) {
        return throttleEndNanos - startNanos > 0;
    }

    /// Returns whether a part of some response has arrived, and its end has not.
    boolean isReceiving() {
        return connections.isReceiving();
    }

    long getReceivedBytes() {
        return connections.getReceivedBytes();
    }

    Optional<String> findOversizedResponse() {
        return connections.findOversizedResponse();
    }

    /// Returns why `partition` cannot be fetched at present. The consumer retries that without an exception.
    Optional<String> findOutage(TopicPartition partition) {
        BrokerConnections.Connection connection = connectionsByPartition.get(partition);
        if (connection != null && connection.isOpen()) {
            return Optional.empty();
        }
        return findOutageCause(partition)
                .map(cause ->
                        "Cannot read partition %d of topic '%s': %s".formatted(partition.partition(), topic, cause));
    }

    private Optional<String> findOutageCause(TopicPartition partition) {
        PartitionInfo info = metadata.fetch().partition(partition);
        if (info == null) {
            // A consumer that reaches no broker discards its metadata, and knows only the bootstrap addresses.
            return metadata.fetch().nodes().stream()
                    .flatMap(broker -> findFailure(broker).stream())
                    .findFirst();
        }
        return info.leader() == null ? Optional.of("it has no leader") : findFailure(info.leader());
    }

    /// [BrokerConnections] does not see an attempt that fails at once, as for an unknown host or a missing route.
    private Optional<String> findFailure(Node broker) {
        return connections
                .findFailure(broker.idString())
                .or(() -> Optional.of("the connection failed").filter(_ -> networkClient.connectionFailed(broker)))
                .map(cause -> "broker %s:%d: %s".formatted(broker.host(), broker.port(), cause));
    }

    /// Throws `SOURCE_UNAVAILABLE` if the partition's last answer may be from a deposed leader. A broker that is cut
    /// off from its controller still claims to lead, and its short log looks truncated.
    ///
    /// @param loadedEpoch of the last loaded record, which a replica that does not answer is assumed to know
    void checkLeaderIsCurrent(TopicPartition partition, int loadedEpoch) {
        PartitionInfo info = metadata.fetch().partition(partition);
        Optional<Integer> knownEpoch = Optional.ofNullable(fetchEpochsByPartition.get(partition))
                .or(() -> metadata.currentLeader(partition).epoch);
        if (info == null || knownEpoch.isEmpty()) {
            return;
        }
        if (Arrays.stream(info.replicas())
                .filter(replica -> !replica.isEmpty())
                .anyMatch(replica -> readLeaderEpoch(replica, partition).orElse(loadedEpoch) > knownEpoch.get())) {
            throw new CinderException(
                    ErrorCode.SOURCE_UNAVAILABLE,
                    "Partition %d of topic '%s' was read from a leader with the outdated leaderEpoch=%d"
                            .formatted(partition.partition(), topic, knownEpoch.get()));
        }
    }

    private Optional<Integer> readLeaderEpoch(Node broker, TopicPartition partition) {
        RequestFuture<ClientResponse> response =
                requests.send(broker, new MetadataRequest.Builder(List.of(topic), /* allowAutoTopicCreation= */ false));
        requests.poll(response, Time.SYSTEM.timer(KafkaSettings.REQUEST_TIMEOUT));
        return !response.succeeded()
                ? Optional.empty()
                : ((MetadataResponse) response.value().responseBody())
                        .topicMetadata().stream()
                                .flatMap(topicMetadata -> topicMetadata.partitionMetadata().stream())
                                .filter(candidate -> candidate.topicPartition.equals(partition))
                                .findFirst()
                                .flatMap(candidate -> candidate.leaderEpoch);
    }

    /// A poll that returns records leaves the responses of its last network step to the next one.
    private boolean hasUnhandledResponse() {
        return !((Collection<?>) ClientInternals.readField(requests, "pendingCompletion")).isEmpty();
    }

    /// The consumer handles the responses only after this returns.
    private List<ClientResponse> pollResponses(KafkaClient client, long timeoutMillis, long nowMillis) {
        List<ClientResponse> responses = client.poll(timeoutMillis, nowMillis);
        for (ClientResponse response : responses) {
            if (response.responseBody() instanceof FetchResponse fetch) {
                BrokerConnections.Connection connection = connections.getConnection(response.destination());
                fetch.data().responses().forEach(topicResponse -> fetchedTopicIds.add(topicResponse.topicId()));
                long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(fetch.throttleTimeMs());
                if (fetch.throttleTimeMs() > 0 && endNanos - throttleEndNanos > 0) {
                    throttleEndNanos = endNanos;
                }
                fetch.data().responses().stream()
                        .flatMap(topicResponse -> topicResponse.partitions().stream())
                        .forEach(data -> recordFetch(data, connection));
            }
        }
        connections.disconnectSilentNodes(client);
        return responses;
    }

    private void recordFetch(PartitionData data, BrokerConnections.Connection connection) {
        var partition = new TopicPartition(topic, data.partitionIndex());
        Records records = FetchResponse.recordsOrFail(data);
        if (deletedOffsetsByPartition.containsKey(partition) && !Iterables.isEmpty(records.batches())) {
            firstRecordsByPartition.putIfAbsent(partition, records);
        }
        data.setRecords(ValueIterator.wrapRecords(records, memory));
        metadata.currentLeader(partition).epoch.ifPresent(epoch -> fetchEpochsByPartition.put(partition, epoch));
        if (data.errorCode() == Errors.NONE.code()) {
            BrokerConnections.Connection previous = connectionsByPartition.put(partition, connection);
            if (previous != null && !previous.equals(connection)) {
                reconnectedPartitions.add(partition);
            }
        }
    }
}

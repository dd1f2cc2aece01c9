package io.cinder.tests.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.yammer.metrics.core.Metered;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.load.kafka.KafkaEventLog;
import io.cinder.load.kafka.KafkaSettings;
import io.cinder.load.routine.EventBatch;
import io.cinder.load.routine.EventLog;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.PortRange;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.server.metrics.KafkaYammerMetrics;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// Reads two brokers. Clients reach the second one through a proxy, and it reaches the controller through another.
class KafkaNetworkFaultTest {
    private static final String TOPIC = "events";
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final List<AutoCloseable> resources = new ArrayList<>();
    private BrokerProxy clientProxy;
    private BrokerProxy controllerProxy;
    private KafkaBroker firstBroker;
    private String secondBrokerAddress;
    private TopicOffsets position;

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    @Test
    void refusesAnswerInAnotherProtocol() throws Exception {
        BrokerProxy server = addResource(new BrokerProxy());
        server.stopForwarding("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(UTF_8));
        Map<String, String> sasl = Map.of(
                "property.security.protocol", "SASL_PLAINTEXT",
                "property.sasl.mechanism", "PLAIN",
                "property.sasl.username", "loader",
                "property.sasl.password", "secret");

        List<CompletableFuture<?>> calls = List.of(
                connectLog(server.getAddress(), Map.of()).describeTopic(),
                connectLog(server.getAddress(), sasl).describeTopic());

        for (CompletableFuture<?> call : calls) {
            assertThatThrownBy(call::join).hasMessageContaining("not in the Kafka protocol");
        }
    }

    @Test
    void readsResponseThatTakesLongerThanTheRequestTimeout() throws Exception {
        startBrokers(Map.of(0, List.of(2)));
        sendValue(0, "1".repeat(110 * BrokerProxy.BLOCK_BYTES));
        clientProxy.setBlockDelay(Duration.ofMillis(110));

        readUntil(connectLog(firstBroker.getAddress(), Map.of()), EventBatch::hasProgress);
    }

    /// A task that sees neither records nor a backlog becomes idle, and closes its consumer.
    @Test
    void reportsABacklogWhileAResponseArrives() throws Exception {
        startBrokers(Map.of(0, List.of(2)));
        sendValue(0, "1".repeat(110 * BrokerProxy.BLOCK_BYTES));
        clientProxy.setBlockDelay(Duration.ofMillis(110));

        readUntil(connectLog(firstBroker.getAddress(), Map.of()), batch -> batch.hasBacklog() || batch.hasProgress());

        assertThat(position.getOffsets()).containsEntry(0, 0L);
    }

    @Test
    void readsOnePartitionAndReportsAnotherWhoseConnectionsFail() throws Exception {
        startBrokers(Map.of(0, List.of(1), 1, List.of(2)));
        sendValue(0, "a");
        sendValue(1, "b");
        EventLog log = connectLog(firstBroker.getAddress(), Map.of());
        readUntil(log, _ -> position.getOffsets().equals(Map.of(0, 1L, 1, 1L)));

        clientProxy.stopForwarding(new byte[0]);
        readUntil(log, batch -> batch.getOutage().startsWith("Cannot read partition 1 "));
        sendValue(0, "c");
        readUntil(log, _ -> position.getOffsets().equals(Map.of(0, 2L, 1, 1L)));
    }

    @Test
    void reportsOutageWhenOnlyTheAdminClientHasAConnection() throws Exception {
        startBrokers(Map.of(0, List.of(2)));
        sendValue(0, "a");
        EventLog log = connectLog(clientProxy.getAddress(), Map.of());
        log.describeTopic().join();

        clientProxy.refuseNewConnections();

        readUntil(log, batch -> batch.getOutage().startsWith("Cannot read partition 0 "));
    }

    @Test
    void retriesShortLogOfDeposedLeader() throws Exception {
        Admin admin = startBrokers(Map.of(0, List.of(2, 1)));
        sendValue(0, "a");
        controllerProxy.stopForwarding(new byte[0]);
        clientProxy.stopForwarding(new byte[0]);
        Waits.waitUntil("the first broker leads", TestCluster.TIMEOUT, () -> readLeaderId(admin) == 1);
        for (String value : List.of("b", "c", "d")) {
            sendValue(0, value);
        }
        readUntil(
                connectLog(firstBroker.getAddress(), Map.of()),
                _ -> position.getOffsets().equals(Map.of(0, 4L)));

        clientProxy.forwardTo(secondBrokerAddress);
        assertThatThrownBy(() -> readUntil(connectLog(clientProxy.getAddress(), Map.of()), _ -> false))
                .cause()
                .isInstanceOfSatisfying(
                        CinderException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.SOURCE_UNAVAILABLE));
    }

    @Test
    void readsWhileABrokerWithoutReplicasDoesNotAnswer() throws Exception {
        startBrokers(Map.of(0, List.of(1)));
        sendValue(0, "a");
        EventLog log = connectLog(firstBroker.getAddress(), Map.of());
        readUntil(log, EventBatch::hasProgress);

        try (KafkaProducer<String, String> producer = firstBroker.createProducer(Map.of("enable.idempotence", false))) {
            producer.send(new ProducerRecord<>(TOPIC, 0, null, "b")).get();
            readUntil(log, EventBatch::hasProgress);
            long requestCount = countMetadataRequests();
            clientProxy.setBlockDelay(Duration.ofHours(1));
            for (int index = 0; index < 10; index++) {
                producer.send(new ProducerRecord<>(TOPIC, 0, null, "c")).get();
                readUntil(log, EventBatch::hasProgress);
            }
            assertThat(countMetadataRequests() - requestCount).isLessThan(5);
        }
    }

    @Test
    void readsFromTheReplicaInTheRackOfTheNode() throws Exception {
        startBrokers(Map.of(0, List.of(1, 2)));
        sendValue(0, "1".repeat(500_000));
        RoutineLoadSpec spec = createSpec(firstBroker.getAddress(), Map.of());
        long initialBytes = clientProxy.getForwardedBytes();

        readUntil(connectLog(KafkaSettings.applyNodeRack(spec, KafkaBroker.SECOND_RACK)), EventBatch::hasProgress);

        assertThat(clientProxy.getForwardedBytes() - initialBytes).isGreaterThan(500_000);
    }

    /// Counts the topic descriptions that all brokers of this JVM have served.
    private static long countMetadataRequests() {
        return KafkaYammerMetrics.defaultRegistry().allMetrics().entrySet().stream()
                .filter(metric ->
                        metric.getKey().getMBeanName().contains("name=RequestsPerSec,request=DescribeTopicPartitions"))
                .mapToLong(metric -> ((Metered) metric.getValue()).count())
                .sum();
    }

    @Test
    void readsTheRecordsBeforeTheStartUnderAConsumerQuota() throws Exception {
        Admin admin = startBrokers(Map.of(0, List.of(1), 1, List.of(1)));
        // Each record takes most of a quota window, so the broker holds back the second one for over 10 s.
        sendValue(0, "1".repeat(190_000));
        sendValue(1, "2".repeat(190_000));
        var client = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "throttled"));
        admin.alterClientQuotas(List.of(new ClientQuotaAlteration(
                        client, List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", 20_000.0)))))
                .all()
                .get();
        EventLog log = connectLog(firstBroker.getAddress(), Map.of("property.client.id", "throttled"));

        assertThat(log.readPrecedingRecords(Map.of(0, 1L, 1, 1L)).join()).containsOnlyKeys(0, 1);
    }

    private Admin startBrokers(Map<Integer, List<Integer>> replicasByPartition) throws Exception {
        clientProxy = addResource(new BrokerProxy());
        controllerProxy = addResource(new BrokerProxy());
        secondBrokerAddress = "127.0.0.1:"
                + addResource(PortRange.reserveAddresses(1))
                        .getAddresses()
                        .getFirst()
                        .port();
        clientProxy.forwardTo(secondBrokerAddress);
        firstBroker = addResource(KafkaBroker.startFirstBroker(controllerProxy));
        addResource(KafkaBroker.startSecondBroker(
                controllerProxy.getAddress(), secondBrokerAddress, clientProxy.getAddress()));
        Admin admin = addResource(Admin.create(Map.of("bootstrap.servers", firstBroker.getAddress())));
        String topicId = admin.createTopics(List.of(new NewTopic(TOPIC, replicasByPartition)))
                .topicId(TOPIC)
                .get()
                .toString();
        position =
                new TopicOffsets(topicId, Maps.transformValues(replicasByPartition, _ -> TopicOffsets.Position.of(0)));
        return admin;
    }

    private static int readLeaderId(Admin admin) {
        return admin.describeTopics(List.of(TOPIC))
                .allTopicNames()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .get(TOPIC)
                .partitions()
                .getFirst()
                .leader()
                .id();
    }

    private void sendValue(int partition, String value) throws Exception {
        try (KafkaProducer<String, String> producer = firstBroker.createProducer(Map.of("enable.idempotence", false))) {
            producer.send(new ProducerRecord<>(TOPIC, partition, null, value)).get();
        }
    }

    private EventLog connectLog(String address, Map<String, String> clientProperties) {
        return connectLog(createSpec(address, clientProperties));
    }

    private static RoutineLoadSpec createSpec(String address, Map<String, String> clientProperties) {
        Map<String, String> properties = new HashMap<>(clientProperties);
        properties.put(KafkaSettings.BROKER_LIST, address);
        return new RoutineLoadSpec(
                TOPIC, "", List.of(), 1, new RoutineLoadSpec.ErrorTolerance(0, 0, 1), Map.of(), properties);
    }

    private EventLog connectLog(RoutineLoadSpec spec) {
        var log = new KafkaEventLog(spec, UnaryOperator.identity(), Runnable::run);
        resources.add(log::close);
        return log;
    }

    private void readUntil(EventLog log, Predicate<EventBatch> condition) {
        Waits.waitUntil("a batch meets the condition", TestCluster.TIMEOUT, () -> {
            EventBatch batch = log.fetchBatch(position, MAX_BATCH_BYTES).join();
            position = batch.getEnd();
            return condition.test(batch);
        });
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.add(resource);
        return resource;
    }
}

package io.cinder.tests.kafka;

import static io.cinder.tests.kafka.TopicFixture.FROM_BEGINNING;
import static io.cinder.tests.kafka.TopicFixture.ONLY_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.client.CinderClient;
import io.cinder.client.ClientConfig;
import io.cinder.tests.harness.LoopbackCertificate;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutineLoadTest extends RoutineLoadTestBase {
    @Test
    void appliesChangesByKeyThroughAColumnChange() throws Exception {
        try (TopicFixture topic = createTopic(2)) {
            topic.executeStatement("DROP TABLE events");
            topic.executeStatement(
                    "CREATE TABLE events (id INT, changed INT) PRIMARY KEY (id) PROPERTIES ('function_column.sequence_col' = 'changed')");
            topic.sendValues(0, List.of("1,5,put", "1,5,drop", "2,5,drop", "2,5,put", "3,9,put", "4,1,put"));
            topic.sendValues(1, List.of("3,8,drop", "4,2,drop"));
            topic.createJob(
                    "WITH MERGE COLUMNS (id, changed, kind), DELETE ON kind = 'drop', ORDER BY changed",
                    TopicFixture.FROM_BEGINNING);
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(2, 3);

            topic.executeStatement("ALTER TABLE events MODIFY COLUMN changed BIGINT");
            topic.sendValues(0, List.of("1,5000000000,put"));
            Waits.waitUntil(
                    "the key has returned",
                    TestCluster.TIMEOUT,
                    () -> topic.readIdsWhenCaughtUp().contains(1));
        }
    }

    @Test
    void updatesSomeColumnsOfAKeyTable() throws Exception {
        try (TopicFixture topic = createTopic(1)) {
            topic.executeStatement("DROP TABLE events");
            topic.executeStatement("CREATE TABLE events (id INT, name STRING, units INT) PRIMARY KEY (id)");
            topic.executeStatement("INSERT INTO events VALUES (1, 'kept', 1)");
            topic.sendValues(0, List.of("1,5", "2,6", "1,7"));
            topic.createJob("COLUMNS (id, units) PROPERTIES ('partial_update' = 'true')", TopicFixture.FROM_BEGINNING);

            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2);
            assertThat(topic.queryRows("SELECT * FROM events ORDER BY id")).containsExactly("1|kept|7", "2|null|6");
        }
    }

    @Test
    void commitsDeltasOfMaterializedView() throws Exception {
        try (TopicFixture topic = createTopic(2)) {
            String query = "SELECT id % 2, COUNT(*), SUM(id) FROM events GROUP BY 1";
            topic.executeStatement("CREATE MATERIALIZED VIEW totals AS " + query);
            topic.createJob("COLUMNS (id)", TopicFixture.FROM_BEGINNING);
            for (int round = 1; round <= 3; round++) {
                topic.sendValues(0, List.of("1", "2"));
                topic.sendValues(1, List.of("3"));
                assertThat(topic.readIdsWhenCaughtUp()).hasSize(3 * round);

                assertThat(topic.queryRows("EXPLAIN " + query)).contains("Materialized view 'totals' is used");
                assertThat(topic.queryRows(query + " ORDER BY 1"))
                        .containsExactly(
                                "0|%d|%d".formatted(round, 2 * round), "1|%d|%d".formatted(2 * round, 4 * round));
            }
        }
    }

    @Test
    void mapsFiltersAndStartsAtATime() throws Exception {
        try (var topic = createTopic(2);
                KafkaProducer<String, String> producer = topic.createProducer(Map.of())) {
            for (int second = 0; second < 4; second++) {
                long timestampMillis = Instant.parse("2020-01-08T10:00:00Z")
                        .plusSeconds(second)
                        .toEpochMilli();
                producer.send(new ProducerRecord<>(topic.name, 1, timestampMillis, null, second + "|x"))
                        .get();
            }
            topic.createJob(
                    "COLUMNS TERMINATED BY '|', COLUMNS (code, note, id = code * 10, part = __kafka_partition, pos = __kafka_offset, sent_at = __kafka_timestamp), WHERE id <> 20",
                    "'property.kafka_default_offsets' = '2020-01-08 10:00:01'");

            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(10, 30);
            assertThat(topic.queryRows("SELECT part, pos, sent_at FROM events ORDER BY id"))
                    .containsExactly("1|1|2020-01-08 10:00:01", "1|3|2020-01-08 10:00:03");
            assertThat(topic.showJob()).containsEntry("Progress", "{\"0\":\"-1\",\"1\":\"3\"}");
            assertThat(topic.showJob().get("Statistic")).contains("\"totalRows\":3", "\"unselectedRows\":1");
        }
    }

    @Test
    void refusesStartTimeWithTwoMeanings() throws Exception {
        try (var topic = createTopic(1);
                KafkaProducer<String, String> producer = topic.createProducer(Map.of())) {
            // In Berlin, the first two times are both 02:30.
            for (int hour = 0; hour < 3; hour++) {
                Instant time = Instant.parse("2020-10-25T00:30:00Z").plus(Duration.ofHours(hour));
                producer.send(new ProducerRecord<>(topic.name, 0, time.toEpochMilli(), null, Integer.toString(hour)))
                        .get();
            }
            topic.executeStatement("DROP TABLE events");
            topic.executeStatement("CREATE TABLE events (id BIGINT) PROPERTIES ('time_zone' = 'Europe/Berlin')");
            String start = "'property.kafka_default_offsets' = '2020-10-25 %s'";

            assertThatThrownBy(() -> topic.createJob(ONLY_ID, start.formatted("01:30:00")))
                    .hasMessageContainingAll("UTC", "Europe/Berlin");
            assertThatThrownBy(() ->
                            topic.createJob("PROPERTIES ('timezone' = 'Europe/Berlin')", start.formatted("02:30:00")))
                    .hasMessageContaining("occurs twice");
            topic.createJob(ONLY_ID, start.formatted("02:30:00+01:00"));
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2);

            topic.executeStatement("STOP ROUTINE LOAD FOR job");
            topic.createJob(
                    "PROPERTIES ('timezone' = '+08:00', 'offset_group' = 'other')", start.formatted("10:30:00"));
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2, 2);
        }
    }

    @Test
    void chargesTheInvalidRecordsOfABacklogToTheirOwnWindows() throws Exception {
        try (var topic = createTopic(1)) {
            topic.sendValues(
                    0,
                    IntStream.range(0, 1_000)
                            .mapToObj(id -> id % 200 == 7 || id == 810 ? "invalid" : id)
                            .toList());

            topic.createJob(
                    ONLY_ID + " PROPERTIES ('max_error_number' = '1', 'max_batch_rows' = '10')", FROM_BEGINNING);

            assertThat(topic.waitUntilPaused()).contains("offset 810");
            assertThat(topic.queryRows("SELECT COUNT(DISTINCT id), COUNT(*) FROM events WHERE id < 807"))
                    .containsExactly("803|803");
        }
    }

    @Test
    void restoresPausedJobAtTheOffsetsOfItsRows() throws Exception {
        try (var topic = createTopic(1)) {
            topic.sendValues(0, List.of(1, 2));
            topic.createJob(ONLY_ID, FROM_BEGINNING);
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2);
            topic.executeStatement("CREATE REPOSITORY topics WITH LOCAL ON LOCATION 'file://%s/topics'"
                    .formatted(cluster.getLocalCluster().getImportDirectory()));
            cluster.runBackupJob(topic.name, "BACKUP SNAPSHOT early TO topics");
            topic.sendValues(0, List.of(3));
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2, 3);

            topic.executeStatement("DROP TABLE events");
            cluster.runBackupJob(topic.name, "RESTORE SNAPSHOT early FROM topics");

            assertThat(topic.showJob()).containsEntry("State", "PAUSED");
            assertThat(topic.queryRows("SELECT id FROM events ORDER BY id")).containsExactly("1", "2");
            topic.executeStatement("RESUME ROUTINE LOAD FOR job");
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2, 3);
        }
    }

    @Test
    void continuesFromStoredOffsetsAndRefusesToSkipOrRepeat() throws Exception {
        try (var topic = createTopic(1)) {
            topic.sendValues(0, List.of(1, 2));
            assertThatThrownBy(() -> topic.createJob(ONLY_ID, "'kafka_partitions' = '0'"))
                    .hasMessageContaining("no stored offset");
            topic.createJob(ONLY_ID, FROM_BEGINNING);
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2);
            assertThatThrownBy(() -> topic.executeStatement(
                            "CREATE ROUTINE LOAD other ON events FROM KAFKA ('kafka_broker_list' = '%s', 'kafka_topic' = '%s')"
                                    .formatted(broker.getAddress(), topic.name)))
                    .hasMessageContaining("'job' already loads");

            topic.executeStatement("STOP ROUTINE LOAD FOR job");
            topic.sendValues(0, List.of(3));
            assertThatThrownBy(() -> topic.createJob(ONLY_ID, "'kafka_partitions' = '0', 'kafka_offsets' = '0'"))
                    .hasMessageContaining("repeat offsets 0-1");
            assertThatThrownBy(
                            () -> topic.createJob(ONLY_ID, "'kafka_partitions' = '0', 'kafka_offsets' = 'OFFSET_END'"))
                    .hasMessageContaining("skip offsets 2-2");
            topic.createJob(ONLY_ID, FROM_BEGINNING);
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2, 3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void hidesInvalidRecordFromLogsAndFromUserWithoutSelect(int maxErrorCount) throws Exception {
        try (var topic = createTopic(1);
                var loader = new CinderClient(ClientConfig.of(
                        cluster.getLocalCluster().getClientConfig().nodeUrls(), topic.name, "loader-password"))) {
            topic.executeStatement("CREATE USER %s IDENTIFIED BY 'loader-password'".formatted(topic.name));
            topic.executeStatement("GRANT LOAD ON %s.events TO %s".formatted(topic.name, topic.name));
            topic.sendValues(0, List.of("private-field", "private-field"));
            topic.createJob(
                    ONLY_ID + " PROPERTIES ('max_error_number' = '%d')".formatted(maxErrorCount), FROM_BEGINNING);
            assertThat(topic.waitUntilPaused()).contains("private-field");

            assertThat(loader.executeQuery(topic.name, "SHOW ROUTINE LOAD")
                            .rows()
                            .toString())
                    .contains("offset %d is invalid".formatted(maxErrorCount))
                    .doesNotContain("private-field");
            assertThatThrownBy(() -> loader.executeQuery(topic.name, "SHOW ROUTINE LOAD ERRORS FOR job"))
                    .hasMessageContaining("SELECT");
            assertThat(cluster.getLocalCluster().getProcesses())
                    .allSatisfy(process ->
                            assertThat(process.getLogFile()).content().doesNotContain("private-field"));
        }
    }

    @Test
    void readsAddedPartitionsWholeAndReportsLagWhilePaused() throws Exception {
        try (var topic = createTopic(2)) {
            topic.sendValues(0, List.of(1));
            topic.createJob(
                    ONLY_ID, "'property.kafka_default_offsets' = 'OFFSET_END', 'property.group.id' = 'monitors'");
            topic.admin
                    .createPartitions(Map.of(topic.name, NewPartitions.increaseTo(4)))
                    .all()
                    .get();
            topic.sendValues(3, List.of(2, 3));
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(2, 3);

            topic.executeStatement("PAUSE ROUTINE LOAD FOR job");
            topic.sendValues(3, List.of(4, 5, 6));
            assertThat(topic.showJob()).containsEntry("Lag", "{\"0\":0,\"1\":0,\"2\":0,\"3\":3}");
            String expectedSample = "cinder_routine_load_lag{database=\"%s\",partition=\"3\",routine_load=\"job\"} 3.0"
                    .formatted(topic.name);
            Waits.waitUntil(
                    "a node exports the lag",
                    TestCluster.TIMEOUT,
                    () -> IntStream.range(0, cluster.getNodes().size())
                            .anyMatch(index -> cluster.sendRequest(index, RawRequest.ofGet("/metrics"))
                                    .body()
                                    .contains(expectedSample)));
            Waits.waitUntil(
                    "the consumer group has the offsets",
                    TestCluster.TIMEOUT,
                    () -> new OffsetAndMetadata(2)
                            .equals(topic.admin
                                    .listConsumerGroupOffsets("monitors")
                                    .partitionsToOffsetAndMetadata()
                                    .toCompletionStage()
                                    .toCompletableFuture()
                                    .join()
                                    .get(new TopicPartition(topic.name, 3))));
        }
    }

    @Test
    void passesTransactionMarkersAndAbortedRecords() throws Exception {
        try (var topic = createTopic(1);
                KafkaProducer<String, String> producer = topic.createProducer(Map.of("transactional.id", topic.name))) {
            topic.createJob(ONLY_ID, FROM_BEGINNING);
            producer.initTransactions();
            sendTransaction(producer, topic.name, producer::commitTransaction, 1, 2, 3, 4);
            sendTransaction(producer, topic.name, producer::abortTransaction, 5, 6);
            sendTransaction(producer, topic.name, producer::commitTransaction, 7);
            Waits.waitUntil(
                    "the last marker is consumed",
                    TestCluster.TIMEOUT,
                    () -> topic.showJob().get("NextOffsets").equals("{\"0\":10}"));
            sendTransaction(producer, topic.name, producer::abortTransaction, 8);
            Waits.waitUntil(
                    "a batch without rows commits",
                    TestCluster.TIMEOUT,
                    () -> topic.showJob().get("NextOffsets").equals("{\"0\":12}"));
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2, 3, 4, 7);

            // Only aborted records and a marker precede this start.
            topic.executeStatement("STOP ROUTINE LOAD FOR job");
            sendTransaction(
                    producer,
                    topic.name,
                    producer::abortTransaction,
                    IntStream.range(10, 30).toArray());
            sendTransaction(producer, topic.name, producer::commitTransaction, 9);
            topic.createJob(ONLY_ID, "'kafka_partitions' = '0', 'kafka_offsets' = '33', 'force' = 'true'");
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2, 3, 4, 7, 9);
        }
    }

    @Test
    void passesTheOffsetGapsOfACompactedTopic() throws Exception {
        try (var topic = new TopicFixture(
                        cluster,
                        broker,
                        1,
                        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
                KafkaProducer<String, String> producer = topic.createProducer(Map.of())) {
            for (int offset = 0; offset < 13; offset++) {
                String key = offset <= 3 ? "first" : offset <= 11 ? "second" : "third";
                producer.send(new ProducerRecord<>(topic.name, key, Integer.toString(offset)))
                        .get();
            }
            waitUntilCompacted(new TopicPartition(topic.name, 0), 3);
            topic.createJob(ONLY_ID, FROM_BEGINNING);

            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(3, 11, 12);
            String statistics = topic.showJob().get("Statistic");
            Waits.sleepFor(Duration.ofMillis(600));
            assertThat(topic.showJob().get("Statistic"))
                    .as("no empty batches follow")
                    .isEqualTo(statistics);
        }
    }

    @Test
    void pausesAtAMalformedRecordUntilSkippingIsAllowed() throws Exception {
        try (var topic = createTopic(1)) {
            topic.sendValues(
                    0,
                    IntStream.range(0, 10)
                            .mapToObj(id -> id == 5 ? "{\"sku\":" : "{\"id\":" + id + "}")
                            .toList());
            topic.createJob("PROPERTIES ('format' = 'json')", FROM_BEGINNING);
            assertThat(topic.waitUntilPaused()).contains("partition 0, offset 5");
            assertThat(topic.queryRows("SELECT COUNT(*) FROM events")).containsExactly("5");

            topic.executeStatement("ALTER ROUTINE LOAD FOR job PROPERTIES ('max_error_number' = '1')");
            topic.executeStatement("RESUME ROUTINE LOAD FOR job");
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(0, 1, 2, 3, 4, 6, 7, 8, 9);
            assertThat(topic.queryRows("SHOW ROUTINE LOAD ERRORS FOR job"))
                    .singleElement()
                    .asString()
                    .startsWith("0|5|null|{\"sku\":|malformed JSON");
            assertThat(topic.showJob().get("Statistic")).contains("\"totalRows\":10,\"loadedRows\":9,\"errorRows\":1");

            topic.sendValues(0, List.of("{\"id\":\"x\"}"));
            assertThat(topic.waitUntilPaused()).contains("offset 10", "column id");
        }
    }

    @Test
    void authenticatesWithSaslAndHidesThePassword() throws Exception {
        try (var topic = createTopic(1)) {
            topic.sendValues(0, List.of(1));
            String create =
                    "CREATE ROUTINE LOAD job ON events COLUMNS (id) FROM KAFKA ('kafka_broker_list' = '%s', 'kafka_topic' = '%s', %s, 'property.security.protocol' = 'SASL_PLAINTEXT', 'property.sasl.mechanism' = 'PLAIN', 'property.sasl.username' = '%s', "
                            .formatted(broker.getSecureAddress(), topic.name, FROM_BEGINNING, KafkaBroker.SASL_USER);
            assertThatThrownBy(() -> topic.executeStatement(create + "'property.sasl.jaas.config' = 'x')"))
                    .hasMessageContaining("does not support 'property.sasl.jaas.config'");
            assertThatThrownBy(() -> topic.executeStatement(create + "'property.sasl.password' = 'wrong')"))
                    .hasMessageContaining("Authentication failed");

            topic.executeStatement(create + "'property.sasl.password' = '" + KafkaBroker.SASL_PASSWORD + "')");
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1);
            assertThat(topic.showJob().toString())
                    .contains("\"property.sasl.password\":\"******\"")
                    .doesNotContain("word;1");
            assertThat(cluster.findFilesContaining("word;1")).isEmpty();

            topic.executeStatement("PAUSE ROUTINE LOAD FOR job");
            assertThatThrownBy(() ->
                            topic.executeStatement("ALTER ROUTINE LOAD FOR job FROM KAFKA ('kafka_broker_list' = '%s')"
                                    .formatted(broker.getAddress())))
                    .hasMessageContaining("must also state property.sasl.password");
        }
    }

    @Test
    void connectsWithMutualTlsAndHidesTheKey(@TempDir Path directory) throws Exception {
        var files = LoopbackCertificate.create(directory);
        String certificate = Files.readString(files.certificateFile());
        String key = Files.readString(files.keyFile());
        try (var tlsBroker = new KafkaBroker(Map.of(
                        "listener.security.protocol.map",
                        "PLAINTEXT:PLAINTEXT,SECURE:SSL,CONTROLLER:PLAINTEXT",
                        "ssl.client.auth",
                        "required",
                        "ssl.keystore.type",
                        "PEM",
                        "ssl.keystore.key",
                        key,
                        "ssl.keystore.certificate.chain",
                        certificate,
                        "ssl.truststore.type",
                        "PEM",
                        "ssl.truststore.certificates",
                        certificate));
                var topic = new TopicFixture(cluster, tlsBroker, 1, Map.of())) {
            topic.sendValues(0, List.of(1));
            String create =
                    "CREATE ROUTINE LOAD job ON events COLUMNS (id) FROM KAFKA ('kafka_broker_list' = '%s', 'kafka_topic' = '%s', %s, 'property.security.protocol' = 'SSL', 'property.ssl.keystore.key' = '%s', 'property.ssl.keystore.certificate.chain' = '%s'"
                            .formatted(tlsBroker.getSecureAddress(), topic.name, FROM_BEGINNING, key, certificate);

            assertThatThrownBy(() -> topic.executeStatement(create + ")")).hasMessageContaining("certification path");
            topic.executeStatement(create + ", 'property.ssl.truststore.certificates' = '" + certificate + "')");

            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1);
            assertThat(topic.showJob().toString()).doesNotContain("PRIVATE KEY");
        }
    }

    @Test
    void usesTheLoadMemoryBudgetOnlyWhileRunning() throws Exception {
        try (var topic = createTopic(1)) {
            topic.createJob(ONLY_ID, FROM_BEGINNING);
            Waits.waitUntil("a task has reserved memory", TestCluster.TIMEOUT, () -> !isLoadMemoryFree());

            topic.executeStatement("PAUSE ROUTINE LOAD FOR job");
            Waits.waitUntil("the task has released its memory", TestCluster.TIMEOUT, this::isLoadMemoryFree);
        }
    }

    private boolean isLoadMemoryFree() {
        return IntStream.range(0, cluster.getNodes().size())
                .allMatch(index -> cluster.sendRequest(index, RawRequest.ofGet("/metrics"))
                        .body()
                        .contains("cinder_load_memory_bytes 0.0"));
    }

    private static void sendTransaction(
            KafkaProducer<String, String> producer, String topic, Runnable ending, int... ids) throws Exception {
        producer.beginTransaction();
        for (int id : ids) {
            producer.send(new ProducerRecord<>(topic, Integer.toString(id))).get();
        }
        ending.run();
    }

    private void waitUntilCompacted(TopicPartition partition, int expectedRecordCount) {
        try (var consumer = new KafkaConsumer<>(
                Map.<String, Object>of("bootstrap.servers", broker.getAddress(), "fetch.max.wait.ms", 20),
                new StringDeserializer(),
                new StringDeserializer())) {
            consumer.assign(List.of(partition));
            long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
            Waits.waitUntil("the topic is compacted", TestCluster.TIMEOUT, () -> {
                consumer.seekToBeginning(List.of(partition));
                int recordCount = 0;
                while (consumer.position(partition) < endOffset) {
                    recordCount += consumer.poll(Duration.ofMillis(100)).count();
                }
                return recordCount == expectedRecordCount;
            });
        }
    }
}

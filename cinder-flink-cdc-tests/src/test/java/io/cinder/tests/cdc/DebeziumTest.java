package io.cinder.tests.cdc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Futures;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tests.kafka.KafkaBroker;
import io.cinder.tools.cluster.PortRange;
import io.cinder.tools.support.Waits;
import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.Closeable;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Mirrors one table through Debezium and Kafka, in each form of change event.
class DebeziumTest {
    private static final String CONNECT_PACKAGE = "org.apache.flink.cdc.connectors.shaded.org.apache.kafka.connect.";
    private static final String QUERY =
            "SELECT id, name, price, due_on, DATE_FORMAT(seen_at, '%1$s'), DATE_FORMAT(exact_at, '%1$s') FROM %2$s ORDER BY id";

    /// Each has a topic, a job and a table of its name.
    private enum EventForm {
        ENVELOPE,
        ENVELOPE_WITHOUT_SCHEMA,
        FLAT,
        FLAT_WITHOUT_SCHEMA;

        boolean hasSchema() {
            return this == ENVELOPE || this == FLAT;
        }
    }

    @Test
    void mirrorsATableFromEachFormOfEvent(@TempDir Path directory) throws Exception {
        try (PortRange ports = PortRange.reserveAddresses(1);
                var source = new SourceDatabase(
                        directory, ports.getAddresses().getFirst().port());
                var broker = new KafkaBroker();
                var producer = new KafkaProducer<>(
                        Map.of("bootstrap.servers", broker.getAddress()),
                        new StringSerializer(),
                        new StringSerializer());
                TestCluster cluster = TestCluster.start(options -> {
                    options.coordinatorCount = 1;
                    options.nodeCount = 3;
                })) {
            String columns =
                    "id INT NOT NULL, name VARCHAR(20) NOT NULL, price DECIMAL(12,2), due_on DATE, seen_at DATETIME(3), exact_at DATETIME(6)";
            source.executeStatements(
                    "CREATE TABLE items (%s, PRIMARY KEY (id))".formatted(columns),
                    "INSERT INTO items VALUES (1, 'größe', -12.34, '1969-12-31', '1970-06-01 10:00:00.125', '2027-01-08 10:00:00.123456'), (2, '', 0, NULL, NULL, NULL)");
            String database = cluster.createDatabase();
            try (Closer engines = Closer.create()) {
                for (EventForm form : EventForm.values()) {
                    var hasEvent = new CountDownLatch(1);
                    engines.register(startEngine(form, source, event -> {
                        Futures.getUnchecked(
                                producer.send(new ProducerRecord<>(form.name(), event.key(), event.value())));
                        hasEvent.countDown();
                    }));
                    assertThat(hasEvent.await(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                            .isTrue();
                    cluster.getClient()
                            .executeStatement(
                                    database,
                                    "CREATE TABLE %s (%s) PRIMARY KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2"
                                            .formatted(form, columns));
                    cluster.getClient().executeStatement(database, """
                            CREATE ROUTINE LOAD %1$s ON %1$s PROPERTIES ('format' = 'json', 'envelope' = 'debezium' %2$s)
                            FROM KAFKA ('kafka_broker_list' = '%3$s', 'kafka_topic' = '%1$s', 'property.kafka_default_offsets' = 'OFFSET_BEGINNING')""".formatted(
                            form, form.hasSchema() ? "" : ", 'decimal_encoding' = 'base64'", broker.getAddress()));
                }
                assertMirrored(source, cluster, database);
                source.executeStatements(
                        "INSERT INTO items SELECT seq, 'new', seq / 100, '2027-01-08', NOW(3), NOW(6) FROM seq_10_to_500",
                        "UPDATE items SET price = 9999999999.99, name = 'changed' WHERE id % 3 = 0",
                        "DELETE FROM items WHERE id % 2 = 0",
                        "UPDATE items SET id = id + 1 WHERE id % 10 = 1");
                cluster.getNodes().getFirst().kill();
                source.executeStatements(
                        "DELETE FROM items WHERE id % 7 = 0", "INSERT INTO items (id, name) VALUES (4, 'again')");
                assertMirrored(source, cluster, database);
            }
        }
    }

    private static Closeable startEngine(
            EventForm form, SourceDatabase source, Consumer<ChangeEvent<String, String>> consumer) {
        var settings = new Properties();
        settings.putAll(Map.of(
                "name",
                form.name(),
                "connector.class",
                "io.debezium.connector.mysql.MySqlConnector",
                "offset.storage",
                CONNECT_PACKAGE + "storage.MemoryOffsetBackingStore",
                "database.history",
                "io.debezium.relational.history.MemoryDatabaseHistory",
                "database.server.name",
                form.name(),
                "database.server.id",
                "" + (5700 + List.of(EventForm.values()).indexOf(form)),
                "database.include.list",
                SourceDatabase.NAME,
                "include.schema.changes",
                "false",
                "converter.schemas.enable",
                "" + form.hasSchema()));
        settings.putAll(Map.of(
                "database.hostname",
                "127.0.0.1",
                "database.port",
                "" + source.getPort(),
                "database.user",
                SourceDatabase.USER,
                "database.password",
                SourceDatabase.PASSWORD));
        if (form == EventForm.FLAT || form == EventForm.FLAT_WITHOUT_SCHEMA) {
            settings.putAll(Map.of(
                    "transforms", "flatten",
                    "transforms.flatten.type", "io.debezium.transforms.ExtractNewRecordState",
                    "transforms.flatten.delete.handling.mode", "rewrite"));
        }
        DebeziumEngine<?> engine = DebeziumEngine.create(Json.class)
                .using(settings)
                .notifying(consumer)
                .build();
        Thread.ofPlatform().daemon().start(engine);
        return engine;
    }

    private static void assertMirrored(SourceDatabase source, TestCluster cluster, String database)
            throws SQLException {
        String timeFormat = "%Y-%m-%d %H:%i:%s.%f";
        List<String> expectedRows = source.queryRows(QUERY.formatted(timeFormat, "items"));
        for (EventForm form : EventForm.values()) {
            Supplier<List<String>> mirror = () -> cluster.queryRows(database, QUERY.formatted(timeFormat, form));
            Supplier<String> job = () ->
                    cluster.queryRows(database, "SHOW ROUTINE LOAD FOR " + form).toString();
            Waits.pollCondition(
                    TestCluster.TIMEOUT,
                    () -> mirror.get().equals(expectedRows) || job.get().contains("PAUSED"));
            assertThat(mirror.get()).as(job).isEqualTo(expectedRows);
        }
    }
}

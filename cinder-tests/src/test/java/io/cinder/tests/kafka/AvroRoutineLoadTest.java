package io.cinder.tests.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.Waits;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

class AvroRoutineLoadTest extends RoutineLoadTestBase {
    private static final String ID_SCHEMA = "{'type':'record','name':'r','fields':[{'name':'id','type':'int'}]}";
    private static final String AVRO = "PROPERTIES ('format' = 'avro')";
    private static final String TOLERANT_AVRO = "PROPERTIES ('format' = 'avro', 'max_error_number' = '100')";
    private static final String CREDENTIALS = "reader:p%40ss%2Fword@";

    @Test
    void followsSchemaChangesThroughAnOutageOfTheRegistry() throws Exception {
        try (TopicFixture topic = createTopic(1);
                var registry = new MockSchemaRegistry()) {
            registry.registerSchema(1, ID_SCHEMA);
            sendRecords(topic, registry.encodeRecord(1, 1), new byte[0], "not Avro".getBytes(UTF_8));
            topic.createJob(TOLERANT_AVRO, formatSource(registry, CREDENTIALS));
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1);
            assertThat(topic.showJob().get("DataSourceProperties"))
                    .contains("******")
                    .doesNotContain("word");

            topic.executeStatement("ALTER TABLE events ADD COLUMN store STRUCT<number: INT, city: STRING>");
            registry.registerSchema(
                    2,
                    "{'type':'record','name':'r','fields':[{'name':'event_id','aliases':['id'],'type':'long'},{'name':'store','type':'retail.Store'}]}",
                    "{'type':'record','name':'retail.Store','fields':[{'name':'number','type':'int'},{'name':'city','type':'string'}]}");
            registry.isAvailable = false;
            sendRecords(topic, registry.encodeRecord(2, 2L, List.of(7, "Oslo")), registry.encodeRecord(1, 3));
            Waits.waitUntil(
                    "the job shows the outage",
                    TestCluster.TIMEOUT,
                    () -> topic.showJob().get("OtherMsg").contains("status=503"));
            registry.isAvailable = true;

            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2, 3);
            assertThat(topic.queryRows("SELECT store.city FROM events ORDER BY id"))
                    .containsExactly("null", "Oslo", "null");
            assertThat(topic.queryRows("SHOW ROUTINE LOAD ERRORS FOR job"))
                    .singleElement()
                    .asString()
                    .startsWith("0|2|")
                    .contains("zero byte");
            assertThat(topic.queryRows("SHOW ROUTINE LOAD OFFSETS FOR job")).containsExactly("0|5");
        }
    }

    @Test
    void pausesAtRefusedCredentialsAndAtAnUnknownSchemaWhateverItsTolerance() throws Exception {
        try (TopicFixture topic = createTopic(1);
                var registry = new MockSchemaRegistry();
                var otherRegistry = new MockSchemaRegistry()) {
            registry.registerSchema(1, ID_SCHEMA);
            otherRegistry.registerSchema(2, ID_SCHEMA);
            sendRecords(
                    topic, registry.encodeRecord(1, 1), otherRegistry.encodeRecord(2, 2), registry.encodeRecord(1, 3));
            topic.createJob(TOLERANT_AVRO, formatSource(registry, "reader:wrong@"));
            assertThat(topic.waitUntilPaused()).contains("refuses the credentials");

            assertThatThrownBy(() -> alterRegistry(topic, "url", "http://" + otherRegistry.getAddress()))
                    .hasMessageContaining("must also state confluent.schema.registry.basic.auth.user.info");
            alterRegistry(topic, "basic.auth.user.info", "reader:" + MockSchemaRegistry.PASSWORD);
            topic.executeStatement("RESUME ROUTINE LOAD FOR job");
            assertThat(topic.waitUntilPaused()).contains("offset 1 of partition 0 has schemaId=2", "status=404");
            assertThat(topic.queryRows("SELECT id FROM events")).containsExactly("1");

            registry.registerSchema(2, ID_SCHEMA);
            topic.executeStatement("RESUME ROUTINE LOAD FOR job");
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2, 3);
        }
    }

    @Test
    void appliesDebeziumEnvelopesToAKeyTable() throws Exception {
        try (TopicFixture topic = createTopic(1);
                var registry = new MockSchemaRegistry()) {
            topic.executeStatement("DROP TABLE events");
            topic.executeStatement(
                    "CREATE TABLE events (id INT, price DECIMAL(9, 2), changed DATETIME(6)) PRIMARY KEY (id)");
            registry.registerSchema(1, """
                    {'type':'record','name':'Envelope','fields':[
                      {'name':'before','type':['null',{'type':'record','name':'Value','fields':[
                        {'name':'id','type':'int'},
                        {'name':'price','type':{'type':'bytes','logicalType':'decimal','precision':9,'scale':2}},
                        {'name':'changed','type':{'type':'long','connect.name':'io.debezium.time.MicroTimestamp'}}]}]},
                      {'name':'after','type':['null','Value']},
                      {'name':'op','type':'string'}]}
                    """);
            List<Object> first = List.of(1, ByteBuffer.wrap(new byte[] {100}), 0L);
            List<Object> second = List.of(2, ByteBuffer.wrap(new byte[] {100}), 0L);
            sendRecords(
                    topic,
                    registry.encodeRecord(1, null, first, "r"),
                    registry.encodeRecord(1, null, second, "c"),
                    registry.encodeRecord(1, first, List.of(1, ByteBuffer.wrap(new byte[] {-1}), 5L), "u"),
                    registry.encodeRecord(1, second, null, "d"),
                    new byte[0]);
            topic.createJob(
                    "PROPERTIES ('format' = 'avro', 'envelope' = 'debezium')", formatSource(registry, CREDENTIALS));

            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1);
            assertThat(topic.queryRows("SELECT * FROM events")).containsExactly("1|-0.01|1970-01-01 00:00:00.000005");
        }
    }

    @Test
    void loadsRecordsThatExpandBeyondOneTransaction() throws Exception {
        try (TopicFixture topic = createTopic(1);
                var registry = new MockSchemaRegistry()) {
            registry.registerSchema(
                    1,
                    "{'type':'record','name':'r','fields':[{'name':'id','type':'int'},{'name':'%s','type':'null'}]}"
                            .formatted("n".repeat(10_000)));
            byte[][] records = new byte[3_000][];
            for (int id = 0; id < records.length; id++) {
                records[id] = registry.encodeRecord(1, id, null);
            }
            sendRecords(topic, records);
            topic.createJob("COLUMNS (id) " + AVRO, formatSource(registry, CREDENTIALS));

            assertThat(topic.readIdsWhenCaughtUp())
                    .isEqualTo(IntStream.range(0, records.length).boxed().toList());
        }
    }

    @Test
    void refusesIncompleteSettings() throws Exception {
        try (TopicFixture topic = createTopic(1)) {
            assertThatThrownBy(() -> topic.createJob(AVRO, TopicFixture.FROM_BEGINNING))
                    .hasMessageContaining("require each other");
            for (String url :
                    List.of("file:///schemas", "http://127.0.0.1:1/?path=", "HTTP://reader:secret@127.0.0.1:1")) {
                assertThatThrownBy(() -> topic.createJob(AVRO, "'confluent.schema.registry.url' = '%s'".formatted(url)))
                        .hasMessageContaining("of the form http[s]://host")
                        .hasMessageNotContaining("secret");
            }
        }
    }

    private static void alterRegistry(TopicFixture topic, String name, String value) {
        topic.executeStatement(
                "ALTER ROUTINE LOAD FOR job FROM KAFKA ('confluent.schema.registry.%s' = '%s')".formatted(name, value));
    }

    private static String formatSource(MockSchemaRegistry registry, String credentials) {
        return "'confluent.schema.registry.url' = 'http://%s%s/', %s"
                .formatted(credentials, registry.getAddress(), TopicFixture.FROM_BEGINNING);
    }

    private void sendRecords(TopicFixture topic, byte[]... values) {
        try (var producer = new KafkaProducer<>(
                Map.<String, Object>of(
                        "bootstrap.servers", broker.getAddress(), "max.in.flight.requests.per.connection", 1),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
            for (byte[] value : values) {
                var _ = producer.send(new ProducerRecord<>(topic.name, 0, null, value));
            }
        }
    }
}

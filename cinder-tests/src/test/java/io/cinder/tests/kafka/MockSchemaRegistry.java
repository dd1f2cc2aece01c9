package io.cinder.tests.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.primitives.Ints;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/// The read requests of Confluent's registry API, behind basic authentication.
final class MockSchemaRegistry implements AutoCloseable {
    static final String PASSWORD = "p@ss/word";

    private final HttpServer server;
    private final Map<String, Map<String, Object>> answersByPath = new ConcurrentHashMap<>();
    private final Map<Integer, Schema> schemasById = new HashMap<>();
    volatile boolean isAvailable = true;

    MockSchemaRegistry() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::answerRequest);
        server.start();
    }

    String getAddress() {
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    /// Texts have apostrophes for quotes.
    ///
    /// @param referencedTexts each is registered under a subject of its own
    void registerSchema(int id, String text, String... referencedTexts) {
        var parser = new Schema.Parser();
        List<Map<String, Object>> references = new ArrayList<>();
        for (String referenced : referencedTexts) {
            String name = parser.parse(referenced.replace('\'', '"')).getFullName();
            answersByPath.put("/subjects/" + name + "/versions/3", Map.of("schema", referenced.replace('\'', '"')));
            references.add(Map.of("name", name, "subject", name, "version", 3));
        }
        schemasById.put(id, parser.parse(text.replace('\'', '"')));
        answersByPath.put("/schemas/ids/" + id, Map.of("schema", text.replace('\'', '"'), "references", references));
    }

    /// Returns a record in the serializers' framing. A list stands for a nested record's fields.
    byte[] encodeRecord(int id, @Nullable Object... fields) throws IOException {
        Schema schema = requireNonNull(schemasById.get(id));
        var bytes = new ByteArrayOutputStream();
        bytes.write(0);
        bytes.write(Ints.toByteArray(id));
        Encoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
        new GenericDatumWriter<>(schema).write(createRecord(schema, Arrays.asList(fields)), encoder);
        return bytes.toByteArray();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static Object createRecord(Schema type, List<?> fields) {
        Schema schema = type.isUnion() ? type.getTypes().getLast() : type;
        var record = new GenericData.Record(schema);
        for (Schema.Field field : schema.getFields()) {
            Object value = fields.get(field.pos());
            record.put(field.pos(), value instanceof List<?> nested ? createRecord(field.schema(), nested) : value);
        }
        return record;
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            Map<String, Object> answer =
                    answersByPath.get(exchange.getRequestURI().getPath());
            String expectedHeader =
                    "Basic " + Base64.getEncoder().encodeToString(("reader:" + PASSWORD).getBytes(UTF_8));
            if (!isAvailable) {
                exchange.sendResponseHeaders(503, -1);
            } else if (!expectedHeader.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
                exchange.sendResponseHeaders(401, -1);
            } else if (answer == null) {
                exchange.sendResponseHeaders(404, -1);
            } else {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(new JsonMapper().writeValueAsBytes(answer));
            }
        }
    }
}

package io.cinder.load.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.net.UrlEscapers;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.avro.AvroSchemas;
import io.cinder.format.value.InvalidValueException;
import io.cinder.load.routine.WriterSchemas;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;
import org.apache.avro.Schema;

/// Reads writers' schemas from a registry with Confluent's REST API. It blocks, and is confined to one thread.
///
/// It follows no redirect and uses no proxy, and its errors quote no response, since the URL can name any server. The
/// cache ends with its task, so a registry that was rebuilt with other IDs needs only a `RESUME`.
final class SchemaRegistry {
    private static final JsonMapper JSON = new JsonMapper();

    /// The text of the schemas of one batch, and of the cache. Their objects take several times as much.
    private static final int MAX_TEXT_BYTES = 8 << 20;

    private static final int MAX_REFERENCE_COUNT = 100;

    private record Entry(Schema schema, int textBytes) {}

    private final RegistrySettings settings;
    private final Map<Integer, Entry> entriesById = new HashMap<>();

    SchemaRegistry(RegistrySettings settings) {
        this.settings = settings;
    }

    /// Returns the schemas of `ids` up to the first that cannot be used, whatever the number of retries.
    ///
    /// @throws CinderException retryable during an outage
    WriterSchemas resolveSchemas(SequencedSet<Integer> ids) throws InterruptedException {
        if (sumTextBytes() > MAX_TEXT_BYTES / 2) {
            entriesById.keySet().retainAll(ids);
        }
        Map<Integer, Schema> schemasById = new HashMap<>();
        for (int id : ids) {
            Entry entry = entriesById.get(id);
            if (entry == null) {
                try {
                    entry = fetchSchema(id);
                } catch (InvalidValueException failure) {
                    return new WriterSchemas(schemasById, failure.getMessage());
                }
                entriesById.put(id, entry);
            }
            schemasById.put(id, entry.schema());
        }
        return new WriterSchemas(schemasById, "");
    }

    private int sumTextBytes() {
        return entriesById.values().stream().mapToInt(Entry::textBytes).sum();
    }

    private Entry fetchSchema(int id) throws InvalidValueException, InterruptedException {
        HttpClient client = settings.createClient();
        try {
            List<String> texts = new ArrayList<>();
            addSchemaTexts(client, "/schemas/ids/" + id, texts, new HashSet<>());
            return new Entry(
                    AvroSchemas.parseSchema(texts),
                    texts.stream().mapToInt(String::length).sum());
        } finally {
            client.shutdownNow();
        }
    }

    /// Adds the texts of a schema's references, and then its own.
    private void addSchemaTexts(HttpClient client, String path, List<String> texts, Set<String> visitedPaths)
            throws InvalidValueException, InterruptedException {
        if (!visitedPaths.add(path)) {
            return;
        }
        if (visitedPaths.size() > MAX_REFERENCE_COUNT + 1) {
            throw new InvalidValueException("the schema has more than %d references".formatted(MAX_REFERENCE_COUNT));
        }
        JsonNode answer = requestSchema(client, path);
        if (!answer.path("schemaType").asText("AVRO").equals("AVRO")) {
            throw new InvalidValueException("the registry has a Protobuf or JSON schema under this ID");
        }
        String text = answer.path("schema").asText();
        int textIndex = texts.size();
        texts.add(text);
        if (sumTextBytes() + texts.stream().mapToInt(String::length).sum() > MAX_TEXT_BYTES) {
            throw new InvalidValueException("the schemas of one batch exceed %d bytes".formatted(MAX_TEXT_BYTES));
        }
        for (JsonNode reference : answer.path("references")) {
            addSchemaTexts(
                    client,
                    "/subjects/%s/versions/%d"
                            .formatted(
                                    UrlEscapers.urlPathSegmentEscaper()
                                            .escape(reference.path("subject").asText()),
                                    reference.path("version").asInt()),
                    texts,
                    visitedPaths);
        }
        texts.add(texts.remove(textIndex));
    }

    /// Asks each URL in turn while they are unavailable.
    private JsonNode requestSchema(HttpClient client, String path) throws InvalidValueException, InterruptedException {
        List<String> failures = new ArrayList<>();
        for (String url : settings.urls()) {
            try {
                return readAnswer(url, sendRequest(client, url + path));
            } catch (IOException failure) {
                failures.add("%s: %s".formatted(url, failure.getMessage()));
            }
        }
        throw new CinderException(
                ErrorCode.SOURCE_UNAVAILABLE, "Cannot read the schema registry " + String.join("; ", failures));
    }

    private HttpResponse<byte[]> sendRequest(HttpClient client, String url) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url))
                .header("Accept", "application/vnd.schemaregistry.v1+json, application/json");
        if (settings.userInfo() != null) {
            request.header(
                    "Authorization",
                    "Basic "
                            + Base64.getEncoder()
                                    .encodeToString(settings.userInfo().getBytes(UTF_8)));
        }
        try {
            return client.sendAsync(
                            request.build(),
                            HttpResponse.BodyHandlers.limiting(
                                    HttpResponse.BodyHandlers.ofByteArray(), AvroSchemas.MAX_SCHEMA_BYTES))
                    .get(KafkaSettings.REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            throw new IOException("no answer within %d s".formatted(KafkaSettings.REQUEST_TIMEOUT.toSeconds()));
        } catch (ExecutionException failure) {
            // The message of a protocol error quotes the response.
            throw new IOException(
                    switch (failure.getCause()) {
                        case ConnectException _ -> "the connection failed";
                        case SSLException tlsFailure -> "TLS failed: " + tlsFailure.getMessage();
                        case null, default ->
                            "the response is incomplete, is not HTTP, or exceeds %d bytes"
                                    .formatted(AvroSchemas.MAX_SCHEMA_BYTES);
                    });
        }
    }

    private static JsonNode readAnswer(String url, HttpResponse<byte[]> response)
            throws IOException, InvalidValueException {
        int status = response.statusCode();
        if (status >= 500 || status == 408 || status == 429) {
            throw new IOException("it answers with status=" + status);
        }
        if (status == 401 || status == 403) {
            throw new InvalidValueException("the registry %s refuses the credentials with status=%d; set %s"
                    .formatted(url, status, RegistrySettings.USER_INFO));
        }
        if (status != 200) {
            throw new InvalidValueException(
                    "the registry %s answers with status=%d for it or a reference".formatted(url, status));
        }
        try {
            JsonNode answer = JSON.readTree(response.body());
            if (answer.path("schema").isTextual()) {
                return answer;
            }
        } catch (IOException _) {
            // Reported below, without the parser's excerpt.
        }
        throw new InvalidValueException("the answer of %s is not that of a schema registry".formatted(url));
    }
}

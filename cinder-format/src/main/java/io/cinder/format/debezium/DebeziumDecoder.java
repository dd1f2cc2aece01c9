package io.cinder.format.debezium;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Bytes;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.ChangeOptions;
import io.cinder.format.value.InvalidValueException;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Rewrites a JSON change event as one object, with a delete flag and with the standard text of each value. Not
/// thread-safe.
///
/// An event is an envelope with `before`, `after` and `op`, or the flat record of `ExtractNewRecordState`. Either may
/// be the `payload` beside a `schema`, which then states the encodings of its values.
public final class DebeziumDecoder {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /// `JsonConverter` writes the schema first, and this after it.
    private static final byte[] PAYLOAD_KEY = ",\"payload\":".getBytes(UTF_8);

    private final DebeziumValues values;

    /// The last event up to its payload. The schema is most of an event, and consecutive ones share it.
    private byte[] schemaPrefix = new byte[0];

    private Map<String, JsonNode> prefixFieldSchemas = Map.of();

    public DebeziumDecoder(TableSchema table, ChangeOptions.Debezium options) {
        this(table, options, /* hasDecodedValues= */ false);
    }

    /// @param hasDecodedValues whether the values have their standard text already, as those of Avro records do
    public DebeziumDecoder(TableSchema table, ChangeOptions.Debezium options, boolean hasDecodedValues) {
        values = new DebeziumValues(table, options.decimalEncoding(), hasDecodedValues);
    }

    /// Returns an empty array for a tombstone of Kafka, which follows the event of its deletion.
    public byte[] decodeEvent(byte[] event) throws InvalidValueException {
        try {
            if (startsWithSchema(event)) {
                JsonNode payload = JSON.readTree(event, schemaPrefix.length, event.length - schemaPrefix.length - 1);
                return decodePayload(payload, prefixFieldSchemas);
            }
            JsonNode root = JSON.readTree(event);
            if (root.size() != 2 || !root.has("schema") || !root.has("payload")) {
                return decodePayload(root, Map.of());
            }
            Map<String, JsonNode> fieldSchemas = indexRowFields(root.path("schema"));
            rememberSchema(event, root.path("schema"), fieldSchemas);
            return decodePayload(root.path("payload"), fieldSchemas);
        } catch (IOException failure) {
            throw new InvalidValueException("the change event is not one JSON value with distinct keys");
        }
    }

    private boolean startsWithSchema(byte[] event) {
        return schemaPrefix.length > 0
                && event.length > schemaPrefix.length
                && event[event.length - 1] == '}'
                && Arrays.equals(event, 0, schemaPrefix.length, schemaPrefix, 0, schemaPrefix.length);
    }

    private void rememberSchema(byte[] event, JsonNode schema, Map<String, JsonNode> fieldSchemas) throws IOException {
        byte[] prefix = Bytes.concat("{\"schema\":".getBytes(UTF_8), JSON.writeValueAsBytes(schema), PAYLOAD_KEY);
        if (event.length > prefix.length && Arrays.equals(event, 0, prefix.length, prefix, 0, prefix.length)) {
            schemaPrefix = prefix;
            prefixFieldSchemas = fieldSchemas;
        }
    }

    private byte[] decodePayload(JsonNode payload, Map<String, JsonNode> fieldSchemas)
            throws InvalidValueException, IOException {
        if (payload.isNull() || payload.isMissingNode()) {
            return new byte[0];
        }
        ObjectNode row = selectRow(payload);
        for (Map.Entry<String, JsonNode> field : row.properties()) {
            field.setValue(values.decodeValue(field.getKey(), field.getValue(), fieldSchemas.get(field.getKey())));
        }
        return JSON.writeValueAsBytes(row);
    }

    private static ObjectNode selectRow(JsonNode payload) throws InvalidValueException {
        if (payload instanceof ObjectNode flat && flat.has("__deleted")) {
            return flat;
        }
        if (!payload.has("op") || !(payload.has("before") || payload.has("after"))) {
            // By default, the flat form sends a deletion only as a record without a value.
            throw new InvalidValueException(
                    "the change event has neither op with before and after, nor __deleted; give ExtractNewRecordState the setting delete.tombstone.handling.mode=rewrite");
        }
        String operation = payload.path("op").asText();
        boolean isDeletion = operation.equals("d");
        if (!isDeletion && !List.of("c", "r", "u").contains(operation)) {
            throw new InvalidValueException(
                    "the operation of the change event must be c, r, u or d; for t, run TRUNCATE TABLE, and skip the record");
        }
        if (!(payload.path(isDeletion ? "before" : "after") instanceof ObjectNode row)) {
            throw new InvalidValueException("the change event has no object in " + (isDeletion ? "before" : "after"));
        }
        return row.put("__op", isDeletion ? 1 : 0);
    }

    /// In an envelope, `before` and `after` have the same fields.
    private static Map<String, JsonNode> indexRowFields(JsonNode structSchema) {
        Map<String, JsonNode> fields = new HashMap<>();
        structSchema
                .path("fields")
                .forEach(field -> fields.put(field.path("field").asText(), field));
        JsonNode after = fields.get("after");
        return after != null && after.has("fields") && !fields.containsKey("__deleted")
                ? indexRowFields(after)
                : fields;
    }
}

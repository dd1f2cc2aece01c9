package io.cinder.format.avro;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.cinder.format.value.Excerpts;
import io.cinder.format.value.InvalidValueException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/// Parses the schemas of writers.
public final class AvroSchemas {
    /// A schema of 4,000 documented fields has about a quarter of this.
    public static final int MAX_SCHEMA_BYTES = 4 << 20;

    /// The library visits the whole schema for each named type, in about a microsecond for each JSON object.
    private static final long MAX_NAMED_TYPES_TIMES_OBJECTS = 2_000_000;

    private static final Set<String> NAMED_TYPES = Set.of("record", "error", "enum", "fixed");

    /// The library accepts comments.
    private static final JsonFactory JSON =
            JsonFactory.builder().enable(JsonReadFeature.ALLOW_JAVA_COMMENTS).build();

    private AvroSchemas() {}

    /// Returns the schema of the last text, which may use the named types of the earlier ones.
    ///
    /// Names and defaults have no effect on decoding, and some writers' are invalid, so they are not checked.
    public static Schema parseSchema(List<String> texts) throws InvalidValueException {
        Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
        try {
            checkComplexity(texts);
            texts.subList(0, texts.size() - 1).forEach(parser::parse);
            return parser.parse(texts.getLast());
        } catch (StackOverflowError _) {
            // The library follows references by recursion, and only this parser's state is affected.
            throw new InvalidValueException("the types of the Avro schema refer to each other too deeply");
        } catch (IOException | RuntimeException failure) {
            throw new InvalidValueException(
                    "the Avro schema is invalid: " + Excerpts.formatText(String.valueOf(failure.getMessage())));
        }
    }

    private static void checkComplexity(List<String> texts) throws IOException, InvalidValueException {
        long namedTypeCount = 0;
        long objectCount = 0;
        for (String text : texts) {
            try (JsonParser tokens = JSON.createParser(text)) {
                for (JsonToken token = tokens.nextToken(); token != null; token = tokens.nextToken()) {
                    if (token == JsonToken.START_OBJECT) {
                        objectCount++;
                    } else if (token == JsonToken.VALUE_STRING
                            && "type".equals(tokens.currentName())
                            && NAMED_TYPES.contains(tokens.getText())) {
                        namedTypeCount++;
                    }
                }
            }
        }
        if (namedTypeCount * objectCount > MAX_NAMED_TYPES_TIMES_OBJECTS) {
            throw new InvalidValueException(
                    "the Avro schema has %d named types and %d fields and types, whose product exceeds the limit of %d"
                            .formatted(namedTypeCount, objectCount, MAX_NAMED_TYPES_TIMES_OBJECTS));
        }
    }
}

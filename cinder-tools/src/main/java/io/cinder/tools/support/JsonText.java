package io.cinder.tools.support;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;

/// Converts between records and JSON. Null components are omitted, and unknown fields are ignored.
public final class JsonText {
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private JsonText() {}

    public static <T> T parseValue(String text, Class<T> type) {
        try {
            return MAPPER.readValue(text, type);
        } catch (JsonProcessingException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public static String formatLine(Object value) {
        return MAPPER.valueToTree(value).toString();
    }

    public static String formatIndented(Object value) {
        return MAPPER.valueToTree(value).toPrettyString();
    }
}

package io.cinder.sql.expression;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.json.InvalidJsonException;
import io.cinder.core.json.JsonBuffer;
import io.cinder.core.json.JsonCanonicalizer;
import io.cinder.core.json.JsonText;
import io.cinder.core.schema.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// The path of a JSON function, such as `$.lines[0].sku` or `$.lines[*].sku`. Immutable.
final class PathExpression {
    private static final Pattern STEP = Pattern.compile(
            "\\.?\\[\\s*+(?:(?<index>-?\\d{1,9})|(?<last>last)(?:\\s*+-\\s*+(?<distance>\\d{1,9}))?|(?<elements>\\*)"
                    + "|(?<quote>['\"])(?<bracketed>.*?)\\k<quote>)\\s*+]"
                    + "|\\.(?:(?<members>\\*)|(?<quoted>\"(?:[^\"\\\\]++|\\\\.)*+\")|(?<plain>[^.\\[\\]*\"]++))");

    private sealed interface Step {}

    /// @param key a canonical string
    private record Member(JsonBuffer key) implements Step {}

    /// @param index from 0, or from -1 for the last element
    private record Element(int index) implements Step {}

    /// Selects all items of a value that starts with `bracket`.
    private record Wildcard(char bracket) implements Step {}

    private final List<Step> steps = new ArrayList<>();
    private final boolean hasWildcard;

    /// The leading `$.` may be omitted.
    PathExpression(String text) {
        String path = text.equals("$.") ? "" : text.startsWith("$") ? text.substring(1) : "." + text;
        Matcher matcher = STEP.matcher(path);
        for (int position = 0; position < path.length(); position = matcher.end()) {
            if (!matcher.region(position, path.length()).lookingAt() || steps.size() == JsonCanonicalizer.MAX_DEPTH) {
                throw createError(text);
            }
            steps.add(parseStep(matcher, text));
        }
        hasWildcard = steps.stream().anyMatch(Wildcard.class::isInstance);
    }

    boolean hasWildcard() {
        return hasWildcard;
    }

    /// Passes the offset of each value that the path selects in the canonical value at `start`.
    void findValues(byte[] text, int start, IntConsumer consumer) {
        followSteps(text, start, 0, consumer);
    }

    private void followSteps(byte[] text, int start, int firstStep, IntConsumer consumer) {
        int value = start;
        for (int index = firstStep; index < steps.size() && value != JsonText.NOT_FOUND; index++) {
            switch (steps.get(index)) {
                case Member(JsonBuffer key) ->
                    value = text[value] == '{'
                            ? JsonText.findMember(text, value, key.getBytes(), key.getLength())
                            : JsonText.NOT_FOUND;
                case Element(int element) ->
                    value = text[value] == '[' ? findItem(text, value, element) : JsonText.NOT_FOUND;
                case Wildcard(char bracket) -> {
                    int item = text[value] == bracket ? JsonText.findFirstItem(text, value) : JsonText.NOT_FOUND;
                    while (item != JsonText.NOT_FOUND) {
                        int itemValue = bracket == '{' ? JsonText.skipKey(text, item) : item;
                        followSteps(text, itemValue, index + 1, consumer);
                        item = JsonText.findNextItem(text, JsonText.skipValue(text, itemValue));
                    }
                    return;
                }
            }
        }
        if (value != JsonText.NOT_FOUND) {
            consumer.accept(value);
        }
    }

    /// Like [JsonText#findItem], but a negative index counts from the end.
    static int findItem(byte[] text, int start, long index) {
        return JsonText.findItem(text, start, index < 0 ? index + JsonText.countItems(text, start) : index);
    }

    private static Step parseStep(Matcher matcher, String path) {
        if (matcher.group("index") != null) {
            return new Element(Integer.parseInt(matcher.group("index")));
        }
        if (matcher.group("last") != null) {
            return new Element(-1 - Integer.parseInt(Objects.requireNonNullElse(matcher.group("distance"), "0")));
        }
        if (matcher.group("elements") != null || matcher.group("members") != null) {
            return new Wildcard(matcher.group("elements") != null ? '[' : '{');
        }
        var key = new JsonBuffer();
        if (matcher.group("quoted") == null) {
            key.appendString(Objects.requireNonNullElse(matcher.group("plain"), matcher.group("bracketed")));
            return new Member(key);
        }
        try {
            key.appendValue(DataType.JSON, JsonCanonicalizer.forJson().convertText(matcher.group("quoted")));
            return new Member(key);
        } catch (InvalidJsonException _) {
            throw createError(path);
        }
    }

    private static CinderException createError(String path) {
        return new CinderException(
                ErrorCode.INVALID_QUERY,
                "Invalid JSON path '%.200s': expected up to %d steps such as .key, .\"a key\", [0], [last], [*] or .*"
                        .formatted(path, JsonCanonicalizer.MAX_DEPTH));
    }
}

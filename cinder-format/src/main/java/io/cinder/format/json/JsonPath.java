package io.cinder.format.json;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// A path to one value, such as `$.items[0].sku` or `$['unit price']`.
public record JsonPath(List<Step> steps) {
    private static final Pattern STEP = Pattern.compile(
            "\\.?\\[(?<index>\\d{1,9})]|\\.?\\[(['\"])(?<bracketed>.*?)\\2]|\\.\"(?<quoted>[^\"]*)\"|\\.(?<plain>[^.\\[*\"]+)");

    public sealed interface Step {}

    public record Key(String name) implements Step {}

    public record Index(int value) implements Step {}

    /// Parses a path from the option `optionName`. The leading `$.` may be omitted.
    public static JsonPath parse(String optionName, String text) {
        String path = text.startsWith("$") ? text.substring(1) : "." + text;
        List<Step> steps = new ArrayList<>();
        Matcher matcher = STEP.matcher(path);
        for (int position = 0; position < path.length() && !text.equals("$."); position = matcher.end()) {
            if (!matcher.region(position, path.length()).lookingAt() || steps.size() == JsonScanner.MAX_DEPTH) {
                throw new CinderException(
                        ErrorCode.INVALID_OPTION,
                        "%s has the invalid path '%s'; expected up to %d keys and array indexes without wildcards, as in $.items[0].sku"
                                .formatted(optionName, text, JsonScanner.MAX_DEPTH));
            }
            steps.add(parseStep(matcher));
        }
        return new JsonPath(List.copyOf(steps));
    }

    /// Returns one spelling for all equal paths. Fingerprints depend on it, so it must never change.
    public String getCanonicalForm() {
        var form = new StringBuilder("$");
        for (Step step : steps) {
            form.append(
                    switch (step) {
                        case Key(String name) -> "." + name.length() + ":" + name;
                        case Index(int value) -> "[" + value + "]";
                    });
        }
        return form.toString();
    }

    private static Step parseStep(Matcher matcher) {
        return Stream.of("bracketed", "quoted", "plain")
                .map(matcher::group)
                .filter(Objects::nonNull)
                .<Step>map(Key::new)
                .findFirst()
                .orElseGet(() -> new Index(Integer.parseInt(matcher.group("index"))));
    }
}

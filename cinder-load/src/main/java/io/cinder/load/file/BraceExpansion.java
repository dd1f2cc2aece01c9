package io.cinder.load.file;

import com.google.common.base.Strings;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/// Expands `{a,b}` and `{1..3}` in a path pattern, so that each alternative can be required to match a file.
final class BraceExpansion {
    /// Each alternative costs a listing while the statement waits.
    private static final int MAX_ALTERNATIVE_COUNT = 1_000;

    private static final Pattern RANGE = Pattern.compile("(\\d{1,18})\\.\\.(\\d{1,18})");

    private BraceExpansion() {}

    static List<String> expandPattern(String pattern) {
        List<String> prefixes = List.of("");
        List<String> items = new ArrayList<>();
        var text = new StringBuilder();
        boolean inGroup = false;
        for (String token : PathPattern.splitTokens(pattern)) {
            if (token.equals("{")) {
                if (inGroup) {
                    throw PathPattern.createSyntaxError(pattern, "braces cannot be nested");
                }
                prefixes = appendAlternatives(pattern, prefixes, Stream.of(text.toString()));
                inGroup = true;
            } else if (inGroup && token.equals(",")) {
                items.add(text.toString());
            } else if (inGroup && token.equals("}")) {
                items.add(text.toString());
                prefixes = appendAlternatives(pattern, prefixes, items.stream().flatMap(BraceExpansion::expandRange));
                items.clear();
                inGroup = false;
            } else {
                text.append(token);
                continue;
            }
            text.setLength(0);
        }
        if (inGroup) {
            throw PathPattern.createSyntaxError(pattern, "a closing brace is missing");
        }
        return appendAlternatives(pattern, prefixes, Stream.of(text.toString()));
    }

    /// As in a shell, a leading zero in either bound pads all numbers to the same width.
    private static Stream<String> expandRange(String item) {
        Matcher range = RANGE.matcher(item);
        if (!range.matches()) {
            return Stream.of(item);
        }
        long first = Long.parseLong(range.group(1));
        long last = Long.parseLong(range.group(2));
        int width = item.equals(first + ".." + last)
                ? 1
                : Math.max(range.group(1).length(), range.group(2).length());
        return LongStream.rangeClosed(Math.min(first, last), Math.max(first, last))
                .mapToObj(number -> Strings.padStart(Long.toString(number), width, '0'));
    }

    private static List<String> appendAlternatives(String pattern, List<String> prefixes, Stream<String> alternatives) {
        List<String> suffixes = alternatives.limit(MAX_ALTERNATIVE_COUNT + 1).toList();
        if (prefixes.size() * suffixes.size() > MAX_ALTERNATIVE_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The braces of '%s' exceed maxAlternativeCount=%d; use wildcards or several patterns"
                            .formatted(pattern, MAX_ALTERNATIVE_COUNT));
        }
        return prefixes.stream()
                .flatMap(prefix -> suffixes.stream().map(prefix::concat))
                .toList();
    }
}

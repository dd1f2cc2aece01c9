package io.cinder.format.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.Collectors;

/// Short, printable copies of input for error messages.
public final class Excerpts {
    /// Enough to recognize a value, while 100 rejected rows still fit a small response.
    private static final int MAX_CODE_POINTS = 120;
    private static final int MAX_BYTES = 4 * MAX_CODE_POINTS + 1;

    private Excerpts() {}

    public static String formatBytes(byte[] buffer, int start, int end) {
        return formatText(new String(buffer, start, Math.min(end - start, MAX_BYTES), UTF_8));
    }

    /// Truncates `text`, and writes its control characters as the separator options spell them.
    public static String formatText(String text) {
        String excerpt = text.codePoints()
                .limit(MAX_CODE_POINTS)
                .mapToObj(Excerpts::formatCodePoint)
                .collect(Collectors.joining());
        return text.codePointCount(0, text.length()) > MAX_CODE_POINTS ? excerpt + "..." : excerpt;
    }

    private static String formatCodePoint(int codePoint) {
        return switch (codePoint) {
            case '\t' -> "\\t";
            case '\n' -> "\\n";
            case '\r' -> "\\r";
            case 0xFEFF -> "<byte order mark>";
            default ->
                Character.isISOControl(codePoint) ? "\\x%02x".formatted(codePoint) : Character.toString(codePoint);
        };
    }
}

package io.cinder.load.file;

import com.google.common.base.CharMatcher;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.regex.PatternSyntaxException;

/// A path with the wildcards `*`, `**`, `?`, `[a-z]` and `{a,b}`.
final class PathPattern {
    private static final CharMatcher SPECIAL_CHARACTERS = CharMatcher.anyOf("*?[{\\");

    private final String pattern;
    private final PathMatcher matcher;

    PathPattern(String pattern) {
        this.pattern = pattern;
        try {
            this.matcher = FileSystems.getDefault().getPathMatcher("glob:" + pattern);
        } catch (PatternSyntaxException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Invalid path pattern '%s': %s".formatted(pattern, failure.getDescription()),
                    failure);
        }
    }

    /// Returns the text before the first wildcard.
    String getLiteralPrefix() {
        int index = SPECIAL_CHARACTERS.indexIn(pattern);
        return index < 0 ? pattern : pattern.substring(0, index);
    }

    /// Returns how many levels below the directory of the literal prefix a match can lie.
    int getMaxDepth() {
        return pattern.contains("**")
                ? Integer.MAX_VALUE
                : CharMatcher.is('/')
                                .countIn(pattern.substring(getLiteralPrefix().length()))
                        + 1;
    }

    /// A wildcard skips the hidden files and the `_SUCCESS` marker that exporting tools leave beside their
    /// output.
    boolean matchesPath(String path) {
        String name = getFileName(path);
        boolean isByProduct = (name.startsWith(".") || name.equals("_SUCCESS"))
                && !getFileName(pattern).startsWith(name.substring(0, 1));
        return !name.isEmpty() && !isByProduct && matcher.matches(Path.of(path));
    }

    private static String getFileName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}

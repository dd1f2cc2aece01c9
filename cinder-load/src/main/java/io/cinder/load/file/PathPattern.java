package io.cinder.load.file;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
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

    /// A wildcard skips hidden files and directories, unless the pattern starts a name with the same character.
    boolean matchesPath(String path) {
        if (path.endsWith("/") || !matcher.matches(Path.of(path))) {
            return false;
        }
        int wildcardNameStart = getLiteralPrefix().lastIndexOf('/') + 1;
        String wildcardNames = "/" + pattern.substring(wildcardNameStart);
        return Splitter.on('/')
                .splitToStream(path.substring(wildcardNameStart))
                .noneMatch(name -> isHidden(name) && !wildcardNames.contains("/" + name.charAt(0)));
    }

    /// Spark and Hadoop leave the output of failed attempts in `_temporary` and `.spark-staging`, and file servers keep
    /// copies in `.snapshot`. Loading those would double rows.
    private static boolean isHidden(String name) {
        return name.startsWith(".") || name.equals("_SUCCESS") || name.equals("_temporary");
    }
}

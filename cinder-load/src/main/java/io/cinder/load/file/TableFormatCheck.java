package io.cinder.load.file;

import com.google.common.base.CharMatcher;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.fileload.SourceFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Refuses wildcards over the data files of a Delta Lake, Iceberg or Hudi table. Its directory also holds the files
/// that updates and deletes have replaced, and only its metadata tells them apart. One thread uses it.
///
/// Every directory above a file can be the root of a table. Listing each would take an object store minutes for a job's
/// thousands of partitions, so it takes the markers from the job's own listing where that includes them.
final class TableFormatCheck {
    private static final Pattern SPECIAL_CHARACTER = Pattern.compile("[*?\\[\\\\]");

    /// The slashes of `s3://bucket`.
    private static final int ROOT_DEPTH = 2;

    /// @param markers matches the files in `directoryName` that make its parent the root of a table
    private record Format(String name, String directoryName, String markers, PathPattern markerPattern) {
        Format(String name, String directoryName, String markers) {
            this(name, directoryName, markers, new PathPattern(markers));
        }
    }

    private static final List<Format> FORMATS = List.of(
            new Format("a Delta Lake", "/_delta_log/", "*"),
            new Format("a Hudi", "/.hoodie/", "hoodie.properties"),
            new Format("an Iceberg", "/metadata/", "*.metadata.json*"));

    private final FileSource source;
    private final Set<String> checkedDirectories = new HashSet<>();

    /// Their markers are in [#formatsByRoot].
    private final Set<String> listedDirectories = new HashSet<>();

    private final Map<String, Format> formatsByRoot = new HashMap<>();

    TableFormatCheck(FileSource source) {
        this.source = source;
    }

    /// Visits the files that match `pattern`. It blocks.
    void visitFiles(String pattern, Consumer<SourceFile> visitor) throws IOException {
        // A directory as deep as the first wildcard starts with the pattern's literal prefix.
        int prefixDepth = countSlashes(new PathPattern(pattern).getLiteralPrefix());
        Set<String> directories = new HashSet<>();
        boolean hasSeenAllFiles = source.visitFilesAndOthers(
                pattern,
                file -> {
                    visitor.accept(file);
                    recordMarker(file.uri());
                    String directory = getParent(file.uri());
                    while (countSlashes(directory) >= Math.max(ROOT_DEPTH, prefixDepth) && directories.add(directory)) {
                        directory = getParent(directory);
                    }
                    return true;
                },
                this::recordMarker);
        if (hasSeenAllFiles) {
            listedDirectories.addAll(directories);
        }
    }

    /// Checks the directories above a Parquet file that a wildcard has matched. It blocks.
    void checkFile(String uri) throws IOException {
        for (String directory = getParent(uri);
                countSlashes(directory) >= ROOT_DEPTH && checkedDirectories.add(directory);
                directory = getParent(directory)) {
            Format format =
                    listedDirectories.contains(directory) ? formatsByRoot.get(directory) : findFormat(directory);
            if (format != null) {
                throw new CinderException(
                        ErrorCode.UNSUPPORTED,
                        "'%s' belongs to %s table, whose directory also holds replaced and deleted rows; export the table's current rows, or name its live files without wildcards"
                                .formatted(uri, format.name()));
            }
        }
    }

    private void recordMarker(String uri) {
        int nameStart = uri.lastIndexOf('/') + 1;
        for (Format format : FORMATS) {
            int rootEnd = nameStart - format.directoryName().length();
            if (uri.startsWith(format.directoryName(), rootEnd)
                    && format.markerPattern().matchesPath(uri.substring(nameStart))) {
                formatsByRoot.put(uri.substring(0, rootEnd), format);
            }
        }
    }

    private @Nullable Format findFormat(String root) throws IOException {
        String escapedRoot = SPECIAL_CHARACTER.matcher(root).replaceAll("\\\\$0");
        for (Format format : FORMATS) {
            if (hasMatch(escapedRoot + format.directoryName() + format.markers())) {
                return format;
            }
        }
        return null;
    }

    /// A directory that the user may not list tells nothing.
    private boolean hasMatch(String pattern) throws IOException {
        try {
            return !source.listFiles(pattern, 1).isEmpty();
        } catch (CinderException failure) {
            if (failure.getCode() != ErrorCode.ACCESS_DENIED && failure.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw failure;
            }
            return false;
        }
    }

    private static String getParent(String uri) {
        return uri.substring(0, Math.max(0, uri.lastIndexOf('/')));
    }

    private static int countSlashes(String uri) {
        return CharMatcher.is('/').countIn(uri);
    }
}

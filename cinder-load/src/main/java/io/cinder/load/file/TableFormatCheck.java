package io.cinder.load.file;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/// Refuses wildcards over the data files of a Delta Lake, Iceberg or Hudi table. Its directory also holds the files
/// that updates and deletes have replaced, and only its metadata tells them apart. One thread uses it.
final class TableFormatCheck {
    private static final Pattern SPECIAL_CHARACTER = Pattern.compile("[*?\\[\\\\]");
    private static final Pattern PARTITION_VALUE = Pattern.compile("=[^/]*");

    private final FileSource source;
    private final Set<String> checkedDirectories = new HashSet<>();
    /// The checked directories without the values of their `name=value` parts.
    private final Set<String> checkedLayouts = new HashSet<>();

    TableFormatCheck(FileSource source) {
        this.source = source;
    }

    /// Checks the directories above a Parquet file that a wildcard has matched. It blocks.
    void checkFile(String uri) throws IOException {
        int schemeLength = uri.indexOf("://") + "://".length();
        for (int end = uri.lastIndexOf('/'); end > schemeLength; end = uri.lastIndexOf('/', end - 1)) {
            String directory = uri.substring(0, end);
            if (!checkedDirectories.add(directory)) {
                return;
            }
            int parentEnd = directory.lastIndexOf('/');
            String name = directory.substring(parentEnd + 1);
            // A check takes two listings, so of a job's thousands of partition directories, one per layout gets it.
            if (checkedLayouts.add(PARTITION_VALUE.matcher(directory).replaceAll("=")) || !name.contains("=")) {
                checkMarker(uri, "a Delta Lake", directory, "_delta_log/*");
                checkMarker(uri, "a Hudi", directory, ".hoodie/hoodie.properties");
            }
            if (name.equals("data") && parentEnd > schemeLength) {
                checkMarker(uri, "an Iceberg", directory.substring(0, parentEnd), "metadata/*.metadata.json*");
            }
        }
    }

    private void checkMarker(String uri, String formatName, String root, String markerPattern) throws IOException {
        String pattern = SPECIAL_CHARACTER.matcher(root).replaceAll("\\\\$0") + "/" + markerPattern;
        if (hasMatch(pattern)) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "'%s' belongs to %s table, whose directory also holds replaced and deleted rows; export the table's current rows, or name its live files without wildcards"
                            .formatted(uri, formatName));
        }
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
}

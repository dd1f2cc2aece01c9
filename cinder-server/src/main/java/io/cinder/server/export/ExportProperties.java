package io.cinder.server.export;

import static io.cinder.format.OptionReader.checkOption;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.cinder.format.OptionReader;
import io.cinder.format.parquet.ParquetWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/// The properties of `INSERT INTO FILES`, under StarRocks' names.
///
/// @param directoryUri ends with a slash
/// @param sourceProperties those of the object store
record ExportProperties(
        String directoryUri,
        Map<String, String> sourceProperties,
        ParquetWriter.Codec codec,
        long targetFileBytes,
        boolean isSingleFile) {
    private static final long DEFAULT_FILE_BYTES = 1L << 30;
    private static final long MIN_FILE_BYTES = 1L << 20;
    private static final long MAX_FILE_BYTES = 64L << 30;

    /// No file load could name such a directory without escapes.
    private static final CharMatcher WILDCARDS = CharMatcher.anyOf("*?[]{}\\");

    static ExportProperties parse(Map<String, String> properties) {
        var reader = new OptionReader(properties);
        String path = reader.findText("path").orElse("");
        boolean isLocal = path.startsWith("file:///");
        checkOption(
                isLocal || path.matches("s3a?://[^/]+/[^/].*"),
                "The property 'path' must name a directory as s3://bucket/directory/ or file:///directory/, but path='%s'"
                        .formatted(path));
        checkOption(path.indexOf('\0') < 0, "The property 'path' must not have the character NUL");
        checkOption(WILDCARDS.matchesNoneOf(path), "The property 'path' must not have wildcards: " + path);
        checkOption(
                !path.toLowerCase(Locale.ROOT).endsWith(".parquet"),
                "The property 'path' names a directory, not a file; end it with a slash if you mean the directory '%s'"
                        .formatted(path));
        String format = reader.findText("format").orElse("");
        checkOption(
                format.equalsIgnoreCase("parquet"),
                "An export needs format='parquet', but format='%s'".formatted(format));
        checkOption(
                reader.findText("partition_by").isEmpty(),
                "The property 'partition_by' is not supported: export each value to its own path, with a WHERE condition");
        String codecName = reader.findText("compression").orElse(ParquetWriter.Codec.SNAPPY.name());
        ParquetWriter.Codec codec = Enums.getIfPresent(ParquetWriter.Codec.class, codecName.toUpperCase(Locale.ROOT))
                .orNull();
        checkOption(
                codec != null,
                "The property 'compression' must be one of %s, but is '%s'"
                        .formatted(List.of(ParquetWriter.Codec.values()), codecName));
        boolean isSingleFile = reader.findFlag("single").orElse(false);
        long fileBytes = reader.findInteger(MIN_FILE_BYTES, MAX_FILE_BYTES, "target_max_file_size")
                .orElse(DEFAULT_FILE_BYTES);
        List<String> otherNames = reader.findUnreadNames();
        Map<String, String> sourceProperties =
                Map.copyOf(Maps.filterKeys(properties, name -> otherNames.contains(OptionReader.normalizeName(name))));
        checkOption(
                !isLocal || otherNames.isEmpty(), "An export to file:// does not take the properties " + otherNames);
        checkOption(
                isLocal || !otherNames.isEmpty(),
                "An export to s3:// needs the endpoint, the region and the keys of the store");
        return new ExportProperties(
                path.endsWith("/") ? path : path + "/",
                sourceProperties,
                requireNonNull(codec),
                isSingleFile ? Long.MAX_VALUE : fileBytes,
                isSingleFile);
    }

    /// Returns the endpoint and the bucket, or nothing for the import directory.
    String getStoreName() {
        String bucket = Splitter.on('/').splitToList(directoryUri).get(2);
        return String.join(
                        "",
                        Maps.filterKeys(
                                        sourceProperties,
                                        name -> name.toLowerCase(Locale.ROOT).endsWith("endpoint"))
                                .values())
                + bucket;
    }
}

package io.cinder.load.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Files;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.load.pipeline.RowEncoder;
import io.cinder.protocol.metadata.TableDefinition;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The input options that depend on a file's path.
public final class FileOptions {
    /// The option that lists, separated by commas, the columns whose values are `name=value` directories.
    public static final String COLUMNS_FROM_PATH = "columns_from_path";

    private static final Map<String, String> COMPRESSIONS_BY_EXTENSION =
            Map.of("gz", "gz", "bz2", "bz2", "zst", "zstd", "lz4", "lz4");

    /// How Hive and Spark write NULL in a directory name.
    private static final String NULL_PATH_VALUE = "__HIVE_DEFAULT_PARTITION__";

    private FileOptions() {}

    /// Returns the options that the extensions of a file imply, in a mutable map that ignores letter case.
    public static Map<String, String> inferOptions(String path) {
        Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        String name = path.toLowerCase(Locale.ROOT);
        String compression = COMPRESSIONS_BY_EXTENSION.get(Files.getFileExtension(name));
        if (compression != null) {
            options.put("compress_type", compression);
            name = Files.getNameWithoutExtension(name);
        }
        options.putAll(
                switch (Files.getFileExtension(name)) {
                    case "json", "jsonl", "ndjson" -> Map.of("format", "json");
                    case "parquet" -> Map.of("format", "parquet");
                    case "tsv" -> Map.of("column_separator", "\\t");
                    default -> Map.of();
                });
        return options;
    }

    public static String removeCompressionExtension(String path) {
        String extension = Files.getFileExtension(path).toLowerCase(Locale.ROOT);
        return COMPRESSIONS_BY_EXTENSION.containsKey(extension) ? path.substring(0, path.lastIndexOf('.')) : path;
    }

    static RowEncoder createEncoder(
            Map<String, String> options, TableDefinition table, String uri, Instant currentTime) {
        return new RowEncoder(
                InputOptions.parse(options, InputDialect.NATIVE), table, parsePathColumns(options, uri), currentTime);
    }

    private static Map<String, @Nullable String> parsePathColumns(Map<String, String> options, String uri) {
        Map<String, @Nullable String> values = new LinkedHashMap<>();
        for (String name : Splitter.on(',').omitEmptyStrings().split(options.getOrDefault(COLUMNS_FROM_PATH, ""))) {
            Matcher directory = Pattern.compile(
                            ".*/" + Pattern.quote(name) + "=([^/]*)/", Pattern.CASE_INSENSITIVE | Pattern.DOTALL)
                    .matcher(uri);
            if (!directory.find()) {
                throw new CinderException(
                        ErrorCode.INVALID_OPTION,
                        "COLUMNS FROM PATH names '%s', but '%s' has no directory %s=value".formatted(name, uri, name));
            }
            String value = decodePathValue(directory.group(1), uri);
            values.put(name, value.equals(NULL_PATH_VALUE) ? null : value);
        }
        return values;
    }

    /// Hive and Spark percent-encode values, and leave a plus sign as it is.
    private static String decodePathValue(String text, String uri) {
        // ISO 8859-1 maps bytes to characters one to one, so that URLDecoder replaces none.
        String escapedBytes = new String(text.replace("+", "%2B").getBytes(UTF_8), ISO_8859_1);
        try {
            byte[] bytes = URLDecoder.decode(escapedBytes, ISO_8859_1).getBytes(ISO_8859_1);
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (IllegalArgumentException | CharacterCodingException _) {
            throw new CinderException(
                    ErrorCode.MALFORMED_INPUT,
                    "COLUMNS FROM PATH cannot read '%s' in '%s': it is not percent-encoded UTF-8".formatted(text, uri));
        }
    }
}

package io.cinder.load.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Files;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.Values;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.format.convert.DefaultWriter;
import io.cinder.format.value.InvalidValueException;
import io.cinder.format.value.ValueCaster;
import io.cinder.format.value.ValueSyntax;
import io.cinder.load.pipeline.RowEncoder;
import io.cinder.protocol.metadata.TableDefinition;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
                    case "avro" -> Map.of("format", "avro");
                    case "parquet" -> Map.of("format", "parquet");
                    case "tsv" -> Map.of("column_separator", "\\t");
                    default -> Map.of();
                });
        return dropCodecExtension(options);
    }

    /// Returns `statedOptions` with the defaults that the extensions of a file imply.
    static Map<String, String> resolveOptions(String path, Map<String, String> statedOptions) {
        Map<String, String> options = inferOptions(path);
        statedOptions.forEach((name, value) -> {
            if (name.equalsIgnoreCase("format")) {
                options.put(name, value);
            }
        });
        dropCodecExtension(options).putAll(statedOptions);
        return options;
    }

    /// The extension in `sales.parquet.gz` names the codec of the file's pages.
    private static Map<String, String> dropCodecExtension(Map<String, String> options) {
        if ("parquet".equalsIgnoreCase(options.get("format")) || "avro".equalsIgnoreCase(options.get("format"))) {
            options.remove("compress_type");
        }
        return options;
    }

    public static String removeCompressionExtension(String path) {
        String extension = Files.getFileExtension(path).toLowerCase(Locale.ROOT);
        return COMPRESSIONS_BY_EXTENSION.containsKey(extension) ? path.substring(0, path.lastIndexOf('.')) : path;
    }

    static RowEncoder createEncoder(
            Map<String, String> options, List<TableDefinition> tables, String uri, Instant currentTime) {
        InputOptions input = InputOptions.parse(options, InputDialect.NATIVE);
        return new RowEncoder(
                input,
                tables.stream()
                        .map(table -> bindPathDefaults(table, input, uri))
                        .toList(),
                parsePathColumns(options, uri),
                currentTime);
    }

    /// Makes the value of each directory `name=value` the default of the column with that name. Hive and Spark omit
    /// such columns from their files, and other writers do not.
    private static TableDefinition bindPathDefaults(TableDefinition table, InputOptions options, String uri) {
        if (uri.indexOf('=') < 0) {
            return table;
        }
        var caster = new ValueCaster(
                ValueSyntax.DEFAULT, Objects.requireNonNullElse(options.timeZone(), table.getTimeZone()));
        TableSchema schema = table.schema()
                .mapColumns(column -> findPathText(column.name(), uri)
                        .filter(_ -> !options.changes().isPartial()
                                || options.fieldNames().stream().anyMatch(column.name()::equalsIgnoreCase))
                        .map(text -> bindDefault(column, text, caster, uri))
                        .orElse(column));
        return new TableDefinition(table.name(), schema, table.replicaCount(), table.properties());
    }

    /// A directory such as `day=08` does not state the value of a DATE column `day`, so every row must have its own.
    private static Column bindDefault(Column column, String text, ValueCaster caster, String uri) {
        String defaultValue;
        try {
            String value = decodePathValue(text, uri);
            defaultValue =
                    value.equals(NULL_PATH_VALUE) ? null : Values.formatValue(caster.castValue(column.type(), value));
        } catch (InvalidValueException | CinderException failure) {
            defaultValue =
                    DefaultWriter.createRefusal("A row lacks column %s, and the directory %s=%s cannot supply it: %s"
                            .formatted(column.name(), column.name(), text, failure.getMessage()));
        }
        return new Column(column.id(), column.name(), column.type(), column.nullable(), defaultValue);
    }

    /// Returns the encoded value of the last directory `name=value`.
    private static Optional<String> findPathText(String name, String uri) {
        Matcher directory = Pattern.compile(
                        ".*/" + Pattern.quote(name) + "=([^/]*)/", Pattern.CASE_INSENSITIVE | Pattern.DOTALL)
                .matcher(uri);
        return directory.lookingAt() ? Optional.of(directory.group(1)) : Optional.empty();
    }

    private static Map<String, @Nullable String> parsePathColumns(Map<String, String> options, String uri) {
        Map<String, @Nullable String> values = new LinkedHashMap<>();
        for (String name : Splitter.on(',').omitEmptyStrings().split(options.getOrDefault(COLUMNS_FROM_PATH, ""))) {
            String text = findPathText(name, uri)
                    .orElseThrow(() -> new CinderException(
                            ErrorCode.INVALID_OPTION,
                            "COLUMNS FROM PATH names '%s', but '%s' has no directory %s=value"
                                    .formatted(name, uri, name)));
            String value = decodePathValue(text, uri);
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

package io.cinder.format;

import static com.google.common.base.Preconditions.checkArgument;
import static io.cinder.format.OptionReader.checkOption;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.convert.FieldMarkers;
import io.cinder.format.csv.CsvSyntax;
import io.cinder.format.json.JsonPath;
import io.cinder.format.value.DateOrder;
import io.cinder.format.value.Excerpts;
import io.cinder.format.value.GroupingCheck;
import io.cinder.format.value.ValueSyntax;
import java.io.IOException;
import java.math.RoundingMode;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/// Validates input options and applies their defaults.
final class InputOptionsParser {
    /// The index of a name is its number of header lines.
    private static final List<String> CSV_FORMAT_NAMES = List.of("csv", "csv_with_names", "csv_with_names_and_types");
    /// Hints about the shape of JSON input, which the parser recognizes by itself with the same result.
    static final List<String> REDUNDANT_FLAGS =
            List.of("strip_outer_array", "read_json_by_line", "ignore_json_size", "fuzzy_parse", "num_as_string");
    static final JsonFactory JSON_FACTORY = new JsonFactory();

    private final OptionReader reader;
    private final InputDialect dialect;

    InputOptionsParser(OptionReader reader, InputDialect dialect) {
        this.reader = reader;
        this.dialect = dialect;
    }

    static boolean isUsuallyQuoted(byte[] separator) {
        return separator.length == 1 && (separator[0] == ',' || separator[0] == ';');
    }

    InputOptions parseOptions() {
        checkFlags();
        String formatName = reader.findText("format").orElse("csv").toLowerCase(Locale.ROOT);
        return parseOptions(
                parseFormat(formatName), Math.max(CSV_FORMAT_NAMES.indexOf(formatName), 0), parseColumns("columns"));
    }

    InputOptions createBatchOptions(List<String> fieldNames) {
        return parseOptions(InputFormat.BATCHES, 0, new ColumnsOption(fieldNames, List.of()));
    }

    private InputOptions parseOptions(InputFormat format, int headerLineCount, ColumnsOption columns) {
        CsvSyntax csvSyntax = parseCsvSyntax();
        InputOptions options = new InputOptions(
                format,
                reader.parseOption(
                                InputOptionsParser::parseCompression,
                                "gzip, deflate, zstd, lz4, bzip2 or none",
                                "compress_type",
                                "compression",
                                "content-encoding")
                        .orElse(Compression.NONE),
                reader.parseOption(Charset::forName, "a character set such as UTF-16 or windows-1252", "encoding")
                        .orElse(UTF_8),
                reader.findText("encoding").isPresent(),
                csvSyntax,
                reader.findFlag("trim_space").isPresent(),
                reader.findFlag("skip_empty_rows").orElse(null),
                reader.findInteger(0, Integer.MAX_VALUE, "skip_lines", "skip_header")
                        .orElse(0L)
                        .intValue(),
                headerLineCount,
                columns.fieldNames(),
                columns.fieldNames().isEmpty() ? parseColumns("hidden_columns").fieldNames() : List.of(),
                columns.assignments(),
                reader.findText("preceding_filter").orElse(null),
                reader.findText("where").orElse(null),
                Splitter.on(',')
                        .trimResults()
                        .omitEmptyStrings()
                        .splitToList(reader.findText("partitions").orElse("")),
                reader.parseOption(
                                InputOptionsParser::parseJsonPaths,
                                "a JSON array of paths such as [\"$.id\"]",
                                "jsonpaths")
                        .orElse(List.of()),
                JsonPath.parse("json_root", reader.findText("json_root").orElse("$")),
                reader.findFlag("skip_similar_keys").orElse(false),
                reader.findFlag("skip_unknown_keys").orElse(null),
                parseValueSyntax(chooseGroupingCheck(format, csvSyntax)),
                reader.parseOption(ZoneId::of, "a time zone such as Asia/Shanghai or +08:00", "timezone", "time_zone")
                        .orElse(null),
                ChangeOptions.parse(reader),
                ChildTablesParser.parseTables(reader));
        checkFormatSupport(options);
        return options;
    }

    private void checkFlags() {
        REDUNDANT_FLAGS.forEach(reader::findFlag);
        checkOption(
                reader.findFlag("strict_mode").orElse(true),
                "Option strict_mode=false is not supported, because it replaces invalid values with NULL; set max_filter_ratio to skip invalid rows");
    }

    /// Refuses options that would change the rows of another format, instead of ignoring them.
    private static void checkFormatSupport(InputOptions options) {
        ValueSyntax syntax = options.valueSyntax();
        checkOption(
                options.format().isReadAsJson()
                        || (options.jsonPaths().isEmpty()
                                && options.jsonRoot().steps().isEmpty()),
                "Options jsonpaths and json_root require format=json or avro");
        checkOption(
                options.format() == InputFormat.CSV
                        || (options.skippedLineCount() == 0
                                && syntax.decimalSeparator() == '.'
                                && syntax.thousandsSeparator() == null),
                "Options skip_lines, skip_header, decimal_separator and thousands_separator require a CSV format");
        checkOption(
                options.format() == InputFormat.CSV
                        || (options.csvSyntax().markers().equals(FieldMarkers.DEFAULT)
                                && options.csvSyntax().escapeSequences() != CsvSyntax.EscapeSequences.DECODED),
                "Options null_value, empty_value, empty_field_as_null and escape_sequences require a CSV format");
        checkOption(
                options.changes().debezium() == null
                        || (options.format().isReadAsJson()
                                && options.jsonRoot().steps().isEmpty()),
                "Option envelope=debezium requires format=json or avro, and no json_root");
        checkOption(
                options.childTables().isEmpty()
                        || (options.format().isReadAsJson() && options.changes().debezium() == null),
                "Option child_tables requires format=json or avro, and no envelope");
        checkOption(
                options.childTables().isEmpty() || !options.changes().isPartial(),
                "A partial update cannot have the option child_tables; update each table in a load of its own");
        checkOption(
                !options.format().isContainer() || options.encoding().equals(UTF_8),
                "Option encoding does not apply to format=parquet or avro");
    }

    private ColumnsOption parseColumns(String name) {
        return reader.parseOption(
                        ColumnsOption::parse, "a comma-separated list of names and name=expression items", name)
                .orElse(ColumnsOption.EMPTY);
    }

    private CsvSyntax parseCsvSyntax() {
        byte[] separator = reader.findDelimiter("column_separator")
                .orElse(new byte[] {(byte) (dialect == InputDialect.NATIVE ? ',' : '\t')});
        Optional<byte[]> statedDelimiter = reader.findDelimiter("line_delimiter", "row_delimiter");
        byte[] lineDelimiter = statedDelimiter.orElse(new byte[] {'\n'});
        Optional<Boolean> statedSequences = reader.findFlag("escape_sequences");
        boolean decodesSequences = statedSequences.orElse(false);
        checkOption(
                Bytes.indexOf(separator, lineDelimiter) < 0, "Option column_separator must not contain line_delimiter");
        boolean trimDoubleQuotes = reader.findFlag("trim_double_quotes").orElse(false);
        CsvSyntax.Quoting quoting = chooseQuoting(separator, trimDoubleQuotes, decodesSequences);
        boolean enclosed = quoting == CsvSyntax.Quoting.ENCLOSED;
        char quote = enclosed ? reader.findCharacter("enclose").orElse('"') : '"';
        // A quote that escapes itself is the doubling that is always accepted.
        int escape = reader.findCharacter("escape")
                .filter(character -> character != quote)
                .map(character -> (int) character)
                .orElse(decodesSequences ? (int) '\\' : CsvSyntax.NO_ESCAPE);
        for (byte value : Bytes.concat(separator, lineDelimiter)) {
            checkOption(
                    value != escape && !(enclosed && value == quote),
                    "Options column_separator and line_delimiter must not contain the enclose or escape character");
        }
        return new CsvSyntax(
                separator,
                lineDelimiter,
                quoting,
                (byte) quote,
                escape,
                chooseEscapeSequences(statedSequences, escape),
                // MySQL escapes no CR.
                decodesSequences && statedDelimiter.isPresent() && Arrays.equals(lineDelimiter, new byte[] {'\n'}),
                parseMarkers(),
                reader.findFlag("trim_space").orElse(false),
                trimDoubleQuotes && !(enclosed && quote == '"'));
    }

    private CsvSyntax.EscapeSequences chooseEscapeSequences(Optional<Boolean> statedSequences, int escape) {
        if (!reader.findFlag("escape_unquoted").orElse(true)) {
            checkOption(
                    !statedSequences.orElse(false), "Option escape_unquoted=false contradicts escape_sequences=true");
            return CsvSyntax.EscapeSequences.TEXT_OUTSIDE_QUOTES;
        }
        if (statedSequences.orElse(false)) {
            return CsvSyntax.EscapeSequences.DECODED;
        }
        return statedSequences.isEmpty() && escape == '\\'
                ? CsvSyntax.EscapeSequences.UNDECLARED
                : CsvSyntax.EscapeSequences.TEXT;
    }

    private FieldMarkers parseMarkers() {
        boolean emptyIsNull = reader.findFlag("empty_field_as_null").orElse(false);
        // Doris keeps `\N` beside empty fields, whereas PostgreSQL writes that text without quotes.
        String nullMarker = findMarker("null_value")
                .orElse(emptyIsNull && dialect == InputDialect.NATIVE ? null : FieldMarkers.DEFAULT_NULL_MARKER);
        String emptyMarker = findMarker("empty_value").orElse(null);
        checkOption(
                emptyMarker == null || !emptyMarker.equals(nullMarker),
                "Options null_value and empty_value must differ");
        return new FieldMarkers(nullMarker, emptyIsNull, emptyMarker);
    }

    private Optional<String> findMarker(String name) {
        return reader.findDelimiter(name).map(bytes -> new String(bytes, ISO_8859_1));
    }

    private CsvSyntax.Quoting chooseQuoting(byte[] separator, boolean trimDoubleQuotes, boolean decodesSequences) {
        Optional<String> enclose = reader.findText("enclose");
        if (enclose.isPresent()) {
            return enclose.get().equalsIgnoreCase("none") ? CsvSyntax.Quoting.NONE : CsvSyntax.Quoting.ENCLOSED;
        }
        if (decodesSequences) {
            return CsvSyntax.Quoting.NONE;
        }
        if (dialect == InputDialect.NATIVE && isUsuallyQuoted(separator)) {
            return CsvSyntax.Quoting.ENCLOSED;
        }
        boolean isText = trimDoubleQuotes || (dialect == InputDialect.STREAM_LOAD && !isUsuallyQuoted(separator));
        return isText ? CsvSyntax.Quoting.NONE : CsvSyntax.Quoting.UNDECLARED;
    }

    private GroupingCheck chooseGroupingCheck(InputFormat format, CsvSyntax csvSyntax) {
        if (format == InputFormat.BATCHES
                || reader.findCharacter("decimal_separator").isPresent()
                || reader.findCharacter("thousands_separator").isPresent()) {
            return GroupingCheck.NONE;
        }
        // Spreadsheets separate fields with semicolons in the locales that have a decimal comma.
        return format == InputFormat.CSV && Arrays.equals(csvSyntax.separator(), new byte[] {';'})
                ? GroupingCheck.ALL_NUMBERS
                : GroupingCheck.SMALL_SCALES;
    }

    private ValueSyntax parseValueSyntax(GroupingCheck groupingCheck) {
        char decimalSeparator = reader.findCharacter("decimal_separator").orElse('.');
        checkOption(
                decimalSeparator == '.' || decimalSeparator == ',',
                "Option decimal_separator must be a point or a comma");
        Character thousandsSeparator =
                reader.findCharacter("thousands_separator").orElse(null);
        checkOption(
                thousandsSeparator == null
                        || (thousandsSeparator != decimalSeparator && ".,' ".indexOf(thousandsSeparator) >= 0),
                "Option thousands_separator must be a point, a comma, an apostrophe or \\x20, and differ from decimal_separator");
        DateOrder dateOrder = reader.parseOption(
                        text -> DateOrder.valueOf(text.toUpperCase(Locale.ROOT)), "ymd, dmy or mdy", "date_order")
                .orElse(DateOrder.YMD);
        return new ValueSyntax(
                decimalSeparator,
                thousandsSeparator,
                dateOrder,
                groupingCheck,
                reader.findFlag("truncate_timestamps").orElse(false) ? RoundingMode.DOWN : RoundingMode.UNNECESSARY,
                // Debezium sends the value of a JSON column as its text.
                reader.findFlag("parse_json_strings")
                        .orElse(ChangeOptions.parse(reader).debezium() == null ? null : Boolean.TRUE));
    }

    private static InputFormat parseFormat(String name) {
        return switch (name) {
            case "json" -> InputFormat.JSON;
            case "avro" -> InputFormat.AVRO;
            case "parquet" -> InputFormat.PARQUET;
            case String _ when CSV_FORMAT_NAMES.contains(name) -> InputFormat.CSV;
            default ->
                throw new CinderException(
                        ErrorCode.INVALID_OPTION,
                        "Option format must be %s, json, avro or parquet, but is '%s'"
                                .formatted(String.join(", ", CSV_FORMAT_NAMES), Excerpts.formatText(name)));
        };
    }

    private static Compression parseCompression(String text) {
        String name = text.toUpperCase(Locale.ROOT);
        return switch (name) {
            case "", "IDENTITY", "PLAIN" -> Compression.NONE;
            case "GZ", "X-GZIP" -> Compression.GZIP;
            case "ZST" -> Compression.ZSTD;
            case "LZ4_FRAME", "LZ4FRAME" -> Compression.LZ4;
            case "BZ2" -> Compression.BZIP2;
            default -> Compression.valueOf(name);
        };
    }

    private static List<JsonPath> parseJsonPaths(String text) {
        if (text.isBlank()) {
            return List.of();
        }
        try (JsonParser parser = JSON_FACTORY.createParser(text)) {
            checkArgument(parser.nextToken() == JsonToken.START_ARRAY);
            List<JsonPath> paths = new ArrayList<>();
            while (parser.nextToken() == JsonToken.VALUE_STRING) {
                paths.add(JsonPath.parse("jsonpaths", parser.getText()));
            }
            checkArgument(parser.currentToken() == JsonToken.END_ARRAY && parser.nextToken() == null);
            return List.copyOf(paths);
        } catch (IOException exception) {
            throw new IllegalArgumentException(exception);
        }
    }
}

package io.cinder.format;

import static com.google.common.base.Preconditions.checkArgument;
import static io.cinder.format.OptionReader.checkOption;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.convert.FieldMapping;
import io.cinder.format.json.JsonPath;
import io.cinder.format.value.Excerpts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/// Parses the options `child_tables`, `parent_keys` and `element_index`.
///
/// `child_tables` is a list of `table=path` items, or a JSON array of objects that also have options for each table.
/// Options of one table have no header of their own, because proxies drop a name with the underscores of a table.
final class ChildTablesParser {
    /// Each child table has its own batch in the scratch memory of a task.
    private static final int MAX_TABLE_COUNT = 32;

    private static final String PARENT_KEYS = "parent_keys";
    private static final String ELEMENT_INDEX = "element_index";

    /// The options of the load that apply to each child table, unless it has its own.
    private static final List<String> INHERITED_OPTIONS = List.of(
            PARENT_KEYS,
            ELEMENT_INDEX,
            "skip_unknown_keys",
            "date_order",
            "truncate_timestamps",
            "parse_json_strings",
            "timezone",
            "time_zone");

    private static final List<String> OWN_OPTIONS = List.of("table", "path", "columns", "jsonpaths", "where");

    private ChildTablesParser() {}

    static List<ChildTable> parseTables(OptionReader reader) {
        List<Map<String, String>> items = reader.parseOption(
                        text -> text.strip().startsWith("[") ? parseObjects(text) : parseItems(text),
                        "a list such as receipt_lines=$.lines, or a JSON array of objects with the keys table and path",
                        ChildTable.OPTION,
                        ChildTable.SYNONYM)
                .orElse(List.of());
        Map<String, String> inherited = new HashMap<>();
        INHERITED_OPTIONS.forEach(name -> reader.findText(name).ifPresent(value -> inherited.put(name, value)));
        checkOption(
                !items.isEmpty() || !(inherited.containsKey(PARENT_KEYS) || inherited.containsKey(ELEMENT_INDEX)),
                "Options parent_keys and element_index require child_tables");
        checkOption(
                items.size() <= MAX_TABLE_COUNT,
                "Option child_tables has %d tables, but the limit is %d".formatted(items.size(), MAX_TABLE_COUNT));
        List<ChildTable> tables =
                items.stream().map(item -> parseTable(item, inherited)).toList();
        Set<String> names = new HashSet<>();
        for (ChildTable table : tables) {
            checkOption(
                    names.add(FieldMapping.normalizeName(table.tableName())),
                    "Option child_tables names the table '%s' twice".formatted(table.tableName()));
        }
        return tables;
    }

    private static ChildTable parseTable(Map<String, String> item, Map<String, String> inherited) {
        for (String name : item.keySet()) {
            checkOption(
                    OWN_OPTIONS.contains(name) || INHERITED_OPTIONS.contains(name),
                    "Option child_tables has the unknown key '%s'; expected one of %s or %s"
                            .formatted(Excerpts.formatText(name), OWN_OPTIONS, INHERITED_OPTIONS));
        }
        Map<String, String> values = new HashMap<>(inherited);
        values.putAll(item);
        String tableName = unquoteName(Strings.nullToEmpty(values.remove("table")));
        String pathText = Strings.nullToEmpty(values.remove("path")).strip().replaceFirst("\\[\\*]$", "");
        checkOption(!tableName.isEmpty() && !pathText.isEmpty(), "Each item of child_tables needs a table and a path");
        JsonPath path = JsonPath.parse(ChildTable.OPTION, pathText);
        checkOption(
                !path.steps().isEmpty(),
                "The path of child table '%s' must select a member of the record".formatted(tableName));

        String parentKeys = values.remove(PARENT_KEYS);
        if (parentKeys == null) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "Option child_tables requires parent_keys, the columns that each row of '%s' takes from its record's row, as in parent_keys: receipt_id, sold_at"
                            .formatted(tableName));
        }
        String indexNames = Strings.nullToEmpty(values.remove(ELEMENT_INDEX));
        values.put("format", "json");
        InputOptions options = InputOptions.parse(values, InputDialect.NATIVE);
        checkOption(
                !options.dependsOnColumnOrder(),
                "The jsonpaths of child table '%s' require its columns".formatted(tableName));
        return new ChildTable(
                tableName,
                path,
                pathText,
                splitList(parentKeys).map(ChildTablesParser::parseParentKey).toList(),
                splitList(indexNames).map(ChildTablesParser::unquoteName).toList(),
                options);
    }

    /// Parses `column` or `column=parent_column`.
    private static ChildTable.ParentKey parseParentKey(String text) {
        int separator = text.indexOf('=');
        return new ChildTable.ParentKey(
                unquoteName(separator < 0 ? text : text.substring(0, separator)),
                unquoteName(text.substring(separator + 1)));
    }

    private static Stream<String> splitList(String text) {
        return Splitter.on(',').trimResults().omitEmptyStrings().splitToStream(text);
    }

    private static String unquoteName(String text) {
        return text.replace("`", "").strip();
    }

    private static List<Map<String, String>> parseItems(String text) {
        List<Map<String, String>> items = new ArrayList<>();
        for (String item : text.isBlank() ? List.<String>of() : ColumnsOption.splitItems(text)) {
            int separator = item.indexOf('=');
            checkArgument(separator > 0);
            items.add(Map.of("table", item.substring(0, separator), "path", item.substring(separator + 1)));
        }
        return items;
    }

    private static List<Map<String, String>> parseObjects(String text) {
        try (JsonParser parser = InputOptionsParser.JSON_FACTORY.createParser(text)) {
            parser.nextToken();
            List<Map<String, String>> items = new ArrayList<>();
            while (parser.nextToken() == JsonToken.START_OBJECT) {
                Map<String, String> item = new HashMap<>();
                while (parser.nextToken() == JsonToken.FIELD_NAME) {
                    String name = OptionReader.normalizeName(parser.currentName());
                    checkArgument(item.put(name, readValue(parser, name, text)) == null);
                }
                items.add(item);
            }
            checkArgument(parser.currentToken() == JsonToken.END_ARRAY && parser.nextToken() == null);
            return items;
        } catch (IOException exception) {
            throw new IllegalArgumentException(exception);
        }
    }

    /// Returns the next value as the text of an option. An array stands for a list, or for the value of `jsonpaths`.
    private static String readValue(JsonParser parser, String name, String text) throws IOException {
        JsonToken token = parser.nextToken();
        if (token != JsonToken.START_ARRAY) {
            checkArgument(token == JsonToken.VALUE_STRING || (token != null && token.isBoolean()));
            return parser.getText();
        }
        int start = (int) parser.currentTokenLocation().getCharOffset();
        List<String> elements = new ArrayList<>();
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
            elements.add(parser.getText());
        }
        checkArgument(parser.currentToken() == JsonToken.END_ARRAY);
        return name.equals("jsonpaths")
                ? text.substring(start, (int) parser.currentTokenLocation().getCharOffset() + 1)
                : String.join(",", elements);
    }
}

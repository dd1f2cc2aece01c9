package io.cinder.format;

import io.cinder.format.convert.FieldMapping;
import io.cinder.format.json.JsonPath;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/// A table that gets a row for each element of an array in the JSON records of a load.
///
/// @param pathText `path` as the request spells it
/// @param parentKeys the columns that take a value of the record's row, if the table has them
/// @param indexColumnNames the columns that take the element's index, if the table has them
/// @param options those with which the elements are read
public record ChildTable(
        String tableName,
        JsonPath path,
        String pathText,
        List<ParentKey> parentKeys,
        List<String> indexColumnNames,
        InputOptions options) {
    public static final String OPTION = "child_tables";
    static final String SYNONYM = "child_table";

    public record ParentKey(String columnName, String parentColumnName) {}

    /// Returns whether `options`, whose names are normalized, has the list of child tables, which may be empty.
    public static boolean isStated(Map<String, String> options) {
        return options.containsKey(OPTION) || options.containsKey(SYNONYM);
    }

    /// Reads only the options of child tables.
    public static List<ChildTable> parseTables(Map<String, String> options) {
        return ChildTablesParser.parseTables(new OptionReader(options));
    }

    /// See [InputOptions#getCanonicalForm()].
    String getCanonicalForm(UnaryOperator<String> normalizeExpression) {
        var form = new StringBuilder(options.getCanonicalForm(normalizeExpression));
        InputOptions.appendOption(form, "table", FieldMapping.normalizeName(tableName), null);
        InputOptions.appendOption(form, "path", path.getCanonicalForm(), null);
        for (ParentKey key : parentKeys) {
            InputOptions.appendOption(form, "key", FieldMapping.normalizeName(key.columnName()), null);
            InputOptions.appendOption(form, "parent", FieldMapping.normalizeName(key.parentColumnName()), null);
        }
        indexColumnNames.forEach(
                name -> InputOptions.appendOption(form, "index", FieldMapping.normalizeName(name), null));
        return form.toString();
    }
}

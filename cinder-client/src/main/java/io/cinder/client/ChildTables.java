package io.cinder.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// Builds the options with which the arrays of JSON records load into further tables, in the same commit. Immutable.
///
/// ```java
/// push.withOptions(ChildTables.withParentKeys("receipt_id", "sold_at")
///         .addTable("receipt_lines", "$.lines")
///         .withElementIndex("line_no")
///         .toOptions());
/// ```
public final class ChildTables {
    private final List<String> parentKeys;
    private final List<String> items;
    private final List<String> indexColumns;

    private ChildTables(List<String> parentKeys, List<String> items, List<String> indexColumns) {
        this.parentKeys = parentKeys;
        this.items = items;
        this.indexColumns = indexColumns;
    }

    /// @param columns each child table that has one takes it from its record's row; `column=parent_column` renames it
    public static ChildTables withParentKeys(String... columns) {
        return new ChildTables(List.of(columns), List.of(), List.of());
    }

    /// Gives `table` a row for each element of the array at `path`.
    public ChildTables addTable(String table, String path) {
        return new ChildTables(
                parentKeys,
                Stream.concat(items.stream(), Stream.of(table + "=" + path)).toList(),
                indexColumns);
    }

    /// @param columns each child table that has one stores the element's index there, from 0
    public ChildTables withElementIndex(String... columns) {
        return new ChildTables(parentKeys, items, List.of(columns));
    }

    /// Returns a new mutable map, which includes `format`.
    public Map<String, String> toOptions() {
        if (items.isEmpty() || parentKeys.isEmpty()) {
            throw new IllegalStateException(
                    "Expected at least one table and one parent key, but tables=%s and parentKeys=%s"
                            .formatted(items, parentKeys));
        }
        Map<String, String> options = new HashMap<>();
        options.put("format", "json");
        options.put("child-tables", String.join(",", items));
        options.put("parent-keys", String.join(",", parentKeys));
        if (!indexColumns.isEmpty()) {
            options.put("element-index", String.join(",", indexColumns));
        }
        return options;
    }
}

package io.cinder.core.schema;

import org.jspecify.annotations.Nullable;

/// A table column.
///
/// @param id identifies the column in segments; not negative, and never reused within a table
/// @param defaultValue the DEFAULT in the form of [Values#formatValue], or null if there is none
public record Column(
        int id,
        String name,
        DataType type,
        boolean nullable,
        @Nullable String defaultValue) {
    public Column(int id, String name, DataType type, boolean nullable) {
        this(id, name, type, nullable, null);
    }
}

package io.cinder.core.schema;

import org.jspecify.annotations.Nullable;

/// A table column.
///
/// @param id identifies the column in segments; not negative, and never reused within a table
/// @param defaultValue the DEFAULT in the form of [Values#formatValue], or null if there is none
/// @param predecessor the narrower integer or decimal column that this DECIMAL one has replaced. Segments from before
///     the
///     change store that one, and their readers convert its values.
public record Column(
        int id,
        String name,
        DataType type,
        boolean nullable,
        @Nullable String defaultValue,
        @Nullable Column predecessor) {
    public Column(int id, String name, DataType type, boolean nullable) {
        this(id, name, type, nullable, null);
    }

    public Column(int id, String name, DataType type, boolean nullable, @Nullable String defaultValue) {
        this(id, name, type, nullable, defaultValue, null);
    }

    /// Returns this column or the predecessor that existed in the schema with `nextColumnId`; null if none did.
    public @Nullable Column findEarlierForm(int nextColumnId) {
        return id < nextColumnId ? this : predecessor == null ? null : predecessor.findEarlierForm(nextColumnId);
    }
}

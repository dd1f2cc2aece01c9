package io.cinder.core.schema;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The columns of a table, and the rules that place and order its rows.
///
/// @param version increases with each schema change
/// @param sortColumnIds rows sort ascending by these columns, NULL first
/// @param hashColumnIds the columns that select a row's bucket
public record TableSchema(
        int version,
        List<Column> columns,
        List<Integer> sortColumnIds,
        List<Integer> hashColumnIds,
        int bucketCount,
        @Nullable Partitioning partitioning) {
    public TableSchema {
        columns = List.copyOf(columns);
        sortColumnIds = List.copyOf(sortColumnIds);
        hashColumnIds = List.copyOf(hashColumnIds);
    }

    public int getColumnIndex(int columnId) {
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).id() == columnId) {
                return index;
            }
        }
        throw new IllegalArgumentException("Unknown columnId=" + columnId);
    }

    /// Finds a column by name, ignoring letter case.
    public Optional<Column> findColumn(String name) {
        return columns.stream()
                .filter(column -> column.name().equalsIgnoreCase(name))
                .findFirst();
    }

    public List<DataType> getColumnTypes() {
        return columns.stream().map(Column::type).toList();
    }
}

package io.cinder.core.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// Applies column changes to a [TableSchema], without a copy of its columns for each. Every change is one schema
/// version. It is for one thread.
public final class SchemaEditor {
    private final TableSchema initial;
    private final Map<Integer, Column> columnsById = new LinkedHashMap<>();
    private final ListMultimap<String, Integer> idsByName = MultimapBuilder.treeKeys(String.CASE_INSENSITIVE_ORDER)
            .arrayListValues(1)
            .build();
    private int version;

    public SchemaEditor(TableSchema initial) {
        this.initial = initial;
        this.version = initial.version();
        initial.columns().forEach(this::appendColumn);
    }

    /// See [TableSchema#findColumn].
    public Optional<Column> findColumn(String name) {
        return idsByName.get(name).stream()
                .filter(id ->
                        !initial.isKeyTable() || !initial.getReplaceColumns().isHidden(id))
                .findFirst()
                .map(columnsById::get);
    }

    /// Appends `column` under the [next ID][TableSchema#getNextColumnId], which it returns.
    public int addColumn(Column column) {
        int columnId = TableSchema.computeNextColumnId(columnsById.size(), version);
        appendColumn(new Column(columnId, column.name(), column.type(), column.nullable(), column.defaultValue()));
        version++;
        return columnId;
    }

    /// Replaces the column that has the ID of `replacement`.
    public void replaceColumn(Column replacement) {
        Column replaced = requireNonNull(columnsById.replace(replacement.id(), replacement));
        idsByName.remove(replaced.name(), replaced.id());
        idsByName.put(replacement.name(), replacement.id());
        version++;
    }

    public void dropColumn(int columnId) {
        Column dropped = columnsById.remove(columnId);
        if (dropped != null) {
            idsByName.remove(dropped.name(), columnId);
        }
        version++;
    }

    public TableSchema buildSchema() {
        return new TableSchema(
                version,
                List.copyOf(columnsById.values()),
                initial.sortColumnIds(),
                initial.hashColumnIds(),
                initial.bucketCount(),
                initial.partitioning(),
                initial.hasSharedTablets(),
                initial.mergeRule());
    }

    private void appendColumn(Column column) {
        columnsById.put(column.id(), column);
        idsByName.put(column.name(), column.id());
    }
}

package io.cinder.core.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// Applies column changes to a [TableSchema], without a copy of its columns for each. Every change is one schema
/// version. It is for one thread.
public final class SchemaEditor {
    private final TableSchema initial;

    /// A slot is the ID with which a column entered this editor. It keeps the column's index when the ID changes.
    private final Map<Integer, Column> columnsBySlot = new LinkedHashMap<>();

    private final Map<Integer, Integer> slotsByLaterId = new HashMap<>();
    private final ListMultimap<String, Integer> slotsByName = MultimapBuilder.treeKeys(String.CASE_INSENSITIVE_ORDER)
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
        return slotsByName.get(name).stream()
                .filter(id ->
                        !initial.isKeyTable() || !initial.getReplaceColumns().isHidden(id))
                .findFirst()
                .map(columnsBySlot::get);
    }

    /// Appends `column` under the [next ID][TableSchema#getNextColumnId], which it returns.
    public int addColumn(Column column) {
        int columnId = TableSchema.computeNextColumnId(columnsBySlot.size(), version);
        appendColumn(new Column(columnId, column.name(), column.type(), column.nullable(), column.defaultValue()));
        version++;
        return columnId;
    }

    /// Replaces the column that has the ID of `replacement`.
    public void replaceColumn(Column replacement) {
        int slot = getSlot(replacement.id());
        Column replaced = requireNonNull(columnsBySlot.replace(slot, replacement));
        slotsByName.remove(replaced.name(), slot);
        slotsByName.put(replacement.name(), slot);
        version++;
    }

    /// Like [#replaceColumn], but `replacement` gets the next ID, which it returns, and the replaced column becomes its
    /// [predecessor][Column#predecessor].
    public int succeedColumn(Column replacement) {
        int slot = getSlot(replacement.id());
        int columnId = TableSchema.computeNextColumnId(columnsBySlot.size(), version);
        slotsByLaterId.put(columnId, slot);
        replaceColumn(new Column(
                columnId,
                replacement.name(),
                replacement.type(),
                replacement.nullable(),
                replacement.defaultValue(),
                columnsBySlot.get(slot)));
        return columnId;
    }

    public void dropColumn(int columnId) {
        int slot = getSlot(columnId);
        Column dropped = columnsBySlot.remove(slot);
        if (dropped != null) {
            slotsByName.remove(dropped.name(), slot);
        }
        version++;
    }

    public TableSchema buildSchema() {
        return new TableSchema(
                version,
                List.copyOf(columnsBySlot.values()),
                initial.sortColumnIds(),
                initial.hashColumnIds(),
                initial.bucketCount(),
                initial.partitioning(),
                initial.hasSharedTablets(),
                initial.mergeRule());
    }

    private int getSlot(int columnId) {
        return slotsByLaterId.getOrDefault(columnId, columnId);
    }

    private void appendColumn(Column column) {
        columnsBySlot.put(column.id(), column);
        slotsByName.put(column.name(), column.id());
    }
}

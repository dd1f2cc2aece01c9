package io.cinder.load.routine;

import com.google.common.collect.Iterables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.format.ChildTable;
import io.cinder.format.OptionReader;
import io.cinder.load.view.ViewAggregator;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.RoutineLoadSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/// The tables into which a routine load writes, in one catalog.
///
/// @param tables that of the job, and then its child tables
public record JobTables(String databaseName, List<TableDescriptor> tables) {
    /// Finds the child tables of `spec` by their IDs. Throws an error that pauses the job if one is missing.
    public static JobTables resolveIds(Catalog catalog, TableDescriptor table, RoutineLoadSpec spec) {
        List<ChildTable> children = ChildTable.parseTables(spec.properties());
        List<TableDescriptor> tables = new ArrayList<>(List.of(table));
        for (int index = 0; index < children.size(); index++) {
            String name = children.get(index).tableName();
            tables.add(Optional.ofNullable(Iterables.get(spec.childTableIds(), index, null))
                    .flatMap(catalog::findTable)
                    .orElseThrow(() -> new CinderException(
                            ErrorCode.INVALID_OPTION,
                            "Child table '%s' was dropped, or the job was restored; recover that table, or state child_tables again with ALTER ROUTINE LOAD, and resume"
                                    .formatted(name))));
        }
        return new JobTables(catalog.getDatabaseName(table), tables);
    }

    /// Returns `spec` with the IDs of the tables that its `child_tables` name in `catalog`.
    public static RoutineLoadSpec resolveNames(Catalog catalog, TableDescriptor table, RoutineLoadSpec spec) {
        List<TableId> childIds = new ArrayList<>();
        for (ChildTable child : ChildTable.parseTables(spec.properties())) {
            Feature.TABLE_WRITES.checkEnabled(catalog.featureLevel());
            childIds.add(catalog.getTable(catalog.getDatabaseName(table), child.tableName())
                    .id());
            OptionReader.checkOption(
                    !childIds.getLast().equals(table.id()),
                    "Table '%s' cannot be its own child table".formatted(table.getName()));
        }
        return spec.withChildTableIds(childIds);
    }

    public TableDescriptor table() {
        return tables.getFirst();
    }

    public List<TableDefinition> listDefinitions() {
        return tables.stream().map(TableDescriptor::definition).toList();
    }

    List<String> listChildNames() {
        return tables.stream().skip(1).map(TableDescriptor::getName).toList();
    }

    List<List<ViewAggregator>> createAggregators() {
        return tables.stream().map(ViewAggregator::createAggregators).toList();
    }
}

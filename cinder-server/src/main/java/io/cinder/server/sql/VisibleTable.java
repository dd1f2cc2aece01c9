package io.cinder.server.sql;

import static java.util.Objects.requireNonNull;

import io.cinder.core.id.DatabaseId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableComments;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.user.UserAccount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/// A table on which the user has a privilege.
record VisibleTable(String databaseName, TableDescriptor descriptor) implements VisibleRelation {
    /// Returns the user's tables, ordered by database and name.
    static List<VisibleTable> listTables(Catalog catalog, UserAccount account) {
        Map<DatabaseId, String> databaseNames = catalog.databases().stream()
                .collect(Collectors.toMap(DatabaseDescriptor::id, DatabaseDescriptor::name));
        return catalog.tables().stream()
                .map(table -> new VisibleTable(requireNonNull(databaseNames.get(table.databaseId())), table))
                .filter(table -> account.hasAnyPrivilege(table.databaseName, table.getName()))
                .sorted(Comparator.comparing(VisibleTable::databaseName).thenComparing(VisibleTable::getName))
                .toList();
    }

    @Override
    public String getTableType() {
        return "BASE TABLE";
    }

    @Override
    public String getName() {
        return descriptor.getName();
    }

    @Override
    public String getComment() {
        return descriptor.definition().properties().getOrDefault(TableComments.TABLE_KEY, "");
    }

    @Override
    public List<VisibleColumn> listColumns() {
        List<VisibleColumn> columns = new ArrayList<>();
        for (Column column : descriptor.getSchema().getVisibleColumns()) {
            columns.add(new VisibleColumn(
                    this,
                    column,
                    columns.size() + 1,
                    descriptor.getSchema().sortColumnIds().indexOf(column.id()) + 1,
                    descriptor.definition().properties().getOrDefault(TableComments.getColumnKey(column.id()), "")));
        }
        return columns;
    }
}

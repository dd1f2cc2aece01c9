package io.cinder.server.sql;

import static java.util.Objects.requireNonNull;

import io.cinder.core.id.DatabaseId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableComments;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.user.UserAccount;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// A table on which the user has a privilege.
record VisibleTable(String databaseName, TableDescriptor descriptor) {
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

    String getName() {
        return descriptor.getName();
    }

    String getComment() {
        return descriptor.definition().properties().getOrDefault(TableComments.TABLE_KEY, "");
    }

    List<VisibleColumn> listColumns() {
        List<Column> columns = descriptor.getSchema().columns();
        return IntStream.range(0, columns.size())
                .mapToObj(index -> new VisibleColumn(this, columns.get(index), index + 1))
                .toList();
    }

    List<VisibleColumn> listSortColumns() {
        return listColumns().stream()
                .filter(column -> column.getSortPosition() > 0)
                .sorted(Comparator.comparingInt(VisibleColumn::getSortPosition))
                .toList();
    }
}

package io.cinder.server.sql;

import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.user.UserAccount;
import io.cinder.sql.statement.QualifiedName;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/// A table or a view on which the user has a privilege.
sealed interface VisibleRelation permits VisibleTable, VisibleView {
    /// Returns the user's tables and views, ordered by database and name.
    static List<VisibleRelation> listRelations(Catalog catalog, UserAccount account) {
        return Stream.<VisibleRelation>concat(
                        VisibleTable.listTables(catalog, account).stream(),
                        VisibleView.listViews(catalog, account).stream())
                .sorted(Comparator.comparing(VisibleRelation::databaseName).thenComparing(VisibleRelation::getName))
                .toList();
    }

    static VisibleRelation readRelation(QualifiedName name, StatementContext context) {
        String databaseName = context.resolveDatabaseName(name.databaseName());
        context.getAccount().checkAnyPrivilege(databaseName, name.name());
        Catalog catalog = context.readCatalog();
        return catalog.findView(databaseName, name.name())
                .<VisibleRelation>map(view -> new VisibleView(databaseName, view.definition()))
                .orElseGet(() -> new VisibleTable(databaseName, catalog.getTable(databaseName, name.name())));
    }

    String databaseName();

    String getName();

    /// Returns `BASE TABLE` or `VIEW`.
    String getTableType();

    String getComment();

    List<VisibleColumn> listColumns();

    default List<VisibleColumn> listSortColumns() {
        return listColumns().stream()
                .filter(column -> column.sortPosition() > 0)
                .sorted(Comparator.comparingInt(VisibleColumn::sortPosition))
                .toList();
    }
}

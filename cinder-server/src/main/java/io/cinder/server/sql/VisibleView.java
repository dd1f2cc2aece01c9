package io.cinder.server.sql;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.ViewDefinition;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.user.UserAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/// A view on which the user has a privilege.
record VisibleView(String databaseName, ViewDefinition definition) implements VisibleRelation {
    static List<VisibleView> listViews(Catalog catalog, UserAccount account) {
        Map<DatabaseId, DatabaseDescriptor> databases = Maps.uniqueIndex(catalog.databases(), DatabaseDescriptor::id);
        return catalog.views().stream()
                .map(view -> new VisibleView(
                        requireNonNull(databases.get(view.databaseId())).name(), view.definition()))
                .filter(view -> account.hasAnyPrivilege(view.databaseName(), view.getName()))
                .toList();
    }

    @Override
    public String getName() {
        return definition.name();
    }

    @Override
    public String getTableType() {
        return "VIEW";
    }

    @Override
    public String getComment() {
        return definition.comment();
    }

    @Override
    public List<VisibleColumn> listColumns() {
        List<VisibleColumn> columns = new ArrayList<>();
        for (ViewDefinition.ViewColumn column : definition.columns()) {
            int position = columns.size() + 1;
            columns.add(new VisibleColumn(
                    this, new Column(position, column.name(), column.type(), column.nullable()), position, 0, ""));
        }
        return columns;
    }
}

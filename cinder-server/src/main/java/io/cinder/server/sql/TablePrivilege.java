package io.cinder.server.sql;

import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.user.UserAccount;
import java.util.List;
import java.util.stream.Stream;
/// A row of `information_schema.TABLE_PRIVILEGES`: a privilege of the querying user, whatever the scope of its grant.

record TablePrivilege(String userName, VisibleRelation table, Privilege privilege) {
    static final ResultTable<TablePrivilege> LISTING = new ResultTable<TablePrivilege>()
            .addText("GRANTEE", row -> "'%s'@'%%'".formatted(row.userName()))
            .addText("TABLE_CATALOG", _ -> InformationSchema.CATALOG)
            .addText("TABLE_SCHEMA", row -> row.table().databaseName())
            .addText("TABLE_NAME", row -> row.table().getName())
            .addText("PRIVILEGE_TYPE", TablePrivilege::privilege)
            .addText("IS_GRANTABLE", _ -> "NO");

    static List<TablePrivilege> listPrivileges(Catalog catalog, UserAccount account) {
        return VisibleRelation.listRelations(catalog, account).stream()
                .flatMap(table -> Stream.of(Privilege.ADMIN, Privilege.LOAD, Privilege.SELECT)
                        .filter(privilege -> account.hasPrivilege(privilege, table.databaseName(), table.getName()))
                        .map(privilege -> new TablePrivilege(account.name(), table, privilege)))
                .toList();
    }
}

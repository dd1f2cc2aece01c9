package io.cinder.coordinator.user;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.protocol.user.Grant;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.user.UserAccount;
import java.util.List;
import java.util.Optional;

/// Checks the owners of jobs, which outlast the statements that nodes authorize. Confined to the event loop.
public record JobAuthorizer(UserRegistry users, CatalogState catalog) {
    /// Runs `listener` within each command that drops a user, revokes a grant, or changes a name to which grants
    /// refer.
    public void addRevocationListener(Runnable listener) {
        users.addRevocationListener(listener);
        catalog.addRenameListener(listener);
    }

    /// Returns why the user lacks `privilege` on the table. A dropped table ends its jobs in another way.
    public Optional<String> findDenial(String userName, Privilege privilege, TableId tableId) {
        return catalog.findTable(tableId)
                .map(TableState::getDescriptor)
                .filter(table -> !hasPrivilege(
                        userName, privilege, catalog.getCatalog().getDatabaseName(table), table.getName()))
                .map(table -> "Access denied: the job's owner '%s' needs the %s privilege on table '%s'"
                        .formatted(userName, privilege, table.getName()));
    }

    /// Returns the first denial for any of the tables.
    public Optional<String> findDenial(String userName, Privilege privilege, List<TableId> tableIds) {
        return tableIds.stream()
                .flatMap(tableId -> findDenial(userName, privilege, tableId).stream())
                .findFirst();
    }

    /// Returns why the user lacks `required`, or a wider grant.
    public Optional<String> findDenial(String userName, Grant required) {
        return hasPrivilege(userName, required.privilege(), required.databaseName(), required.tableName())
                ? Optional.empty()
                : Optional.of("Access denied: the job's owner '%s' needs the %s privilege on %s.%s"
                        .formatted(userName, required.privilege(), required.databaseName(), required.tableName()));
    }

    public void checkPrivilege(String userName, Privilege privilege, TableId tableId) {
        checkAbsent(findDenial(userName, privilege, tableId));
    }

    /// Throws `ACCESS_DENIED` if there is a `denial`.
    public static void checkAbsent(Optional<String> denial) {
        if (denial.isPresent()) {
            throw new CinderException(ErrorCode.ACCESS_DENIED, denial.get());
        }
    }

    private boolean hasPrivilege(String userName, Privilege privilege, String databaseName, String tableName) {
        return userName.equals(UserAccount.ROOT_NAME)
                || users.findAccount(userName)
                        .filter(account -> account.hasPrivilege(privilege, databaseName, tableName))
                        .isPresent();
    }
}

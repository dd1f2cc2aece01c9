package io.cinder.coordinator.user;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.user.UserAccount;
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
                .filter(table -> !userName.equals(UserAccount.ROOT_NAME) && !hasPrivilege(userName, privilege, table))
                .map(table -> "Access denied: the job's owner '%s' needs the %s privilege on table '%s'"
                        .formatted(userName, privilege, table.getName()));
    }

    public void checkPrivilege(String userName, Privilege privilege, TableId tableId) {
        findDenial(userName, privilege, tableId).ifPresent(denial -> {
            throw new CinderException(ErrorCode.ACCESS_DENIED, denial);
        });
    }

    private boolean hasPrivilege(String userName, Privilege privilege, TableDescriptor table) {
        String databaseName = catalog.getCatalog().getDatabaseName(table);
        return users.findAccount(userName)
                .filter(account -> account.hasPrivilege(privilege, databaseName, table.getName()))
                .isPresent();
    }
}

package io.cinder.protocol.user;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A user, with everything that a node needs to authenticate it and to authorize its requests.
///
/// @param creationIndex the log index of `CREATE USER`, from feature level 3; otherwise 0
public record UserAccount(String name, String passwordHash, List<Grant> grants, long creationIndex) {
    /// The administrator. It is defined by configuration, so that it can log in while the coordinators are down.
    public static final String ROOT_NAME = "root";

    public UserAccount {
        grants = List.copyOf(grants);
    }

    public UserAccount(String name, String passwordHash, List<Grant> grants) {
        this(name, passwordHash, grants, 0);
    }

    public static UserAccount createRoot(String passwordHash) {
        return new UserAccount(ROOT_NAME, passwordHash, List.of(new Grant(Privilege.ADMIN, Grant.ALL, Grant.ALL)));
    }

    /// A name of [Grant#ALL] asks for the privilege on the whole database or cluster.
    public boolean hasPrivilege(Privilege privilege, String databaseName, String tableName) {
        for (Grant grant : grants) {
            if ((grant.privilege() == privilege || grant.privilege() == Privilege.ADMIN)
                    && grant.coversTable(databaseName, tableName)) {
                return true;
            }
        }
        return false;
    }

    public boolean hasPrivilegeOnAnyTable(Privilege privilege, String databaseName) {
        return grants.stream().anyMatch(grant -> hasPrivilege(privilege, databaseName, grant.tableName()));
    }

    /// Returns whether the user has a privilege on the database or on one of its tables.
    public boolean hasAnyPrivilege(String databaseName) {
        return grants.stream().anyMatch(grant -> grant.coversDatabase(databaseName));
    }

    public boolean hasAnyPrivilege(String databaseName, String tableName) {
        return grants.stream().anyMatch(grant -> grant.coversTable(databaseName, tableName));
    }

    /// Returns whether this user, and not a dropped one with its name, acted as `userName`.
    ///
    /// @param logIndex an index at which that user existed; 0 if it precedes feature level 3
    public boolean isSameUser(@Nullable String userName, long logIndex) {
        return name.equals(userName) && logIndex >= creationIndex;
    }

    /// Returns whether the user may read the rejected values and the errors of a load.
    ///
    /// @param logIndex as in [#isSameUser], for `senderName`
    /// @param tableName the current name of the load's table, or [Grant#ALL] if it has been dropped
    public boolean canReadLoadInput(@Nullable String senderName, long logIndex, String databaseName, String tableName) {
        return isSameUser(senderName, logIndex)
                ? hasAnyPrivilege(databaseName, tableName)
                : hasPrivilege(Privilege.SELECT, databaseName, tableName);
    }

    public void checkPrivilege(Privilege privilege, String databaseName, String tableName) {
        if (!hasPrivilege(privilege, databaseName, tableName)) {
            throw createDenial("the %s privilege on %s.%s".formatted(privilege, databaseName, tableName));
        }
    }

    public boolean isClusterAdministrator() {
        return hasPrivilege(Privilege.ADMIN, Grant.ALL, Grant.ALL);
    }

    public void checkClusterAdministrator() {
        checkPrivilege(Privilege.ADMIN, Grant.ALL, Grant.ALL);
    }

    public void checkAnyPrivilege(String databaseName) {
        if (!hasAnyPrivilege(databaseName)) {
            throw createDenial("a privilege in database " + databaseName);
        }
    }

    public void checkAnyPrivilege(String databaseName, String tableName) {
        if (!hasAnyPrivilege(databaseName, tableName)) {
            throw createDenial("a privilege on %s.%s".formatted(databaseName, tableName));
        }
    }

    /// StarRocks connectors stop retrying when a message contains "Access denied".
    public CinderException createDenial(String requirement) {
        return new CinderException(
                ErrorCode.ACCESS_DENIED, "Access denied: user '%s' needs %s".formatted(name, requirement));
    }

    /// Keeps the password hash out of logs.
    @Override
    public String toString() {
        return name;
    }
}

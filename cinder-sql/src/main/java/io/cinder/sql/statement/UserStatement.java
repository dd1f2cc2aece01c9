package io.cinder.sql.statement;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// A statement that manages users. A null `userName` means the session's user.
public sealed interface UserStatement {
    default @Nullable String userName() {
        return null;
    }

    record Create(boolean ifNotExists, String userName, String password) implements UserStatement {}

    record Drop(boolean ifExists, String userName) implements UserStatement {}

    record SetPassword(@Nullable String userName, String password) implements UserStatement {}

    /// `GRANT` or `REVOKE`.
    ///
    /// @param privilegeNames `LOAD`, `SELECT` or `ADMIN`
    /// @param scope either part may be `*`
    record ChangeGrants(boolean granted, List<String> privilegeNames, QualifiedName scope, String userName)
            implements UserStatement {}

    record ShowGrants(@Nullable String userName) implements UserStatement {}

    record ShowUsers() implements UserStatement {}
}

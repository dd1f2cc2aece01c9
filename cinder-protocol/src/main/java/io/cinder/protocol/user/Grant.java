package io.cinder.protocol.user;

import java.util.Locale;

/// A privilege on one table, on one database, or on the cluster. It refers to names, so it outlives a `DROP`.
///
/// @param databaseName lower case, or [#ALL]
/// @param tableName lower case, or [#ALL]
public record Grant(Privilege privilege, String databaseName, String tableName) {
    public static final String ALL = "*";

    public Grant {
        databaseName = databaseName.toLowerCase(Locale.ROOT);
        tableName = tableName.toLowerCase(Locale.ROOT);
    }

    boolean coversDatabase(String name) {
        return databaseName.equals(ALL) || databaseName.equalsIgnoreCase(name);
    }

    boolean coversTable(String database, String table) {
        return coversDatabase(database) && (tableName.equals(ALL) || tableName.equalsIgnoreCase(table));
    }
}

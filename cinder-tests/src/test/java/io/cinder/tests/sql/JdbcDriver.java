package io.cinder.tests.sql;

import io.cinder.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/// The stock JDBC drivers, with default settings, with server-side prepared statements and with cursors.
enum JdbcDriver {
    MYSQL("jdbc:mysql://127.0.0.1:%d/%s"),
    MYSQL_BINARY("jdbc:mysql://127.0.0.1:%d/%s?useServerPrepStmts=true&emulateUnsupportedPstmts=false"),
    MYSQL_CURSOR(
            "jdbc:mysql://127.0.0.1:%d/%s?useCursorFetch=true&defaultFetchSize=100&emulateUnsupportedPstmts=false"),
    MARIADB("jdbc:mariadb://127.0.0.1:%d/%s"),
    MARIADB_BINARY("jdbc:mariadb://127.0.0.1:%d/%s?useServerPrepStmts=true");

    private final String urlFormat;

    JdbcDriver(String urlFormat) {
        this.urlFormat = urlFormat;
    }

    Connection connect(TestCluster cluster, String database) throws SQLException {
        return connect(
                cluster,
                database,
                "root",
                cluster.getLocalCluster().getClientConfig().password());
    }

    Connection connect(TestCluster cluster, String database, String user, String password) throws SQLException {
        return DriverManager.getConnection(
                urlFormat.formatted(cluster.getNodes().getLast().getMysqlPort(), database), user, password);
    }

    /// Returns the first column of each row.
    static List<String> queryColumn(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            ResultSet result = statement.executeQuery(sql);
            return readRows(result, result.getMetaData().getColumnLabel(1));
        }
    }

    /// Returns each row as the values of `columnNames` joined by `|`.
    static List<String> readRows(ResultSet result, String... columnNames) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            var row = new StringJoiner("|");
            for (String name : columnNames) {
                row.add(result.getString(name));
            }
            rows.add(row.toString());
        }
        return rows;
    }
}

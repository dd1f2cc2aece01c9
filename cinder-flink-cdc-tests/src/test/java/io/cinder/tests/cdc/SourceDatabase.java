package io.cinder.tests.cdc;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.CommandOutput;
import io.cinder.tests.harness.NativeTool;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.ProcessLifetime;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/// A MariaDB server on a loopback port, with a binary log of rows and the empty database [#NAME].
final class SourceDatabase implements AutoCloseable {
    static final String NAME = "shop";
    static final String USER = "cdc";
    static final String PASSWORD = "cdc";

    private final Process process;
    private final int port;

    SourceDatabase(Path directory, int port) throws IOException {
        this.port = port;
        String executable = NativeTool.requireTool("mariadbd").executable().toString();
        List<String> commonOptions = List.of(
                "--no-defaults", "--datadir=" + directory.resolve("data"), "--user=" + System.getProperty("user.name"));
        CommandOutput installation =
                NativeTool.requireTool("mariadb-install-db").run(commonOptions.toArray(String[]::new));
        assertThat(installation.exitCode()).as(installation.text()).isZero();
        Path initFile = Files.writeString(directory.resolve("init.sql"), """
                CREATE DATABASE %s;
                GRANT ALL ON *.* TO '%s'@'127.0.0.1' IDENTIFIED BY '%s';
                """.formatted(NAME, USER, PASSWORD));
        List<String> command = new ArrayList<>(List.of(executable));
        command.addAll(commonOptions);
        command.addAll(List.of(
                "--bind-address=127.0.0.1",
                "--port=" + port,
                "--socket=" + directory.resolve("socket"),
                "--skip-name-resolve",
                "--init-file=" + initFile,
                "--log-bin=binlog",
                "--binlog-format=ROW",
                "--server-id=1",
                "--character-set-server=utf8mb4",
                "--default-time-zone=+00:00",
                "--innodb-flush-log-at-trx-commit=0"));
        process = ProcessLifetime.ATTACHED.startProcess(new ProcessBuilder(command), directory.resolve("server.log"));
        Waits.waitUntil("MariaDB accepts connections", TestCluster.TIMEOUT, this::isReady);
    }

    int getPort() {
        return port;
    }

    Connection openConnection() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://127.0.0.1:%d/%s?sslMode=DISABLED".formatted(port, NAME), USER, PASSWORD);
    }

    void executeStatements(String... statements) throws SQLException {
        try (Connection connection = openConnection();
                Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    /// Returns each row in the form of [TestCluster#queryRows].
    List<String> queryRows(String sql) throws SQLException {
        try (Connection connection = openConnection();
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<String> rows = new ArrayList<>();
            while (result.next()) {
                var row = new StringJoiner("|");
                for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
                    row.add(result.getString(index));
                }
                rows.add(row.toString());
            }
            return rows;
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private boolean isReady() {
        checkState(process.isAlive(), "MariaDB has exited");
        try {
            openConnection().close();
            return true;
        } catch (SQLException _) {
            return false;
        }
    }
}

package io.cinder.tests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalProcess;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnreadResultsTest {
    /// Holds about 5 MB, and returns 900 MB.
    private static final String QUERY =
            "SELECT s FROM (SELECT LPAD(id, 10000, 'x') s FROM items ORDER BY 1 LIMIT 300) a, items b";

    /// Together they need more than the memory of all queries.
    private static final int RESULT_COUNT = 10;

    @Test
    void startsQueriesWhileUnreadResultsHoldTheirMemory() throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 1;
            options.nodeHeapMebibytes = 128;
        })) {
            String database = cluster.createDatabase(
                    "CREATE TABLE items (id INT) PROPERTIES ('replication_num' = '1')",
                    IntStream.range(0, 300)
                            .mapToObj("(%d)"::formatted)
                            .collect(Collectors.joining(",", "INSERT INTO items VALUES ", "")));
            LocalProcess node = cluster.getNodes().getFirst();
            String password = cluster.getLocalCluster().getClientConfig().password();
            List<AutoCloseable> connections = new ArrayList<>();
            try {
                for (int index = 0; index < RESULT_COUNT; index++) {
                    Connection connection = DriverManager.getConnection(
                            "jdbc:mysql://127.0.0.1:%d/%s?useCursorFetch=true&defaultFetchSize=1"
                                    .formatted(node.getMysqlPort(), database),
                            "root",
                            password);
                    connections.add(connection);
                    assertThat(connection.createStatement().executeQuery(QUERY).next())
                            .isTrue();
                }
                for (int index = 0; index < RESULT_COUNT; index++) {
                    var socket = new Socket(
                            InetAddress.getLoopbackAddress(), node.getHttpUrl().getPort());
                    connections.add(socket);
                    socket.getOutputStream()
                            .write(formatRequest(database, password).getBytes(UTF_8));
                    assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                            .isEqualTo("HTTP/1.1 200");
                }
            } finally {
                for (AutoCloseable connection : connections) {
                    connection.close();
                }
            }
        }
    }

    /// The timeout precedes that after which the server closes any unread response.
    private static String formatRequest(String database, String password) {
        return "POST /api/sql?database=%s&timeout=50 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Basic %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(
                        database,
                        Base64.getEncoder().encodeToString(("root:" + password).getBytes(UTF_8)),
                        QUERY.length(),
                        QUERY);
    }
}

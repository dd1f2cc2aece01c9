package io.cinder.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.cinder.client.Push;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class ClusterSessionsTest {
    private final TestCluster cluster;
    private final String database;

    ClusterSessionsTest(TestCluster cluster) {
        this.cluster = cluster;
        database = cluster.createDatabase("CREATE TABLE numbers (n INT) DISTRIBUTED BY HASH (n) BUCKETS 1");
    }

    @Test
    void anotherNodeListsAndKillsAQueryAndThenListsItAsSlow() throws IOException {
        String rows = IntStream.range(0, 100_000).mapToObj(String::valueOf).collect(Collectors.joining("\n"));
        cluster.getClient().pushBatch(Push.ofText(database, "numbers", "numbers", rows));
        String sql = "SELECT COUNT(*), 'private' FROM numbers a, numbers b WHERE a.n + b.n < 0";
        CompletableFuture<RawResponse> query = CompletableFuture.supplyAsync(
                () -> cluster.sendRequest(0, RawRequest.ofSql(database, sql)), Thread::startVirtualThread);
        String listing = "SHOW PROCESSLIST WHERE db = '%s' AND Info LIKE 'SELECT%%'".formatted(database);

        Waits.waitUntil(
                "the query has run for a second",
                TestCluster.TIMEOUT,
                () -> readFirstRow(listing).path("Time").asInt() >= 1
                        && readFirstRow(listing).path("CpuMs").asInt() >= 500);
        JsonNode session = readFirstRow(listing);
        readFirstRow("KILL QUERY " + session.path("Id"));

        assertThat(query.join().body()).contains("QUERY_CANCELLED");
        assertThat(session.path("Node").asText()).isEqualTo("node-1");
        assertThat(session.path("MemoryBytes").asLong()).isPositive();
        String expectedText = "SELECT COUNT(*), ? FROM numbers a, numbers b WHERE a.n + b.n < ?";
        assertThat(readFirstRow("SHOW SLOW QUERIES WHERE Id = " + session.path("Id"))
                        .path("Info")
                        .asText())
                .isEqualTo(expectedText);
        assertThat(Files.readString(cluster.getNodes().getFirst().getLogFile()))
                .contains("outcome=QUERY_CANCELLED sessionId=" + session.path("Id"), expectedText);
    }

    @Test
    void hidesAndProtectsTheSessionsOfOtherUsers() throws SQLException {
        String user = "user_" + database;
        readFirstRow("CREATE USER %s IDENTIFIED BY 'long-password'".formatted(user));
        try (Connection root = JdbcDriver.MYSQL.connect(cluster, database);
                Connection other = JdbcDriver.MYSQL.connect(cluster, "", user, "long-password")) {
            String rootId =
                    JdbcDriver.queryColumn(root, "SELECT CONNECTION_ID()").getFirst();

            assertThat(JdbcDriver.queryColumn(other, "SHOW PROCESSLIST"))
                    .hasSize(1)
                    .doesNotContain(rootId);
            assertThat(JdbcDriver.queryColumn(other, "SHOW SLOW QUERIES WHERE User = 'root'"))
                    .isEmpty();
            assertThatThrownBy(() -> other.createStatement().execute("KILL " + rootId))
                    .hasMessageContaining("Unknown session ID");
            assertThat(root.isValid(60)).isTrue();

            readFirstRow("KILL " + rootId);
            assertThat(root.isValid(60)).isFalse();
        }
    }

    /// Runs `sql` on the second node, and returns the values of its first row by column name.
    private JsonNode readFirstRow(String sql) {
        RawResponse response = cluster.sendRequest(1, RawRequest.ofSql(database, sql));
        assertThat(response.status()).as(response.body()).isEqualTo(200);
        JsonNode result = response.parseJson();
        var row = JsonNodeFactory.instance.objectNode();
        result.at("/rows/0")
                .forEach(value -> row.set(
                        result.path("columns").path(row.size()).path("name").asText(), value));
        return row;
    }
}

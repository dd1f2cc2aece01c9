package io.cinder.tests.compatibility;

import static io.cinder.tests.compatibility.ArchivedContents.BATCH_ROW_COUNT;
import static io.cinder.tests.compatibility.ArchivedContents.CHECKPOINTED_DATABASE;
import static io.cinder.tests.compatibility.ArchivedContents.COMMITTED_BATCH_COUNT;
import static io.cinder.tests.compatibility.ArchivedContents.KAFKA_RECORD_COUNT;
import static io.cinder.tests.compatibility.ArchivedContents.LOGGED_DATABASE;
import static io.cinder.tests.compatibility.ArchivedContents.PREPARED_BATCH_INDEX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import io.cinder.cli.support.RawRequest;
import io.cinder.cli.support.RemoteFileLoad;
import io.cinder.client.CinderClient;
import io.cinder.client.ClientConfig;
import io.cinder.client.Push;
import io.cinder.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CompatibilityTest {
    static List<Path> listArchives() throws IOException {
        return MoreFiles.listFiles(ClusterArchive.DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void continuesFromTheDataDirectoriesOfARelease(Path archive, @TempDir Path temporaryDirectory) throws Exception {
        try (TestCluster cluster = ClusterArchive.createCluster(temporaryDirectory, "localhost")) {
            new ClusterArchive(archive).restoreDirectories(cluster.getLocalCluster());
            cluster.getLocalCluster().start();
            for (String name : List.of(CHECKPOINTED_DATABASE, LOGGED_DATABASE)) {
                var database = new RestoredDatabase(cluster, name);
                database.assertEveryReplicaHasBatches(COMMITTED_BATCH_COUNT);
                database.assertPruningFindsRows();
                database.assertLabelsKeepFingerprints();
                database.assertUserKeepsPasswordAndGrant();
                database.assertJobsKeepResults();
                database.assertPreparedTransactionCommits();
            }
        }
    }

    private record RestoredDatabase(TestCluster cluster, String name) {
        void assertEveryReplicaHasBatches(int batchCount) {
            List<List<String>> expectedRows = IntStream.range(0, batchCount * BATCH_ROW_COUNT)
                    .mapToObj(id -> ArchivedContents.formatValues(id, "null"))
                    .toList();
            for (int replicaNumber = 0; replicaNumber < ClusterArchive.NODE_COUNT; replicaNumber++) {
                JsonNode rows = cluster.sendRequest(
                                0,
                                RawRequest.ofSql(name, "SELECT * FROM items ORDER BY id")
                                        .withReplica(replicaNumber))
                        .requireSuccess("Reading replica " + replicaNumber)
                        .parseJson()
                        .get("rows");
                assertThat(rows.valueStream()
                                .map(row ->
                                        row.valueStream().map(JsonNode::asText).toList()))
                        .containsExactlyElementsOf(expectedRows);
            }
        }

        /// A changed bucket function or partition key would select another tablet.
        void assertPruningFindsRows() {
            for (int id = 0; id < 2 * BATCH_ROW_COUNT; id += 2) {
                String sql = "SELECT COUNT(*) FROM items WHERE id = %d AND sku = '%s' AND sold_on = '2027-01-01'"
                        .formatted(id, ArchivedContents.formatSku(id));
                assertThat(cluster.queryRows(name, sql)).as(sql).containsExactly("1");
            }
        }

        void assertLabelsKeepFingerprints() {
            for (int batchIndex = 0; batchIndex < COMMITTED_BATCH_COUNT; batchIndex++) {
                assertThat(cluster.getClient()
                                .pushBatch(ArchivedContents.createPush(name, batchIndex))
                                .duplicate())
                        .isTrue();
            }
            Push conflict =
                    Push.ofText(name, "items", ArchivedContents.formatLabel(0), ArchivedContents.formatBatch(1));
            assertThatThrownBy(() -> cluster.getClient().pushBatch(conflict)).hasMessageContaining("LABEL_CONFLICT");
        }

        void assertUserKeepsPasswordAndGrant() throws SQLException {
            String url = "jdbc:mariadb://127.0.0.1:%d/%s"
                    .formatted(cluster.getNodes().getFirst().getMysqlPort(), name);
            try (Connection connection = DriverManager.getConnection(url, name, ArchivedContents.USER_PASSWORD);
                    Statement statement = connection.createStatement()) {
                assertThat(statement.execute("SELECT id FROM items")).isTrue();
            }
            try (var client = new CinderClient(ClientConfig.of(
                    cluster.getLocalCluster().getClientConfig().nodeUrls(), name, ArchivedContents.USER_PASSWORD))) {
                assertThatThrownBy(() -> client.executeQuery(name, "SELECT id FROM events"))
                        .hasMessageContaining("ACCESS_DENIED");
            }
        }

        void assertJobsKeepResults() {
            assertThat(cluster.queryRows(name, "SELECT * FROM files ORDER BY id"))
                    .containsExactly("1|store", "2|store");
            assertThat(new RemoteFileLoad(cluster.getClient(), name, ArchivedContents.FILE_LOAD_LABEL).fetchStatus())
                    .map(RemoteFileLoad.Status::state)
                    .contains("FINISHED");
            assertThat(cluster.queryRows(name, "SELECT id FROM events"))
                    .hasSize(KAFKA_RECORD_COUNT)
                    .doesNotHaveDuplicates();
            assertThat(cluster.queryRows(name, "SHOW ROUTINE LOAD FOR job").getFirst())
                    .contains("|PAUSED|", "|{\"0\":%d}|".formatted(KAFKA_RECORD_COUNT));
        }

        void assertPreparedTransactionCommits() {
            String label = ArchivedContents.formatLabel(PREPARED_BATCH_INDEX);
            assertThat(cluster.getClient().getLabelState(name, label)).isEqualTo("PREPARED");
            var commit = new RawRequest(
                    "PUT",
                    "/api/" + name + "/_stream_load_2pc",
                    Map.of("txn_operation", "commit", "label", label),
                    ByteBuffer.allocate(0));
            assertThat(cluster.sendRequest(0, commit).body()).contains("Success");
            cluster.getClient().pushBatch(ArchivedContents.createPush(name, PREPARED_BATCH_INDEX + 1));
            assertEveryReplicaHasBatches(PREPARED_BATCH_INDEX + 2);
        }
    }
}

package io.cinder.tests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.client.Push;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskReplacementTest {
    @Test
    void nodeRefillsDeletedDiskAndUsesAddedOne() throws IOException {
        try (var cluster = TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 2;
            options.diskCount = 2;
        })) {
            String database = cluster.createDatabase(
                    "CREATE TABLE items (id INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 32 PROPERTIES ('replication_num' = '2', 'shared_tablets' = 'false')");
            cluster.getClient()
                    .pushBatch(Push.ofText(
                            database,
                            "items",
                            "first",
                            IntStream.rangeClosed(1, 1_000)
                                    .mapToObj(id -> id + "\n")
                                    .collect(Collectors.joining())));
            LocalProcess node = cluster.getNodes().getFirst();

            // Unlike a recursive deletion, a move cannot race with the creation of a file.
            Files.move(
                    node.getDataDirectory().resolve("disk-2"),
                    node.getDataDirectory().resolve("removed"));
            Waits.waitUntil("the node has repaired the replicas of disk-2", TestCluster.TIMEOUT, () -> {
                String metrics = readMetrics(node);
                return !metrics.contains("cinder_storage_repaired_bytes_total 0.0")
                        && metrics.contains("cinder_storage_replicas_with_gaps 0.0");
            });
            assertThat(readMetrics(node)).containsPattern("cinder_storage_missing_files_total [1-9]");

            cluster.getNodes().getLast().kill();
            node.stop();
            Files.writeString(
                    node.getConfigFile(),
                    Files.readString(node.getConfigFile()).replace("disk-1,disk-2", "disk-3,disk-2,disk-1"));
            node.launch();
            node.waitUntilReady();
            RawResponse response =
                    cluster.sendRequest(0, RawRequest.ofSql(database, "SELECT COUNT(*), SUM(id) FROM items"));
            assertThat(response.parseJson().path("rows")).hasToString("[[1000,500500]]");
            assertThat(readMetrics(node)).containsPattern("cinder_storage_disk_online.*disk-3.* 1.0");
        }
    }

    private static String readMetrics(LocalProcess node) {
        return node.getHttpClient()
                .sendRequest(RawRequest.ofGet("/metrics"), TestCluster.TIMEOUT)
                .body();
    }
}

package io.cinder.tests.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class ExportFaultTest {
    private static final int ROW_COUNT = 100_000;

    /// Both nodes are paused just before the export starts, so it still assigns parts to them.
    @Test
    void writesEachRowOnceThroughKilledAndPausedNode() throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> options.nodeCount = 5);
                ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            String database = cluster.createDatabase(ExportTest.CREATE_SALES.replace("BUCKETS 8", "BUCKETS 40"));
            ExportTest.pushSales(cluster, database, ROW_COUNT);
            for (int replicaNumber = 0; replicaNumber < 3; replicaNumber++) {
                RawRequest count =
                        RawRequest.ofSql(database, "SELECT SUM(id) FROM sales").withReplica(replicaNumber);
                Waits.waitUntil(
                        "the replica has the rows",
                        TestCluster.TIMEOUT,
                        () -> cluster.sendRequest(0, count).hasSucceeded());
            }
            Path directory = cluster.getLocalCluster().getImportDirectory().resolve("export");
            LocalProcess killed = cluster.getNodes().get(3);
            LocalProcess paused = cluster.getNodes().get(4);
            killed.pause();
            paused.pause();

            Future<RawResponse> response = clients.submit(() -> cluster.sendRequest(
                    0, RawRequest.ofSql(database, ExportTest.formatExport(directory, "", "SELECT * FROM sales"))));
            Waits.waitUntil("the export has started", TestCluster.TIMEOUT, () -> Files.exists(directory));
            killed.kill();
            response.get().requireSuccess("The export");
            paused.resume();

            assertThat(ExportTest.queryDuckDb(
                            "SELECT COUNT(*), COUNT(DISTINCT id) FROM '%s/*.parquet'".formatted(directory)))
                    .containsExactly(ROW_COUNT + "|" + ROW_COUNT);
            assertThat(ExportTest.listFileNames(directory))
                    .contains("_SUCCESS")
                    .noneMatch(name -> name.startsWith("incomplete"));
        }
    }
}

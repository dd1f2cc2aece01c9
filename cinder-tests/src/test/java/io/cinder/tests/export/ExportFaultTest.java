package io.cinder.tests.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.S3Server;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tests.tiering.FaultyStore;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    /// Without a cancellation, the S3 client waits 90 s for each request to a hung store.
    @Test
    void killFreesWritersThatWaitForHungStore(@TempDir Path storeDirectory) throws Exception {
        try (FaultyStore store = new FaultyStore(storeDirectory);
                TestCluster cluster = TestCluster.start();
                ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            String database = cluster.createDatabase(ExportTest.CREATE_SALES.replace("BUCKETS 8", "BUCKETS 128"));
            ExportTest.pushSales(cluster, database, 1000);
            for (boolean isSingleFile : List.of(true, false)) {
                var isHung = new AtomicBoolean();
                store.setFault(request -> {
                    isHung.compareAndSet(false, request.contains("/part-"));
                    return isHung.get() ? FaultyStore.Action.HANG : FaultyStore.Action.FORWARD;
                });
                String export =
                        "INSERT INTO FILES ('format' = 'parquet', 'path' = 's3://cold/sales', 'single' = '%s', %s) SELECT * FROM sales"
                                .formatted(isSingleFile, store.formatAccessProperties(S3Server.SECRET_KEY));
                Future<RawResponse> response =
                        clients.submit(() -> cluster.sendRequest(0, RawRequest.ofSql(database, export)));
                Waits.waitUntil("a writer waits for the store", TestCluster.TIMEOUT, isHung::get);
                Path otherStore = cluster.getLocalCluster().getImportDirectory().resolve("other-" + isSingleFile);
                cluster.sendRequest(
                                0,
                                RawRequest.ofSql(
                                        database, ExportTest.formatExport(otherStore, "", "SELECT * FROM sales")))
                        .requireSuccess("An export to another store");
                assertThat(response).isNotDone();

                String sessionId = cluster.queryRows(database, "SHOW FULL PROCESSLIST").stream()
                        .filter(row -> row.contains("INSERT INTO FILES"))
                        .map(row -> row.replaceFirst("(?s)\\D.*", ""))
                        .findFirst()
                        .orElseThrow();
                cluster.getClient().executeStatement(database, "KILL QUERY " + sessionId);

                assertThat(response.get(45, TimeUnit.SECONDS).body()).contains("QUERY_CANCELLED");
                // The next export needs the writers of that store, whose earlier requests still hang.
                store.setFault(_ -> FaultyStore.Action.FORWARD);
                String nextExport = export.replace("cold/sales", "cold/next-" + isSingleFile);
                clients.submit(() -> cluster.sendRequest(0, RawRequest.ofSql(database, nextExport)))
                        .get(60, TimeUnit.SECONDS)
                        .requireSuccess("The next export");
                store.clearFaults();
            }
        }
    }
}

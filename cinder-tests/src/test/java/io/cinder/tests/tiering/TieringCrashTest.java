package io.cinder.tests.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TieringCrashTest {
    private static FaultyStore store;
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        store = new FaultyStore(directory);
        cluster = TieredDatabase.startCluster(options -> options.nodeSettings.put("remote-cache-mb", "0"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
        store.close();
    }

    /// Each kill happens while the store holds one step's request, which it then executes.
    @Test
    void leavesOnlyCommittedFilesAfterKillAtEachStep() {
        var database = new TieredDatabase(cluster, store);
        database.setPolicy();
        LocalCluster local = cluster.getLocalCluster();
        // The start of an upload, a part, its completion, the verification, and the deletion of a replaced file.
        for (String step : List.of(
                "POST .*\\?uploads.*", "PUT .*partNumber.*", "POST .*uploadId.*", "GET [^?]*", "DELETE [^?]*")) {
            var hasArrived = new CompletableFuture<Void>();
            var isKilled = new CompletableFuture<Void>();
            database.executeSql("ALTER TABLE sales SET ('storage_policy' = '')");
            database.pushBatches(1, 2_000);
            // Earlier reads are those of the file that the move replaces.
            var hasCompletedUpload = new AtomicBoolean();
            store.setFault(request -> {
                hasCompletedUpload.compareAndSet(false, request.matches("POST .*uploadId.*"));
                if (request.matches(step) && (hasCompletedUpload.get() || !step.startsWith("GET"))) {
                    hasArrived.complete(null);
                    isKilled.join();
                }
                return FaultyStore.Action.FORWARD;
            });
            database.setPolicy();
            Waits.waitUntil("a node sends " + step, TestCluster.TIMEOUT, hasArrived::isDone);
            List<LocalProcess> victims = new ArrayList<>(step.startsWith("PUT") ? List.of() : local.getNodes());
            if (!step.startsWith("POST")) {
                victims.add(local.findLeader());
            }
            victims.forEach(LocalProcess::kill);
            isKilled.complete(null);
            store.clearFaults();
            local.start();

            database.waitUntilMoved();
            database.waitUntilCleaned(store);
            database.compareTables();
        }
    }

    @Test
    void readsRemoteRowsWithoutAnyOfTheirReplicas() {
        var database = new TieredDatabase(cluster, store);
        database.pushBatches(1, 100);
        List<String> expected = database.queryRows(TieredDatabase.TOTALS.formatted("control"));
        database.setPolicy();
        database.waitUntilMoved();
        String tablet = database.queryRows("SHOW TABLETS FROM sales WHERE RemoteVersion = 1")
                .getFirst();
        List<LocalProcess> replicas = cluster.getNodes().stream()
                .filter(node -> tablet.contains(node.getName()))
                .toList();
        assertThat(replicas).hasSize(3);

        replicas.forEach(LocalProcess::kill);
        try {
            assertThat(database.queryRows(TieredDatabase.TOTALS.formatted("sales")))
                    .isEqualTo(expected);
        } finally {
            cluster.getLocalCluster().start();
        }
    }
}

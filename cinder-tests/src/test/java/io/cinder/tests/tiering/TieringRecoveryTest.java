package io.cinder.tests.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.CommandOutput;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.DiskState;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.Waits;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TieringRecoveryTest {
    /// Since the copy, a file has replaced the one that it names, and also has its local rows and those of later loads.
    @Test
    void recoversRowsThatMovedAfterTheCopyOfTheCoordinatorDisk(@TempDir Path directory) throws Exception {
        try (var store = new FaultyStore(directory);
                TestCluster cluster = TieredDatabase.startCluster(options -> {
                    options.coordinatorCount = 1;
                    options.nodeCount = 3;
                })) {
            LocalCluster local = cluster.getLocalCluster();
            LocalProcess coordinator = local.getCoordinators().getFirst();
            var database = new TieredDatabase(cluster, store);
            database.pushBatches(2, 5_000);
            database.setPolicy();
            database.waitUntilMoved();
            database.executeSql("ALTER TABLE sales SET ('storage_policy' = '')");
            database.pushBatches(2, 5_000);
            database.executeForBoth("DELETE FROM %s WHERE store = 3");
            List<String> expected = database.queryRows(TieredDatabase.TOTALS.formatted("control"));
            coordinator.backUpDisk();
            local.start();
            database.pushBatches(2, 5_000);
            database.setPolicy();
            database.waitUntilMoved();
            database.waitUntilCleaned(store);
            List<Path> inheritedObjects = store.listObjects(database.name);

            local.getNodes().forEach(LocalProcess::kill);
            coordinator.killWithDisk(DiskState.OLD);
            String configFile = coordinator.getConfigFile().toString();
            assertThat(CommandOutput.runCinder("coordinator", "recover", "--accept-data-loss", "--config", configFile)
                            .text())
                    .contains("epoch 1");
            local.start();

            database.waitUntilMoved();
            assertThat(database.queryRows(TieredDatabase.TOTALS.formatted("sales")))
                    .isEqualTo(expected);
            // These loads take the versions that the lost ones have in the inherited files.
            database.pushBatches(2, 100);
            database.compareTables();
            Waits.waitUntil(
                    "the recovery allows a purge",
                    TestCluster.TIMEOUT,
                    () -> database.sendSql("ADMIN PURGE TABLE sales").hasSucceeded());
            assertThat(database.sendSql("ADMIN PURGE TABLE sales").body()).contains("recovery");
            database.compareTables();
            assertThat(inheritedObjects).allMatch(path -> path.toFile().exists());
        }
    }
}

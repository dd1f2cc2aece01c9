package io.cinder.tests.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.client.Push;
import io.cinder.tests.harness.CommandOutput;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.DiskState;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CoordinatorGroupTest {
    private TestCluster cluster;
    private List<LocalProcess> coordinators;
    private String database;

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void growsToFiveAndCatchesUpEmptyDisksBySnapshot() {
        startCluster(5);
        pushValue(1);
        List<String> addresses = listColumn(1);
        for (int index : List.of(3, 4)) {
            executeStatement("ALTER SYSTEM DROP COORDINATOR '%s'"
                    .formatted(coordinators.get(index).getName()));
            restartWithEmptyDisk(coordinators.get(index));
        }
        waitForVoters(3);
        pushValue(2);

        // Each change of members is followed by a snapshot, so an empty disk needs a checkpoint.
        for (int index : List.of(3, 4)) {
            LocalProcess added = coordinators.get(index);
            waitForLogText(added, "ALTER SYSTEM ADD COORDINATOR");
            executeStatement(
                    "ALTER SYSTEM ADD COORDINATOR '%s' AT '%s'".formatted(added.getName(), addresses.get(index)));
        }
        waitForVoters(5);
        coordinators.get(0).kill();
        restartWithEmptyDisk(coordinators.get(2));
        coordinators.get(2).waitUntilReady();
        waitForLogText(coordinators.get(2), "Downloading snapshotIndex=");

        // Only members that once had an empty disk remain.
        coordinators.get(1).kill();
        pushValue(1);
        pushValue(3);
        assertThat(queryValues()).containsExactly("1", "2", "3");

        // With two of five gone, a restart finds too few peers to check its disk.
        LocalProcess restarted = coordinators.get(3);
        restarted.kill();
        restarted.launch();
        String configFile = restarted.getConfigFile().toString();
        Waits.waitUntil(
                "the coordinator accepts the assertion",
                TestCluster.TIMEOUT,
                () -> CommandOutput.runCinder("coordinator", "recover", "--disk-is-current", "--config", configFile)
                                .exitCode()
                        == 0);
        waitForLogText(restarted, "An operator asserts");
        pushValue(3);
        pushValue(4);
        assertThat(queryValues()).containsExactly("1", "2", "3", "4");
    }

    @Test
    void recoversFromOldDiskAndLoadsLostBatchAgainOnce() {
        startCluster(3);
        pushValue(1);
        LocalProcess survivor = cluster.getLocalCluster().findLeader();

        survivor.backUpDisk();
        pushValue(2);
        coordinators.forEach(
                process -> process.killWithDisk(process.equals(survivor) ? DiskState.OLD : DiskState.EMPTY));

        String configFile = survivor.getConfigFile().toString();
        assertThat(CommandOutput.runCinder("coordinator", "recover", "--config", configFile)
                        .exitCode())
                .isNotZero();
        assertThat(CommandOutput.runCinder("coordinator", "recover", "--accept-data-loss", "--config", configFile)
                        .text())
                .contains("epoch 1");
        coordinators.forEach(LocalProcess::launch);
        Waits.waitUntil(
                "the node of the old epoch exits",
                TestCluster.TIMEOUT,
                () -> !cluster.getNodes().getFirst().isRunning());
        cluster.getLocalCluster().start();
        waitForVoters(3);

        assertThat(queryValues()).containsExactly("1");
        // This load takes the tablet version that the lost one has on the node's disk.
        pushValue(3);
        assertThat(queryValues()).containsExactly("1", "3");
        pushValue(1);
        pushValue(2);
        assertThat(queryValues()).containsExactly("1", "2", "3");
    }

    @Test
    void nodeExitsWhenCoordinatorRestartsOnOldDisk() throws InterruptedException {
        startCluster(1);
        LocalProcess coordinator = coordinators.getFirst();
        coordinator.backUpDisk();
        coordinator.launch();
        pushValue(1);
        // Four heartbeats, any of which tells the node the position.
        Thread.sleep(Duration.ofSeconds(2));

        coordinator.killWithDisk(DiskState.OLD);
        coordinator.launch();
        LocalProcess node = cluster.getNodes().getFirst();
        waitForLogText(node, "they run on old data directories");
        waitForLogText(node, "IDENTITY_MISMATCH");
        Waits.waitUntil("the node exits", TestCluster.TIMEOUT, () -> !node.isRunning());
    }

    private void startCluster(int coordinatorCount) {
        cluster = TestCluster.start(options -> {
            options.coordinatorCount = coordinatorCount;
            options.nodeCount = 1;
        });
        coordinators = cluster.getLocalCluster().getCoordinators();
        database = cluster.createDatabase("""
                CREATE TABLE numbers (id INT NOT NULL) DUPLICATE KEY (id)
                DISTRIBUTED BY HASH (id) BUCKETS 1 PROPERTIES ("replication_num" = "1")""");
    }

    private void pushValue(int value) {
        cluster.getClient().pushBatch(Push.ofText(database, "numbers", "label-" + value, value + "\n"));
    }

    private List<String> queryValues() {
        return cluster.queryRows(database, "SELECT id FROM numbers ORDER BY id");
    }

    private void executeStatement(String sql) {
        cluster.getClient().executeStatement(database, sql);
    }

    private List<String> listColumn(int columnIndex) {
        return cluster.getClient().executeQuery(database, "SHOW COORDINATORS").rows().stream()
                .map(row -> String.valueOf(row.get(columnIndex)))
                .toList();
    }

    private void waitForVoters(int voterCount) {
        Waits.waitUntil("the group has %d voters".formatted(voterCount), TestCluster.TIMEOUT, () -> {
            List<String> roles = listColumn(2);
            return roles.size() == voterCount && !roles.contains("LEARNER");
        });
    }

    private static void restartWithEmptyDisk(LocalProcess process) {
        process.killWithDisk(DiskState.EMPTY);
        process.launch();
    }

    private static void waitForLogText(LocalProcess process, String text) {
        Waits.waitUntil("%s logs '%s'".formatted(process.getName(), text), TestCluster.TIMEOUT, () -> {
            try {
                return Files.readString(process.getLogFile()).contains(text);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }
}

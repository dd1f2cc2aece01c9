package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedCoordinator;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Restarts all coordinators on disks that lack one acknowledged statement. It changed no tablet, so only the log
/// position reveals the loss.
class OldCoordinatorDisksTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);
    private final SimulatedNode node = cluster.getNodes().getFirst();
    private List<SimulatedDisk.Snapshot> oldDisks;

    @BeforeEach
    void commitAfterCopyingDisks() {
        cluster.start();
        cluster.getNodes().stream().skip(1).forEach(other -> other.getProcess().kill());
        oldDisks = copyDisks();
        simulation.await(cluster.callLeader(createCommand()));
        simulation.runFor(Duration.ofSeconds(1));
    }

    @Test
    void runningNodeSendsNoCommandAndRefusesAgainAfterRestart() {
        restartCoordinators(oldDisks);
        CompletableFuture<?> response = node.submitRequest(
                services -> services.context().coordinator().call(createCommand(), Duration.ofMinutes(1)));
        assertNodeExits();
        assertThat(response).isNotDone();

        node.getProcess().failPower();
        node.restart();
        assertNodeExits();
    }

    @Test
    void startingNodeRefusesLogThatGrewPastItsPosition() {
        simulation.runFor(Duration.ofSeconds(6));
        node.getProcess().failPower();
        restartCoordinators(oldDisks);
        growLog();
        node.restart();
        assertNodeExits();
        assertThat(node.findServices()).isEmpty();
    }

    @Test
    void pausedNodeRefusesLogThatGrewPastItsPosition() {
        node.getProcess().pause();
        restartCoordinators(oldDisks);
        growLog();
        node.getProcess().resume();
        assertNodeExits();
    }

    @Test
    void nodeStartsOnceNewestDisksAreRestored() {
        List<SimulatedDisk.Snapshot> newestDisks = copyDisks();
        restartCoordinators(oldDisks);
        assertNodeExits();

        restartCoordinators(newestDisks);
        assertNodeStarts();
    }

    @Test
    void nodeStartsOnceOperatorAcceptsDataLoss() {
        restartCoordinators(oldDisks);
        assertNodeExits();

        recoverFromFirstCoordinator();
        assertNodeStarts();
    }

    @Test
    void nodeRefusesEpochOfAnotherRecovery() {
        List<SimulatedDisk.Snapshot> newestDisks = copyDisks();
        restartCoordinators(oldDisks);
        node.getProcess().kill();
        recoverFromFirstCoordinator();
        assertNodeStarts();
        node.getProcess().kill();
        restartCoordinators(newestDisks);

        for (int recoveryCount = 0; recoveryCount < 2; recoveryCount++) {
            recoverFromFirstCoordinator();
            node.restart();
            assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(20)))
                    .hasMessageContaining(node + " exited with code=IDENTITY_MISMATCH");
            node.getProcess().kill();
        }
    }

    @Test
    void nodeThatLostPowerRefusesLogWithoutStatementThatItJustAcknowledged() {
        List<SimulatedDisk.Snapshot> disksBeforeStatement = copyDisks();
        simulation.await(node.submitRequest(
                services -> services.context().coordinator().call(createCommand(), Duration.ofMinutes(1))));
        node.getProcess().failPower();
        restartCoordinators(disksBeforeStatement);

        node.restart();

        assertNodeExits();
    }

    @Test
    void runningNodeRefusesNewClusterBeforeItsFirstEntry() {
        for (SimulatedCoordinator coordinator : cluster.getCoordinators()) {
            coordinator.getProcess().kill();
            coordinator.getProcess().getDisk().wipe();
            coordinator.restart();
        }

        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(5))).hasMessageContaining("another cluster");
    }

    private void recoverFromFirstCoordinator() {
        List<SimulatedCoordinator> coordinators = cluster.getCoordinators();
        coordinators.forEach(coordinator -> coordinator.getProcess().kill());
        coordinators.getFirst().recoverGroup();
        coordinators.stream()
                .skip(1)
                .forEach(other -> other.getProcess().getDisk().wipe());
        coordinators.forEach(SimulatedCoordinator::restart);
    }

    private void assertNodeExits() {
        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(5)))
                .hasMessageContaining(node + " exited with code=IDENTITY_MISMATCH")
                .hasMessageContaining("old data directories");
        node.getProcess().kill();
    }

    private void assertNodeStarts() {
        node.restart();
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(node.findServices()).isPresent();
    }

    private void growLog() {
        for (int index = 0; index < 100; index++) {
            simulation.await(cluster.callLeader(createCommand()));
        }
    }

    private CreateDatabase createCommand() {
        return new CreateDatabase(cluster.createRequestId(), "retail", true);
    }

    private List<SimulatedDisk.Snapshot> copyDisks() {
        return cluster.getCoordinators().stream()
                .map(coordinator -> coordinator.getProcess().getDisk().takeSnapshot())
                .toList();
    }

    private void restartCoordinators(List<SimulatedDisk.Snapshot> disks) {
        for (int index = 0; index < disks.size(); index++) {
            SimulatedCoordinator coordinator = cluster.getCoordinators().get(index);
            coordinator.getProcess().kill();
            coordinator.getProcess().getDisk().restoreSnapshot(disks.get(index));
            coordinator.restart();
        }
    }
}

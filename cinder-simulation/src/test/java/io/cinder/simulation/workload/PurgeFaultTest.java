package io.cinder.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.membership.SetNodeMembership;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedCoordinator;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.simulation.cluster.SimulatedServer;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A purge releases its removals, after which only the replicas keep the rows from returning.
class PurgeFaultTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Simulation simulation = new Simulation(4);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);
    private CorrectionClient client;

    @BeforeEach
    void deleteRows() {
        cluster.start();
        var administrator = new TableAdministrator(cluster);
        simulation.await(administrator.createDatabase());
        client = new CorrectionClient(cluster, administrator);
        for (int index = 0; index < 10; index++) {
            simulation.await(client.pushPayload());
        }
        simulation.await(client.deleteRows(0));
    }

    /// The delays reach each step of the purge, and the time after it.
    @ParameterizedTest
    @ValueSource(ints = {1_500, 2_500, 3_000, 3_500, 4_000, 20_000})
    void keepsRowsDeletedWhenNodeReturnsWithOldDisk(int delayMillis) {
        SimulatedProcess process = cluster.getNodes().getFirst().getProcess();
        simulation.runFor(Duration.ofSeconds(5));
        SimulatedDisk.Snapshot oldDisk = process.getDisk().takeSnapshot();
        CompletableFuture<Boolean> purge = client.startPurge(cluster.getNodes().getLast(), TIMEOUT);
        simulation.runFor(Duration.ofMillis(delayMillis));

        process.kill();
        process.getDisk().restoreSnapshot(oldDisk);
        cluster.getNodes().getFirst().startIfStopped();

        assertThat(simulation.await(purge)).isTrue();
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(client.readStoredRows()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishesWhileNodesKeepRestarting(boolean losesPower) {
        CompletableFuture<Boolean> purge = client.startPurge(cluster.getNodes().getLast(), TIMEOUT);
        for (int restartCount = 0; !purge.isDone(); restartCount++) {
            SimulatedNode node =
                    cluster.getNodes().get(restartCount % (cluster.getNodes().size() - 1));
            if (losesPower) {
                node.getProcess().failPower();
            } else {
                node.getProcess().kill();
            }
            simulation.runFor(Duration.ofMillis(500));
            node.startIfStopped();
            simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(simulation.await(purge)).isTrue();
        assertThat(client.readStoredRows()).isEmpty();
    }

    /// A recovery from that coordinator could lose the `DELETE`, and leave replicas with different rows.
    @Test
    void erasesNoRowWhileOneCoordinatorLacksTheStartOfThePurge() {
        SimulatedCoordinator follower = cluster.getCoordinators().stream()
                .filter(coordinator -> !coordinator.isLeader())
                .findFirst()
                .orElseThrow();
        follower.getProcess().kill();

        assertThat(simulation.await(client.startPurge(cluster.getNodes().getLast(), TIMEOUT)))
                .isFalse();
        assertThatThrownBy(client::readStoredRows).hasCauseInstanceOf(PromiseViolation.class);

        follower.startIfStopped();
        assertThat(client.findUnerasedRows()).isEmpty();
    }

    @Test
    void finishesWhenTheAbsentNodeIsDropped() {
        SimulatedNode absent = cluster.getNodes().getFirst();
        absent.getProcess().kill();
        CompletableFuture<Boolean> purge = client.startPurge(cluster.getNodes().getLast(), TIMEOUT.multipliedBy(4));
        for (NodeMembership membership : List.of(NodeMembership.DECOMMISSIONING, NodeMembership.REMOVED)) {
            simulation.runFor(TIMEOUT);
            simulation.await(cluster.callLeader(
                    new SetNodeMembership(cluster.createRequestId(), List.of(absent.toString()), membership)));
        }

        assertThat(simulation.await(purge)).isTrue();
    }

    @Test
    void keepsRemainingRowsAndAcceptsFurtherDeletesAfterPurgeAndPowerLoss() {
        for (int count = 1; count < 256; count++) {
            simulation.await(client.deleteRows(1));
        }
        assertThat(simulation.await(client.startPurge(cluster.getNodes().getLast(), TIMEOUT)))
                .isTrue();

        cluster.getServers().forEach(server -> server.getProcess().failPower());
        cluster.getServers().forEach(SimulatedServer::startIfStopped);
        simulation.runFor(Duration.ofSeconds(10));

        simulation.await(client.deleteRows(1));
        assertThat(client.readStoredRows()).isEmpty();
    }
}

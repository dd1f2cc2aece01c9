package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedCoordinator;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.simulation.cluster.SimulatedServer;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Cuts nodes off from a leader that its peers still reach. All durations are virtual time.
class UnreachableLeaderTest {
    private static final Duration PROMISED_DELAY = Duration.ofSeconds(1);
    private static final Duration ROUND_TRIPS = Duration.ofMillis(20);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);
    private final SimulatedNode node = cluster.getNodes().getFirst();
    private SimulatedCoordinator leader;

    @BeforeEach
    void startCluster() {
        cluster.start();
        leader = cluster.getCoordinators().stream()
                .filter(SimulatedCoordinator::isLeader)
                .findFirst()
                .orElseThrow();
        commitCommand(ROUND_TRIPS);
    }

    @Test
    void relaysRequestsAndThenMovesLeadershipWhenNoNodeReachesLeader() {
        cluster.getNodes().forEach(each -> blockLinks(each, leader));
        commitCommand(PROMISED_DELAY);

        simulation.runFor(Duration.ofSeconds(5));
        assertThat(leader.isLeader()).isFalse();
        long term = leader.readGauge("cinder_raft_term");
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(leader.readGauge("cinder_raft_term")).isEqualTo(term);
    }

    @Test
    void relaysRequestsWhenOnlyConnectionsOfRaftReachLeader() {
        Address address = leader.getProcess().getAddress();
        simulation
                .getNetwork()
                .setFrameFilter(frame ->
                        !frame.destination().equals(address) || frame.trafficClass() == TrafficClass.CONSENSUS);
        commitCommand(PROMISED_DELAY);
    }

    @Test
    void relaysRequestsOnlyWhileNodeCannotReachLeader() {
        blockLinks(node, leader);
        commitCommand(PROMISED_DELAY);

        simulation.runFor(Duration.ofSeconds(30));
        commitCommand(ROUND_TRIPS);
        assertThat(leader.isLeader()).isTrue();
        assertThat(leader.readGauge("cinder_coordinator_dead_nodes")).isZero();

        simulation.getNetwork().healPartitions();
        simulation.runFor(Duration.ofSeconds(2));
        cluster.getCoordinators().stream().filter(each -> !each.isLeader()).forEach(each -> blockLinks(node, each));
        commitCommand(ROUND_TRIPS);
    }

    @Test
    void leavesLeaderThatLosesItsPeersRepeatedly() {
        for (int round = 0; round < 10; round++) {
            SimulatedCoordinator current = cluster.getCoordinators().stream()
                    .filter(SimulatedCoordinator::isLeader)
                    .findFirst()
                    .orElseThrow();
            cluster.getCoordinators().forEach(peer -> blockLinks(current, peer));
            commitCommand(Duration.ofMillis(1500));
            simulation.getNetwork().healPartitions();
            simulation.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void keepsTermStableAfterAllNodesStop() {
        simulation.runFor(Duration.ofSeconds(1));
        long initialTerm = readHighestTerm();
        cluster.getNodes().forEach(each -> each.getProcess().kill());

        // The leader cannot tell this from its own isolation, so it may transfer its leadership once.
        simulation.runFor(Duration.ofSeconds(5));
        long term = readHighestTerm();
        assertThat(term).isBetween(initialTerm, initialTerm + 1);
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(readHighestTerm()).isEqualTo(term);
        assertThat(cluster.getCoordinators())
                .filteredOn(SimulatedCoordinator::isLeader)
                .hasSize(1);
    }

    @Test
    void movesLeadershipWhenNodesReachOnlyFollowerThatCannotRelay() {
        simulation.runFor(Duration.ofSeconds(1));
        SimulatedCoordinator reachable = cluster.getCoordinators().stream()
                .filter(each -> !each.isLeader())
                .findFirst()
                .orElseThrow();
        blockLinks(reachable, leader);
        cluster.getCoordinators().stream()
                .filter(coordinator -> !coordinator.equals(reachable))
                .forEach(coordinator -> cluster.getNodes().forEach(each -> blockLinks(each, coordinator)));
        commitCommand(Duration.ofSeconds(4));
    }

    private long readHighestTerm() {
        return cluster.getCoordinators().stream()
                .mapToLong(coordinator -> coordinator.readGauge("cinder_raft_term"))
                .max()
                .orElseThrow();
    }

    private void blockLinks(SimulatedServer first, SimulatedServer second) {
        simulation
                .getNetwork()
                .blockLink(first.getProcess().getAddress(), second.getProcess().getAddress());
        simulation
                .getNetwork()
                .blockLink(second.getProcess().getAddress(), first.getProcess().getAddress());
    }

    private void commitCommand(Duration timeout) {
        var command = new CreateDatabase(new UUID(0, simulation.getRandom().nextLong()), "retail", true);
        simulation.await(
                node.submitRequest(services -> services.context().coordinator().call(command, Duration.ofMinutes(1))),
                timeout);
    }
}

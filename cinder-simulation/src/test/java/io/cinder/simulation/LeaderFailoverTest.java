package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedCoordinator;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/// Measures the virtual time from a fault of the leader until a client's command commits.
class LeaderFailoverTest {
    private static final int ROUND_COUNT = 20;
    private static final Duration MAX_SILENT_FAILOVER = Duration.ofMillis(800);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);

    @Test
    void commitsBeforeNextProbeOfClientAfterLeaderExits() {
        assertThat(measureLongestFailover(SimulatedProcess::kill)).isLessThan(Duration.ofMillis(50));
    }

    @Test
    void commitsAfterHeartbeatTimeoutWhenLeaderPauses() {
        assertThat(measureLongestFailover(SimulatedProcess::pause)).isLessThan(MAX_SILENT_FAILOVER);
    }

    @Test
    void commitsAfterHeartbeatTimeoutWhenLeaderLosesPower() {
        assertThat(measureLongestFailover(SimulatedProcess::failPower)).isLessThan(MAX_SILENT_FAILOVER);
    }

    @Test
    void commitsAfterHeartbeatTimeoutWhenLeaderLosesOnlyItsPeers() {
        assertThat(measureLongestFailover(this::blockLinksToPeers)).isLessThan(MAX_SILENT_FAILOVER);
    }

    private Duration measureLongestFailover(Consumer<SimulatedProcess> fault) {
        cluster.start();
        long longestNanos = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            commitCommand();
            SimulatedCoordinator leader = cluster.getCoordinators().stream()
                    .filter(SimulatedCoordinator::isLeader)
                    .collect(MoreCollectors.onlyElement());
            long faultNanos = simulation.getNanoTime();
            fault.accept(leader.getProcess());
            commitCommand();
            longestNanos = Math.max(longestNanos, simulation.getNanoTime() - faultNanos);

            simulation.getNetwork().healPartitions();
            leader.restart();
            simulation.runFor(Duration.ofSeconds(2).plus(cluster.drawDuration(500)));
        }
        return Duration.ofNanos(longestNanos);
    }

    private void blockLinksToPeers(SimulatedProcess leader) {
        for (SimulatedCoordinator peer : cluster.getCoordinators()) {
            simulation
                    .getNetwork()
                    .blockLink(leader.getAddress(), peer.getProcess().getAddress());
            simulation.getNetwork().blockLink(peer.getProcess().getAddress(), leader.getAddress());
        }
    }

    private void commitCommand() {
        simulation.await(cluster.callLeader(new CreateDatabase(cluster.createRequestId(), "retail", true)));
    }
}

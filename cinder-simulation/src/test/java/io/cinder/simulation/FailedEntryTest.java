package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.store.KeyValueStore.Keyspace;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedCoordinator;
import io.cinder.simulation.workload.Workload;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Fails a read of the followers' stores inside the log entry of a commit, while the nodes poll them.
class FailedEntryTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void publishesCommitWhoseEntryFailedOnFollowers(long seed) {
        var simulation = new Simulation(seed);
        var cluster = new SimulatedCluster(simulation);
        var workload = new Workload(cluster);
        cluster.start();
        workload.createTables();
        simulation.runFor(Duration.ofSeconds(3));

        // Followers read labels only inside entries. The second round reaches the first leader too.
        for (int round = 0; round < 2; round++) {
            cluster.getCoordinators().stream()
                    .filter(coordinator -> !coordinator.isLeader())
                    .forEach(follower -> follower.corruptKeyspace(Keyspace.LABELS));
            simulation.await(workload.pushRandomPayload());
            simulation.runFor(Duration.ofSeconds(10));

            assertThat(workload.readAllReplicas()).isEmpty();
            cluster.getCoordinators().forEach(SimulatedCoordinator::transferLeadership);
            simulation.runFor(Duration.ofSeconds(3));
        }
    }
}

package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.store.KeyValueStore.Keyspace;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedCoordinator;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Corrupts records that the leader reads outside log entries. All durations are virtual time.
class CorruptStoreTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);
    private SimulatedCoordinator leader;

    @BeforeEach
    void startCluster() {
        cluster.start();
        createDatabase("retail");
        leader = cluster.getCoordinators().stream()
                .filter(SimulatedCoordinator::isLeader)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void answersReadFromNextLeader() {
        var read = new GetLabelState(new DatabaseId(1), new Label("batch"));
        GetLabelState.Response expected = simulation.await(cluster.callLeader(read));

        leader.corruptKeyspace(Keyspace.LABELS);
        assertThat(simulation.await(cluster.callLeader(read), Duration.ofMillis(1500)))
                .isEqualTo(expected);
        assertThat(leader.isLeader()).isFalse();
        assertFormerLeaderCatchesUp();
    }

    @Test
    void resignsWhenPeriodicTaskFindsCorruption() {
        leader.corruptKeyspace(Keyspace.LABELS);
        simulation.runUntil(() -> !leader.isLeader(), Duration.ofSeconds(1));
        assertFormerLeaderCatchesUp();
    }

    private void assertFormerLeaderCatchesUp() {
        createDatabase("wholesale");
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(cluster.getCoordinators())
                .extracting(SimulatedCoordinator::hashStore)
                .containsOnly(leader.hashStore());
    }

    private void createDatabase(String name) {
        simulation.await(cluster.callLeader(new CreateDatabase(cluster.createRequestId(), name, true)));
    }
}

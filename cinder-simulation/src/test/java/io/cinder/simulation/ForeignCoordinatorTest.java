package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.membership.AddCoordinator;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedCoordinator;
import io.cinder.simulation.workload.Workload;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Runs a coordinator that leads a cluster of its own, with a longer log.
class ForeignCoordinatorTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);

    @Test
    void refusesToAddIt() {
        cluster.start();
        SimulatedProcess foreign = simulation.addProcess("foreign");
        startForeignCluster(foreign);

        assertThatThrownBy(() -> simulation.await(
                        cluster.callLeader(new AddCoordinator(foreign.getName(), foreign.getAddress())),
                        Duration.ofSeconds(5)))
                .hasMessageContaining("another cluster");
    }

    @Test
    void ignoresItAtAddressOfMember() {
        var workload = new Workload(cluster);
        cluster.start();
        workload.createTables();
        simulation.runFor(Duration.ofSeconds(2));
        // The test's own client never registers, so it does not know its cluster.
        CoordinatorClient nodeClient = cluster.getNodes()
                .getFirst()
                .findServices()
                .orElseThrow()
                .context()
                .coordinator();
        cluster.getCoordinatorClient()
                .getPositionTracker()
                .setClusterId(nodeClient.getPositionTracker().getClusterId());
        List<SimulatedCoordinator> coordinators = cluster.getCoordinators().stream()
                .sorted(Comparator.comparing(SimulatedCoordinator::isLeader))
                .toList();
        startForeignCluster(coordinators.getFirst().getProcess());

        for (int round = 0; round < 5; round++) {
            coordinators.stream().skip(1).forEach(member -> member.getProcess().pause());
            simulation.runFor(Duration.ofSeconds(3));
            coordinators.stream().skip(1).forEach(member -> member.getProcess().resume());
            simulation.await(workload.pushRandomPayload());
        }
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(workload.readAllReplicas()).isEmpty();
    }

    private void startForeignCluster(SimulatedProcess process) {
        simulation.getNetwork().isolate(process.getAddress());
        cluster.startForeignCoordinator(process);
        simulation.runFor(Duration.ofSeconds(3));
        for (int index = 0; index < 500; index++) {
            simulation.await(process.getRpc()
                    .call(
                            process.getAddress(),
                            new CreateDatabase(cluster.createRequestId(), "trial", true),
                            Duration.ofSeconds(5)));
        }
        simulation.getNetwork().healPartitions();
    }
}

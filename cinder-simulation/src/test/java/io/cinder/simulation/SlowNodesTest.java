package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.WorkClass;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowNodesTest {
    private static final Duration SLOW_DELAY = Duration.ofMillis(100);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);
    private final List<SimulatedNode> nodes = cluster.getNodes();

    @BeforeEach
    void startCluster() {
        cluster.start();
    }

    @Test
    void tellsEveryNodeOfSlowNodeUntilItRecovers() {
        SimulatedNode slowNode = nodes.getFirst();
        slowNode.getProcess().setMaxWorkerDelay(SLOW_DELAY);
        runTasks(Duration.ofSeconds(3));

        assertThat(listSlowdowns(slowNode)).allMatch(slowdown -> slowdown > 4);
        assertThat(listSlowdowns(nodes.getLast())).containsOnly(1.0);

        slowNode.getProcess().setMaxWorkerDelay(Duration.ofMillis(2));
        runTasks(Duration.ofSeconds(20));

        assertThat(listSlowdowns(slowNode)).containsOnly(1.0);
    }

    @Test
    void forgetsDelayOfNodeThatGetsNoMoreTasks() {
        nodes.getFirst().getProcess().setMaxWorkerDelay(SLOW_DELAY);
        runTasks(Duration.ofSeconds(3));
        nodes.getFirst().getProcess().setMaxWorkerDelay(Duration.ofMillis(2));
        simulation.runFor(Duration.ofSeconds(40));

        assertThat(listSlowdowns(nodes.getFirst())).containsOnly(1.0);
    }

    @Test
    void findsNoSlowNodeWhenAllAreEquallySlow() {
        nodes.forEach(node -> node.getProcess().setMaxWorkerDelay(SLOW_DELAY));
        runTasks(Duration.ofSeconds(5));

        nodes.forEach(node -> assertThat(listSlowdowns(node)).containsOnly(1.0));
    }

    private void runTasks(Duration duration) {
        for (long millis = 0; millis < duration.toMillis(); millis += 50) {
            for (SimulatedNode node : nodes) {
                var _ = node.getProcess().getEnvironment().workers().submit(WorkClass.LOAD, () -> 0);
            }
            simulation.runFor(Duration.ofMillis(50));
        }
    }

    /// Returns what each node knows of `subject`.
    private List<Double> listSlowdowns(SimulatedNode subject) {
        NodeId nodeId =
                subject.findServices().orElseThrow().context().incarnation().nodeId();
        return nodes.stream()
                .map(node -> node.findServices().orElseThrow().context().peerHealth())
                .map(health -> health.getSlowdown(nodeId))
                .toList();
    }
}

package io.cinder.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import io.cinder.protocol.node.PeerHealth;
import io.cinder.protocol.node.PeerWriteQueue;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerWriteQueueTest {
    private final Simulation simulation = new Simulation(1);
    private final PeerHealth health =
            new PeerHealth(simulation.addProcess("node").getEnvironment().scheduler(), _ -> Optional.empty());
    private final PeerWriteQueue queue = health.getWriteQueue(new NodeId(1));

    @Test
    void lagsOnlyWhileManyWritesAreLate() {
        IntStream.range(0, 100).forEach(key -> queue.addLateWrite(key, 10));
        simulation.runFor(Duration.ofMillis(400));
        assertThat(queue.isLagging()).isFalse();

        simulation.runFor(Duration.ofMillis(200));
        assertThat(queue.isLagging()).isTrue();
        assertThat(health.getWriteQueue(new NodeId(2)).isLagging()).isFalse();

        IntStream.range(1, 100).forEach(queue::removeLateWrite);
        assertThat(queue.isLagging()).isFalse();
        assertThat(queue.getLateBytes()).isEqualTo(10);
    }
}

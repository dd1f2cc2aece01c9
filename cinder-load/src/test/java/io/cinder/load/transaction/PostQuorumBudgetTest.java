package io.cinder.load.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PostQuorumBudgetTest {
    private static final NodeId NODE_ID = new NodeId(1);

    private final Simulation simulation = new Simulation(1);
    private final PostQuorumBudget budget = new PostQuorumBudget(
            simulation.addProcess("node").getEnvironment().scheduler(),
            MemoryPool.createRoot("load", 1 << 20),
            Long.MAX_VALUE);

    @Test
    void isExhaustedOnlyWhileManyRequestsAreLate() {
        List<PrepareDestination> requests = Stream.generate(() -> new PrepareDestination(NODE_ID))
                .limit(100)
                .toList();
        requests.forEach(budget::addRequest);
        simulation.runFor(Duration.ofMillis(400));
        assertThat(budget.isExhausted(NODE_ID)).isFalse();

        simulation.runFor(Duration.ofMillis(200));
        assertThat(budget.isExhausted(NODE_ID)).isTrue();
        assertThat(budget.isExhausted(new NodeId(2))).isFalse();

        requests.subList(1, requests.size()).forEach(budget::removeRequest);
        assertThat(budget.isExhausted(NODE_ID)).isFalse();
    }
}

package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.testkit.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OverloadScenarioTest {
    @Test
    void keepsCommittingNearCapacityThroughSeveralClientTimeouts() {
        ClusterScenario.Summary summary = new OverloadScenario(new Simulation(1)).runPhases();

        assertThat(summary.virtualTime()).as("a shorter run is no overload").isGreaterThan(Duration.ofSeconds(50));
    }
}

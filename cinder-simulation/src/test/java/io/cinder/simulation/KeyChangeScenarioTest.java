package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.simulation.workload.Workload;
import io.cinder.testkit.Simulation;
import org.junit.jupiter.api.Test;

class KeyChangeScenarioTest {
    @Test
    void keepsPromisesWithPartialUpdatesStatementsAndSplits() {
        int splitBucketCount = 0;
        for (int index = 0; index < 10; index++) {
            var scenario = new ClusterScenario(new Simulation(Workload.KEY_CHANGE_SEEDS.lowerEndpoint() + index));
            assertThat(scenario.runPhases().faultCount()).isPositive();
            splitBucketCount += scenario.getSplitBucketCount();
        }
        assertThat(splitBucketCount).isGreaterThan(10);
    }
}

package io.cinder.simulation;

import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.ParameterizedTest;
import io.cinder.testkit.Simulation;

class BaseWorkloadTest {
    @ParameterizedTest
    @MethodSource("io.cinder.simulation.ClusterScenarioTest#listSeeds")
    void keepsPromisesUnderFaults(long seed) {
        ClusterScenarioTest.assertHasRun(ClusterScenario.withBaseWorkload(new Simulation(seed)).runPhases());
    }
}

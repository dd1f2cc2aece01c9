package io.cinder.simulation;

import io.cinder.testkit.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BaseWorkloadTest {
    @ParameterizedTest
    @MethodSource("io.cinder.simulation.ClusterScenarioTest#listSeeds")
    void keepsPromisesUnderFaults(long seed) {
        ClusterScenarioTest.assertHasRun(
                ClusterScenario.withBaseWorkload(new Simulation(seed)).runPhases());
    }
}

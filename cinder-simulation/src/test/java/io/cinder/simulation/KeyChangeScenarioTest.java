package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.simulation.workload.Workload;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeyChangeScenarioTest {
    static LongStream listSeeds() {
        return LongStream.range(0, 10).map(index -> Workload.KEY_CHANGE_SEEDS.lowerEndpoint() + index);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsPromisesWithPartialUpdatesAndConcurrentStatements(long seed) {
        assertThat(ClusterScenario.runSeed(seed).faultCount()).isPositive();
    }
}

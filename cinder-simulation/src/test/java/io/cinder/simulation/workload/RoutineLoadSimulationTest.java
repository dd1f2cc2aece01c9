package io.cinder.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RoutineLoadSimulationTest {
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("cinder.seedCount", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void loadsEachRecordOnceUnderFaults(long seed) {
        assertThatNoException().isThrownBy(new RoutineLoadScenario(seed)::runPhases);
    }

    @Test
    void replaysIdenticallyFromASeed() {
        assertThat(new RoutineLoadScenario(0).runPhases()).isEqualTo(new RoutineLoadScenario(0).runPhases());
    }
}

package io.cinder.simulation.workload;

import io.cinder.testkit.Simulation;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StandbyScenarioTest {
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("cinder.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("cinder.seedCount", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void showsOnlySnapshotsOfTheSourceAndLoadsEachBatchOnceAcrossAPromotion(long seed) {
        new StandbyScenario(new Simulation(seed)).runPhases();
    }
}

package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.simulation.workload.Workload;
import io.cinder.testkit.Simulation;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ClusterScenarioTest {
    static final int SEED_COUNT = 60;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, SEED_COUNT);
    }

    static LongStream listMultiTableSeeds() {
        return LongStream.range(0, 12).map(index -> Workload.FIRST_MULTI_TABLE_SEED + index);
    }

    /// In this seed, a replica over its memory limit discards each view delta that it has computed.
    static LongStream listRegressionSeeds() {
        return LongStream.of(2188);
    }

    @ParameterizedTest
    @MethodSource({"listSeeds", "listMultiTableSeeds", "listRegressionSeeds"})
    void keepsPromisesUnderFaults(long seed) {
        assertHasRun(ClusterScenario.runSeed(seed));
    }

    static void assertHasRun(ClusterScenario.Summary summary) {
        assertThat(summary.faultCount()).isPositive();
        assertThat(summary.labelCount()).isPositive();
        assertThat(summary.answeredReadCount()).isPositive();
    }

    @Test
    void keepsPromisesWhileRewritesMeetFaultsAndCorrections() {
        long rewriteCount = LongStream.rangeClosed(1, 12)
                .map(seed -> new ClusterScenario(new Simulation(seed), /* favorsRewrites= */ true)
                        .runPhases()
                        .rewriteCount())
                .sum();

        assertThat(rewriteCount).isGreaterThan(100);
    }

    @Test
    void keepsPromisesWhileRowsMoveToObjectStore() {
        long fileCount = LongStream.rangeClosed(1, 10)
                .map(seed -> ClusterScenario.withTiering(new Simulation(seed))
                        .runPhases()
                        .remoteFileCount())
                .sum();

        assertThat(fileCount).isGreaterThan(100);
    }

    @Test
    void replaysWholeClusterIdenticallyFromSeed() {
        List<ClusterScenario.Summary> summaries = runFirstSeeds();
        assertThat(runFirstSeeds()).isEqualTo(summaries);
        assertThat(summaries).extracting(ClusterScenario.Summary::traceHash).doesNotHaveDuplicates();
    }

    @Test
    void replaysRoutineLoadWithInvalidRecordsIdenticallyFromSeed() {
        long seed = listSeeds()
                .filter(candidate -> ClusterScenario.runSeed(candidate).invalidRecordCount() > 0)
                .findFirst()
                .orElseThrow();
        assertThat(ClusterScenario.runSeed(seed)).isEqualTo(ClusterScenario.runSeed(seed));
    }

    private static List<ClusterScenario.Summary> runFirstSeeds() {
        return listSeeds().limit(5).mapToObj(ClusterScenario::runSeed).toList();
    }
}

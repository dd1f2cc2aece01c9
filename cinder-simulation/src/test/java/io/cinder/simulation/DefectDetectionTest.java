package io.cinder.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.simulation.defect.Defect;
import io.cinder.simulation.defect.DefectAgent;
import io.cinder.simulation.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Proves that the simulation detects each deliberately broken build. Each runs in a JVM of its own, under the agent.
class DefectDetectionTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({
        "NO_LABEL_CHECK, promise=ONCE",
        "NO_ADMISSION, promise=PROGRESS",
        "READ_ACROSS_GAP, promise=NO_GAP",
        "DELETE_RESERVED_IDS, promise=CORRECTED",
        "STALE_TABLE_NAME, promise=CORRECTED",
        "NO_VIEW_GAPS, promise=DERIVED",
        "IGNORE_SEQUENCE, promise=DERIVED",
        "REVERTED_ROWS_SUPERSEDE, promise=DERIVED",
        "COMMIT_FIRST_TABLE_ONLY, promise=ATOMIC",
        "KEEP_INVALID_RECORDS, promise=ATOMIC",
        "UNSHIFTED_REWRITE, promise=NO_GAP",
        // A replica never answers without a lost version, so lost data shows as a read that cannot succeed.
        "COMMIT_ON_ONE_ACKNOWLEDGEMENT, exceeds contiguousVersion",
        "NO_FSYNC, exceeds contiguousVersion"
    })
    void reportsViolationWhenBuildHasDefect(Defect defect, String expectedText) throws IOException {
        long firstSeed = defect == Defect.KEEP_INVALID_RECORDS ? Workload.FIRST_MULTI_TABLE_SEED : 1;
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        DefectAgent.createJvmOption(defect, directory),
                        "--add-modules=jdk.incubator.vector",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "--class-path=" + System.getProperty("java.class.path"),
                        SimulateCommand.class.getName(),
                        "--seeds=%d..%d".formatted(firstSeed, firstSeed + ClusterScenarioTest.SEED_COUNT - 1),
                        "--overload=" + (defect == Defect.NO_ADMISSION),
                        "--threads=1")
                .redirectErrorStream(true)
                .start();
        try (var output = process.inputReader(UTF_8)) {
            assertThat(output.lines()
                            .filter(line -> line.startsWith("FAILED") && line.contains(expectedText))
                            .findFirst())
                    .isPresent();
        } finally {
            process.destroyForcibly();
        }
    }
}

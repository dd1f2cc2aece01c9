package io.cinder.tests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.simulation.defect.Defect;
import io.cinder.simulation.defect.DefectAgent;
import io.cinder.tests.harness.CommandOutput;
import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.support.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Shows that `cinder verify` detects servers with a deliberate defect.
@EnabledIfSystemProperty(
        named = "cinder.longTests",
        matches = "true",
        disabledReason = "Takes minutes; needs -Dcinder.longTests")
class BrokenBuildTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            NO_LABEL_CHECK,                pause,         ONCE
            COMMIT_ON_ONE_ACKNOWLEDGEMENT, lose-minority, DURABLE|NO_STALL
            COMMIT_FIRST_TABLE_ONLY,       pause,         ATOMIC
            KEEP_INVALID_RECORDS,          pause,         ATOMIC|ONCE
            IGNORE_SEQUENCE,               pause,         KEYED
            READ_ACROSS_GAP,               lose-minority, ATOMIC|VISIBLE|NO_GAP
            """)
    void verifierReportsViolatedPromise(Defect defect, String fault, String expectedPromises, @TempDir Path directory)
            throws IOException {
        CommandOutput output = CommandOutput.runCinder(
                "verify",
                "--faults=" + fault,
                "--duration=0",
                "--seed=1",
                "--node-heap-mb=512",
                "--node-setting=warm-up=false",
                "--jvm-option=" + ClusterOptions.QUICK_COMPILER_FLAG,
                "--jvm-option=" + DefectAgent.createJvmOption(defect, directory));
        Pattern.compile("are kept in (.+)")
                .matcher(output.text())
                .results()
                .forEach(kept -> Directories.deleteTree(Path.of(kept.group(1))));
        assertThat(output.text()).containsPattern("FAILED: .*(" + expectedPromises + ")");
        assertThat(output.exitCode()).isOne();
    }
}

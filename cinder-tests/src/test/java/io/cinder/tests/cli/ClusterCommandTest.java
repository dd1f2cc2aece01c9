package io.cinder.tests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.tests.harness.CommandOutput;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.JsonText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterCommandTest {
    @Test
    void startLaunchesOnlyStoppedProcessesAndStopEndsPausedOnes() throws IOException {
        try (var cluster = TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 2;
        })) {
            Path directory = cluster.getLocalCluster().getDirectory();
            JsonNode before = readProcesses(directory);
            cluster.getNodes().getFirst().pause();
            cluster.getNodes().getLast().wipeDisk();
            try {
                assertThat(runSubcommand("status", directory))
                        .containsPattern("node-1 +paused")
                        .containsPattern("node-2 +stopped");
                assertThat(runSubcommand("start", directory))
                        .containsPattern("node-1 +paused")
                        .containsPattern("node-2 +ready");
                JsonNode after = readProcesses(directory);
                assertThat(List.of(after.get(0), after.get(1))).containsExactly(before.get(0), before.get(1));
                assertThat(ProcessHandle.of(after.at("/2/pid").asLong())
                                .orElseThrow()
                                .info()
                                .command()
                                .orElseThrow())
                        .endsWith("/java");
                assertThat(Files.getPosixFilePermissions(directory.resolve("cluster.json")))
                        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
            } finally {
                runSubcommand("stop", directory);
            }
            assertThat(runSubcommand("status", directory)).doesNotContain("ready", "paused");
        }
    }

    private static JsonNode readProcesses(Path directory) throws IOException {
        return JsonText.parseValue(Files.readString(directory.resolve("cluster.json")), JsonNode.class)
                .get("processes");
    }

    private static String runSubcommand(String name, Path directory) {
        CommandOutput output = CommandOutput.runCinder("cluster", name, "--dir=" + directory);
        assertThat(output.exitCode()).as(output.text()).isZero();
        return output.text();
    }
}

package io.cinder.tests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.tests.harness.CommandOutput;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.support.JsonText;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/// Short runs of the commands that start their own cluster.
class WorkloadCommandsTest {
    private static final String QUICK_COMPILER = "--jvm-option=" + ClusterOptions.QUICK_COMPILER_FLAG;

    @Test
    void demoEndsWithMatchingTotals() {
        CommandOutput output = CommandOutput.runCinder("demo");
        assertThat(output.text()).contains("The totals match", "The view gives", "The key table has");
        assertThat(output.exitCode()).isZero();
    }

    @Test
    void historyKeepsAllPromisesWhenAllProcessesAreKilled(@TempDir Path directory) {
        Path history = directory.resolve("history.jsonl");
        assertThat(CommandOutput.runCinder(
                                "verify",
                                "--faults=kill-all",
                                "--duration=0",
                                "--seed=1",
                                "--history=" + history,
                                QUICK_COMPILER)
                        .text())
                .contains("PASSED");
        assertThat(CommandOutput.runCinder("verify", "--check=" + history).exitCode())
                .isZero();
    }

    @Test
    void smallNodeSurvivesMixedRequestsAndReleasesTheirMemory() {
        CommandOutput output = CommandOutput.runCinder(
                "stress",
                "--nodes=1",
                "--coordinators=1",
                "--kinds=stalled_headers,expanding_queries,expanding_transforms,large_statements,mysql_statements",
                "--rounds=1",
                "--concurrency=5",
                "--seed=1",
                QUICK_COMPILER);

        assertThat(output.text()).contains("PASSED", "LIMIT_EXCEEDED");
    }

    @Test
    @ExtendWith(SharedCluster.class)
    void twoClientsOfKeyedChangesGetTheAnswersOfTheirModels(TestCluster cluster) {
        String database = cluster.createDatabase();
        assertThat(Stream.of(0, 1)
                        .gather(Gatherers.mapConcurrent(
                                2,
                                index -> CommandOutput.runCinder(
                                        "bench",
                                        "keys",
                                        "--dir=" + cluster.getLocalCluster().getDirectory(),
                                        "--database=" + database,
                                        "--client-count=2",
                                        "--client-index=" + index,
                                        "--keys=2000",
                                        "--rate=4000",
                                        "--batch-rows=100",
                                        "--duration=2s",
                                        "--no-settle"))))
                .allSatisfy(output -> {
                    assertThat(output.exitCode()).as(output.text()).isZero();
                    assertThat(output.text()).contains("\"wrongAnswerCount\":0");
                });
    }

    @Test
    void benchmarkEndsWithOneLineOfJson() {
        CommandOutput output = CommandOutput.runCinder(
                "bench",
                "--nodes=1",
                "--coordinators=1",
                "--warmup=0",
                "--format=json",
                "--batch-size=100KB",
                "--total-size=2MB",
                "--seed=1",
                QUICK_COMPILER);
        assertThat(output.exitCode()).as(output.text()).isZero();
        JsonNode figures = JsonText.parseValue(output.text().lines().toList().getLast(), JsonNode.class);
        assertThat(figures.get("loadCount").asInt()).isEqualTo(20);
        assertThat(figures.get("wrongAnswerCount").asInt()).isZero();
        assertThat(List.of(
                        "loadsPerSecond",
                        "mbPerSecond",
                        "mbPerCpuSecond",
                        "pushP50Ms",
                        "pushP99Ms",
                        "pushMaxMs",
                        "queryP99Ms",
                        "storedMbPerCopy",
                        "settled"))
                .allSatisfy(name ->
                        assertThat(figures.path(name).asDouble()).as(name).isPositive());
    }
}

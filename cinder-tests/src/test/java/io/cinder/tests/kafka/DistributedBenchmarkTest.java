package io.cinder.tests.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.tests.harness.CommandOutput;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.PortRange;
import io.cinder.tools.support.JsonText;
import io.cinder.tools.support.TaskGroup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class DistributedBenchmarkTest {
    private static final String FILE_SIZE = "--file-size=250KB";
    private static final int START_DELAY_SECONDS = 30;

    @Test
    void reportChecksAnswersOfTwoClientsBesideFileAndKafkaLoads(TestCluster cluster, @TempDir Path directory)
            throws Exception {
        List<String> logs = List.of(directory + "/0.gz", directory + "/1.gz");
        try (var broker = new KafkaBroker();
                var ports = PortRange.reserveAddresses(1)) {
            int filePort = ports.getAddresses().getFirst().port();
            Thread fileServer = Thread.ofPlatform()
                    .start(() -> CommandOutput.runCinder("bench", "serve-files", "--port=" + filePort, FILE_SIZE));
            String database = cluster.createDatabase();
            long startTime = Instant.now().getEpochSecond() + START_DELAY_SECONDS;
            try (var clients = new TaskGroup(Thread.ofPlatform().factory())) {
                logs.forEach(log -> clients.startTask(() -> {
                    CommandOutput output = CommandOutput.runCinder(
                            "bench",
                            "drive",
                            "--dir=" + cluster.getLocalCluster().getDirectory(),
                            "--database=" + database,
                            "--client-count=2",
                            "--client-index=" + logs.indexOf(log),
                            "--start-time=" + startTime,
                            "--output=" + log,
                            "--batch-size=500KB",
                            "--timeout=60s",
                            "--kafka=" + broker.getAddress(),
                            "--file-url=http://127.0.0.1:" + filePort,
                            FILE_SIZE,
                            "--phase=name=day,duration=3s,pushes=10,events=2MB,files=5,top-products=10,store-hours=10,store-minute=5,receipts=5,categories=2,full-scans=1",
                            "--views");
                    assertThat(output.exitCode()).as(output.text()).isZero();
                }));
            } finally {
                fileServer.interrupt();
                fileServer.join();
            }
        }

        CommandOutput report = CommandOutput.runCinder("bench", "report", logs.get(0), logs.get(1), "--window=1s");
        assertThat(report.exitCode()).as(report.text()).isZero();
        JsonNode figures = JsonText.parseValue(report.text().lines().toList().getLast(), JsonNode.class);
        assertThat(figures.at("/fileLoads/0/state").asText()).isEqualTo("FINISHED");
        assertThat(List.of("/checkedAnswerCount", "/pushes/0/perSecond", "/events/0/mbPerSecond", "/resources/0/cores"))
                .allSatisfy(pointer ->
                        assertThat(figures.at(pointer).asDouble()).as(pointer).isPositive());

        CommandOutput partialReport = CommandOutput.runCinder("bench", "report", logs.getFirst());
        assertThat(partialReport.exitCode()).isOne();
        assertThat(partialReport.text()).contains("has 1 logs", "at snapshot=");

        byte[] lastLog = Files.readAllBytes(Path.of(logs.getLast()));
        Files.write(Path.of(logs.getLast()), Arrays.copyOf(lastLog, lastLog.length - 1));
        CommandOutput truncatedReport = CommandOutput.runCinder("bench", "report", logs.get(0), logs.get(1));
        assertThat(truncatedReport.exitCode()).isOne();
        assertThat(truncatedReport.text()).contains("1.gz is incomplete", "answers: 1 errors");
    }
}

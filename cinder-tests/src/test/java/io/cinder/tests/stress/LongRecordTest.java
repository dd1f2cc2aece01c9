package io.cinder.tests.stress;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongRecordTest {
    private static final int STRING_COUNT = 16;

    @Test
    void idleNodeLoadsARecordOrRefusesItForGood() throws IOException {
        try (var cluster = TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 1;
            options.nodeHeapMebibytes = 128;
        })) {
            String columns = IntStream.range(0, STRING_COUNT)
                    .mapToObj(", c%d STRING"::formatted)
                    .collect(Collectors.joining());
            String database = cluster.createDatabase(
                    "CREATE TABLE t (id INT" + columns + ") DUPLICATE KEY (id) PROPERTIES ('replication_num' = '1')");
            List<String> outcomes = new ArrayList<>();
            // Once the node has rows, their compaction may compete for the memory.
            for (int length = 800_000; length > 0 && !outcomes.contains("OK"); length -= 25_000) {
                String record = "1" + ("," + "x".repeat(length)).repeat(STRING_COUNT);
                outcomes.add(
                        cluster.sendRequest(0, RawRequest.ofPush(database, "t", "l" + length, UTF_8.encode(record)))
                                .parseJson()
                                .path("ErrorCode")
                                .asText("OK"));
            }

            assertThat(outcomes).containsOnly("OK", "LIMIT_EXCEEDED");
        }
    }
}

package io.cinder.tests.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.client.CinderClient;
import io.cinder.client.Push;
import io.cinder.tests.harness.TestCluster;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargePushTest {
    /// For the full size, run with `-Dcinder.pushMegabytes=2000`.
    private static final int PUSH_MEGABYTES = Integer.getInteger("cinder.pushMegabytes", 300);

    private static final int ROWS_PER_MEGABYTE = 10_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadsBodyLargerThanHeapIntoFiveHundredBuckets(boolean hasSharedTablets) throws IOException {
        try (TestCluster cluster = TestCluster.start(options -> {
                    options.coordinatorCount = 1;
                    options.nodeCount = 1;
                    options.nodeHeapMebibytes = 256;
                });
                var client = new CinderClient(cluster.getLocalCluster()
                        .getClientConfig()
                        .withTimeouts(TestCluster.TIMEOUT, TestCluster.TIMEOUT))) {
            String database = cluster.createDatabase("""
                    CREATE TABLE events (id INT NOT NULL, note VARCHAR(100)) DUPLICATE KEY (id)
                    DISTRIBUTED BY HASH (id) BUCKETS 500 PROPERTIES ("replication_num" = "1", "shared_tablets" = "%b")""".formatted(hasSharedTablets));
            byte[] megabyte = IntStream.range(0, ROWS_PER_MEGABYTE)
                    .mapToObj(id -> "%04d,%094d\n".formatted(id, id))
                    .collect(Collectors.joining())
                    .getBytes(UTF_8);

            client.pushBatch(new Push(
                    database,
                    "events",
                    "large",
                    BodyPublishers.ofByteArrays(Collections.nCopies(PUSH_MEGABYTES, megabyte)),
                    Map.of()));

            long rowCount = (long) PUSH_MEGABYTES * ROWS_PER_MEGABYTE;
            assertThat(cluster.queryRows(database, "SELECT COUNT(*), SUM(id) FROM events"))
                    .containsExactly(rowCount + "|" + rowCount * (ROWS_PER_MEGABYTE - 1) / 2);
        }
    }
}

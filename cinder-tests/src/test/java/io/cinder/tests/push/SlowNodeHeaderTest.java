package io.cinder.tests.push;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SlowNodeHeaderTest {
    private static final int ROW_COUNT = 20_000;
    private static final String BODY = ("x".repeat(99) + "\n").repeat(ROW_COUNT);

    @Test
    void namesStarvedAndSilentNodesInResponsesOfAnother() throws IOException {
        try (TestCluster cluster = TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 3;
        })) {
            String database = cluster.createDatabase("CREATE TABLE notes (note VARCHAR(100))");
            LocalProcess starved = cluster.getNodes().getFirst();
            String entry = starved.getHttpUrl().getAuthority() + "=";
            var isDone = new AtomicBoolean();
            CompletableFuture<Integer> pushCount = CompletableFuture.supplyAsync(
                    () -> pushUntil(cluster, database, isDone), Thread::startVirtualThread);

            try {
                Waits.waitUntil("the starved node is named", TestCluster.TIMEOUT, () -> {
                    starved.pause();
                    Waits.sleepFor(Duration.ofMillis(200));
                    starved.resume();
                    return readHeader(cluster, database).contains(entry);
                });
            } finally {
                isDone.set(true);
            }

            int expectedRowCount = pushCount.join() * ROW_COUNT;
            assertThat(cluster.queryRows(database, "SELECT COUNT(*) FROM notes"))
                    .containsExactly(String.valueOf(expectedRowCount));

            LocalProcess silent = cluster.getNodes().getLast();
            silent.kill();
            Waits.waitUntil(
                    "the silent node is named",
                    TestCluster.TIMEOUT,
                    () -> (readHeader(cluster, database) + ",")
                            .contains(silent.getHttpUrl().getAuthority() + "=1,"));
        }
    }

    /// Returns the number of batches that the first node has loaded.
    private static int pushUntil(TestCluster cluster, String database, AtomicBoolean isDone) {
        int count = 0;
        boolean isLoaded = true;
        while (!isLoaded || !isDone.get()) {
            RawResponse response = cluster.sendRequest(0, Batches.createPush(database, "notes", "push-" + count, BODY));
            isLoaded = !response.allowsRetry();
            if (isLoaded) {
                response.requireSuccess("A push");
                count++;
            }
        }
        return count;
    }

    private static String readHeader(TestCluster cluster, String database) {
        return cluster.sendRequest(1, RawRequest.ofSql(database, "SELECT 1")).slowNodes();
    }
}

package io.cinder.tests.push;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.client.IdleNodeChooser;
import io.cinder.client.Push;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RunningPushesTest {
    private static final int ROW_COUNT = 20_000;
    private static final String BODY = ("x".repeat(99) + "\n").repeat(ROW_COUNT);

    @Test
    void reportsPushUntilItsOutcome() throws IOException {
        try (TestCluster cluster = TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 3;
        })) {
            String database = cluster.createDatabase("CREATE TABLE notes (note VARCHAR(100))");
            assertThat(readRunningBytes(cluster)).isZero();

            RawResponse stalled = cluster.getNodes()
                    .getFirst()
                    .getHttpClient()
                    .sendInTwoParts(
                            Batches.createPush(database, "notes", "stalled", BODY),
                            100,
                            () -> {
                                Waits.waitUntil(
                                        "the push is reported",
                                        TestCluster.TIMEOUT,
                                        () -> readRunningBytes(cluster) == BODY.length());
                                cluster.getClient().pushBatch(Push.ofText(database, "notes", "chosen", BODY));
                                return true;
                            },
                            TestCluster.TIMEOUT);

            stalled.requireSuccess("The stalled push");
            Waits.waitUntil("no push is reported", TestCluster.TIMEOUT, () -> readRunningBytes(cluster) == 0);
            assertThat(cluster.queryRows(database, "SELECT COUNT(*) FROM notes"))
                    .containsExactly(String.valueOf(2 * ROW_COUNT));
        }
    }

    private static long readRunningBytes(TestCluster cluster) {
        return cluster.sendRequest(0, RawRequest.ofGet(IdleNodeChooser.PATH))
                .parseJson()
                .required(IdleNodeChooser.SIZE_FIELD)
                .asLong();
    }
}

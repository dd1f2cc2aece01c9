package io.cinder.tests.push;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TwoPhaseCrashTest {
    @AutoClose
    private final TestCluster cluster = TestCluster.start(options -> {
        options.coordinatorCount = 1;
        options.nodeCount = 3;
    });

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesLoadThatWaitedOnPausedNodeWhileItsLabelWasReused(boolean hasSharedTablets) {
        var client = new TwoPhaseClient(cluster, cluster.createDatabase(Batches.formatCreateTable(hasSharedTablets)));
        LocalProcess pausedNode = cluster.getNodes().get(2);
        RawRequest load = client.createStep("load", "a", Batches.formatRows(1, Batches.ROW_COUNT));
        client.sendStep(2, "begin", "a");
        pausedNode.pause();

        RawResponse response = pausedNode
                .getHttpClient()
                .sendInTwoParts(
                        load,
                        0,
                        () -> {
                            client.sendStep(0, "rollback", "a");
                            client.sendStep(0, "begin", "a");
                            assertThat(client.loadBatch(1, "a", 1)).isEqualTo("OK");
                            pausedNode.resume();
                            return true;
                        },
                        TestCluster.TIMEOUT);

        assertThat(client.followRedirects(2, load, response).get("Message").asText())
                .contains("cannot confirm");
        assertThat(client.sendStep(2, "prepare", "a")).isEqualTo("FAILED");
        assertThat(client.sendStep(1, "prepare", "a")).isEqualTo("OK");
        assertThat(client.sendStep(2, "commit", "a")).isEqualTo("OK");
        assertThat(client.readBatchIds()).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void commitsPreparedTransactionsAfterAllProcessesAreKilledAndTheLoaderLosesItsDisk(boolean hasSharedTablets)
            throws IOException {

        var client = new TwoPhaseClient(cluster, cluster.createDatabase(Batches.formatCreateTable(hasSharedTablets)));
        long id = client.precommitBatch(0, 1);
        client.sendStep(0, "begin", "a");
        client.loadBatch(0, "a", 2);
        client.loadBatch(1, "a", 3);
        assertThat(client.sendStep(0, "prepare", "a")).isEqualTo("OK");

        cluster.getLocalCluster().killAll();
        cluster.getNodes().getFirst().wipeDisk();
        cluster.getLocalCluster().start();

        assertThat(client.readBatchIds()).isEmpty();
        assertThat(client.sendSecondPhase(0, "commit", id)).startsWith("Success");
        assertThat(client.sendStep(2, "commit", "a")).isEqualTo("OK");
        for (int replicaNumber = 0; replicaNumber < 3; replicaNumber++) {
            assertThat(Batches.readBatchIds(cluster, client.database(), 0, replicaNumber))
                    .containsExactly(1, 2, 3);
        }
    }
}

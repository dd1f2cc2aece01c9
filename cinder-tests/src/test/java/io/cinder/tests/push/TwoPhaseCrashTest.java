package io.cinder.tests.push;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class TwoPhaseCrashTest {
    @Test
    void commitsPreparedTransactionsAfterAllProcessesAreKilledAndTheLoaderLosesItsDisk() throws IOException {
        try (TestCluster cluster = TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 3;
        })) {
            TwoPhaseClient client = TwoPhaseClient.createWithTable(cluster);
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
}

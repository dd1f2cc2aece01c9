package io.cinder.tests.push;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PushCrashTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsAcknowledgedBatchesAndAbortsOrphanedUploadAfterAllProcessesAreKilled(boolean hasSharedTablets)
            throws IOException {
        try (TestCluster cluster = TestCluster.start()) {
            String database = cluster.createDatabase(Batches.formatCreateTable(hasSharedTablets));
            var nextBatchId = new AtomicInteger(1);
            Set<Integer> acknowledgedIds = ConcurrentHashMap.newKeySet();
            cluster.getNodes()
                    .getFirst()
                    .getHttpClient()
                    .sendInTwoParts(
                            Batches.createPush(database, 0),
                            100,
                            () -> {
                                Waits.waitUntil(
                                        "the upload has begun",
                                        TestCluster.TIMEOUT,
                                        () -> cluster.getClient()
                                                .getLabelState(database, Batches.getLabel(0))
                                                .equals("PREPARE"));
                                killAllUnderLoad(cluster, database, nextBatchId, acknowledgedIds);
                                return false;
                            },
                            TestCluster.TIMEOUT);
            cluster.getLocalCluster().start();

            assertThat(cluster.getClient().getLabelState(database, Batches.getLabel(0)))
                    .isEqualTo("ABORTED");
            Set<Integer> committedIds = Batches.readBatchIds(cluster, database, 0, 0);
            assertThat(committedIds).containsAll(acknowledgedIds).doesNotContain(0);
            for (int batchId = 0; batchId < nextBatchId.get(); batchId++) {
                assertThat(Batches.getStatus(cluster.sendRequest(batchId % 4, Batches.createPush(database, batchId))))
                        .isEqualTo(committedIds.contains(batchId) ? "Label Already Exists" : "Success");
            }
            for (int replicaNumber = 0; replicaNumber < 3; replicaNumber++) {
                assertThat(Batches.readBatchIds(cluster, database, replicaNumber, replicaNumber))
                        .hasSize(nextBatchId.get());
            }
        }
    }

    private static void killAllUnderLoad(
            TestCluster cluster, String database, AtomicInteger nextBatchId, Set<Integer> acknowledgedIds) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, 8)
                    .forEach(clientIndex -> threads.execute(() -> {
                        int batchId = nextBatchId.getAndIncrement();
                        while (cluster.sendRequest(clientIndex % 4, Batches.createPush(database, batchId))
                                .hasSucceeded()) {
                            acknowledgedIds.add(batchId);
                            batchId = nextBatchId.getAndIncrement();
                        }
                    }));
            try {
                Waits.waitUntil(
                        "100 batches are acknowledged", TestCluster.TIMEOUT, () -> acknowledgedIds.size() >= 100);
            } finally {
                cluster.getLocalCluster().killAll();
            }
        }
    }
}

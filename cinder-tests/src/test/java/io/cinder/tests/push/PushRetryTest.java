package io.cinder.tests.push;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawHttpClient;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class PushRetryTest {
    private final TestCluster cluster;
    private final String database;

    PushRetryTest(TestCluster cluster) {
        this.cluster = cluster;
        this.database = cluster.createDatabase(Batches.CREATE_TABLE);
    }

    @Test
    void commitsConcurrentDuplicatesOnceWhileReadersNeverGoBackwards() throws Exception {
        int nodeCount = cluster.getNodes().size();
        Set<Integer> visibleIds = ConcurrentHashMap.newKeySet();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> writer = threads.submit(() -> {
                for (int batchId = 0; batchId < 30; batchId++) {
                    RawRequest push = Batches.createPush(database, batchId);
                    List<Callable<RawResponse>> attempts = IntStream.range(0, nodeCount)
                            .<Callable<RawResponse>>mapToObj(nodeIndex -> () -> cluster.sendRequest(nodeIndex, push))
                            .toList();
                    assertThat(threads.invokeAll(attempts))
                            .map(attempt -> Batches.getStatus(attempt.resultNow()))
                            .containsOnlyOnce("Success")
                            .containsOnly("Success", "Label Already Exists");
                    visibleIds.add(batchId);
                }
                return null;
            });
            List<Callable<Set<Integer>>> readers = IntStream.range(0, nodeCount * 3)
                    .<Callable<Set<Integer>>>mapToObj(index -> () -> {
                        while (true) {
                            boolean isFinalRead = writer.isDone();
                            Set<Integer> expectedIds = Set.copyOf(visibleIds);
                            Set<Integer> batchIds = Batches.readBatchIds(cluster, database, index / 3, index % 3);
                            assertThat(expectedIds).isSubsetOf(batchIds);
                            visibleIds.addAll(batchIds);
                            if (isFinalRead) {
                                return batchIds;
                            }
                        }
                    })
                    .toList();
            List<Future<Set<Integer>>> finalReads = threads.invokeAll(readers);
            writer.get();
            for (Future<Set<Integer>> finalRead : finalReads) {
                assertThat(finalRead.get()).hasSize(30);
            }
        }
    }

    @Test
    void commitsWholeBodyWhoseClientDisconnectsAndAnswersItsRetry() {
        RawRequest push = Batches.createPush(database, 1);
        getFirstNode().sendTruncated(push, push.body().remaining(), TestCluster.TIMEOUT);
        waitUntilLabelState("VISIBLE");

        assertThat(Batches.getStatus(cluster.sendRequest(1, push))).isEqualTo("Label Already Exists");
        assertThat(Batches.readBatchIds(cluster, database, 2, 0)).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadsNothingFromBodyTruncatedOnRowBoundary(boolean chunked) {
        RawRequest push =
                chunked ? Batches.createPush(database, 1).withChunkedEncoding() : Batches.createPush(database, 1);
        getFirstNode()
                .sendInTwoParts(
                        push,
                        Batches.formatRows(1, 40).length(),
                        () -> {
                            waitUntilLabelState("PREPARE");
                            return false;
                        },
                        TestCluster.TIMEOUT);
        waitUntilLabelState("ABORTED");
        assertThat(Batches.readBatchIds(cluster, database, 1, 0)).isEmpty();

        assertThat(Batches.getStatus(cluster.sendRequest(0, push))).isEqualTo("Success");
        assertThat(Batches.readBatchIds(cluster, database, 1, 0)).containsExactly(1);
    }

    @Test
    void commitsRetryWhileOriginalIsStalledAndAnswersOriginalAsDuplicate() {
        RawRequest push = Batches.createPush(database, 1);
        RawResponse original = getFirstNode()
                .sendInTwoParts(
                        push,
                        100,
                        () -> {
                            waitUntilLabelState("PREPARE");
                            assertThat(Batches.getStatus(cluster.sendRequest(1, push)))
                                    .isEqualTo("Success");
                            return true;
                        },
                        TestCluster.TIMEOUT);
        assertThat(Batches.getStatus(original)).isEqualTo("Label Already Exists");
        assertThat(Batches.readBatchIds(cluster, database, 2, 1)).containsExactly(1);
    }

    private RawHttpClient getFirstNode() {
        return cluster.getNodes().getFirst().getHttpClient();
    }

    private void waitUntilLabelState(String state) {
        Waits.waitUntil(
                "the label is " + state,
                TestCluster.TIMEOUT,
                () -> cluster.getClient()
                        .getLabelState(database, Batches.getLabel(1))
                        .equals(state));
    }
}

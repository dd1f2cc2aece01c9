package io.cinder.load.push;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.load.SimulatedUpload;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.rpc.Empty;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Replicas store one request at a time, at a fixed cost per row, so work on attempts that fail lowers the goodput.
class PushOverloadTest extends PushTestBase {
    private static final Duration BATCH_TIME = Duration.ofMillis(250);
    private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(4);

    @BeforeEach
    void limitReplicaSpeed() {
        for (FakeReplica replica : replicas) {
            replica.onRequest = () -> {
                int rowCount = replica.requests.getLast().segments().stream()
                        .mapToInt(Prepare.PendingSegment::rowCount)
                        .sum();
                replica.sync = replica.sync.thenCompose(_ -> {
                    var stored = new CompletableFuture<Empty>();
                    simulation.schedule(
                            BATCH_TIME.multipliedBy(rowCount).dividedBy(LARGE_ROW_COUNT),
                            () -> stored.complete(Empty.INSTANCE));
                    return stored;
                });
            };
        }
    }

    @Test
    void commitsNearCapacityWhileAllClientsRetryBlindly() {
        int batchCount = 120;
        for (int index = 0; index < batchCount; index++) {
            pushWithRetries("label-" + index);
        }

        simulation.runUntil(
                () -> coordinator.commits.size() == batchCount, BATCH_TIME.multipliedBy(batchCount * 100L / 85));

        simulation.runFor(Duration.ofSeconds(20));
        assertThat(replicas.getFirst().requests.stream()
                        .flatMap(request -> request.segments().stream())
                        .mapToLong(Prepare.PendingSegment::rowCount)
                        .sum())
                .isLessThanOrEqualTo(11L * batchCount * LARGE_ROW_COUNT / 10);
        IntStream.range(0, batchCount).forEach(index -> assertCommittedOnMajority("label-" + index, LARGE_ROW_COUNT));
    }

    @Test
    void parsesNoRetryOfRunningAttemptDuringBacklog() {
        CompletableFuture<PushReport> original = startPush(0, "label", LARGE_BODY);
        simulation.runFor(Duration.ofMillis(150));
        CompletableFuture<PushReport> retry = startPush(3, "label", LARGE_BODY);
        List<CompletableFuture<PushReport>> backlog = IntStream.range(0, 8)
                .mapToObj(index -> startPush(3, "label-" + index, LARGE_BODY))
                .toList();

        assertThat(awaitOutcome(original)).isEqualTo("LOADED");
        assertThat(awaitOutcome(retry)).isEqualTo("DUPLICATE");
        assertThat(retry.join().counters().getTotalRowCount()).isZero();
        assertThat(backlog).map(this::awaitOutcome).containsOnly("LOADED");
    }

    private void pushWithRetries(String label) {
        int nodeIndex = simulation.getRandom().nextInt(services.size());
        SimulatedUpload upload = createUpload(nodeIndex, LARGE_BODY);
        CompletableFuture<PushReport> push = startPush(nodeIndex, label, upload);
        simulation.schedule(CLIENT_TIMEOUT, () -> {
            if (!upload.getQueue().isComplete()) {
                upload.stallAt(upload.getSentBytes()).truncateBody();
            }
            if (!push.isDone() || push.join().outcome() instanceof PushOutcome.Failed) {
                pushWithRetries(label);
            }
        });
    }
}

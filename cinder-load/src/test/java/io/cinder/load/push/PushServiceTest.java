package io.cinder.load.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.load.SimulatedUpload;
import io.cinder.load.TestRows;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.rpc.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PushServiceTest extends PushTestBase {
    @Test
    void sendsOnePreparePerNodeForSmallLoadAndNoneForItsRetries() {
        assertThat(awaitOutcome(startPush(3, "label", SMALL_BODY))).isEqualTo("LOADED");
        assertThat(awaitOutcome(startPush(0, "label", SMALL_BODY))).isEqualTo("DUPLICATE");
        assertThat(awaitOutcome(startPush(1, "label", "not parsed".getBytes(UTF_8))))
                .isEqualTo("LABEL_CONFLICT");
        assertThat(replicas).map(replica -> replica.requests.size()).containsExactly(1, 1, 1, 0);
        assertCommittedOnMajority("label", 100);
    }

    @Test
    void reportsWaitsForClientAndForReplicasSeparately() {
        var sync = new CompletableFuture<Empty>();
        replicas.forEach(replica -> replica.sync = sync);
        SimulatedUpload upload = createUpload(3, SMALL_BODY).stallAt(SMALL_BODY.length / 2);
        simulation.schedule(Duration.ofMillis(800), upload::sendRest);
        simulation.schedule(Duration.ofSeconds(1), () -> sync.complete(Empty.INSTANCE));

        PushReport.Timings timings =
                simulation.await(startPush(3, "label", upload)).timings();

        assertThat(timings.read().toMillis()).isBetween(750L, 810L);
        assertThat(timings.write().toMillis()).isBetween(190L, 250L);
        assertThat(timings.getTotal().toMillis()).isBetween(1_000L, 1_050L);
    }

    @Test
    void sendsLastSegmentsWhileEarlierOnesAreBeingSynced() {
        var sync = new CompletableFuture<Empty>();
        replicas.forEach(replica -> replica.sync = sync);
        CompletableFuture<PushReport> push = startPush(3, "label", LARGE_BODY);
        simulation.runFor(Duration.ofMillis(500));

        List<Prepare> requests = replicas.getFirst().requests;
        assertThat(requests).hasSizeGreaterThan(1);
        assertThat(requests.getLast().confirmations()).isNotEmpty();
        assertThat(coordinator.commits).isEmpty();

        sync.complete(Empty.INSTANCE);
        assertThat(awaitOutcome(push)).isEqualTo("LOADED");
        assertCommittedOnMajority("label", LARGE_ROW_COUNT);
    }

    @Test
    void commitsEveryRowOnMajorityWhenFramesAreLostAndDuplicated() {
        replicas.get(2).sync = new CompletableFuture<>();
        simulation.getNetwork().setLossProbability(0.1);
        simulation.getNetwork().setDuplicationProbability(0.1);
        for (int index = 0; index < 10; index++) {
            assertThat(awaitOutcome(startPush(index % 4, "label-" + index, LARGE_BODY)))
                    .isEqualTo("LOADED");
            assertCommittedOnMajority("label-" + index, LARGE_ROW_COUNT);
        }
        waitForUnansweredPrepares();
    }

    @Test
    void neverWaitsForSlowReplicaAndDropsItsCopiesUntilItIsNeeded() {
        FakeReplica slowReplica = replicas.get(2);
        slowReplica.sync = new CompletableFuture<>();
        for (int index = 0; index < 5; index++) {
            PushReport report = simulation.await(
                    startPush(3, "label-" + index, LARGE_BODY),
                    CONFIG.transaction().resendInterval());
            assertThat(report.outcome()).isInstanceOf(PushOutcome.Loaded.class);
        }
        int requestCount = slowReplica.requests.size();
        assertThat(requestCount).isLessThan(replicas.get(0).requests.size() / 2);

        processes.get(1).kill();
        CompletableFuture<PushReport> push = startPush(3, "label", SMALL_BODY);
        simulation.runUntil(
                () -> slowReplica.requests.size() > requestCount,
                CONFIG.transaction().resendInterval().dividedBy(2));
        slowReplica.sync.complete(Empty.INSTANCE);
        assertThat(awaitOutcome(push)).isEqualTo("LOADED");
    }

    @Test
    void resendsNothingToReplicasThatWorkThroughBacklog() {
        for (FakeReplica replica : replicas) {
            replica.onRequest = () -> replica.sync = replica.sync.thenCompose(_ -> {
                var served = new CompletableFuture<Empty>();
                simulation.schedule(Duration.ofMillis(200), () -> served.complete(Empty.INSTANCE));
                return served;
            });
        }
        List<CompletableFuture<PushReport>> pushes = IntStream.range(0, 50)
                .mapToObj(index -> startPush(3, "label-" + index, SMALL_BODY))
                .toList();
        assertThat(pushes).map(this::awaitOutcome).containsOnly("LOADED");
        assertThat(replicas).map(replica -> replica.requests.size()).containsExactly(50, 50, 50, 0);
    }

    @Test
    void failsWithDiskFullOnlyWhenFullDisksPreventAMajority() {
        var diskFull = new CinderException(ErrorCode.DISK_FULL, "The disk is full");
        replicas.get(1).sync = CompletableFuture.failedFuture(diskFull);
        replicas.get(2).sync = CompletableFuture.failedFuture(diskFull);
        assertThat(awaitOutcome(startPush(0, "small", SMALL_BODY))).isEqualTo("DISK_FULL");
        assertThat(awaitOutcome(startPush(0, "large", LARGE_BODY))).isEqualTo("DISK_FULL");

        processes.get(2).kill();
        assertThat(awaitOutcome(startPush(0, "small", SMALL_BODY))).isEqualTo("NO_QUORUM");
        assertThat(coordinator.commits).isEmpty();
        waitForUnansweredPrepares();
    }

    @Test
    void reportsDuplicateWhenDisksAreFullAndAnotherAttemptHasCommitted() {
        var diskFull = new CinderException(ErrorCode.DISK_FULL, "The disk is full");
        for (FakeReplica replica : replicas) {
            replica.onRequest = () -> {
                boolean isFirstAttempt = replica.requests
                        .getLast()
                        .transactionId()
                        .equals(replica.requests.getFirst().transactionId());
                replica.sync = isFirstAttempt
                        ? CompletableFuture.failedFuture(diskFull)
                        : CompletableFuture.completedFuture(Empty.INSTANCE);
            };
        }
        CompletableFuture<PushReport> firstPush = startPush(3, "label", SMALL_BODY);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(awaitOutcome(startPush(0, "label", SMALL_BODY))).isEqualTo("LOADED");
        assertThat(awaitOutcome(firstPush)).isEqualTo("DUPLICATE");
    }

    @Test
    void failsWithNoQuorumWhenTwoReplicasAreDown() {
        processes.get(1).kill();
        processes.get(2).pause();
        assertThat(awaitOutcome(startPush(0, "small", SMALL_BODY))).isEqualTo("NO_QUORUM");
        assertThat(awaitOutcome(startPush(0, "large", LARGE_BODY))).isEqualTo("NO_QUORUM");
        assertThat(coordinator.commits).isEmpty();
        waitForUnansweredPrepares();
    }

    @Test
    void sendsManifestsAgainWhenReplicaRestartsBeforeCommit() {
        processes.get(2).kill();
        FakeReplica replica = replicas.get(1);
        replica.sync = new CompletableFuture<>();
        CompletableFuture<PushReport> push = startPush(3, "label", SMALL_BODY);
        simulation.runUntil(() -> !replica.requests.isEmpty());
        replica.incarnation = registerNode(1, 2);
        replica.sync.complete(Empty.INSTANCE);

        assertThat(awaitOutcome(push)).isEqualTo("LOADED");
        assertThat(replica.requests).map(request -> request.segments().size()).containsExactly(8, 0);
        assertCommittedOnMajority("label", 100);
    }

    @Test
    void asksAgainAfterLostCommitResponseAndOtherwiseReportsUnknownOutcome() {
        coordinator.losesCommitResponses = true;
        assertThat(awaitOutcome(startPush(3, "unknown", SMALL_BODY))).isEqualTo("OUTCOME_UNKNOWN");

        CompletableFuture<PushReport> push = startPush(3, "recovered", SMALL_BODY);
        simulation.runUntil(() -> coordinator.commits.size() == 2);
        coordinator.losesCommitResponses = false;
        assertThat(awaitOutcome(push)).isEqualTo("LOADED");
    }

    @Test
    void retriesAbortOfTruncatedBodyUntilCoordinatorIsReachable() {
        SimulatedUpload upload = createUpload(3, SMALL_BODY).stallAt(SMALL_BODY.length);
        CompletableFuture<PushReport> push = startPush(3, "label", upload);
        simulation.runFor(Duration.ofSeconds(1));
        simulation.getNetwork().isolate(coordinatorProcess.getAddress());
        upload.truncateBody();
        assertThat(awaitOutcome(push)).isEqualTo("MALFORMED_INPUT");

        simulation.runFor(Duration.ofMinutes(2));
        assertThat(coordinator.openTransactions).hasSize(1);
        simulation.getNetwork().healPartitions();
        simulation.runUntil(coordinator.openTransactions::isEmpty);
    }

    /// The first offset stalls before the partitions are created, and the second after it.
    @ParameterizedTest
    @ValueSource(ints = {10, 390_000})
    void commitsRetryOfStalledAttemptsAndComparesTheirPayloads(int stallOffset) {
        SimulatedUpload sameUpload = createUpload(0, LARGE_BODY).stallAt(stallOffset);
        SimulatedUpload otherUpload =
                createUpload(1, TestRows.createCsv(LARGE_ROW_COUNT + 1)).stallAt(stallOffset);
        CompletableFuture<PushReport> samePush = startPush(0, "label", sameUpload);
        CompletableFuture<PushReport> otherPush = startPush(1, "label", otherUpload);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(replicas.get(0).requests.isEmpty()).isEqualTo(stallOffset == 10);

        assertThat(awaitOutcome(startPush(2, "label", LARGE_BODY))).isEqualTo("LOADED");
        sameUpload.sendRest();
        otherUpload.sendRest();
        assertThat(awaitOutcome(samePush)).isEqualTo("DUPLICATE");
        assertThat(awaitOutcome(otherPush)).isEqualTo("LABEL_CONFLICT");
    }

    @Test
    void loadsOnlyTwoOfManyCompleteAttempts() {
        var sync = new CompletableFuture<Empty>();
        List<CompletableFuture<PushReport>> pushes = startSlowAttempts(sync, 6);
        sync.complete(Empty.INSTANCE);

        assertThat(pushes).map(this::awaitOutcome).containsOnlyOnce("LOADED").containsOnly("LOADED", "DUPLICATE");
        assertThat(replicas.get(0).requests.stream().map(Prepare::transactionId).distinct())
                .hasSize(2);
    }

    @Test
    void racesCompleteAttemptsWhoseLoaderIsPaused() {
        var sync = new CompletableFuture<Empty>();
        List<CompletableFuture<PushReport>> pushes = startSlowAttempts(sync, 2);
        processes.get(3).pause();
        sync.complete(Empty.INSTANCE);

        assertThat(awaitOutcome(startPush(0, "label", SMALL_BODY))).isEqualTo("LOADED");
        processes.get(3).resume();
        assertThat(pushes).map(this::awaitOutcome).containsOnly("DUPLICATE");
    }

    @Test
    void repeatsSegmentsThatTwoReplicasRefusedAtTheirSegmentLimit() {
        for (FakeReplica replica : replicas.subList(0, 2)) {
            replica.onRequest = () -> {
                replica.refusedTabletIds.clear();
                if (replica.requests.size() == 1) {
                    replica.refusedTabletIds.add(
                            replica.requests.getFirst().segments().getFirst().tabletId());
                }
            };
        }
        processes.get(2).kill();

        assertThat(awaitOutcome(startPush(3, "label", LARGE_BODY))).isEqualTo("LOADED");
        assertCommittedOnMajority("label", LARGE_ROW_COUNT);
    }

    @Test
    void repeatsOnlyConfirmationsThatReplicaDeferred() {
        processes.get(2).kill();
        replicas.get(1).deferralCount = 2;

        assertThat(awaitOutcome(startPush(3, "label", SMALL_BODY))).isEqualTo("LOADED");

        assertThat(replicas.get(1).requests)
                .map(request -> request.segments().isEmpty())
                .containsExactly(false, true, true);
        assertCommittedOnMajority("label", 100);
    }

    private List<CompletableFuture<PushReport>> startSlowAttempts(CompletableFuture<Empty> sync, int attemptCount) {
        replicas.forEach(replica -> replica.sync = sync);
        List<CompletableFuture<PushReport>> pushes = new ArrayList<>();
        for (int index = 0; index < attemptCount; index++) {
            pushes.add(startPush(3, "label", SMALL_BODY));
            simulation.runFor(Duration.ofSeconds(1));
        }
        return pushes;
    }
}

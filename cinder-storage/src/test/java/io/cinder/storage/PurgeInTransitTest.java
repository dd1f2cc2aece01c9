package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.id.TableId;
import io.cinder.protocol.correction.PollPurgePass;
import io.cinder.protocol.correction.ReadPurgeScope;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.transport.Address;
import io.cinder.storage.purge.RemovedRowFinder;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.DeleteVector;
import io.cinder.testkit.Frame;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Purges all rows while some of them are in transit between nodes.
class PurgeInTransitTest {
    private final StorageCluster cluster = new StorageCluster(35, StorageCluster.SMALL_CONFIG, 1);
    private final Simulation simulation = cluster.simulation;
    private final List<Frame> delayedFrames = new ArrayList<>();
    private long passId;
    private int epoch;

    @BeforeEach
    void removeAllRowsInPurges() {
        for (int nodeIndex : ALL_NODES) {
            cluster.getService(nodeIndex)
                    .servePurges(
                            createFinder((segment, _) -> {
                                var rows = DeleteVector.of(IntStream.range(0, (int) segment.getRowCount())
                                        .toArray());
                                return rows.isEmpty() ? Map.of() : Map.of(0, rows);
                            }),
                            _ -> () -> 0);
        }
    }

    @Test
    void erasesRowsOfLateRepair() {
        cluster.runLoads(1, 10, 1, 2);
        delayFramesBetweenNodes(
                frame -> frame.destination().equals(cluster.getNode(0).getAddress()));
        simulation.runUntil(() -> !delayedFrames.isEmpty());

        assertPurgeLeavesNoRows(this::deliverFrames);
    }

    @Test
    void erasesRowsOfLatePrepare() {
        StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 1, 10);
        cluster.prepareLoad(load, 1, 2);
        cluster.commitLoad(load);
        delayFramesBetweenNodes(_ -> true);
        simulation.runFor(Duration.ofSeconds(1));
        Prepare prepare = load.createLastPrepare(load.segments());

        assertPurgeLeavesNoRows(() -> cluster.callNode(0, prepare));
        assertThat(cluster.callNode(0, prepare).refusedTabletIds()).containsExactly(StorageCluster.TABLET);
    }

    @Test
    void erasesMergedRowsOfVersionsThatNewEpochDiscarded() {
        cluster.runLoads(5, 100, ALL_NODES);
        cluster.waitUntilSettled();
        IntStream.of(ALL_NODES).forEach(nodeIndex -> cluster.getNode(nodeIndex).kill());
        cluster.startEpoch(2);
        epoch++;
        for (int nodeIndex : ALL_NODES) {
            cluster.restartNode(nodeIndex);
            cluster.getService(nodeIndex).servePurges(createFinder((_, _) -> Map.of()), _ -> () -> 0);
        }

        assertThat(runPass(5)).isTrue();

        try (TabletSnapshot snapshot = simulation.await(cluster.openSnapshot(0, StorageCluster.TABLET, 2))) {
            assertThat(snapshot.openSegments())
                    .map(selection -> selection.segment().getRowCount())
                    .containsExactly(200L);
        }
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void erasesPageOfAbortedLoadFromPack() {
        cluster.config = StorageCluster.PACK_CONFIG;
        restartFirstNode(cluster.getNode(0).getDisk().takeSnapshot());
        StorageCluster.Load aborted = cluster.beginLoad(cluster.getTabletIds(), 1, 200);
        cluster.prepareLoad(aborted, 0);
        cluster.coordinator.abortTransaction(aborted.transactionId());
        cluster.getNode(1).kill();
        cluster.getNode(2).kill();
        cluster.runLoads(20, 200, 0);
        simulation.runFor(Duration.ofSeconds(5));
        String packPath = cluster.getNode(0).getDisk().listFiles().stream()
                .filter(path -> path.endsWith(".pack"))
                .findFirst()
                .orElseThrow();

        assertThat(pollRepeatedly(createPass(1), 10)).isNull();

        assertThat(cluster.getNode(0).getDisk().listFiles()).doesNotContain(packPath);
        cluster.assertReadsAreExact(0);
    }

    @Test
    void discardsLateCopyOfAbortedPart() {
        StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 1, 100);
        cluster.prepareLoad(load, 1, 2);
        delayFramesBetweenNodes(frame -> frame.bytes().length > 400);
        CompletableFuture<Prepare.Response> copy = cluster.sendPrepare(0, load.createLastPrepare(List.of()));
        simulation.runUntil(() -> !delayedFrames.isEmpty());
        cluster.coordinator.abortTransaction(load.transactionId());
        PollPurgePass request = createPass(1);
        while (cluster.callNode(0, request).remainingWork() != null) {
            simulation.runFor(Duration.ofMillis(10));
        }

        deliverFrames();

        assertThat(simulation.await(copy).confirmedTablets()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void continuesPreviousPassOnlyIfNoIncarnationHadAnOldDisk(boolean usesOldDisk, boolean returnsToNewDisk) {
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
        assertThat(runPass(0)).isTrue();
        SimulatedDisk.Snapshot newDisk = disk.takeSnapshot();

        restartFirstNode(usesOldDisk ? oldDisk : newDisk);
        restartFirstNode(returnsToNewDisk ? newDisk : disk.takeSnapshot());

        assertThat(cluster.callNode(0, createPass(0)).continuesPreviousPass()).isEqualTo(!usesOldDisk);
    }

    /// After an earlier purge, peers fetch a merge instead of getting it with the announcement.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasesRowsOfLateMerge(boolean hasEarlierPurge) {
        if (hasEarlierPurge) {
            assertThat(runPass(0)).isTrue();
        }
        delayFramesBetweenNodes(frame -> frame.bytes().length > 400);
        cluster.runLoads(5, 20, ALL_NODES);
        simulation.runUntil(() -> delayedFrames.size() >= 2);

        assertPurgeLeavesNoRows(this::deliverFrames);
    }

    @Test
    void endsSlowConditionOnlyAfterItsPassIsNoLongerPolled() {
        cluster.runLoads(1, 10, ALL_NODES);
        var activityCheck = new AtomicReference<Runnable>();
        cluster.getNode(0).kill();
        cluster.restartNode(0);
        cluster.getService(0)
                .servePurges(
                        createFinder((_, checkActive) -> {
                            activityCheck.set(checkActive);
                            return Map.of();
                        }),
                        _ -> () -> 0);
        PollPurgePass request = createPass(1);
        for (int pollCount = 0; pollCount < 10; pollCount++) {
            simulation.runFor(Duration.ofSeconds(10));
            cluster.callNode(0, request);
        }
        activityCheck.get().run();

        simulation.runFor(Duration.ofMinutes(1));

        assertThatThrownBy(activityCheck.get()::run).hasMessageContaining("not polled");
    }

    @Test
    void waitsForTemporaryFilesOfQueries() {
        cluster.runLoads(1, 10, ALL_NODES);
        var scanCount = new AtomicLong(1);
        cluster.getNode(0).kill();
        cluster.restartNode(0);
        cluster.getService(0).servePurges(createFinder((_, _) -> Map.of()), _ -> scanCount::get);
        var request = new PollPurgePass(1, createPass(1).scope(), true, false, 0);
        assertThat(pollRepeatedly(request, 60)).contains("temporary files");

        scanCount.set(0);

        assertThat(pollRepeatedly(request, 60)).isNull();
    }

    private @Nullable String pollRepeatedly(PollPurgePass request, int seconds) {
        for (int pollCount = 0; pollCount < seconds; pollCount++) {
            simulation.runFor(Duration.ofSeconds(1));
            cluster.callNode(0, request);
        }
        return cluster.callNode(0, request).remainingWork();
    }

    private void delayFramesBetweenNodes(Predicate<Frame> filter) {
        List<Address> addresses = IntStream.of(ALL_NODES)
                .mapToObj(nodeIndex -> cluster.getNode(nodeIndex).getAddress())
                .toList();
        simulation
                .getNetwork()
                .setFrameFilter(frame -> !(addresses.contains(frame.source())
                        && addresses.contains(frame.destination())
                        && filter.test(frame)
                        && delayedFrames.add(frame)));
    }

    private void restartFirstNode(SimulatedDisk.Snapshot snapshot) {
        cluster.getNode(0).kill();
        cluster.getNode(0).getDisk().restoreSnapshot(snapshot);
        cluster.restartNode(0);
        cluster.getService(0).servePurges(createFinder((_, _) -> Map.of()), _ -> () -> 0);
        simulation.runFor(Duration.ofSeconds(1));
    }

    private void deliverFrames() {
        simulation.getNetwork().clearFaults();
        delayedFrames.forEach(simulation.getNetwork()::deliverFrame);
    }

    /// Runs `delivery` after the purge, or during it if the purge waits.
    private void assertPurgeLeavesNoRows(Runnable delivery) {
        int version = cluster.getVersion(StorageCluster.TABLET);
        boolean isFinished = runPass(version);
        delivery.run();
        assertThat(isFinished || runPass(version)).isTrue();
        simulation.runFor(Duration.ofSeconds(1));
        for (int nodeIndex : ALL_NODES) {
            try (TabletSnapshot snapshot =
                    simulation.await(cluster.openSnapshot(nodeIndex, StorageCluster.TABLET, version))) {
                assertThat(snapshot.openSegments())
                        .allMatch(selection -> selection.segment().getRowCount() == 0);
            }
        }
    }

    private PollPurgePass createPass(int lastTransactionId) {
        var closedIds = new TransactionSet(new long[] {0, lastTransactionId + 1L});
        var scope = new ReadPurgeScope.Scope(
                new TableId(1), epoch, 1, List.of(new RowRemoval(closedIds, null)), 1, closedIds, List.of(), false);
        return new PollPurgePass(++passId, scope, false, false, passId - 1);
    }

    private boolean runPass(int lastTransactionId) {
        PollPurgePass request = createPass(lastTransactionId);
        for (int pollCount = 0; pollCount < 100; pollCount++) {
            if (IntStream.of(ALL_NODES)
                            .filter(nodeIndex ->
                                    cluster.callNode(nodeIndex, request).remainingWork() == null)
                            .count()
                    == ALL_NODES.length) {
                return true;
            }
            simulation.runFor(Duration.ofMillis(10));
        }
        return false;
    }

    private static RemovedRowFinder createFinder(RemovedRowFinder.SegmentCheck check) {
        return (_, _) -> CompletableFuture.completedFuture(check);
    }
}

package io.cinder.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.correction.RevertLoads;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.RecentViewCommits;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.protocol.metadata.ViewCommit;
import io.cinder.protocol.metadata.ViewCoverage;
import io.cinder.protocol.metadata.ViewFlushState;
import io.cinder.protocol.metadata.ViewSpread;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.transaction.ViewDeltas;
import io.cinder.protocol.twophase.BeginTwoPhase;
import io.cinder.protocol.twophase.FinishWrite;
import io.cinder.protocol.twophase.PrepareTransaction;
import io.cinder.protocol.twophase.WriterId;
import io.cinder.protocol.view.CloseViewGeneration;
import io.cinder.protocol.view.CommitViewFlush;
import io.cinder.protocol.view.CommitViewRepair;
import io.cinder.protocol.view.CreateMaterializedView;
import io.cinder.protocol.view.RunViewFlush;
import io.cinder.protocol.view.SpreadViewKey;
import io.cinder.protocol.view.ViewFlush;
import io.cinder.protocol.view.ViewRepair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Scripted nodes record the leader's requests for flushes, and the tests commit those.
class ViewFlushTest {
    private static final int BUCKET_COUNT = 2;

    private record Asked(NodeId nodeId, RunViewFlush request, CompletableFuture<RunViewFlush.Response> response) {}

    private final CoordinatorFixture cluster = new CoordinatorFixture(6);
    private final TableDescriptor table = cluster.createTable("sales", BUCKET_COUNT);
    private final TableDescriptor view = createView();
    private final List<Asked> requests = new ArrayList<>();
    private int loadCount;

    @Test
    void flushesTabletWithoutChangingDescriptor() {
        ViewFlush first = closeGeneration(0);
        ViewCoverage closed = readCoverage();

        assertThat(commitFlush(first)).isInstanceOf(CommitTransaction.Committed.class);

        assertThat(readCoverage()).isSameAs(closed);
        assertThat(listFlushedPositions()).containsExactly(first.deltas().position(), 0L);
        assertThat(commitFlush(first)).isInstanceOf(CommitTransaction.Aborted.class);

        cluster.group.electReloadedLeader();
        commitFlush(new ViewFlush(first.partitionId(), first.deltas(), createBits(1)));

        assertThat(readCoverage().flushState().hasBufferedDeltas()).isFalse();
        assertThat(listFlushedPositions()).containsOnly(first.deltas().position());
    }

    @Test
    void flushesLaterGenerationsWhileOtherTabletLags() {
        List<ViewFlush> flushes = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            flushes.add(closeGeneration(0));
            assertThat(commitFlush(flushes.getLast())).isInstanceOf(CommitTransaction.Committed.class);
            assertThat(listFlushedPositions())
                    .containsExactly(flushes.getLast().deltas().position(), 0L);
        }
        cluster.group.electReloadedLeader();
        List<ViewFlush> lagging = flushes.stream()
                .map(flush -> new ViewFlush(flush.partitionId(), flush.deltas(), createBits(1)))
                .toList();

        assertThat(commitFlush(lagging.get(1))).isInstanceOf(CommitTransaction.Aborted.class);
        for (ViewFlush flush : lagging) {
            cluster.advanceSeconds(2);
            assertThat(listRequests(1).getLast().request().flush()).isEqualTo(flush);
            assertThat(commitFlush(flush)).isInstanceOf(CommitTransaction.Committed.class);
            assertThat(listFlushedPositions())
                    .containsExactly(
                            flushes.getLast().deltas().position(),
                            flush.deltas().position());
        }
        assertThat(readCoverage().flushState().hasBufferedDeltas()).isFalse();
    }

    @Test
    void closesAgedGenerationButNotOnRequestOfLaggingTablet() {
        commitFlush(closeGeneration(1));

        closeGeneration(0);
        assertThat(readCoverage().flushState().closedGenerations()).hasSize(1);

        cluster.advanceSeconds(62);
        assertThat(readCoverage().flushState().closedGenerations()).hasSize(2);
    }

    @Test
    void snapshotsAccumulateLastCommitsWithoutGap() {
        List<Long> positions = new ArrayList<>();
        for (int index = 0; index < RecentViewCommits.MAX_ENTRY_COUNT + 2; index++) {
            positions.add(Arrays.stream(requireNonNull(cluster.readTable(table)
                                            .partitions()
                                            .get(0L))
                                    .tabletVersions())
                            .sum()
                    + 1);
            commitDeltas(0);
        }

        RecentViewCommits.TabletRange range =
                requireNonNull(readPartition().recentCommits()).selectBucket(1);

        assertThat(range.startPosition()).isEqualTo(positions.get(1));
        assertThat(range.endPosition()).isEqualTo(positions.getLast() + BUCKET_COUNT - 1);
        assertThat(range.commits()).extracting(ViewCommit::position).isEqualTo(positions.subList(2, positions.size()));
    }

    @Test
    void doesNotTakeVersionOfRepairForFlush() {
        closeGeneration(0);
        ViewCoverage coverage = readCoverage();
        var repair = new ViewRepair(view.id(), 0, readPartition().descriptor().id(), 0, 0, 0, coverage.gaps());

        cluster.call(new CommitViewRepair(repair, prepareViewRows(createBits(0, 1))));

        assertThat(readPartition().tabletVersions()).containsOnly(1);
        assertThat(listFlushedPositions()).containsOnly(0L);
    }

    @Test
    void readsBaseRowsOnlyForTabletWhoseBuffersAreBothLost() {
        closeGeneration(0);
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.simulation.runFor(Duration.ofMillis(600));
            Asked asked = listRequests(0).getLast();
            assertThat(asked.request().baseRows()).isNull();
            asked.response().complete(new RunViewFlush.Response(createBits(0)));
        }
        cluster.simulation.runFor(Duration.ofMillis(600));

        assertThat(listRequests(0).subList(0, 2)).extracting(Asked::nodeId).hasSameElementsAs(listReadableIds(0));
        assertThat(listRequests(0).getLast().request().baseRows()).isNotNull();
        assertThat(listRequests(1))
                .singleElement()
                .matches(asked -> asked.request().baseRows() == null);
    }

    @Test
    void asksReplicaAgainThatIsStillRecoveringDelta() {
        closeGeneration(0);
        for (int attempt = 0; attempt < 6; attempt++) {
            cluster.simulation.runFor(Duration.ofMillis(400));
            listRequests(0).getLast().response().complete(new RunViewFlush.Response(new BitSet()));
        }

        assertThat(listRequests(0))
                .hasSizeGreaterThan(3)
                .allMatch(asked -> asked.request().baseRows() == null);
    }

    /// All versions of the second base tablet in the generation are a gap.
    @Test
    void scansOnlyBaseTabletsWithDeltasInGeneration() {
        CommitTransaction whole = cluster.prepareLoad(table, "one-tablet", 0);
        cluster.call(addDeltas(
                CoordinatorFixture.acknowledgeBy(
                        new CommitTransaction(
                                whole.transactionId(),
                                whole.tableId(),
                                whole.label(),
                                1,
                                whole.fingerprint(),
                                whole.counters(),
                                whole.tablets().subList(0, 1),
                                List.of()),
                        cluster.nodes),
                0));
        cluster.commitLoad(table, "without-deltas", 0);
        cluster.advanceSeconds(1);
        cluster.nodes.forEach(ScriptedNode::restart);

        cluster.advanceSeconds(2);

        assertThat(requireNonNull(listRequests(0).getLast().request().baseRows())
                        .repair()
                        .versions())
                .extracting(TabletVersionRanges::countVersions)
                .containsExactly(1L);
    }

    @Test
    void asksOnlyOtherBufferWhileAttemptIsLate() {
        closeGeneration(0);

        cluster.advanceSeconds(10);

        assertThat(listRequests(0))
                .extracting(asked -> asked.request().baseRows() != null)
                .containsExactly(false, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void handsBufferOfDeadOrSlowNodeToThirdReplicaWithNextFlush(boolean isDead) {
        commitDeltas(0);
        List<NodeId> replicaIds =
                readPartition().descriptor().tablets().getFirst().replicaNodeIds();
        ScriptedNode faulty = cluster.nodes.stream()
                .filter(node -> node.getId().equals(replicaIds.getFirst()))
                .findFirst()
                .orElseThrow();
        faulty.silent = isDead;
        faulty.taskDelayMicros = isDead ? 0 : 100_000;

        cluster.advanceSeconds(9);

        assertThat(readCoverage().routing().getBufferingReplicas(0).nextNumbers())
                .containsExactly(1, 2);
        assertThat(listReadableIds(0)).isEqualTo(replicaIds.subList(0, 2));

        commitFlush(closeGeneration(0, 1));
        faulty.silent = false;
        faulty.taskDelayMicros = 0;
        commitDeltas(0);
        cluster.advanceSeconds(200);

        assertThat(listReadableIds(0))
                .isEqualTo(readPartition()
                        .descriptor()
                        .tablets()
                        .getFirst()
                        .replicaNodeIds()
                        .subList(1, 3));
    }

    @Test
    void leavesGapUnlessLoadAppliesExactlySpreadsBeforeItsBegin() {
        CommitTransaction earlier = cluster.prepareLoad(table, "earlier", 0);
        cluster.call(new SpreadViewKey(
                readPartition().descriptor().tablets().getFirst().id(), 7, 5, 0));
        assertThat(readCoverage().routing().spreads())
                .singleElement()
                .extracting(ViewSpread::buckets)
                .isEqualTo(List.of(0, 1));
        long gapCount = countGaps();

        cluster.call(addDeltas(earlier, 0));
        commitDeltas(1);
        assertThat(countGaps()).isEqualTo(gapCount);

        commitDeltas(0);
        assertThat(countGaps()).isGreaterThan(gapCount);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, false", "8, 0, true", "0, 8, true"})
    void takesDeltasOfTwoPhaseLoadOnlyWhileReplicasKeepThem(int prepareSeconds, int commitSeconds, boolean leavesGap) {
        var writer = new WriterId(cluster.nodes.getFirst().incarnation, 1);
        BeginTransaction begin = cluster.createBegin(table, "prepared");
        cluster.call(new BeginTwoPhase(begin, writer, null, null));
        CommitTransaction commit = cluster.prepareLoad(begin, 0);
        long gapCount = countGaps();

        cluster.call(new FinishWrite(writer, addDeltas(commit, 0), 0));
        cluster.advanceSeconds(prepareSeconds);
        cluster.call(new PrepareTransaction(
                commit.transactionId(), 1, commit.acknowledgements(), PrepareTransaction.NO_TIMEOUT));
        cluster.advanceSeconds(commitSeconds);

        assertThat(cluster.call(commit)).isInstanceOf(CommitTransaction.Committed.class);
        assertThat(countGaps() > gapCount).isEqualTo(leavesGap);
        assertThat(readCoverage().flushState().hasBufferedDeltas()).isEqualTo(!leavesGap);
    }

    @Test
    void makesRemovalPendingWithoutChangingPartitionsOfView() {
        CommitTransaction load = cluster.commitLoad(table, "wrong", 0);
        ViewCoverage before = readCoverage();
        assertThat(before.hasPendingRemovals(cluster.readTable(table).lastRemovalNumber()))
                .isFalse();

        cluster.call(new RevertLoads(
                cluster.createRequestId(),
                List.of(new RevertLoads.Load(table.id(), new Label("wrong"), load.transactionId()))));

        assertThat(readCoverage()).isSameAs(before);
        assertThat(before.hasPendingRemovals(cluster.readTable(table).lastRemovalNumber()))
                .isTrue();
    }

    private TableDescriptor createView() {
        cluster.commitLoad(table, "first", 0);
        var definition = new MaterializedView(new TableId(0), "totals", table.getSchema(), "", List.of(), "");
        cluster.call(new CreateMaterializedView(cluster.createRequestId(), table.id(), definition, false));
        for (ScriptedNode node : cluster.nodes) {
            node.process.getRpc().registerHandler(RunViewFlush.class, request -> {
                requests.add(new Asked(node.getId(), request, new CompletableFuture<>()));
                return requests.getLast().response();
            });
        }
        return cluster.readTable(table)
                .descriptor()
                .materializedViews()
                .getFirst()
                .describeTable(table);
    }

    /// Commits deltas for all buckets, and returns the flush of `buckets`.
    private ViewFlush closeGeneration(int... buckets) {
        commitDeltas(0);
        PartitionDescriptor partition = readPartition().descriptor();
        cluster.call(new CloseViewGeneration(partition.tablets().getFirst().id(), Long.MAX_VALUE));
        ViewFlushState state = readCoverage().flushState();
        int closedCount = state.closedGenerations().size();
        return new ViewFlush(
                partition.id(),
                readCoverage()
                        .createSnapshot(state.getStartPosition(closedCount))
                        .withFlushedPosition(state.getStartPosition(closedCount - 1)),
                createBits(buckets));
    }

    private void commitDeltas(int spreadCount) {
        cluster.call(addDeltas(cluster.prepareLoad(table, "load-" + ++loadCount, 0), spreadCount));
    }

    private CommitTransaction addDeltas(CommitTransaction commit, int spreadCount) {
        return commit.withViewDeltas(new ViewDeltas(
                List.of(new ViewDeltas.Partition(readPartition().descriptor().id(), createBits(0, 1), spreadCount))));
    }

    private CommitTransaction.Response commitFlush(ViewFlush flush) {
        return cluster.call(new CommitViewFlush(flush, prepareViewRows(flush.buckets())));
    }

    private CommitTransaction prepareViewRows(BitSet buckets) {
        List<TabletDescriptor> tablets = readPartition().descriptor().tablets();
        return CoordinatorFixture.acknowledgeBy(
                new CommitTransaction(
                        cluster.beginLoad(cluster.createBegin(view, null)).transactionId(),
                        view.id(),
                        null,
                        1,
                        Fingerprint.NONE,
                        LoadCounters.ZERO,
                        buckets.stream()
                                .mapToObj(bucket ->
                                        new TabletManifest(tablets.get(bucket).id(), 1, 1))
                                .toList(),
                        List.of()),
                cluster.nodes);
    }

    private List<Asked> listRequests(int bucket) {
        return requests.stream()
                .filter(asked -> asked.request().flush().buckets().get(bucket))
                .toList();
    }

    private List<NodeId> listReadableIds(int bucket) {
        return readCoverage()
                .routing()
                .getBufferingReplicas(bucket)
                .listReadableNodeIds(readPartition().descriptor().tablets().get(bucket));
    }

    private List<Long> listFlushedPositions() {
        long[] versions = readPartition().tabletVersions();
        return IntStream.range(0, BUCKET_COUNT)
                .mapToObj(bucket -> readCoverage().flushState().getFlushedPosition(bucket, versions[bucket]))
                .toList();
    }

    private long countGaps() {
        return readCoverage().gaps().stream()
                .mapToLong(TabletVersionRanges::countVersions)
                .sum();
    }

    private PartitionSnapshot readPartition() {
        return requireNonNull(cluster.readTable(view).partitions().get(0L));
    }

    private ViewCoverage readCoverage() {
        return requireNonNull(readPartition().descriptor().viewCoverage());
    }

    private static BitSet createBits(int... indexes) {
        var bits = new BitSet();
        Arrays.stream(indexes).forEach(bits::set);
        return bits;
    }
}

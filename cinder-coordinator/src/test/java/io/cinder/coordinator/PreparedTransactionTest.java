package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.ddl.SetTableProperties;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.membership.SetNodeMembership;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CreatePartitions;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.twophase.Addressing;
import io.cinder.protocol.twophase.BeginTwoPhase;
import io.cinder.protocol.twophase.FinishWrite;
import io.cinder.protocol.twophase.GetTransactionStatus;
import io.cinder.protocol.twophase.PrepareTransaction;
import io.cinder.protocol.twophase.RollBackTransaction;
import io.cinder.protocol.twophase.StartWrite;
import io.cinder.protocol.twophase.TransactionSelector;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.protocol.twophase.WriterId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreparedTransactionTest {
    private static final int PREPARED_TIMEOUT_SECONDS = 200;

    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 1);
    private final ScriptedNode loader = cluster.nodes.getFirst();
    private final CommitTransaction commit = writeRow();
    private final TransactionId id = commit.transactionId();

    @Test
    void outlivesItsLoaderLeaderAndLoadTimeoutUntilPreparedTimeout() {
        assertThat(sendPrepare().state()).isEqualTo(LabelState.PREPARED);

        loader.restart();
        loader.silent = true;
        cluster.group.electReloadedLeader();
        cluster.call(new AbortTransaction(id, "Decided before the prepare"));
        cluster.advanceSeconds(PREPARED_TIMEOUT_SECONDS - 20);
        assertThat(cluster.readLabel(table, "batch").state()).isEqualTo(LabelState.PREPARED);

        cluster.advanceSeconds(40);
        assertThat(cluster.readLabel(table, "batch").state()).isEqualTo(LabelState.ABORTED);
    }

    @Test
    void staysUnpreparedWithAcknowledgementsOfEarlierIncarnations() {
        cluster.nodes.forEach(ScriptedNode::restart);

        assertThat(sendPrepare().state()).isEqualTo(LabelState.PREPARE);
    }

    @Test
    void runsOneWriteAtATimeAndAbortsWhenItsLoaderRestarts() {
        ScriptedNode secondLoader = cluster.nodes.getLast();
        var writer = new WriterId(secondLoader.incarnation, 1);
        var otherWriter = new WriterId(loader.incarnation, 2);

        assertThat(cluster.call(new StartWrite(id, 0, otherWriter))
                        .progress()
                        .state()
                        .writer())
                .isNull();
        cluster.call(new StartWrite(id, 1, writer));
        assertThat(cluster.call(new StartWrite(id, 1, otherWriter))
                        .progress()
                        .state()
                        .writer())
                .isEqualTo(writer);
        assertThat(sendPrepare().state()).isEqualTo(LabelState.PREPARE);

        secondLoader.restart();
        assertThat(sendPrepare().state()).isEqualTo(LabelState.ABORTED);
    }

    @Test
    void movesReplicaOnlyAsCurrentIncarnationsConfirmItsPendingSegments() {
        sendPrepare();
        var spare = new ScriptedNode(cluster, "node-4");
        loader.silent = true;
        cluster.advanceSeconds(30);
        assertThat(readReplicaNodeIds()).contains(loader.getId());

        List<Prepare> spareRequests = confirmParts(spare);
        cluster.advanceSeconds(20);
        assertThat(readReplicaNodeIds()).contains(spare.getId());
        assertThat(loader.readAssignments().assignments()).hasSize(1);
        assertThat(spareRequests).hasSize(1);

        spare.restart();
        cluster.nodes.subList(1, 3).forEach(this::confirmParts);
        cluster.advanceSeconds(20);
        assertThat(spareRequests).hasSize(2);
        assertThat(spareRequests.getLast().confirmations().getFirst().sourceNodeIds())
                .contains(loader.getId());
        assertThat(loader.readAssignments().assignments()).isEmpty();
    }

    @Test
    void keepsReplacedReplicaUntilTransactionWithItsSegmentsEnds() {
        var spare = new ScriptedNode(cluster, "node-4");
        cluster.call(
                new SetNodeMembership(cluster.createRequestId(), List.of("node-1"), NodeMembership.DECOMMISSIONING));
        cluster.advanceSeconds(25);
        assertThat(readReplicaNodeIds()).contains(spare.getId()).doesNotContain(loader.getId());
        assertThat(loader.readAssignments().assignments()).hasSize(1);

        cluster.call(new RollBackTransaction(id, "root"));
        cluster.advanceSeconds(10);
        assertThat(loader.readAssignments().assignments()).isEmpty();
    }

    @Test
    void abortsPushWhoseLoaderRestartsBetweenItsWriteAndItsPrepare() {
        BeginTransaction begin = cluster.createBegin(table, "push");
        var writer = new WriterId(loader.incarnation, 2);
        TransactionStatus status = cluster.call(new BeginTwoPhase(
                        begin, writer, null, null, Addressing.ID, /* preparedByLoader= */ true, null, null))
                .status();
        cluster.call(new FinishWrite(writer, status.progress().state().commit(), 0));

        loader.restart();

        assertThat(cluster.readLabel(table, "push").state()).isEqualTo(LabelState.ABORTED);
    }

    @Test
    void delaysNoExpiryOfLaterRecordsAndExpiresAfterItsAbort() {
        cluster.call(new PrepareTransaction(id, 1, commit.acknowledgements(), PrepareTransaction.NO_TIMEOUT));
        TransactionId laterId = cluster.commitLoad(table, "later", 0).transactionId();

        cluster.advanceSeconds(PREPARED_TIMEOUT_SECONDS);

        cluster.assertRefused(createLookup(laterId), ErrorCode.TRANSACTION_NOT_FOUND);
        assertThat(cluster.call(new GetTransactionStatus(
                                table.databaseId(), new TransactionSelector.ByLabel(new Label("later"))))
                        .onePhase())
                .isTrue();
        assertThat(cluster.call(createLookup(id)).state()).isEqualTo(LabelState.PREPARED);
        cluster.call(new RollBackTransaction(id, "root"));
        cluster.advanceSeconds(50);
        assertThat(cluster.call(createLookup(id)).state()).isEqualTo(LabelState.ABORTED);
        cluster.advanceSeconds(20);
        assertThat(cluster.group.getLeader().countRecords(KeyValueStore.Keyspace.HISTORY))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"100, 90", "5, 50"})
    void isFoundByIdUntilBothItsLabelAndTheHistoryRetentionExpire(String labelSeconds, int foundAfterSeconds) {
        cluster.call(new SetTableProperties(
                cluster.createRequestId(),
                table.id(),
                Map.of(TableDefinition.LABEL_RETENTION_PROPERTY, labelSeconds),
                0));
        sendPrepare();
        cluster.call(commit);

        cluster.advanceSeconds(foundAfterSeconds);
        cluster.group.electReloadedLeader();
        assertThat(cluster.call(createLookup(id)).state()).isEqualTo(LabelState.VISIBLE);

        cluster.advanceSeconds(30);
        assertThat(cluster.group.getLeader().countRecords(KeyValueStore.Keyspace.HISTORY))
                .isZero();
    }

    @Test
    void limitsOpenTransactionsOfOneUser() {
        List<CompletableFuture<BeginTwoPhase.Response>> begins = IntStream.range(1, 5_000)
                .mapToObj(index ->
                        cluster.client.call(createTwoPhaseBegin("batch-" + index, "root"), CoordinatorFixture.TIMEOUT))
                .toList();
        cluster.simulation.await(Futures.allOf(begins));
        cluster.group.electReloadedLeader();

        cluster.assertRefused(createTwoPhaseBegin("excess", "root"), ErrorCode.OVERLOADED);
        assertThat(cluster.call(createTwoPhaseBegin("other", "sink")).outcome())
                .isEqualTo(BeginTwoPhase.Outcome.OPENED);
        cluster.call(new RollBackTransaction(id, "root"));
        assertThat(cluster.call(createTwoPhaseBegin("excess", "root")).outcome())
                .isEqualTo(BeginTwoPhase.Outcome.OPENED);
    }

    @Test
    void limitsUncommittedSegmentsOfEachUserAndOfTheCluster() {
        FinishWrite running = startWrite("running", "root", 1);
        TransactionId idleId =
                cluster.call(createTwoPhaseBegin("idle", "root")).status().id();
        TransactionId largeId =
                cluster.call(startWrite("large", "root", 159_999)).id();
        cluster.group.electReloadedLeader();
        cluster.assertRefused(running, ErrorCode.OVERLOADED);
        cluster.assertRefused(new StartWrite(idleId, 0, new WriterId(loader.incarnation, 2)), ErrorCode.OVERLOADED);
        cluster.assertRefused(createTwoPhaseBegin("excess", "root"), ErrorCode.OVERLOADED);
        assertThat(cluster.call(createTwoPhaseBegin("large", "root")).outcome())
                .isEqualTo(BeginTwoPhase.Outcome.LABEL_HELD);

        FinishWrite other = startWrite("other", "sink", 160_000);
        cluster.call(other);
        cluster.call(other);
        cluster.assertRefused(createTwoPhaseBegin("third", "gateway"), ErrorCode.OVERLOADED);

        cluster.call(new RollBackTransaction(largeId, "root"));
        assertThat(cluster.call(running).progress().state().writeCount()).isOne();
    }

    /// Returns the command that would finish the write.
    private FinishWrite startWrite(String label, String userName, int segmentCount) {
        TransactionId writeId =
                cluster.call(createTwoPhaseBegin(label, userName)).status().id();
        var writer = new WriterId(loader.incarnation, writeId.value());
        cluster.call(new StartWrite(writeId, 0, writer));
        var manifest = new TabletManifest(commit.tablets().getFirst().tabletId(), segmentCount, segmentCount);
        return new FinishWrite(
                writer,
                new CommitTransaction(
                        writeId,
                        table.id(),
                        new Label(label),
                        1,
                        commit.fingerprint(),
                        commit.counters(),
                        List.of(manifest),
                        List.of()),
                0);
    }

    @Test
    void startsIdsAtRandomBaseOnlyFromFeatureLevel2() {
        var oldCluster = new CoordinatorFixture(3, CoordinatorFixture.CONFIG, FeatureLevel.LEVEL_1);

        assertThat(oldCluster
                        .commitLoad(oldCluster.createTable("sales", 1), "batch", 0)
                        .transactionId()
                        .value())
                .isOne();
        assertThat(id.value()).isBetween(1L << 40, 1L << 41);
    }

    private BeginTwoPhase createTwoPhaseBegin(String label, String userName) {
        BeginTransaction begin = cluster.createBegin(table, label);
        return new BeginTwoPhase(
                new BeginTransaction(
                        begin.loader(),
                        begin.requestNumber(),
                        table.id(),
                        begin.label(),
                        userName,
                        Duration.ofHours(1),
                        begin.source()),
                null,
                null,
                null);
    }

    private GetTransactionStatus createLookup(TransactionId transactionId) {
        return new GetTransactionStatus(table.databaseId(), new TransactionSelector.ById(transactionId));
    }

    private CommitTransaction writeRow() {
        var writer = new WriterId(loader.incarnation, 1);
        BeginTransaction begin = cluster.createBegin(table, "batch");
        TransactionId transactionId = cluster.call(new BeginTwoPhase(begin, writer, null, null))
                .status()
                .id();
        TabletId tabletId = cluster.call(new CreatePartitions(transactionId, List.of(0L)))
                .partitions()
                .getFirst()
                .tablets()
                .getFirst()
                .id();
        var manifest = new CommitTransaction(
                transactionId,
                table.id(),
                begin.label(),
                1,
                CoordinatorFixture.FINGERPRINT,
                new LoadCounters(1, 0, 0, 10),
                List.of(new TabletManifest(tabletId, 1, 1)),
                List.of());
        cluster.call(new FinishWrite(writer, manifest, 0));
        return CoordinatorFixture.acknowledgeBy(manifest, cluster.nodes);
    }

    private TransactionStatus sendPrepare() {
        return cluster.call(
                new PrepareTransaction(id, 1, commit.acknowledgements(), Duration.ofSeconds(PREPARED_TIMEOUT_SECONDS)));
    }

    /// Makes `node` confirm every manifest, and returns the list to which it adds its requests.
    private List<Prepare> confirmParts(ScriptedNode node) {
        List<Prepare> requests = new ArrayList<>();
        node.process.getRpc().registerHandler(Prepare.class, request -> {
            requests.add(request);
            return CompletableFuture.completedFuture(new Prepare.Response(
                    node.incarnation,
                    request.confirmations().stream()
                            .map(part ->
                                    new Prepare.ConfirmedTablet(part.manifest().tabletId(), 1))
                            .toList(),
                    Set.of(),
                    Set.of()));
        });
        return requests;
    }

    private List<NodeId> readReplicaNodeIds() {
        return cluster.readTable(table)
                .partitions()
                .get(0L)
                .descriptor()
                .tablets()
                .getFirst()
                .replicaNodeIds();
    }
}

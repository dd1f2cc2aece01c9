package io.cinder.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.protocol.correction.DeleteRows;
import io.cinder.protocol.correction.EarlierSnapshots;
import io.cinder.protocol.correction.FindUncountedDelete;
import io.cinder.protocol.correction.PurgeHistory;
import io.cinder.protocol.correction.ReadDeletes;
import io.cinder.protocol.correction.RevertLoads;
import io.cinder.protocol.correction.ScanLabels;
import io.cinder.protocol.correction.SnapshotPoint;
import io.cinder.protocol.ddl.AlterColumns;
import io.cinder.protocol.ddl.DropPartition;
import io.cinder.protocol.ddl.DropTable;
import io.cinder.protocol.ddl.ListRecycleBin;
import io.cinder.protocol.ddl.RecoverEntry;
import io.cinder.protocol.ddl.RenameTable;
import io.cinder.protocol.ddl.TruncateTable;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.DeleteRange;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.TransactionRecord;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorrectionTest {
    private CoordinatorFixture cluster = new CoordinatorFixture(3);
    private TableDescriptor table = cluster.createTable("sales", 3);

    @Test
    void reportsRemovedDataOnlyForRevertedLabel() {
        CommitTransaction bad = cluster.commitLoad(table, "bad", 0);
        CommitTransaction good = cluster.commitLoad(table, "good", 0);
        revertLoad(bad);
        revertLoad(bad);
        cluster.group.electReloadedLeader();

        assertThat(cluster.readLabel(table, "bad").load().dataRemoved()).isTrue();
        assertThat(cluster.readLabel(table, "good").load().dataRemoved()).isFalse();
        TransactionSet reverted = Iterables.getOnlyElement(cluster.resolveRemovals(cluster.readTable(table)))
                .transactions();
        assertThat(Stream.of(bad, good).map(CommitTransaction::transactionId).filter(reverted::contains))
                .containsExactly(bad.transactionId());
    }

    @Test
    void reportsUnconfirmedRemovalOnlyForLoadThatCommitsDuringCountOfDelete() {
        cluster.commitLoad(table, "unmatched", 0);
        TransactionId matchedId = cluster.commitLoad(table, "matched", 0).transactionId();
        var loads = DeleteRows.MatchedLoads.createEmpty(cluster.readTable(table).logIndex());
        cluster.commitLoad(table, "uncounted", 0);
        cluster.call(createDelete("erase", "a").withMatchedLoads(loads.addIds(List.of(matchedId))));
        cluster.commitLoad(table, "later", 0);
        cluster.group.electReloadedLeader();

        assertThat(Stream.of("unmatched", "matched", "uncounted", "later")
                        .map(label -> cluster.readLabel(table, label).load()))
                .map(load -> load.dataRemoved() + "/" + load.removalConfirmed())
                .containsExactly("false/false", "true/true", "true/false", "false/false");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsIntactLoadIfHistoryEndsDuringCountOfDelete(boolean purges) {
        cluster.commitLoad(table, "intact", 0);
        cluster.commitLoad(table, "other", 1);
        var loads = DeleteRows.MatchedLoads.createEmpty(cluster.readTable(table).logIndex());
        if (purges) {
            cluster.call(new PurgeHistory(cluster.createRequestId(), table.id()));
        } else {
            cluster.call(new DropPartition(cluster.createRequestId(), "retail", "sales", 1, false, /* force= */ true));
        }
        cluster.call(createDelete(null, "a").withMatchedLoads(loads));

        assertThat(cluster.readLabel(table, "intact").load().dataRemoved()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsUnconfirmedRemovalOnlyIfPartitionIsRecoveredDuringCountOfDelete(boolean isDuringCount) {
        cluster.commitLoad(table, "recovered", 0);
        cluster.call(new DropPartition(cluster.createRequestId(), "retail", "sales", 0, false, /* force= */ false));
        long droppedIndex = cluster.readTable(table).logIndex();
        long entryId = cluster.call(new ListRecycleBin(0)).items().getFirst().entryId();
        cluster.call(new RecoverEntry(cluster.createRequestId(), entryId, ""));
        cluster.group.electReloadedLeader();
        long countedIndex =
                isDuringCount ? droppedIndex : cluster.readTable(table).logIndex();
        cluster.call(createDelete(null, "a").withMatchedLoads(DeleteRows.MatchedLoads.createEmpty(countedIndex)));

        assertThat(cluster.readLabel(table, "recovered").load().dataRemoved()).isEqualTo(isDuringCount);
    }

    @Test
    void reportsUnconfirmedRemovalForMatchedLoadBeyondTheLimit() {
        long firstId = cluster.commitLoad(table, "first", 0).transactionId().value();
        List<TransactionId> ids = IntStream.range(0, 10_000)
                .mapToObj(index -> new TransactionId(firstId + 2L * index))
                .toList();
        var loads = DeleteRows.MatchedLoads.createEmpty(cluster.readTable(table).logIndex());
        cluster.call(createDelete("erase", "a").withMatchedLoads(loads.addIds(ids)));

        assertThat(cluster.readLabel(table, "first").load().dataRemoved()).isTrue();
        assertThat(cluster.readLabel(table, "first").load().removalConfirmed()).isFalse();
    }

    @Test
    void refusesDeleteWhoseTableRegainedItsNameAfterTheCount() {
        cluster.commitLoad(table, "first", 0);
        cluster.call(new RenameTable(cluster.createRequestId(), "retail", "sales", "other", false));
        var loads = DeleteRows.MatchedLoads.createEmpty(cluster.readTable(table).logIndex());
        cluster.call(new RenameTable(cluster.createRequestId(), "retail", "other", "sales", false));

        cluster.assertRefused(createDelete(null, "a").withMatchedLoads(loads), ErrorCode.TRANSACTION_ABORTED);
        assertThat(cluster.resolveRemovals(cluster.readTable(table))).isEmpty();
    }

    @Test
    void sendsAddedColumnToNodeThatFirstReadsItAfterDelete() {
        cluster.commitLoad(table, "first", 0);
        long layoutVersion = cluster.readTable(table).layoutVersion();
        var column = new Column(0, "added", DataType.INT, true);
        cluster.call(
                new AlterColumns(cluster.createRequestId(), table.id(), List.of(new AlterColumns.Add(column, null))));
        cluster.call(createDelete("erase", "a"));

        TableSnapshot snapshot = cluster.readTable(table);
        assertThat(snapshot.layoutVersion()).isGreaterThan(layoutVersion);
        assertThat(snapshot.descriptor().getSchema().columns().getLast().name()).isEqualTo("added");
    }

    @Test
    void acceptsRemovalsUpToTheSizeThatLevel2Accepts() {
        startAtLevel3();
        record Level2Type(TypeKind kind, int precision, int scale) {}
        record Level2Column(
                int id,
                String name,
                Level2Type type,
                boolean nullable,
                @Nullable String defaultValue) {}
        record Level2Predicate(List<Level2Column> columns, byte[] expression) {}
        record Level2Removal(
                TransactionSet transactions, @Nullable Level2Predicate predicate) {}
        cluster.commitLoad(table, "first", 0);
        int conditionBytes = 100_000;
        cluster.call(createDelete(null, "a".repeat(conditionBytes)));
        RowRemoval first = Iterables.getOnlyElement(cluster.resolveRemovals(cluster.readTable(table)));
        List<Level2Column> columns = first.predicate().columns().stream()
                .map(column -> new Level2Column(
                        column.id(),
                        column.name(),
                        new Level2Type(
                                column.type().kind(),
                                column.type().precision(),
                                column.type().scale()),
                        column.nullable(),
                        column.defaultValue()))
                .toList();
        int overheadBytes = RecordCodec.of(Level2Removal.class)
                        .encode(new Level2Removal(
                                first.transactions(),
                                new Level2Predicate(columns, first.predicate().expression())))
                        .length
                - conditionBytes;
        int freeBytes = DeleteRows.MAX_REMOVAL_BYTES - conditionBytes - 2 * overheadBytes;

        cluster.assertRefused(createDelete(null, "b".repeat(freeBytes + 1)), ErrorCode.LIMIT_EXCEEDED);
        cluster.call(createDelete(null, "b".repeat(freeBytes)));
        assertThat(cluster.resolveRemovals(cluster.readTable(table))).hasSize(2);
    }

    @Test
    void keepsSnapshotOfTimeWhenNextLeaderHasEarlierClock() {
        cluster.commitLoad(table, "before", 0);
        cluster.advanceSeconds(1);
        InstantSource clock = cluster.clientProcess.getEnvironment().wallClock();
        Instant time = clock.instant();
        cluster.advanceSeconds(1);
        cluster.commitLoad(table, "after", 0);
        cluster.group.members.get(1).process().jumpWallClock(Duration.ofMinutes(-1));
        cluster.group.electReloadedLeader();
        for (int index = 0; index < 8; index++) {
            cluster.commitLoad(table, "late-" + index, 0);
        }

        TableSnapshot snapshot =
                cluster.simulation.await(new EarlierSnapshots(cluster.client, CoordinatorFixture.TIMEOUT)
                        .readSnapshot(cluster.readTable(table), new SnapshotPoint.AtTime(time, clock.millis())));

        assertThat(snapshot.partitions().firstEntry().getValue().tabletVersions())
                .containsOnly(1);
    }

    @Test
    void deletesFromLoadsThatCommittedEarlierWhateverTheirOrderOfBegins() {
        CommitTransaction running = cluster.prepareLoad(table, "running", 0);
        CommitTransaction earlier = cluster.commitLoad(table, "earlier", 0);
        cluster.assertRefused(createDelete("running", "a"), ErrorCode.LABEL_IN_USE);
        cluster.call(createDelete("erase", "a"));
        cluster.call(running);
        CommitTransaction later = cluster.commitLoad(table, "later", 0);
        cluster.call(createDelete("erase", "a"));
        cluster.assertRefused(createDelete("erase", "b"), ErrorCode.LABEL_CONFLICT);
        cluster.assertRefused(createDelete("later", "a"), ErrorCode.LABEL_CONFLICT);

        TransactionSet affected = Iterables.getOnlyElement(cluster.resolveRemovals(cluster.readTable(table)))
                .transactions();
        assertThat(Stream.of(running, earlier, later)
                        .map(CommitTransaction::transactionId)
                        .filter(affected::contains))
                .containsExactly(earlier.transactionId());
    }

    @Test
    void tellsOverlappingRetryOfDeleteThatItHadNoEffect() {
        cluster.commitLoad(table, "first", 0);
        List<DeleteRows> attempts = List.of(createDelete("erase", "a"), createDelete("erase", "a"));
        attempts.forEach(cluster::call);

        assertThat(attempts)
                .map(attempt -> cluster.call(new FindUncountedDelete(table.id(), attempt.requestId()))
                        .isRepeat())
                .containsExactly(false, true);
    }

    @Test
    void namesDeletesOfAnyCountAndLimitsTheirSize() {
        cluster.commitLoad(table, "first", 0);
        IntStream.range(0, 300).forEach(_ -> cluster.call(createDelete(null, "a")));
        String largeCondition = "b".repeat(DeleteRows.MAX_CONDITION_BYTES);
        IntStream.range(0, 7).forEach(_ -> cluster.call(createDelete(null, largeCondition)));
        cluster.group.electReloadedLeader();
        cluster.assertRefused(createDelete(null, largeCondition), ErrorCode.LIMIT_EXCEEDED);
        TableSnapshot snapshot = cluster.readTable(table);
        DeleteRange range = Iterables.getOnlyElement(snapshot.removals()).storedDeletes();
        assertThat(cluster.resolveRemovals(snapshot)).hasSize(307);

        truncateTable();
        cluster.commitLoad(table, "second", 0);
        cluster.call(createDelete(null, "c"));
        assertThat(cluster.resolveRemovals(cluster.readTable(table))).hasSize(308);
        cluster.advanceSeconds(7);

        assertThat(cluster.resolveRemovals(cluster.readTable(table))).hasSize(1);
        assertThat(cluster.call(new ReadDeletes(range, 0)).deletes()).isEmpty();
        cluster.call(createDelete(null, largeCondition));
    }

    @Test
    void limitsDeletesAtLevel3UntilTheirPartitionsAreRemoved() {
        startAtLevel3();
        cluster.commitLoad(table, "first", 0);
        IntStream.range(0, 256).forEach(index -> cluster.call(createDelete("erase-" + index, "a")));
        cluster.assertRefused(createDelete("next", "a"), ErrorCode.LIMIT_EXCEEDED);

        truncateTable();
        cluster.advanceSeconds(7);
        cluster.call(createDelete("next", "a"));
        assertThat(cluster.resolveRemovals(cluster.readTable(table))).hasSize(1);
    }

    @Test
    void derivesEachEarlierSnapshotAcrossCheckpointsAndPages() {
        var random = new SplittableRandom(1);
        var snapshots = new ArrayList<TableSnapshot>();
        for (int index = 0; index < 200; index++) {
            CommitTransaction load = cluster.prepareLoad(table, "load-" + index, index % 3 == 0 ? index : 0);
            cluster.call(CoordinatorFixture.acknowledgeBy(
                    new CommitTransaction(
                            load.transactionId(),
                            table.id(),
                            load.label(),
                            1,
                            load.fingerprint(),
                            load.counters(),
                            load.tablets().subList(random.nextInt(3), 3),
                            List.of()),
                    cluster.nodes));
            if (index % 50 == 7) {
                revertLoad(load);
            }
            snapshots.add(cluster.readTable(table));
        }
        cluster.group.electReloadedLeader();

        for (TableSnapshot expected : snapshots) {
            assertThat(describeRows(readEarlier(expected.logIndex()))).isEqualTo(describeRows(expected));
        }
    }

    @Test
    void refusesSnapshotsOutsideHistory() {
        cluster.commitLoad(table, "first", 0);
        long expiredIndex = cluster.readTable(table).logIndex();
        cluster.commitLoad(table, "second", 0);
        cluster.advanceSeconds(45);
        TableSnapshot idle = cluster.readTable(table);
        cluster.commitLoad(table, "third", 0);

        assertThatThrownBy(() -> readEarlier(expiredIndex)).hasMessageContaining("precedes the retained history");
        assertThatThrownBy(() -> readEarlier(1_000_000)).hasMessageContaining("in the future");
        assertThat(describeRows(readEarlier(idle.logIndex()))).isEqualTo(describeRows(idle));
        truncateTable();
        assertThatThrownBy(() -> readEarlier(idle.logIndex())).hasMessageContaining("truncated");
        assertThat(describeRows(readEarlier(cluster.readTable(table).logIndex())))
                .isEmpty();
    }

    @Test
    void reportsExpiredLabelTextsOnlyWhileAnOlderTableExists() {
        var scan = new ScanLabels(table.databaseId(), "", null);
        cluster.commitLoad(table, "old", 0);
        ScanLabels.Response complete = cluster.call(scan);
        var commit = (TransactionRecord.Committed) complete.records().getFirst().status();
        assertThat(complete.expiredThrough()).isNull();

        cluster.advanceSeconds(65);
        assertThat(cluster.call(scan).expiredThrough())
                .isAfterOrEqualTo(Instant.ofEpochMilli(commit.commitEpochMillis()));

        cluster.call(new DropTable(cluster.createRequestId(), "retail", "sales", false, false));
        assertThat(cluster.call(scan).expiredThrough()).isNotNull();

        long entryId = cluster.call(new ListRecycleBin(0)).items().getFirst().entryId();
        cluster.call(new RecoverEntry(cluster.createRequestId(), entryId, "sales"));
        cluster.call(new DropTable(cluster.createRequestId(), "retail", "sales", false, /* force= */ true));
        cluster.createTable("sales", 3);
        assertThat(cluster.call(scan).expiredThrough()).isNull();
    }

    @Test
    void refusesCorrectionsAtFeatureLevelOne() {
        var upgrading = new CoordinatorFixture(3, CoordinatorFixture.CONFIG, FeatureLevel.LEVEL_1);
        upgrading.assertRefused(new RevertLoads(new UUID(1, 1), List.of()), ErrorCode.UNSUPPORTED);
        upgrading.assertRefused(new PurgeHistory(new UUID(1, 2), table.id()), ErrorCode.UNSUPPORTED);
        upgrading.assertRefused(createDelete("erase", "a"), ErrorCode.UNSUPPORTED);
    }

    private void truncateTable() {
        cluster.call(new TruncateTable(cluster.createRequestId(), "retail", "sales", List.of(), /* force= */ true));
    }

    private void revertLoad(CommitTransaction load) {
        cluster.call(new RevertLoads(
                cluster.createRequestId(),
                List.of(new RevertLoads.Load(table.id(), load.label(), load.transactionId()))));
    }

    private DeleteRows createDelete(String label, String condition) {
        return new DeleteRows(
                cluster.createRequestId(),
                table.id(),
                new RowPredicate(table.getSchema().columns(), condition.getBytes(UTF_8)),
                label == null ? null : new Label(label),
                DeleteRows.computeFingerprint(condition));
    }

    private TableSnapshot readEarlier(long logIndex) {
        return cluster.simulation.await(new EarlierSnapshots(cluster.client, CoordinatorFixture.TIMEOUT)
                .readSnapshot(cluster.readTable(table), new SnapshotPoint.AtIndex(logIndex)));
    }

    private void startAtLevel3() {
        cluster = new CoordinatorFixture(3, CoordinatorFixture.CONFIG, FeatureLevel.LEVEL_3);
        table = cluster.createTable("sales", 3);
    }

    private List<String> describeRows(TableSnapshot snapshot) {
        return Stream.concat(
                        snapshot.partitions().values().stream()
                                .filter(partition -> Arrays.stream(partition.tabletVersions())
                                                .sum()
                                        > 0)
                                .map(partition ->
                                        partition.descriptor().id() + Arrays.toString(partition.tabletVersions())),
                        cluster.resolveRemovals(snapshot).stream()
                                .map(removal ->
                                        Arrays.toString(removal.transactions().bounds())))
                .toList();
    }
}

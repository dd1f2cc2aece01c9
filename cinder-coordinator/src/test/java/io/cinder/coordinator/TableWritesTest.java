package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.correction.DeleteRows;
import io.cinder.protocol.correction.ListLabelCommits;
import io.cinder.protocol.ddl.DropTable;
import io.cinder.protocol.ddl.RenameTable;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.AddTargets;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.CreatePartitions;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.Overwrite;
import io.cinder.protocol.transaction.TableWrite;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.transaction.WriteTarget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableWritesTest {
    private static final Label LABEL = new Label("receipts-1");

    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor headers = cluster.createTable("headers", 1);
    private final TableDescriptor lines = cluster.createTable("lines", 2);

    @Test
    void commitsAllTablesAndTheirLabelsInOneEntry() {
        CommitTransaction commit = prepareLoad(createBegin(headers, lines));
        cluster.group.electReloadedLeader();

        var committed = (CommitTransaction.Committed) cluster.call(commit);

        assertThat(cluster.readVersions(headers, 0)).containsExactly(1);
        assertThat(cluster.readVersions(lines, 0)).containsExactly(1, 1);
        assertThat(cluster.call(new ListLabelCommits(headers.databaseId(), LABEL))
                        .loads())
                .extracting(CommittedLoad::tableId, CommittedLoad::rowCount, CommittedLoad::commitIndex)
                .containsExactly(
                        tuple(headers.id(), 1L, committed.commitIndex()),
                        tuple(lines.id(), 2L, committed.commitIndex()));
        assertThat(cluster.call(commit)).isEqualTo(committed);
    }

    @Test
    void returnsTheFingerprintOnlyToARetryWithTheSameTables() {
        TableDescriptor payments = cluster.createTable("payments", 1);
        cluster.call(prepareLoad(createBegin(headers, lines)));

        assertThat(findOriginal(headers, lines))
                .extracting(CommittedLoad::fingerprint, CommittedLoad::rowCount)
                .containsExactly(CoordinatorFixture.FINGERPRINT, 3L);
        assertThat(List.of(
                        findOriginal(lines), findOriginal(headers, payments), findOriginal(headers, lines, payments)))
                .extracting(CommittedLoad::fingerprint)
                .containsOnly(Fingerprint.NONE);
    }

    @Test
    void abortsACompetingAttempt() {
        CommitTransaction first = prepareLoad(createBegin(headers, lines));
        CommitTransaction second = prepareLoad(createBegin(headers, lines));
        cluster.call(second);

        assertThat(((CommitTransaction.LabelCommitted) cluster.call(first)).load())
                .extracting(CommittedLoad::transactionId, CommittedLoad::fingerprint)
                .containsExactly(second.transactionId(), CoordinatorFixture.FINGERPRINT);
        assertThat(cluster.readVersions(lines, 0)).containsExactly(1, 1);
    }

    @Test
    void commitsNothingIfOneTableIsDropped() {
        CommitTransaction commit = prepareLoad(createBegin(headers, lines));
        cluster.call(new DropTable(cluster.createRequestId(), "retail", "lines", false, false));

        assertThat(cluster.call(commit)).isInstanceOf(CommitTransaction.Aborted.class);
        assertThat(cluster.readLabel(headers, LABEL.text()).state()).isEqualTo(LabelState.ABORTED);
    }

    @Test
    void requiresAMajorityInEveryTable() {
        CommitTransaction commit = prepareLoad(createBegin(headers, lines));
        List<CommitTransaction.Acknowledgement> firstTableOnly = cluster.nodes.stream()
                .map(node -> new CommitTransaction.Acknowledgement(node.incarnation, BitSet.valueOf(new long[] {1})))
                .toList();

        assertThat(cluster.call(commit.withAcknowledgements(firstTableOnly)))
                .isInstanceOf(CommitTransaction.StaleAcknowledgements.class);
    }

    @Test
    void keepsTheNewPartitionsOfEveryTableWhileTheTransactionIsOpen() {
        CommitTransaction commit = prepareLoad(createBegin(headers, lines));
        cluster.advanceSeconds(5);

        assertThat(cluster.call(commit)).isInstanceOf(CommitTransaction.Committed.class);
    }

    @Test
    void overwritesOneTableAndAppendsToAnother() {
        cluster.commitLoad(headers, null, 0);
        cluster.commitLoad(lines, null, 1);
        var overwrite = new Overwrite(
                Overwrite.Scope.TABLE, List.of(), cluster.readTable(lines).logIndex());

        cluster.call(prepareLoad(createBegin(headers).addTargets(List.of(new WriteTarget(lines.id(), 0, overwrite)))));

        assertThat(cluster.readVersions(headers, 0)).containsExactly(2);
        assertThat(cluster.readTable(lines).partitions()).containsOnlyKeys(0L);
    }

    @Test
    void excludesAnExtensibleTransactionFromADeleteOnATableThatItAddsLater() {
        TransactionId id = cluster.beginLoad(createExtensibleBegin()).transactionId();
        cluster.commitLoad(lines, null, 0);
        var predicate = new RowPredicate(List.of(), new byte[0]);
        cluster.call(new DeleteRows(cluster.createRequestId(), lines.id(), predicate, null, Fingerprint.NONE));

        assertThat(cluster.resolveRemovals(cluster.readTable(lines)))
                .singleElement()
                .matches(removal -> !removal.transactions().contains(id));
    }

    @Test
    void abortsAnExtensibleTransactionIfATableIsRenamed() {
        BeginTransaction begin = createExtensibleBegin();
        TransactionId id = cluster.beginLoad(begin).transactionId();
        var added = List.of(new WriteTarget(lines.id(), cluster.readCatalog().version(), null));
        cluster.call(new AddTargets(id, added));
        cluster.call(new AddTargets(id, added));
        CommitTransaction commit = prepareLoad(id, begin.addTargets(added));
        cluster.call(new RenameTable(cluster.createRequestId(), "retail", "lines", "old_lines", false));

        assertThat(((CommitTransaction.Aborted) cluster.call(commit)).reason()).contains("renamed");
    }

    @Test
    void refusesInvalidTargets() {
        cluster.assertRefused(createBegin(headers, headers), ErrorCode.INVALID_ARGUMENT);
        TransactionId id = cluster.beginLoad(createBegin(headers)).transactionId();
        cluster.assertRefused(
                new AddTargets(id, List.of(WriteTarget.of(lines.id()))), ErrorCode.INVALID_TRANSACTION_STATE);
        cluster.assertRefused(new CreatePartitions(id, List.of(0L), true, lines.id()), ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void refusesSeveralTablesAtFeatureLevel3() {
        var old = new CoordinatorFixture(3, CoordinatorFixture.CONFIG, FeatureLevel.LEVEL_3);
        BeginTransaction begin = old.createBegin(old.createTable("headers", 1), null);

        old.assertRefused(
                begin.addTargets(
                        List.of(WriteTarget.of(old.createTable("lines", 1).id()))),
                ErrorCode.UNSUPPORTED);
    }

    private BeginTransaction createBegin(TableDescriptor first, TableDescriptor... others) {
        return cluster.createBegin(first, LABEL.text())
                .addTargets(Stream.of(others)
                        .map(table -> WriteTarget.of(table.id()))
                        .toList());
    }

    private BeginTransaction createExtensibleBegin() {
        return new BeginTransaction(
                cluster.nodes.getFirst().incarnation,
                1_000,
                headers.id(),
                LABEL,
                "root",
                CoordinatorFixture.LOAD_TIMEOUT,
                LoadSource.INSERT,
                0,
                null,
                List.of(),
                /* isExtensible= */ true);
    }

    private CommittedLoad findOriginal(TableDescriptor first, TableDescriptor... others) {
        return ((BeginTransaction.LabelCommitted) cluster.call(createBegin(first, others))).load();
    }

    private CommitTransaction prepareLoad(BeginTransaction begin) {
        return prepareLoad(cluster.beginLoad(begin).transactionId(), begin);
    }

    /// Returns a commit of one row to every tablet of partition 0 of each table.
    private CommitTransaction prepareLoad(TransactionId id, BeginTransaction begin) {
        List<TableWrite> writes = new ArrayList<>();
        for (WriteTarget target : begin.listTargets()) {
            PartitionDescriptor partition = cluster.call(new CreatePartitions(id, List.of(0L), true, target.tableId()))
                    .partitions()
                    .getFirst();
            writes.add(new TableWrite(
                    target.tableId(),
                    1,
                    partition.tablets().stream()
                            .map(tablet -> new TabletManifest(tablet.id(), 1, 1))
                            .toList()));
        }
        var counters = new LoadCounters(
                writes.stream().mapToLong(TableWrite::getRowCount).sum(), 0, 0, 100);
        return CoordinatorFixture.acknowledgeBy(
                CommitTransaction.of(id, LABEL, CoordinatorFixture.FINGERPRINT, counters, writes, List.of(), null),
                cluster.nodes);
    }
}
